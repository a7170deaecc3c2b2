package yield

import (
	"syscall"
	"unsafe"
)

// Neither call can block, since a bell's pipe holds one byte at most. Raw calls do not wake the runtime's monitor thread.

func writeByte(fd uintptr, b *[1]byte) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(b)), 1)
}

func readByte(fd uintptr, b *[1]byte) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(b)), 1)
}
