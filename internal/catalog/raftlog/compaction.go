package raftlog

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// compactionRate, in bytes a second, takes about a tenth of a core. A small table's compaction fits in compactionBurst.
	compactionRate  = 8 << 20
	compactionBurst = 2 << 20
	// leastCompactionPause saves up for about 2 ms of work. A pause at every write would cost more CPU than the compaction.
	leastCompactionPause = 20 * time.Millisecond
)

// A pacingFS spreads out Pebble's compactions while the table takes few writes. Every member
// compacts at the same moment, and at full speed each would take a core for a second from whatever runs beside it.
type pacingFS struct {
	vfs.FS
	limiter *rate.Limiter
	// hurried lifts the limit.
	hurried atomic.Bool
}

func newPacingFS(fs vfs.FS) *pacingFS {
	return &pacingFS{FS: fs, limiter: rate.NewLimiter(compactionRate, compactionBurst)}
}

func (d *pacingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return pacedFile{file, d}, nil
}

type pacedFile struct {
	vfs.File
	disk *pacingFS
}

// WriteAt is the one call by which a spaceWaitingFile writes.
func (f pacedFile) WriteAt(p []byte, offset int64) (int, error) {
	if !f.disk.hurried.Load() {
		if delay := f.disk.limiter.ReserveN(time.Now(), min(len(p), compactionBurst)).Delay(); delay > 0 {
			time.Sleep(max(delay, leastCompactionPause))
		}
	}
	return f.File.WriteAt(p, offset)
}
