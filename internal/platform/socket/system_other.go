//go:build !linux

package socket

import (
	"net"
	"time"
)

// Here every write goes through the backlog, and bytes arrive when they are read.
type systemCalls struct{}

func (*systemCalls) init(net.Conn) {}
func (*systemCalls) tune()         {}

func (*systemCalls) read(c net.Conn, p []byte) (n int, stamp int64, waited bool, err error) {
	n, err = c.Read(p)
	return n, 0, true, err
}

func (*systemCalls) arrival(_ int64, now time.Time) time.Time { return now }
func (*systemCalls) write([]byte) (int, error)                { return 0, nil }
