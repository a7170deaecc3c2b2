package raftlog

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/catalog/raftlog/filespb"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func backupOf(t *testing.T, c *cluster) []byte {
	var backup bytes.Buffer
	leader, _ := c.roles()
	err := WriteBackup(&backup, func(first []byte) (pairs, next []byte, err error) {
		served := false
		machineOf(leader).readSnapshot("operator", PageQuery{ID: 1, First: first}, func(p Page, e error) { pairs, next, err, served = p.Pairs, p.Next, e, true })
		c.await("a page", func() bool { return served && !machineOf(leader).snapshotSessions["operator"].reading })
		return pairs, next, err
	})
	if err != nil {
		t.Fatal(err)
	}
	return backup.Bytes()
}

func restore(fs vfs.FS, backup []byte) error {
	return Restore(fs, "catalog", bytes.NewReader(backup), func(table.Writer) error { return nil })
}

func TestRestoreStartsANewCatalog(t *testing.T) {
	for _, restored := range []int{1, 3} {
		c := runningCluster(t, 3)
		c.idle, c.retained = true, 0
		c.w.Run(time.Second)
		backup := backupOf(t, c)
		for _, p := range c.processes {
			p.Crash(true)
		}
		c.processes, c.idle = nil, false
		addrs := []loop.Addr{"x", "y", "z"}
		for i, addr := range addrs {
			p := c.add(addr, addrs)
			p.Crash(true)
			p.Disk.Restore(world.Image{})
			if i < restored {
				if err := restore(p.Disk.Files(), backup); err != nil {
					t.Fatal(err)
				}
				if restore(p.Disk.Files(), backup) == nil {
					t.Fatal("a restore overwrote a catalog")
				}
			}
			p.Start()
		}
		c.awaitProgress(c.processes...)
		c.w.Run(time.Second)
	}
}

func TestRestoredMemberDoesNotMixWithAnOldOne(t *testing.T) {
	c := runningCluster(t, 3)
	c.idle, c.retained = true, 0
	c.w.Run(time.Second)
	backup := backupOf(t, c)
	c.w.Run(2 * flushSeconds * time.Second)
	restored, emptied, old := c.processes[0], c.processes[1], c.processes[2]
	for _, p := range c.processes {
		p.Crash(true)
	}
	restored.Disk.Restore(world.Image{})
	if err := restore(restored.Disk.Files(), backup); err != nil {
		t.Fatal(err)
	}
	restored.Start()
	old.Start()
	restartWith(emptied, world.Image{})
	c.idle = false
	c.holdsStill()
	if trouble := machineOf(restored).Status().Trouble; !strings.Contains(trouble, "same restore") {
		t.Fatalf("trouble is %q", trouble)
	}
	restartWith(old, world.Image{})
	c.awaitProgress(c.processes...)
}

func TestRestoreRefusesADamagedBackup(t *testing.T) {
	backup, fs := backupOf(t, runningCluster(t, 1)), vfs.NewMem()
	for i := 0; i < len(backup); i += 7 {
		flipped := slices.Clone(backup)
		flipped[i] ^= 4
		if restore(fs, flipped) == nil || restore(fs, backup[:i]) == nil {
			t.Fatalf("damage at byte %d passed", i)
		}
	}
	if err := restore(fs, backup); err != nil {
		t.Fatal(err)
	}
}

func TestShorterListOfMembersIsRefused(t *testing.T) {
	c := runningCluster(t, 3)
	p := c.processes[0]
	p.Crash(true)
	_, err := Open(loop.New(), Config{Self: p.Addr, Peers: []loop.Addr{p.Addr}, FS: p.Disk.Files(), Dir: "catalog"}, &machine{c: c})
	if err == nil || !strings.Contains(err.Error(), "3 members") {
		t.Fatal(err)
	}
}

func TestTableWaitsForSpace(t *testing.T) {
	// Each file is refused once, the manifest too.
	var refusals sync.Map
	var full atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate) {
			if _, seen := refusals.LoadOrStore(errorfs.Op{Kind: op.Kind, Path: op.Path}, true); !seen {
				return syscall.ENOSPC
			}
		}
		return nil
	}))
	err := wal.MakeDir(fs, "catalog")
	tables, openErr := openTables(Config{FS: fs, Dir: "catalog", Log: slog.Default()})
	full.Store(true)
	write := func(w *tableWriter) { w.Set([]byte("key"), nil) }
	err = errors.Join(err, openErr, tables.update(write))
	for err == nil && !tables.flush() {
		err = tables.damage()
		runtime.Gosched()
	}
	full.Store(false)
	if err := errors.Join(err, tables.close()); err != nil {
		t.Fatal(err)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(envelope{kind: askKind, from: "a"}.encode())
	f.Add(answer{members: membership{addrs: []loop.Addr{"a"}}}.append(nil))
	f.Add(page{next: []byte("k"), pairs: []byte{1, 'k', 0}}.append(nil))
	f.Add((&logEntry{entryID: entryID{1, 1}}).record(0))
	f.Add([]byte(backupMagic + "\x00\x00\x00\x01x"))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		if e := readEnvelope(r); r.Err() == nil && readEnvelope(codec.NewReader(e.encode())) != e {
			t.Fatal("an envelope changed on its way")
		}
		readAnswer(codec.NewReader(data))
		readPage(codec.NewReader(data))
		readProto(codec.NewReader(data), &filespb.Chunk{})
		_, _ = readRaft(codec.NewReader(data))
		_ = new(entryLog).replay(new(hardState), wal.Location{Size: len(data)}, data)
		if readPages(bytes.NewReader(data), []string{backupMagic}, func([]byte) error { return nil }) == nil {
			t.Fatal("a backup passed with no checksum")
		}
	})
}

// A pipe is a machine that keeps a window of proposals under way.
type pipe struct {
	*Member
	data          []byte
	left, pending int
	finish        func()
}

func (p *pipe) Founding(table.Reader) uint64     { return 0 }
func (p *pipe) Founds(Entry) uint64              { return 0 }
func (p *pipe) Load(table.Reader, uint64)        {}
func (p *pipe) Apply(Entry, table.Writer) func() { return nil }
func (p *pipe) Lead(bool)                        { p.fill() }

func (p *pipe) Commit(e Entry) {
	p.Retain(e.Index)
	if len(e.Data) > 0 && p.pending > 0 {
		p.pending--
		p.fill()
		if p.pending == 0 {
			p.finish()
		}
	}
}

func (p *pipe) fill() {
	for ; p.left > 0 && p.pending < min(256, 32<<20/len(p.data)); p.left-- {
		if _, ok := p.Propose(p.data); !ok {
			return
		}
		p.pending++
	}
}

type directNetwork map[loop.Addr]*pipe

func (n directNetwork) Send(to loop.Addr, _ loop.Lane, payload []byte) {
	n[to].env.Post(func() { n[to].Receive(loop.Message{Role: auth.Catalog, Payload: payload}) })
}

func BenchmarkThreeMembers(b *testing.B) {
	for name, size := range map[string]int{"1KiB": 1 << 10, "4MiB": 4 << 20} {
		b.Run(name, func(b *testing.B) {
			ctx, finish := context.WithTimeout(b.Context(), time.Minute)
			defer finish()
			addrs, network := []loop.Addr{"a", "b", "c"}, directNetwork{}
			var loops []*loop.Loop
			for _, addr := range addrs {
				l, p := loop.New(), &pipe{data: make([]byte, size), left: b.N, finish: finish}
				var err error
				p.Member, err = Open(l, Config{Self: addr, Peers: addrs, FS: vfs.Default, Dir: b.TempDir()}, p)
				if err != nil {
					b.Fatal(err)
				}
				defer p.Close()
				l.Network, network[addr], loops = network, p, append(loops, l)
			}
			b.SetBytes(int64(size))
			b.ResetTimer()
			var running sync.WaitGroup
			for _, l := range loops {
				running.Go(func() { _ = l.Run(ctx) })
			}
			running.Wait()
			b.StopTimer()
		})
	}
}

// A dyingReader ends the process, as far as Restore can tell, once half the backup is read.
type dyingReader struct {
	io.Reader
	die func()
}

func (r dyingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil {
		r.die()
	}
	return n, err
}

func TestHalfRestoredFolderIsRefusedUntilTheRestoreIsRunAgain(t *testing.T) {
	c := runningCluster(t, 1)
	backup, fs := backupOf(t, c), vfs.NewCrashableMem()
	var left *vfs.MemFS
	half := dyingReader{bytes.NewReader(backup[:len(backup)/2]), func() { left = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: c.w.Rand}) }}
	if Restore(fs, "catalog", half, nil) == nil {
		t.Fatal("half a backup was restored")
	}
	for range 2 {
		_, err := Open(loop.New(), Config{Self: "a", Peers: []loop.Addr{"a"}, FS: left, Dir: "catalog"}, &machine{c: c})
		if err == nil || !strings.Contains(err.Error(), "cut short") {
			t.Fatal(err)
		}
	}
	if err := restore(left, backup); err != nil {
		t.Fatal(err)
	}
}

func TestBackupFailsWithAnyPage(t *testing.T) {
	refused := errors.New("refused")
	if err := WriteBackup(io.Discard, func([]byte) ([]byte, []byte, error) { return []byte("the rest of its text"), nil, refused }); !errors.Is(err, refused) {
		t.Fatal(err)
	}
}
