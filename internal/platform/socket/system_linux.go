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

// receive and transmit are raw calls, which is sound because they never block. An ordinary
// call wakes the runtime's monitor thread in an idle process, which costs more than a lookup.

// receive returns 0 and no error if nothing has arrived. The stamp is the kernel's time of arrival in Unix nanoseconds, or 0.
func receive(fd uintptr, p []byte) (n int, stamp int64, err error) {
	var control struct {
		unix.Cmsghdr
		unix.Timespec
	}
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	switch done, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0); {
	case errno == unix.EAGAIN:
		return 0, 0, nil
	case errno != 0:
		return 0, 0, os.NewSyscallError("read", errno)
	case done == 0:
		return 0, 0, io.EOF
	default:
		return int(done), control.Nano(), nil
	}
}

// transmit returns how much the kernel takes at once.
func transmit(fd uintptr, p []byte) (int, error) {
	switch done, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0); errno {
	case 0:
		return int(done), nil
	case unix.EAGAIN:
		return 0, nil
	default:
		return 0, os.NewSyscallError("write", errno)
	}
}

// setOptions sets those of an adopted connection, which works without either.
func setOptions(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// arrival puts a stamp on the monotonic clock. A busy process queues requests before Go can see them: in socket
// buffers, in epoll and in run queues. Only the kernel knows that wait, and it tells it by a clock that can be set.
func arrival(stamp int64, earliest, now time.Time) time.Time {
	if stamp == 0 {
		return now
	}
	return now.Add(-max(min(time.Duration(now.UnixNano()-stamp), now.Sub(earliest)), 0))
}

// rawCalls is the transport of a socket that waits in Go's own poller.
type rawCalls struct {
	plainCalls
	raw syscall.RawConn
	// The calls are method values, made once because making one allocates.
	recvmsg, sendmsg func(fd uintptr) bool
	in, out          call
	stamp            int64
	waited           bool
	// Nothing that is read arrived before lastEmpty.
	lastEmpty time.Time
}

type call struct {
	bytes []byte
	done  int
	err   error
}

func newTransport(c net.Conn) transport {
	if system, ok := c.(syscall.Conn); ok {
		if raw, err := system.SyscallConn(); err == nil {
			s := &rawCalls{plainCalls: plainCalls{c}, raw: raw}
			s.recvmsg, s.sendmsg = s.tryRead, s.tryWrite
			return s
		}
	}
	return plainCalls{c}
}

// Silent reports whether a read would have to wait. If not, it has taken a byte, so the caller must close the connection.
func (c *Conn) Silent() (silent bool) {
	s, is := c.system.(*rawCalls)
	if !is {
		return true
	}
	_ = s.raw.Control(func(fd uintptr) { // fails only if it is closed
		n, _, err := receive(fd, make([]byte, 1))
		silent = n == 0 && err == nil
	})
	return silent
}

func (s *rawCalls) tune() { _ = s.raw.Control(setOptions) }

func (s *rawCalls) read(p []byte) (int, receipt, error) {
	s.in, s.waited = call{bytes: p}, false
	err := s.raw.Read(s.recvmsg)
	if s.in.bytes = nil; err != nil {
		return 0, receipt{}, err
	}
	now := time.Now()
	return s.in.done, receipt{arrival(s.stamp, s.lastEmpty, now), now, s.waited}, s.in.err
}

func (s *rawCalls) tryRead(fd uintptr) bool {
	s.in.done, s.stamp, s.in.err = receive(fd, s.in.bytes)
	if s.in.done > 0 || s.in.err != nil {
		return true
	}
	s.waited, s.lastEmpty = true, time.Now()
	return false
}

func (s *rawCalls) write(p []byte) (int, error) {
	s.out.bytes = p
	err := s.raw.Write(s.sendmsg)
	if s.out.bytes = nil; err != nil {
		return 0, err
	}
	return s.out.done, s.out.err
}

func (s *rawCalls) tryWrite(fd uintptr) bool {
	s.out.done, s.out.err = transmit(fd, s.out.bytes)
	return true
}
