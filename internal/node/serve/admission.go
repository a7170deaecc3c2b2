package serve

import (
	"sync"
	"time"
)

const (
	// shedAfter is the longest that a request may have waited while the node is
	// shedding. The rest of 40 ms is for the work, the network and the reader.
	shedAfter = 10 * time.Millisecond
	// Shedding starts after lateWindows windows in a row in which most lookups had waited longer than that.
	window      = 50 * time.Millisecond
	lateWindows = 4
	// It stops once nothing has been refused for calm.
	calm = 200 * time.Millisecond
)

// A gate sheds load by how long requests have waited, which needs no guess at
// the machine's capacity. A pause or a burst makes a queue that drains, and is
// served late rather than refused. Only overload makes one that stands.
type gate struct {
	mu        sync.Mutex
	windowEnd time.Time
	// balance is the window's late lookups less its timely ones. The scheduler
	// is not fair, so even in overload a few requests do not wait.
	balance   int
	run       int // late windows in a row
	shedUntil time.Time
}

// admit reports whether to work on a request that has waited since arrived.
func (g *gate) admit(lookups int, arrived, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if over := now.Sub(g.windowEnd); over >= 0 {
		g.run++
		if g.balance <= 0 || over > window {
			g.run = 0
		}
		g.windowEnd, g.balance = now.Add(window), 0
	}
	if now.Sub(arrived) <= shedAfter {
		g.balance -= lookups
		return true
	}
	g.balance += lookups
	if g.run < lateWindows && now.After(g.shedUntil) {
		return true
	}
	g.shedUntil = now.Add(calm)
	return false
}

// late reports whether to drop the rest of a request that was admitted.
func (g *gate) late(arrived, now time.Time) bool {
	if now.Sub(arrived) <= 2*shedAfter {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return !now.After(g.shedUntil)
}
