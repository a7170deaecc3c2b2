// Package diskio reads and writes files past the page cache, for callers that keep their own cache and must not
// wait for the disk. On Linux that is O_DIRECT and AIO. Other systems, file systems and containers that lack
// either get the same behaviour from plain calls on a bounded number of threads. journal/disk-reads.md has the race.
package diskio

import (
	"errors"
	"io"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxSector is the largest alignment that direct transfers are given.
	maxSector = 4 << 10
	// maxTransfer bounds one transfer of a long read or write, and so what a short read waits behind: under a millisecond.
	maxTransfer = 1 << 20
)

// buffers holds aligned memory, by the logarithm of its size.
var buffers [bits.UintSize]sync.Pool

func newBuffer(size int) *[]byte {
	class := bits.Len(uint(max(size, 1) - 1))
	if b, ok := buffers[class].Get().(*[]byte); ok {
		return b
	}
	size = 1 << class
	alignment := min(size, maxSector)
	b := make([]byte, size+alignment)
	b = b[-uintptr(unsafe.Pointer(&b[0]))%uintptr(alignment):][:size]
	return &b
}

func freeBuffer(b *[]byte) { buffers[bits.Len(uint(len(*b)-1))].Put(b) }

// A File is open for reading, by any goroutine.
type File struct {
	handle vfs.File
	fd     uintptr
	// sector is what transfers must be aligned to. It is 1 if they go through the page cache.
	sector int
}

// Open opens a file for random reads.
func Open(fs vfs.FS, name string) (*File, error) {
	handle, err := fs.Open(name, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	loadExtents(handle.Fd())
	return &File{handle, handle.Fd(), bypassCache(handle.Fd())}, nil
}

// Close must not be called while reads are under way.
func (f *File) Close() error { return f.handle.Close() }

// span returns the whole sectors around some bytes, and how far into them those start.
func (f *File) span(offset int64, size int) (start int64, skip, length int) {
	skip = int(offset) & (f.sector - 1)
	return offset - int64(skip), skip, (skip + size + f.sector - 1) &^ (f.sector - 1)
}

// Transfer returns how many bytes a read of some moves, and holds in memory.
func (f *File) Transfer(offset int64, size int) int {
	_, _, length := f.span(offset, size)
	return length
}

// ReadFull fills dst, and waits for the disk. If the file ends first, the error is io.EOF.
func (f *File) ReadFull(dst []byte, offset int64) error {
	for len(dst) > 0 {
		n := min(len(dst), maxTransfer-int(offset)&(f.sector-1))
		if err := f.readOnce(dst[:n], offset); err != nil {
			return err
		}
		dst, offset = dst[n:], offset+int64(n)
	}
	return nil
}

func (f *File) readOnce(dst []byte, offset int64) error {
	if f.sector == 1 {
		_, err := f.handle.ReadAt(dst, offset)
		return err
	}
	start, skip, length := f.span(offset, len(dst))
	b := newBuffer(length)
	defer freeBuffer(b)
	n, err := readDirect(f.fd, (*b)[:length], start)
	if err == nil && n < skip+len(dst) {
		err = io.EOF
	}
	copy(dst, (*b)[skip:])
	return err
}

// A Writer makes a new file.
type Writer struct {
	file    File
	buffer  *[]byte
	pending int
	size    int64
}

// Create makes a file, which is complete once Finish succeeds. In any case the caller calls Close.
func Create(fs vfs.FS, name string) (*Writer, error) {
	handle, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Writer{file: File{handle, handle.Fd(), bypassCache(handle.Fd())}, buffer: newBuffer(maxTransfer)}, nil
}

// Append adds b to the file.
func (w *Writer) Append(b []byte) error {
	w.size += int64(len(b))
	for len(b) > 0 {
		n := copy((*w.buffer)[w.pending:], b)
		b, w.pending = b[n:], w.pending+n
		if w.pending == maxTransfer {
			w.pending = 0
			if _, err := w.file.handle.Write(*w.buffer); err != nil {
				return err
			}
		}
	}
	return nil
}

// Finish makes the file's content durable, but not its name.
func (w *Writer) Finish() error {
	last := (*w.buffer)[:w.file.Transfer(0, w.pending)]
	clear(last[w.pending:])
	_, err := w.file.handle.Write(last)
	if err == nil && len(last) > w.pending {
		err = truncate(w.file.fd, w.size)
	}
	return errors.Join(err, w.file.handle.Sync())
}

// Close releases the writer.
func (w *Writer) Close() error {
	freeBuffer(w.buffer)
	return w.file.Close()
}
