package socket

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxUnsent is how much the kernel takes beyond what the peer has room for.
// Without a limit, it would hold megabytes for each peer that does not read.
const maxUnsent = 64 << 10

// systemCalls reads and writes a socket by raw calls, which is sound because they never block. An
// ordinary call wakes the runtime's monitor thread in an idle process, which costs more than a lookup.
type systemCalls struct {
	raw syscall.RawConn // nil for a connection that is no socket
	// The calls are method values, made once because making one allocates.
	recvmsg, sendmsg func(fd uintptr) bool
	in, out          call
	waited           bool
	// stamp takes the time at which the kernel got the bytes. Nothing that is read arrived before lastEmpty.
	stamp struct {
		unix.Cmsghdr
		unix.Timespec
	}
	lastEmpty time.Time
}

type call struct {
	bytes []byte
	done  uintptr
	errno syscall.Errno
}

func (s *systemCalls) init(c net.Conn) {
	if system, ok := c.(syscall.Conn); ok {
		s.raw, _ = system.SyscallConn() // without it, c's own methods serve
	}
	s.recvmsg, s.sendmsg = s.tryRead, s.tryWrite
}

func (s *systemCalls) tune() {
	if s.raw == nil {
		return
	}
	_ = s.raw.Control(func(fd uintptr) { // the connection works without either
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
}

// read returns the kernel's time of arrival in Unix nanoseconds, or 0.
func (s *systemCalls) read(c net.Conn, p []byte) (n int, stamp int64, waited bool, err error) {
	if s.raw == nil || len(p) == 0 {
		n, err = c.Read(p)
		return n, 0, true, err
	}
	s.in.bytes, s.waited, s.stamp.Timespec = p, false, unix.Timespec{}
	err = s.raw.Read(s.recvmsg)
	s.in.bytes = nil
	switch {
	case err != nil:
		return 0, 0, false, err
	case s.in.errno != 0:
		return 0, 0, false, os.NewSyscallError("read", s.in.errno)
	case s.in.done == 0:
		return 0, 0, false, io.EOF
	}
	return int(s.in.done), s.stamp.Nano(), s.waited, nil
}

func (s *systemCalls) tryRead(fd uintptr) bool {
	vector := unix.Iovec{Base: &s.in.bytes[0]}
	vector.SetLen(len(s.in.bytes))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.stamp))}
	message.SetControllen(int(unsafe.Sizeof(s.stamp)))
	s.in.done, _, s.in.errno = unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
	if s.in.errno != unix.EAGAIN {
		return true
	}
	s.waited, s.lastEmpty = true, time.Now()
	return false
}

// arrival puts a stamp on the monotonic clock. A busy process queues requests before Go can see them: in socket
// buffers, in epoll and in run queues. Only the kernel knows that wait, and it tells it by a clock that can be set.
func (s *systemCalls) arrival(stamp int64, now time.Time) time.Time {
	if stamp == 0 {
		return now
	}
	return now.Add(-min(max(time.Duration(now.UnixNano()-stamp), 0), now.Sub(s.lastEmpty)))
}

// write returns how much the kernel takes at once.
func (s *systemCalls) write(p []byte) (int, error) {
	if s.raw == nil {
		return 0, nil
	}
	s.out.bytes = p
	err := s.raw.Write(s.sendmsg)
	s.out.bytes = nil
	switch {
	case err != nil || s.out.errno == unix.EAGAIN:
		return 0, err
	case s.out.errno != 0:
		return 0, os.NewSyscallError("write", s.out.errno)
	}
	return int(s.out.done), nil
}

func (s *systemCalls) tryWrite(fd uintptr) bool {
	s.out.done, _, s.out.errno = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&s.out.bytes[0])), uintptr(len(s.out.bytes)), unix.MSG_NOSIGNAL, 0, 0)
	return true
}
