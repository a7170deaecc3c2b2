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
	// Refusing the busiest readers is not enough if the many others cause the overload. So once most
	// lookups are served within their limits but past ceiling, for as many windows, no reader's limit is longer.
	ceiling = 2 * ShedAfter
	// A window counts only if at least minQueue lookups were waiting on average. Fewer are late because the
	// process is not being run, and refusing them would free next to nothing. True overload soon has more.
	minQueue = 256
	// Shedding stops once nothing has been refused for calm.
	calm = 200 * time.Millisecond
	// For wary after that, a queue is more likely the same overload than a burst, and one late window is enough.
	wary = 2 * time.Second
)

// A Gate sheds load by how long requests have waited, which needs no guess at
// the machine's capacity. A pause or a burst makes a queue that drains, and is
// served late rather than refused. Only overload makes one that stands.
type Gate struct {
	mu        sync.Mutex
	windowEnd time.Time
	// waits adds up the window's. Divided by its length, that is the mean length of the queue (Little's law).
	waits time.Duration
	// busiest applies each reader's limit, and everyone applies the ceiling.
	busiest, everyone shedder
}

// A shedder is on while the queue stands, and then for as long as it refuses lookups.
type shedder struct {
	// balance is the window's late lookups less its timely ones. The scheduler
	// is not fair, so even in overload a few requests do not wait.
	balance int
	run     int // late windows in a row
	until   time.Time
}

func (s *shedder) count(lookups int, late bool) {
	if !late {
		lookups = -lookups
	}
	s.balance += lookups
}

func (s *shedder) endWindow(queued bool) {
	s.run++
	if s.balance <= 0 || !queued {
		s.run = 0
	}
	s.balance = 0
}

// refuses reports whether to refuse a lookup that is past its limit.
func (s *shedder) refuses(now time.Time) bool {
	windows := lateWindows
	if now.Sub(s.until) < wary {
		windows = 1
	}
	if s.run < windows && now.After(s.until) {
		return false
	}
	s.until = now.Add(calm)
	return true
}

// Admit reports whether to work on lookups that have waited so long. While the gate
// sheds, it refuses them if that is past their limit, which Shares gives for a reader.
func (g *Gate) Admit(lookups int, waited, limit time.Duration, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if over := now.Sub(g.windowEnd); over >= 0 {
		queued := g.waits >= minQueue*window && over <= window
		g.busiest.endWindow(queued)
		g.everyone.endWindow(queued)
		g.windowEnd, g.waits = now.Add(window), 0
	}
	g.waits += time.Duration(lookups) * waited
	g.busiest.count(lookups, waited > ShedAfter)
	if waited > limit && g.busiest.refuses(now) || waited > ceiling && g.everyone.refuses(now) {
		return false
	}
	g.everyone.count(lookups, ceiling < waited && waited <= limit)
	return true
}

// Shedding reports whether the gate has refused anything lately.
func (g *Gate) Shedding(now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !now.After(g.busiest.until) || !now.After(g.everyone.until)
}
