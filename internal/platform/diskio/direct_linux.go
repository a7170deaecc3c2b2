package diskio

import (
	"os"
	"unsafe"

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
	_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME) // a twentieth of a read's CPU, which only the file's owner may save
	return sector
}

// precacheExtents is EXT4_IOC_PRECACHE_EXTENTS.
const precacheExtents = 0x6612

// loadExtents has ext4 keep in memory where a file lies. Otherwise it waits for the disk to learn that, even while it submits a read that may not wait.
func loadExtents(fd uintptr) {
	if fd != vfs.InvalidFd {
		_, _ = handOff(unix.SYS_IOCTL, fd, precacheExtents, 0, 0) // other file systems refuse it, and need none
	}
}

// readDirect reads once. After a short read, os.File would go on from an offset that is not aligned.
func readDirect(fd uintptr, b []byte, offset int64) (int, error) {
	vector := unix.Iovec{Base: unsafe.SliceData(b)} // for preadv, whose arguments are the same on every architecture
	vector.SetLen(len(b))
	n, err := handOff(unix.SYS_PREADV, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset))
	return n, os.NewSyscallError("pread", err)
}

func truncate(fd uintptr, size int64) error {
	_, err := handOff(unix.SYS_FTRUNCATE, fd, uintptr(size), 0, 0)
	return os.NewSyscallError("ftruncate", err)
}
