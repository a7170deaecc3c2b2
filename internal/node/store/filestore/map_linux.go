package filestore

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

func mapFile(fd uintptr, size int) ([]byte, error) {
	mapped, err := unix.Mmap(int(fd), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return mapped, os.NewSyscallError("madvise", unix.Madvise(mapped, unix.MADV_RANDOM))
}

func unmap(mapped []byte) error {
	if mapped == nil {
		return nil
	}
	return os.NewSyscallError("munmap", unix.Munmap(mapped))
}

// resident reports whether the page that holds a byte is in memory.
func resident(mapped []byte, offset uint32) bool {
	page := &mapped[int(offset)&^(os.Getpagesize()-1)]
	var state byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(page)), 1, uintptr(unsafe.Pointer(&state)))
	return errno == 0 && state&1 == 1
}

// useHugePages asks for the memory of b to be mapped in large pages, which spares random reads most of their page walks.
func useHugePages(b []byte) {
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) % hugePage)
	if size := (len(b) - skip) / hugePage * hugePage; size > 0 {
		_ = unix.Madvise(b[skip:skip+size], unix.MADV_COLLAPSE) // only a hint, which kernels before 6.1 refuse
	}
}
