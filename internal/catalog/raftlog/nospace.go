package raftlog

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A spaceWaitingFS makes Pebble wait for space. Left alone, Pebble ends the process
// when it cannot write its manifest, and spins when it cannot flush.
type spaceWaitingFS struct {
	vfs.FS
	log     *slog.Logger
	waiting atomic.Int32
	closed  atomic.Bool
	// makeRoom runs before the first wait, unless madeRoom is done.
	makeRoom func()
	madeRoom sync.Once
}

func (d *spaceWaitingFS) full() bool { return d.waiting.Load() > 0 }

func noSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (d *spaceWaitingFS) retry(try func() error) error {
	err := try()
	if !noSpace(err) {
		return err
	}
	d.madeRoom.Do(d.makeRoom)
	if d.waiting.Add(1) == 1 {
		d.log.Error("the table is waiting for disk space", "error", err)
	}
	defer d.waiting.Add(-1)
	for noSpace(err) && !d.closed.Load() {
		time.Sleep(writeRetry)
		err = try()
	}
	return err
}

func (d *spaceWaitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := d.retry(func() (err error) {
		file, err = d.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return spaceWaitingFile{file, d}, nil
}

type spaceWaitingFile struct {
	vfs.File
	disk *spaceWaitingFS
}

func (f spaceWaitingFile) Write(p []byte) (written int, err error) {
	err = f.disk.retry(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}
