package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/diskio/disktest"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// tableFiles returns the files of the first table that match a pattern, in order.
func tableFiles(fs vfs.FS, pattern string) (found []string) {
	names, _ := fs.List("catalog/table-1")
	for _, name := range slices.Sorted(slices.Values(names)) {
		if ok, _ := path.Match(pattern, name); ok {
			found = append(found, "catalog/table-1/"+name)
		}
	}
	return found
}

func TestARestoredTableOpensWholeOrIsKeptAsDamaged(t *testing.T) {
	restored, edited := vfs.NewCrashableMem(), []byte{table.LedgerSpace, 1}
	// A large restore is flushed many times before its edit.
	flush := func(d Draft) error { return d.db.db.Flush() }
	must(RestoreAndReplay(restored, "catalog", bytes.NewReader(backupOf(t, runningCluster(t, 1))), flush, func(w table.Writer) error {
		w.Set(edited, nil)
		return nil
	}))
	try := func(what string, spoil func(*vfs.MemFS)) (damaged bool) {
		files := restored.CrashClone(vfs.CrashCloneCfg{})
		spoil(files)
		for start := range 2 {
			m, err := Open(loop.New(), Config{Self: "x", Peers: []loop.Addr{"x", "y", "z"}, FS: files, Dir: "catalog"}, &pipe{})
			must(err)
			whole := false
			damaged = m.View(func(r table.Reader, _ uint64) { _, whole = r.Get(edited) }) != nil
			kept := damaged && m.mayHoldOnlyTable()
			if must(m.Close()); !whole && (!kept || !slices.Equal(tableFiles(files, "*.sst"), tableFiles(restored, "*.sst"))) {
				t.Fatalf("with %s, start %d finds part of the table; damaged: %v", what, start, damaged)
			}
		}
		return damaged
	}
	if try("no damage", func(*vfs.MemFS) {}) {
		t.Fatal("a sound table is called damaged")
	}
	for _, marker := range tableFiles(restored, "marker.*") {
		try("no "+marker, func(files *vfs.MemFS) { must(files.Remove(marker)) })
	}
	manifest := slices.Max(tableFiles(restored, "MANIFEST-*"))
	sound, _ := restored.UnsafeGetFileDataBuffer(manifest)
	for offset := 0; offset < len(sound); offset += 11 {
		try(fmt.Sprint("damage to the manifest's byte ", offset), func(files *vfs.MemFS) {
			data, _ := files.UnsafeGetFileDataBuffer(manifest)
			data[offset] ^= 4
		})
	}
}

func TestAStartBuildsOnNoFlushWhoseSyncFailed(t *testing.T) {
	h := newTableHistory(t, 1)
	cache := &disktest.PageCache{MemFS: h.files}
	use := func(fs vfs.FS, f func(*tables)) {
		tables := newTables(Config{FS: fs, Dir: "catalog", Log: slog.New(slog.DiscardHandler)})
		must(tables.load(logExtent{last: 1}, func() {}))
		f(tables)
		must(tables.close())
	}
	var manifest string
	var synced []byte
	use(cache, func(tables *tables) {
		for range 2 {
			manifest = slices.Max(tableFiles(cache, "MANIFEST-*"))
			synced, _ = cache.UnsafeGetFileDataBuffer(manifest)
			h.write(tables)
			h.flush(tables)
		}
	})
	cache.Spoil(manifest, func(onDisk []byte) { clear(onDisk[len(synced):]) })
	for _, name := range tableFiles(cache, "*.log") { // Pebble writes a new manifest as it opens only if it finds one of these empty files.
		must(cache.Remove(name))
	}
	var batches [2][]byte
	for i, fs := range []vfs.FS{cache, h.files} {
		use(fs, func(tables *tables) { must(tables.view(func(r *reader) { batches[i], _ = r.Get(batchKey) })) })
	}
	if batches[0] == nil || !bytes.Equal(batches[0], batches[1]) {
		t.Fatalf("a start takes batch %v for durable, and a power cut leaves %v", batches[0], batches[1])
	}
}

func TestTheScrubFindsDamageToEachFileOfTheTable(t *testing.T) {
	for _, damage := range []struct {
		pattern string
		lost    bool
	}{{"*.sst", false}, {"MANIFEST-*", false}, {"*.sst", true}, {"MANIFEST-*", true}, {"marker.manifest.*", true}, {"marker.format*", true}, {completeFile, true}} {
		t.Run(fmt.Sprint(damage), func(t *testing.T) {
			c := runningCluster(t, 3)
			_, followers := c.roles()
			p, m := followers[0], machineOf(followers[0])
			c.await("a flush", func() bool { return m.applier.flushed > 0 })
			c.idle = true
			must(m.tables.view(func(r *reader) { _, _, _ = r.page(nil, maxPageSize, nil) })) // fills Pebble's cache
			if name := slices.Max(tableFiles(p.Disk.Files(), damage.pattern)); damage.lost {
				must(p.Disk.Files().Remove(name))
			} else {
				p.Disk.Flip(name, func(int) int { return 160 })
			}
			if c.copies > 0 {
				t.Fatal("a sound table was replaced")
			}
			c.await("a copy of the table", func() bool { return c.copies == 1 && sound(p) })
		})
	}
}

func TestTheScrubTakesOnlyALastingRefusalForDamage(t *testing.T) {
	c := runningCluster(t, 3)
	_, followers := c.roles()
	p, m := followers[0], machineOf(followers[0])
	c.idle, c.retained = true, 0
	p.Disk.Unreadable = ".wal"
	if c.await("a refused pass", func() bool { return m.scrub.logPasses.refused }); m.damage() != nil {
		t.Fatal("one refusal counts as damage")
	}
	c.await("the damage to be found", func() bool { return m.damage() != nil })
}

func TestMembersThatAllFailedAReadTryTheirFilesAgain(t *testing.T) {
	c := runningCluster(t, 3)
	for _, p := range c.processes {
		_ = machineOf(p).tables.use(func(*tableDB) error { return syscall.EIO })
	}
	c.await("sound members", func() bool {
		for _, p := range c.processes {
			if p.Program() == nil {
				p.Start()
			}
		}
		leader, _ := c.roles()
		return leader != nil && sound(leader)
	})
	c.awaitProgress(c.processes...)
}

func TestTheScrubFindsNoDamageInATableThatKeepsChanging(t *testing.T) {
	h := newTableHistory(t, 2)
	var outOfDescriptors atomic.Bool
	tables := h.open(errorfs.Wrap(h.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if outOfDescriptors.Load() && path.Base(op.Path) == completeFile {
			return syscall.EMFILE
		}
		return nil
	})))
	var scrub tableScrub
	for i := range 60 {
		h.write(tables)
		outOfDescriptors.Store(i%5 == 0)
		if _, err := scrub.step(tables, tables.current.Load()); blamesFiles(err) {
			t.Fatal(err)
		}
	}
	must(errors.Join(tables.damage(), tables.close()))
}
