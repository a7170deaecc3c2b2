package serve

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// arrival returns when the kernel got the request that was just read from conn, to
// within a clock tick. A busy process queues requests before Go can see them: in
// socket buffers, in epoll and in run queues. Only the kernel knows that wait.
func arrival(conn net.Conn, now time.Time) time.Time {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return now
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return now
	}
	var waited time.Duration
	_ = raw.Control(func(fd uintptr) { // a closed connection has not waited
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			waited = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return now.Add(-waited)
}

// readSocket and writeSocket never block, so they need not tell the scheduler. If they did, it would
// take the processor from a thread that the kernel had paused in one, and wake another thread for it.
func readSocket(fd uintptr, p []byte) (int, error)  { return transfer(unix.SYS_READ, fd, p) }
func writeSocket(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p) }

func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
