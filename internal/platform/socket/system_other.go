//go:build !linux

package socket

import "net"

func newTransport(c net.Conn) transport { return plainCalls{c} }

// Silent cannot tell on this system whether anything has arrived, and takes it that nothing has.
func (*Conn) Silent() bool { return true }

// Delivery cannot tell on this system what has been acknowledged.
func (*Conn) Delivery() (acknowledged uint64, outstanding int) { return 0, 0 }

// A Poller takes no connection on this system, so each keeps its goroutine.
type Poller struct{}

// NewPoller returns one.
func NewPoller(func() Round, Rests) *Poller { return new(Poller) }

// Add does nothing.
func (*Poller) Add(*Conn) {}

// Close does nothing.
func (*Poller) Close() {}
