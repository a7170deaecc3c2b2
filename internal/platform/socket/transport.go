package socket

import (
	"net"
	"time"
)

// A transport is the calls by which a Conn reaches the system.
type transport interface {
	read(p []byte) (int, receipt, error)
	// write returns how much the kernel takes at once.
	write(p []byte) (int, error)
	// tune follows Adopt.
	tune()
	closeWrite()
	// discardUnsent makes a later close drop what the kernel still holds.
	discardUnsent()
}

// A receipt is what Owner.Received is told.
type receipt struct {
	arrived, now time.Time
	waited       bool
}

// plainCalls is the transport of any connection. Every write goes through the backlog, and bytes arrive when they are read.
type plainCalls struct{ conn net.Conn }

func (s plainCalls) read(p []byte) (int, receipt, error) {
	n, err := s.conn.Read(p)
	now := time.Now()
	return n, receipt{now, now, true}, err
}

func (plainCalls) write([]byte) (int, error) { return 0, nil }
func (plainCalls) tune()                     {}

func (s plainCalls) closeWrite() {
	if tcp, ok := s.conn.(*net.TCPConn); ok {
		_ = tcp.CloseWrite() // fails only if it has ended already
	}
}

func (s plainCalls) discardUnsent() {
	if tcp, ok := s.conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only if it is closed already
	}
}
