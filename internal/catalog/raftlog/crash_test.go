package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/platform/race"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

// Pebble promises no recovery from a crash without its own log. The member relies on it all the same:
// whatever is on disk must open as the table after some whole batch, no older than the last flush.

// A tableHistory writes random batches to a table, and knows what it held after each.
type tableHistory struct {
	*testing.T
	random *rand.Rand
	files  *vfs.MemFS

	// While opening is set, no call is refused.
	opening atomic.Bool

	mu      sync.Mutex
	states  []map[string]string
	flushed int
}

var batchKey = []byte("batch")

// A smallFS makes a few kilobytes fill memtables, files and manifests.
type smallFS struct{ vfs.FS }

func (smallFS) Tune(o *pebble.Options) {
	o.MemTableSize, o.MaxManifestFileSize, o.L0CompactionThreshold, o.TargetFileSizes[0] = 32<<10, 1, 1, 8<<10
}

func newTableHistory(t *testing.T, seed uint64) *tableHistory {
	h := &tableHistory{T: t, random: rand.New(rand.NewPCG(seed, 0)), files: vfs.NewCrashableMem(), states: []map[string]string{{}}}
	must(wal.MakeDir(h.files, "catalog"))
	return h
}

func (h *tableHistory) open(fs vfs.FS) *tables {
	t := newTables(Config{FS: smallFS{fs}, Dir: "catalog", Log: slog.New(slog.DiscardHandler)})
	t.disk.pause = 100 * time.Microsecond
	t.pace.hurried.Store(true)
	if err := errors.Join(t.load(logExtent{last: 1}, func() {}), t.damage()); err != nil {
		h.Fatalf("the table does not open: %v", err)
	}
	return t
}

// write applies a batch of sets and deletions. Some are larger than a memtable, and Pebble treats those apart.
func (h *tableHistory) write(t *tables) {
	must(t.update(func(w *tableWriter) {
		next := maps.Clone(h.states[len(h.states)-1])
		key := func() string { return fmt.Sprintf("k%03d", h.random.IntN(300)) }
		set := func(key string, value []byte) {
			next[key] = string(value)
			w.Set([]byte(key), value)
		}
		for range []int{2, 20, 20, 150}[h.random.IntN(4)] {
			value := make([]byte, 0, 200)
			for len(value) < cap(value) {
				value = binary.BigEndian.AppendUint64(value, h.random.Uint64())
			}
			set(key(), value)
		}
		gone, first := key(), key()
		w.Delete([]byte(gone))
		w.DeleteRange([]byte(first), []byte(first[:3]+"~"))
		maps.DeleteFunc(next, func(key, _ string) bool { return key == gone || key >= first && key[:3] == first[:3] })
		set(string(batchKey), binary.AppendUvarint(nil, uint64(len(h.states))))
		h.mu.Lock()
		defer h.mu.Unlock()
		h.states = append(h.states, next)
	}))
}

func (h *tableHistory) flush(t *tables) (durable bool) {
	if durable = t.flush(); durable {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.flushed = len(h.states) - 1
	}
	return durable
}

// A crashImage is the files after a power cut, and the last batch that was known to be durable before it.
type crashImage struct {
	files   *vfs.MemFS
	flushed int
}

// cutPower keeps that share of the blocks and names that were not synced.
func (h *tableHistory) cutPower(percent int, seed uint64) crashImage {
	h.mu.Lock()
	flushed := h.flushed
	h.mu.Unlock()
	return crashImage{h.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(seed, 1))}), flushed}
}

func (h *tableHistory) check(image crashImage) {
	h.Helper()
	t, got := h.open(image.files), map[string]string{}
	err := t.view(func(r *reader) {
		r.Scan(nil, nil, func(key, value []byte) bool {
			got[string(key)] = string(value)
			return true
		})
	})
	batch, _ := binary.Uvarint([]byte(got[string(batchKey)]))
	if err = errors.Join(err, t.close()); err != nil || int(batch) < image.flushed || !maps.Equal(got, h.states[batch]) {
		h.Fatalf("batch %d was flushed, and the table has %d rows, of %d after batch %d: %v", image.flushed, len(got), len(h.states[batch]), batch, err)
	}
}

// A tearingFS writes a file in pieces, so that the power can fail in the middle of a record.
type tearingFS struct{ vfs.FS }

func (d tearingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return tearingFile{file}, err
}

type tearingFile struct{ vfs.File }

func (f tearingFile) WriteAt(p []byte, at int64) (int, error) {
	half := len(p) / 2
	_, first := f.File.WriteAt(p[:half], at)
	_, second := f.File.WriteAt(p[half:], at+int64(half))
	return len(p), errors.Join(first, second)
}

func TestTableSurvivesAPowerCutAtEveryWrite(t *testing.T) {
	for seed := range uint64(3) {
		h := newTableHistory(t, seed)
		var mu sync.Mutex
		var images []crashImage
		fs := tearingFS{errorfs.Wrap(h.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				images = append(images, h.cutPower([]int{0, 50, 100, 90, 100}[len(images)%5], uint64(len(images))))
			}
			return nil
		}))}
		for range 2 { // The second time, the cuts also fall in the recovery.
			table := h.open(fs)
			for i := range 9 {
				if h.write(table); i%3 == 2 {
					h.flush(table)
				}
			}
			must(table.close())
		}
		for i := 0; i < len(images); i += stride() {
			h.check(images[i])
		}
		t.Logf("seed %d: %d power cuts", seed, len(images))
	}
}

// A lateFS refuses the calls that refuse picks, for lack of space. Whatever a file had not synced is then
// lost, and its next sync succeeds without it, as on Linux once a write-back has failed.
type lateFS struct {
	vfs.FS
	refuse func(call string) error
}

func newLateFS(files vfs.FS, refuse func(call string) error) vfs.FS {
	return lateFS{errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpRename, errorfs.OpRemove, errorfs.OpMkdirAll, errorfs.OpLock:
			return refuse(fmt.Sprint("call ", op.Kind, " on ", op.Path))
		}
		return nil
	})), refuse}
}

func (d lateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &lateFile{File: file, name: name, refuse: d.refuse}, err
}

func (d lateFS) OpenDir(name string) (vfs.File, error) {
	file, err := d.FS.OpenDir(name)
	return &lateFile{File: file, name: name, refuse: d.refuse}, err
}

type lateFile struct {
	vfs.File
	name        string
	refuse      func(call string) error
	mu          sync.Mutex
	synced, end int64
}

// call must be made with mu held.
func (f *lateFile) call(name string) error {
	err := f.refuse(name + " of " + f.name)
	if err != nil && f.end > f.synced {
		_, _ = f.File.WriteAt(bytes.Repeat([]byte{0xee}, int(f.end-f.synced)), f.synced)
	}
	return err
}

func (f *lateFile) Write(p []byte) (int, error) { return f.WriteAt(p, f.end) }

func (f *lateFile) WriteAt(p []byte, at int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.call("write"); err != nil {
		return 0, err
	}
	f.end = max(f.end, at+int64(len(p)))
	return f.File.WriteAt(p, at)
}

func (f *lateFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.call("sync"); err != nil {
		return err
	}
	f.synced = f.end
	return f.File.Sync()
}

func (f *lateFile) SyncData() error { return f.Sync() }

func (f *lateFile) Close() error { return errors.Join(f.refuse("close of "+f.name), f.File.Close()) }

// stride thins out the cases under the race detector, which is ten times slower.
func stride() int {
	if race.Enabled {
		return 7
	}
	return 1
}

// forEachCall runs test again and again, with a disk that fills at its first call, its second, and so on.
// It then fails, turns read-only, and so on in turn. It is sound again after it has refused so many calls.
func forEachCall(t *testing.T, refusals int, test func(h *tableHistory, fs vfs.FS)) {
	for first, reached := 0, true; reached && !t.Failed(); first += stride() {
		t.Run(fmt.Sprint("call ", first), func(t *testing.T) {
			var mu sync.Mutex
			calls, h := 0, newTableHistory(t, 1)
			must(h.open(h.files).close())
			test(h, newLateFS(h.files, func(call string) error {
				mu.Lock()
				defer mu.Unlock()
				if h.opening.Load() {
					return nil
				}
				if calls++; calls <= first || calls > first+refusals {
					return nil
				}
				if calls == first+1 {
					t.Cleanup(func() {
						if t.Failed() {
							t.Logf("the disk filled at the %s", call)
						}
					})
				}
				return []syscall.Errno{syscall.ENOSPC, syscall.EIO, syscall.EROFS}[(calls-first-1)%3]
			}))
			mu.Lock()
			defer mu.Unlock()
			reached = calls > first
		})
	}
}

func TestTableLosesNothingWhicheverCallFindsTheDiskFull(t *testing.T) {
	forEachCall(t, 3, func(h *tableHistory, fs vfs.FS) {
		table := h.open(fs)
		for range 2 {
			for h.write(table); !h.flush(table); {
				time.Sleep(table.disk.pause)
			}
		}
		h.check(h.cutPower(0, 0))
		must(table.close())
	})
}

func TestTableClosesWhileItWaitsForSpace(t *testing.T) {
	forEachCall(t, math.MaxInt32, func(h *tableHistory, fs vfs.FS) {
		h.opening.Store(true)
		table := h.open(fs)
		h.opening.Store(false)
		for i := 0; i < 3 && !table.disk.full(); i++ {
			h.write(table)
			h.flush(table)
		}
		must(table.close())
		h.check(h.cutPower(100, 0))
		h.check(h.cutPower(0, 0))
	})
}
