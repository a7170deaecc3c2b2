package raftlog

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// Pebble does not export the name that it gives a compaction's files.
func TestOnlyUnhurriedCompactionsArePaced(t *testing.T) {
	for _, hurried := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			disk := newPacingFS(vfs.NewMem())
			disk.hurried.Store(hurried)
			disk.limiter.AllowN(time.Now(), compactionBurst)
			db, err := pebble.Open("", &pebble.Options{FS: &spaceWaitingFS{FS: disk}, DisableWAL: true, DisableAutomaticCompactions: true})
			must(err)
			began := time.Now()
			for range 2 {
				must(db.Set([]byte("k"), []byte("v"), pebble.NoSync))
				must(db.Flush())
			}
			if took := time.Since(began); took > 0 {
				t.Errorf("flushes waited %v", took)
			}
			must(db.Compact(t.Context(), []byte("a"), []byte("z"), false))
			if took := time.Since(began); (took == 0) != hurried {
				t.Errorf("hurried is %v, and a compaction waited %v", hurried, took)
			}
			must(db.Close())
		})
	}
}

// unmergedFS keeps Pebble from compacting.
type unmergedFS struct{ vfs.FS }

func (unmergedFS) Tune(options *pebble.Options) { options.DisableAutomaticCompactions = true }

// Pebble begins a compaction that is due as it opens, and waits for it.
func TestAStartDoesNotWaitForAPacedCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
		must(wal.MakeDir(disk, "catalog"))
		for _, fs := range []vfs.FS{unmergedFS{disk}, disk} {
			tables, began := newTables(Config{FS: fs, Dir: "catalog", Log: slog.New(slog.DiscardHandler)}), time.Now()
			tables.pace.limiter.AllowN(began, compactionBurst)
			must(tables.load(logExtent{last: 1}, func() {}))
			if took := time.Since(began); took > 0 {
				t.Errorf("the start waited %v", took)
			}
			for range 16 {
				writeSome(tables, random, 100)
				tables.flush()
			}
			must(tables.close())
		}
	})
}

// A quiet table is flushed every minute, and at each start. Keys are random, so each flush overlaps all of it.
func TestSmallFlushesDoNotRewriteTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables, err := openTables(Config{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)})
		must(err)
		defer func() { must(tables.close()) }()
		db, random := tables.current.Load().db, rand.NewChaCha8([32]byte{})
		flush := func(rows int) {
			must(tables.update(func(w *tableWriter) {
				row := make([]byte, 4<<10)
				for range rows {
					_, _ = random.Read(row) // It never fails.
					w.Set(append([]byte("lc"), row[:8]...), row)
				}
			}))
			tables.flush()
			synctest.Wait()
		}
		compacted := func() (bytes int64) {
			for _, level := range db.Metrics().Levels {
				bytes += int64(level.TableBytesCompacted)
			}
			return bytes
		}
		flush(10_000)
		must(db.Compact(t.Context(), []byte("a"), []byte("z"), false))
		size, before := db.Metrics().Total().TablesSize, compacted()
		for range 24 {
			flush(20)
		}
		if written := compacted() - before; written == 0 || written > size/4 {
			t.Errorf("compactions wrote %d KiB for 2 MiB of changes to a table of %d MiB", written>>10, size>>20)
		}
	})
}

// Pebble writes 4 KiB at a time.
func TestAPacedCompactionKeepsItsRateWithFewPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, err := newPacingFS(vfs.NewMem()).Create("file", compactionCategory)
		must(err)
		began, block, pauses := time.Now(), make([]byte, 4<<10), 0
		for range (compactionBurst + compactionRate) / len(block) {
			before := time.Now()
			_, err := file.WriteAt(block, 0)
			if must(err); time.Since(before) > 0 {
				pauses++
			}
		}
		if took := time.Since(began); pauses > 100 || took.Round(time.Second/10) != time.Second {
			t.Errorf("a second's writes took %v, with %d pauses", took, pauses)
		}
	})
}
