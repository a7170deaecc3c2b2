//go:build !linux

package yield

import "syscall"

func writeByte(fd uintptr, b *[1]byte) { _, _ = syscall.Write(int(fd), b[:]) }

func readByte(fd uintptr, b *[1]byte) { _, _ = syscall.Read(int(fd), b[:]) }
