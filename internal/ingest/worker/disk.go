package worker

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskDeadline is how long a worker waits for one call of its file system. Nothing there is worth a chain's wait.
const diskDeadline = 3 * time.Second

// syncDeadline is that of a sync, which a busy disk can hold up for seconds. Only removals and new addresses wait for one.
const syncDeadline = 20 * time.Second

var errDiskHangs = errors.New("the disk hangs: a call has not returned in " + diskDeadline.String())

// A disk turns a hang into an error, with which a worker can go on or hand a chain over. From then on each
// call fails at once, until those that hang have returned. Calls that a worker makes only at its start have no deadline.
type disk struct {
	vfs.FS
	hanging atomic.Int64
}

func (d *disk) hangs() bool { return d.hanging.Load() > 0 }

// call returns what f does. If that comes too late, it is closed, if it is a file.
func call[T any](d *disk, f func() (T, error)) (T, error) { return callWithin(d, diskDeadline, f) }

func callWithin[T any](d *disk, deadline time.Duration, f func() (T, error)) (none T, err error) {
	if d.hangs() {
		return none, errDiskHangs
	}
	var value T
	var failed error
	done := make(chan struct{})
	go func() {
		value, failed = f()
		close(done)
	}()
	select {
	case <-done:
		return value, failed
	case <-time.After(deadline):
	}
	d.hanging.Add(1)
	go func() {
		<-done
		if file, ok := any(value).(io.Closer); ok {
			_ = file.Close()
		}
		d.hanging.Add(-1)
	}()
	return none, errDiskHangs
}

func (d *disk) do(f func() error) error {
	_, err := call(d, func() (struct{}, error) { return struct{}{}, f() })
	return err
}

func (d *disk) open(f func() (vfs.File, error)) (vfs.File, error) {
	file, err := call(d, f)
	if err != nil {
		return nil, err
	}
	return &diskFile{File: file, disk: d}, nil
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.Open(name, options...) })
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.OpenDir(name) })
}

func (d *disk) Remove(name string) error {
	return d.do(func() error { return d.FS.Remove(name) })
}

func (d *disk) Rename(from, to string) error {
	return d.do(func() error { return d.FS.Rename(from, to) })
}

func (d *disk) List(dir string) ([]string, error) {
	return call(d, func() ([]string, error) { return d.FS.List(dir) })
}

func (d *disk) Stat(name string) (vfs.FileInfo, error) {
	return call(d, func() (vfs.FileInfo, error) { return d.FS.Stat(name) })
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return call(d, func() (vfs.DiskUsage, error) { return d.FS.GetDiskUsage(path) })
}

// A diskFile reads and writes through copies, since a call that hangs outlasts its caller's buffer.
type diskFile struct {
	vfs.File
	disk *disk
	// inUse is shared by calls, so that the file is closed only after those that hang.
	inUse sync.RWMutex
}

func use[T any](f *diskFile, deadline time.Duration, op func() (T, error)) (T, error) {
	return callWithin(f.disk, deadline, func() (T, error) {
		f.inUse.RLock()
		defer f.inUse.RUnlock()
		return op()
	})
}

func (f *diskFile) read(into []byte, read func([]byte) (int, error)) (int, error) {
	data := make([]byte, len(into))
	n, err := use(f, diskDeadline, func() (int, error) { return read(data) })
	return copy(into, data[:n]), err
}

func (f *diskFile) Read(into []byte) (int, error) { return f.read(into, f.File.Read) }

func (f *diskFile) ReadAt(into []byte, at int64) (int, error) {
	return f.read(into, func(data []byte) (int, error) { return f.File.ReadAt(data, at) })
}

func (f *diskFile) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	return use(f, diskDeadline, func() (int, error) { return f.File.Write(data) })
}

func (f *diskFile) WriteAt(data []byte, at int64) (int, error) {
	data = bytes.Clone(data)
	return use(f, diskDeadline, func() (int, error) { return f.File.WriteAt(data, at) })
}

func (f *diskFile) Stat() (vfs.FileInfo, error) { return use(f, diskDeadline, f.File.Stat) }

func (f *diskFile) Sync() error {
	_, err := use(f, syncDeadline, func() (struct{}, error) { return struct{}{}, f.File.Sync() })
	return err
}

// Close takes effect also while the disk hangs, with nobody waiting.
func (f *diskFile) Close() error {
	closed := make(chan error, 1)
	go func() {
		f.inUse.Lock()
		defer f.inUse.Unlock()
		closed <- f.File.Close()
	}()
	return f.disk.do(func() error { return <-closed })
}
