package diskio

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readAhead is how much a Reader asks of the disk at once.
const readAhead = 256 << 10

// A Reader shows what the disk holds of a file, to one goroutine that reads it mostly in order.
type Reader struct {
	file *File
	info vfs.FileInfo
	// window holds the bytes from start on.
	window []byte
	start  int64
}

// OpenReader opens a file. What is appended to it afterwards does not show.
func OpenReader(fs vfs.FS, name string) (*Reader, error) {
	file, err := Open(fs, name)
	if err != nil {
		return nil, err
	}
	info, err := file.handle.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Reader{file: file, info: info}, nil
}

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if at >= r.info.Size() {
			return n, io.EOF
		}
		if at < r.start || at >= r.start+int64(len(r.window)) {
			// A bad sector further on must not fail a read that does not need it.
			if err = r.fill(at, readAhead); Classify(err) == Unreadable {
				err = r.fill(at, min(len(p)-n, readAhead))
			}
			if err != nil {
				return n, err
			}
		}
		n += copy(p[n:], r.window[at-r.start:])
	}
	return n, nil
}

func (r *Reader) fill(start int64, size int) error {
	if r.window == nil {
		r.window = make([]byte, min(readAhead, r.info.Size()))
	}
	r.start, r.window = start, r.window[:min(int64(size), r.info.Size()-start)]
	err := r.file.ReadFull(r.window, start)
	if err != nil {
		r.window = r.window[:0]
	}
	return err
}

// Stat describes the file as it was opened.
func (r *Reader) Stat() (vfs.FileInfo, error) { return r.info, nil }

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }
