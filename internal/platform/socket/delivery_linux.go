package socket

import "golang.org/x/sys/unix"

// Delivery returns how many written bytes the peer's system has acknowledged, and how many it has yet to. Both are 0 if that is not known.
func (c *Conn) Delivery() (acknowledged uint64, outstanding int) {
	s, is := c.system.(*rawCalls)
	if !is {
		return 0, 0
	}
	_ = s.raw.Control(func(fd uintptr) { // fails only if it is closed
		info, infoErr := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		queued, queueErr := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		if infoErr == nil && queueErr == nil {
			acknowledged, outstanding = info.Bytes_acked, queued
		}
	})
	return acknowledged, outstanding
}
