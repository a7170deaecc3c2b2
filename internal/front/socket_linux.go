package front

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsent is how much of an answer the kernel takes beyond what the reader has room for.
// Without a limit, it would hold megabytes for each reader that does not read.
const maxUnsent = 64 << 10

// A socketOptions reaches a connection's socket. It does nothing if there is none, or once that is closed.
type socketOptions struct{ raw syscall.RawConn }

func openSocketOptions(conn net.Conn) (s socketOptions) {
	if socket, ok := conn.(syscall.Conn); ok {
		s.raw, _ = socket.SyscallConn()
	}
	s.control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	return s
}

func (s socketOptions) control(f func(fd uintptr)) {
	if s.raw != nil {
		_ = s.raw.Control(f)
	}
}

// waited returns how long ago the kernel got the request that was just read, to
// within a clock tick. A busy process queues requests before Go can see them: in
// socket buffers, in epoll and in run queues. Only the kernel knows that wait.
func (s socketOptions) waited() (d time.Duration) {
	s.control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			d = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return d
}

// descriptorLimit returns how many files and sockets the process may have open.
func descriptorLimit() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for a bad argument
	return limit.Cur
}
