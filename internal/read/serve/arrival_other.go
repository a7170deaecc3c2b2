//go:build !linux

package serve

import (
	"net"
	"time"
)

// arrival returns now: only Linux tells how long a request has waited in the kernel.
func arrival(_ net.Conn, now time.Time) time.Time { return now }
