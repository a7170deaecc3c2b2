package relay

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

// These count requests that the index has yet to answer.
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

// A reader is an IPv4 address or an IPv6 /64, as web.Request.Network gives it.
type reader = *admission.Reader

// A gate shares the way to the index among its readers. The index cannot tell them apart, so only the relay can.
type gate struct {
	mu           sync.Mutex
	underWay     map[reader]int
	total        int
	pushedBackAt time.Time
}

func (g *gate) enter(r reader) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	held := g.underWay[r]
	scarce := g.total >= crowded || time.Since(g.pushedBackAt) < pushBackFor
	if g.total >= full || held >= full/2 || scarce && held >= few && held*len(g.underWay) > g.total {
		return false
	}
	if g.underWay == nil {
		g.underWay = map[reader]int{}
	}
	g.underWay[r]++
	g.total++
	return true
}

func (g *gate) leave(r reader) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.total--
	g.underWay[r]--
	if g.underWay[r] == 0 {
		delete(g.underWay, r)
	}
}

func (g *gate) pushBack() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pushedBackAt = time.Now()
}
