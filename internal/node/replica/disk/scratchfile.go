package disk

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A scratchFile has no name, so its space is free again when it is closed or the process ends.
// The first write makes it. Its methods wait for the disk, and are safe for concurrent use.
type scratchFile struct {
	mu     sync.RWMutex
	handle vfs.File
	closed bool
}

// write takes the name that a new file has for a moment.
func (f *scratchFile) write(files vfs.FS, name string, data []byte, offset int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	if f.handle == nil {
		handle, err := files.Create(name, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := files.Remove(name); err != nil {
			return errors.Join(err, handle.Close())
		}
		f.handle = handle
	}
	_, err := f.handle.WriteAt(data, offset)
	return err
}

// read takes only bytes that have been written.
func (f *scratchFile) read(dst []byte, offset int64) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.closed {
		return fs.ErrClosed
	}
	_, err := f.handle.ReadAt(dst, offset)
	return err
}

func closeScratch(files []*scratchFile) {
	for _, f := range files {
		f.mu.Lock()
		if f.closed = true; f.handle != nil {
			_ = f.handle.Close() // nothing in it is needed any more
		}
		f.mu.Unlock()
	}
}
