// Package poll lets one goroutine serve thousands of connections, without a stack or a wake-up for each.
// It works on Linux. Elsewhere New and Park fail, and a Socket stays an ordinary connection.
package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// ErrNotReady is what a parked socket's Read returns when it has no more bytes. It is a timeout, so crypto/tls lets the caller read again.
var ErrNotReady = os.ErrDeadlineExceeded

// A stream is a socket that Go's own poller waits for.
type stream interface {
	io.ReadWriteCloser
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// A Socket is a connection that can be parked. While it is, Read and Write never wait, deadlines do nothing,
// and only Close and Control may be called beside its owner. Its owner must unpark it in the end, also once it is closed.
type Socket struct {
	// stream is nil while the socket is parked, and fd is its descriptor then. Changing them needs mu.
	stream stream
	fd     int
	// drained is set by a read that emptied the socket. It spares the next one its system call.
	drained bool
	unsent  []byte

	mu            sync.Mutex
	closed        bool
	local, remote net.Addr
}

// Wrap makes s stand for c.
func (s *Socket) Wrap(c net.Conn) { s.stream, s.local, s.remote = c, c.LocalAddr(), c.RemoteAddr() }

// Park takes the socket from Go's poller. After an error it is as it was.
func (s *Socket) Park() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	fd, err := -1, errors.ErrUnsupported
	s.control(func(original int) { fd, err = duplicate(original) })
	if err != nil {
		return err
	}
	s.stream.Close()
	s.stream, s.fd, s.drained = nil, fd, false
	return nil
}

// Unpark gives a parked socket back to Go's poller. It must not be in a Poller. Call Flush before any Write.
func (s *Socket) Unpark() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stream = os.NewFile(uintptr(s.fd), "socket")
	if s.closed {
		s.stream.Close()
	}
}

// Read must be called on a parked socket until it fails, since a Poller reports only new bytes.
func (s *Socket) Read(p []byte) (int, error) {
	if s.stream != nil {
		n, err := s.stream.Read(p)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = os.ErrDeadlineExceeded // as an os.File wraps it, crypto/tls would take it for fatal
		}
		return n, err
	}
	if s.drained {
		s.drained = false
		return 0, ErrNotReady
	}
	n, err := read(s.fd, p)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, ErrNotReady
	case err != nil:
		return 0, err
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	s.drained = n < len(p)
	return n, nil
}

// Write keeps what the kernel does not take from a parked socket.
func (s *Socket) Write(p []byte) (int, error) {
	if s.stream != nil {
		return s.stream.Write(p)
	}
	sent := 0
	if len(s.unsent) == 0 {
		var err error
		sent, err = write(s.fd, p)
		if err != nil && !errors.Is(err, syscall.EAGAIN) {
			return 0, err
		}
	}
	s.unsent = append(s.unsent, p[sent:]...)
	return len(p), nil
}

// Unsent returns how many bytes Write has kept.
func (s *Socket) Unsent() int { return len(s.unsent) }

// Flush sends the bytes that were kept while the socket was parked, which it must not be now.
func (s *Socket) Flush() (err error) {
	if len(s.unsent) > 0 {
		_, err = s.stream.Write(s.unsent)
	}
	s.unsent = nil
	return err
}

// Close only shuts a parked socket down, which its Poller reports. The descriptor is freed by Unpark.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	if s.stream != nil {
		return s.stream.Close()
	}
	return syscall.Shutdown(s.fd, syscall.SHUT_RDWR)
}

// Control lends f the socket's descriptor. It does nothing if there is none, as once it is closed.
func (s *Socket) Control(f func(fd int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.control(f)
}

// control needs mu.
func (s *Socket) control(f func(fd int)) {
	if s.stream == nil {
		f(s.fd)
	} else if system, ok := s.stream.(syscall.Conn); ok {
		if raw, err := system.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

func (s *Socket) LocalAddr() net.Addr  { return s.local }
func (s *Socket) RemoteAddr() net.Addr { return s.remote }

func (s *Socket) SetDeadline(t time.Time) error     { return s.setDeadline(stream.SetDeadline, t) }
func (s *Socket) SetReadDeadline(t time.Time) error { return s.setDeadline(stream.SetReadDeadline, t) }
func (s *Socket) SetWriteDeadline(t time.Time) error {
	return s.setDeadline(stream.SetWriteDeadline, t)
}

func (s *Socket) setDeadline(set func(stream, time.Time) error, t time.Time) error {
	if s.stream == nil {
		return nil
	}
	return set(s.stream, t)
}
