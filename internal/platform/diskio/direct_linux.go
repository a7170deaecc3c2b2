package diskio

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache turns on O_DIRECT if the file takes it, and returns the alignment that transfers then need.
func bypassCache(fd uintptr) (sector int) {
	if fd == vfs.InvalidFd {
		return 1
	}
	sector = maxSector
	var stat unix.Statx_t
	if unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) == nil && stat.Mask&unix.STATX_DIOALIGN != 0 {
		sector = int(max(stat.Dio_offset_align, stat.Dio_mem_align))
	}
	if sector == 0 || sector > maxSector {
		return 1
	}
	if _, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT); err != nil {
		return 1
	}
	return sector
}

// readDirect reads once. After a short read, os.File would go on from an offset that is not aligned.
func readDirect(fd uintptr, b []byte, offset int64) (int, error) {
	for {
		if n, err := unix.Pread(int(fd), b, offset); !errors.Is(err, unix.EINTR) {
			return n, os.NewSyscallError("pread", err)
		}
	}
}

func truncate(fd uintptr, size int64) error {
	return os.NewSyscallError("ftruncate", unix.Ftruncate(int(fd), size))
}
