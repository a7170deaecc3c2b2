package raftlog

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	manifestCategory vfs.DiskWriteCategory = "pebble-manifest"
	// maxUnsynced bounds what a file keeps in memory. It is synced once it has that much.
	maxUnsynced = 8 << 20
)

// A spaceWaitingFS makes Pebble wait for a disk that is full or failing, in whichever call that shows. Left alone, Pebble
// ends the process when it cannot write or sync its manifest, and spins when it cannot flush.
type spaceWaitingFS struct {
	vfs.FS
	log *slog.Logger
	// pause separates attempts.
	pause   time.Duration
	waiting atomic.Int32
	// refusal is the error for which a call last began to wait.
	refusal atomic.Pointer[error]
	// closed ends the waiting. A call that is then refused sets detached, since Pebble would not survive
	// its error. From then on every change seems to succeed and none is made, so the files stay as a crash would leave them.
	closed, detached atomic.Bool
	// makeRoom runs before the first wait, unless madeRoom is done.
	makeRoom func()
	madeRoom sync.Once
}

// full reports whether the disk takes no writes, for either reason.
func (d *spaceWaitingFS) full() bool { return d.waiting.Load() > 0 }

// diskRefuses includes a file system that has turned read-only, as ext4 does after an I/O error.
func diskRefuses(err error) bool {
	return diskio.Classify(err) == diskio.NoRoom || diskio.Classify(err) == diskio.Unreadable || errors.Is(err, syscall.EROFS)
}

// retry makes a change, and repeats it for as long as the disk refuses it.
func (d *spaceWaitingFS) retry(try func() error) error {
	if d.detached.Load() {
		return nil
	}
	err := try()
	if !diskRefuses(err) {
		return err
	}
	if diskio.Classify(err) == diskio.NoRoom {
		d.madeRoom.Do(d.makeRoom)
	}
	if d.refusal.Store(new(err)); d.waiting.Add(1) == 1 {
		d.log.Error("cannot write the table, and will keep trying", "error", err)
	}
	defer d.waiting.Add(-1)
	for diskRefuses(err) {
		if time.Sleep(d.pause); d.closed.Load() {
			d.detached.Store(true)
			return nil
		}
		err = try()
	}
	return err
}

// awaitRoom is retry for work that also reads. It waits only for space.
func (d *spaceWaitingFS) awaitRoom(try func() error) (err error) {
	_ = d.retry(func() error {
		if err = try(); diskio.Classify(err) == diskio.NoRoom {
			return err
		}
		return nil
	})
	return err
}

func (d *spaceWaitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := d.retry(func() error {
		created, err := d.FS.Create(name, category)
		if err == nil {
			file = created
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if file == nil { // detached
		return vfs.NewMem().Create("detached", category)
	}
	// Pebble syncs the folder only after it has named a new manifest in a marker file, so a power cut could leave the marker alone.
	if category == manifestCategory {
		if err := wal.SyncDir(d, d.PathDir(name)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return &spaceWaitingFile{File: file, disk: d}, nil
}

// OpenDir returns a folder whose sync is simply repeated. A file system that
// cannot log a change of names keeps it for the next attempt, or stops taking writes.
func (d *spaceWaitingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return spaceWaitingDir{dir, d}, nil
}

func (d *spaceWaitingFS) Remove(name string) error {
	return d.retry(func() error { return d.FS.Remove(name) })
}

func (d *spaceWaitingFS) Rename(from, to string) error {
	return d.retry(func() error { return d.FS.Rename(from, to) })
}

func (d *spaceWaitingFS) MkdirAll(dir string, perm os.FileMode) error {
	return d.retry(func() error { return d.FS.MkdirAll(dir, perm) })
}

func (d *spaceWaitingFS) Lock(name string) (lock io.Closer, err error) {
	err = d.retry(func() error {
		lock, err = d.FS.Lock(name)
		return err
	})
	return lock, err
}

type spaceWaitingDir struct {
	vfs.File
	disk *spaceWaitingFS
}

func (d spaceWaitingDir) Sync() error  { return d.disk.retry(d.File.Sync) }
func (d spaceWaitingDir) Close() error { return unlessRefused(d.File.Close()) }

func unlessRefused(err error) error {
	if diskRefuses(err) {
		return nil
	}
	return err
}

// A spaceWaitingFile is appended to by one goroutine at a time. Network and thinly provisioned storage
// may report a lack of space for a write that seemed to succeed, in any later call. The kernel has then
// dropped that data, and the next sync would succeed without it. So after a failure, all that is not synced is written again.
type spaceWaitingFile struct {
	vfs.File
	disk *spaceWaitingFS
	// unsynced is what follows the first synced bytes. written of it have been written since the last failure.
	synced   int64
	unsynced []byte
	written  int
}

// retry writes what is not written, and then makes a call.
func (f *spaceWaitingFile) retry(call func() error) error {
	return f.disk.retry(func() (err error) {
		if f.written < len(f.unsynced) {
			_, err = f.WriteAt(f.unsynced[f.written:], f.synced+int64(f.written))
		}
		if err == nil {
			err = call()
		}
		if f.written = len(f.unsynced); err != nil {
			f.written = 0
		}
		return err
	})
}

func (f *spaceWaitingFile) Write(p []byte) (int, error) {
	if len(p) > cap(f.unsynced)-len(f.unsynced) { // append would grow it by a quarter, and so copy it five times over
		f.unsynced = slices.Grow(f.unsynced, len(p)+min(3*len(f.unsynced), max(maxUnsynced-len(f.unsynced), 0)))
	}
	f.unsynced = append(f.unsynced, p...)
	err := f.retry(func() error { return nil })
	if err == nil && len(f.unsynced) >= maxUnsynced {
		err = f.SyncData()
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *spaceWaitingFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *spaceWaitingFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *spaceWaitingFile) sync(call func() error) error {
	err := f.retry(call)
	if err == nil {
		f.synced, f.unsynced, f.written = f.synced+int64(len(f.unsynced)), f.unsynced[:0], 0
	}
	return err
}

// SyncTo only starts the writing, so nothing counts as synced. But it can be the one call that is told of a failure.
func (f *spaceWaitingFile) SyncTo(length int64) (fullSync bool, err error) {
	return false, f.retry(func() error {
		_, err := f.File.SyncTo(length)
		return err
	})
}

// Close cannot be repeated. Pebble has synced every file that it needs, so a refusal costs nothing here.
func (f *spaceWaitingFile) Close() error { return unlessRefused(f.File.Close()) }
