//go:build !linux

package serve

import (
	"net"
	"syscall"
	"time"
)

// arrival returns now: only Linux tells how long a request has waited in the kernel.
func arrival(_ net.Conn, now time.Time) time.Time { return now }

func readSocket(fd uintptr, p []byte) (int, error)  { return syscall.Read(int(fd), p) }
func writeSocket(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }
