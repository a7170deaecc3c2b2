package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// reserve allocates space for records and for so many bytes after them. The file's size stays as it is.
func (s *segment) reserve(bytes int64, records [][]byte) error {
	if bytes == 0 {
		return nil
	}
	end := s.end.Load() + bytes
	for _, data := range records {
		end += frameSize + int64(len(data))
	}
	if end <= s.allocated {
		return nil
	}
	end += bytes / 32 // so that few writes pay for a system call
	err := s.file.Preallocate(s.allocated, end-s.allocated)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	s.allocated = end
	return nil
}

// ReleaseReserve frees the space past the end of the last segment's file, which an earlier
// process may have allocated. If that fails, the space comes back when the segment is trimmed.
func (l *Log) ReleaseReserve() {
	if l.Reserve == 0 || len(l.segments) == 0 || l.last().file.Fd() == vfs.InvalidFd {
		return
	}
	file, err := l.fs.OpenReadWrite(l.path(l.last().number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil {
		_ = unix.Ftruncate(int(file.Fd()), info.Size())
	}
}
