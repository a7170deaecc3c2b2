package relay

import (
	"net/netip"
	"sync"
	"time"
)

// These count requests under way.
const (
	// full bounds them, and half of it bounds one reader's.
	full = 8192
	// crowded is where a reader with more than the average begins to be refused.
	crowded = 2048
	// few is what any reader may have, unless the relay is full.
	few = 8
)

// pushBackFor is how long the relay counts as crowded after the index has refused it as overloaded.
const pushBackFor = time.Second

// A reader is an IPv4 address or an IPv6 /64.
type reader netip.Prefix

func readerOf(remoteAddr string) reader {
	remote, _ := netip.ParseAddrPort(remoteAddr) // a TCP listener's always parses
	addr := remote.Addr().Unmap()
	return reader(netip.PrefixFrom(addr, min(addr.BitLen(), 64)).Masked())
}

// admission shares the relay among its readers. The index cannot tell them apart, so only the relay can.
type admission struct {
	mu           sync.Mutex
	underWay     map[reader]int
	total        int
	pushedBackAt time.Time
}

func (a *admission) enter(r reader) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	held := a.underWay[r]
	scarce := a.total >= crowded || time.Since(a.pushedBackAt) < pushBackFor
	if a.total >= full || held >= full/2 || scarce && held >= few && held*len(a.underWay) > a.total {
		return false
	}
	if a.underWay == nil {
		a.underWay = map[reader]int{}
	}
	a.underWay[r]++
	a.total++
	return true
}

func (a *admission) leave(r reader) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.total--
	a.underWay[r]--
	if a.underWay[r] == 0 {
		delete(a.underWay, r)
	}
}

func (a *admission) pushBack() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pushedBackAt = time.Now()
}
