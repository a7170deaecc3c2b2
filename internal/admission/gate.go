// Package admission decides whose lookups to refuse when a server cannot keep up.
package admission

import (
	"sync"
	"time"
)

const (
	// ShedAfter is the longest that a usual request may have waited while the server is
	// shedding. The rest of 40 ms is for the work, the network and the reader.
	ShedAfter = 10 * time.Millisecond
	// Shedding starts after lateWindows windows in a row in which most lookups had waited longer than that.
	window      = 50 * time.Millisecond
	lateWindows = 4
	// A window counts only if at least minQueue lookups were waiting on average. Fewer are late because the
	// process is not being run, and refusing them would free next to nothing. True overload soon has more.
	minQueue = 256
	// It stops once nothing has been refused for calm.
	calm = 200 * time.Millisecond
)

// A Gate sheds load by how long requests have waited, which needs no guess at
// the machine's capacity. A pause or a burst makes a queue that drains, and is
// served late rather than refused. Only overload makes one that stands.
type Gate struct {
	mu        sync.Mutex
	windowEnd time.Time
	// balance is the window's late lookups less its timely ones. The scheduler
	// is not fair, so even in overload a few requests do not wait.
	balance int
	// waits adds up the window's. Divided by its length, that is the mean length of the queue (Little's law).
	waits     time.Duration
	run       int // late windows in a row
	shedUntil time.Time
}

// Admit reports whether to work on lookups that have waited so long. While the gate
// sheds, it refuses them if that is past their limit, which Shares gives for a reader.
func (g *Gate) Admit(lookups int, waited, limit time.Duration, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if over := now.Sub(g.windowEnd); over >= 0 {
		g.run++
		if g.balance <= 0 || g.waits < minQueue*window || over > window {
			g.run = 0
		}
		g.windowEnd, g.balance, g.waits = now.Add(window), 0, 0
	}
	g.waits += time.Duration(lookups) * waited
	if waited <= ShedAfter {
		g.balance -= lookups
	} else {
		g.balance += lookups
	}
	if waited <= limit || g.run < lateWindows && now.After(g.shedUntil) {
		return true
	}
	g.shedUntil = now.Add(calm)
	return false
}

// Shedding reports whether the gate has refused anything lately.
func (g *Gate) Shedding(now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !now.After(g.shedUntil)
}
