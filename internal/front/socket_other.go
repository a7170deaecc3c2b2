//go:build !linux

package front

import (
	"net"
	"time"
)

type socketOptions struct{}

func openSocketOptions(net.Conn) socketOptions { return socketOptions{} }

func (socketOptions) waited() time.Duration { return 0 }

// descriptorLimit is what macOS allows a process by default.
func descriptorLimit() uint64 { return 10240 }
