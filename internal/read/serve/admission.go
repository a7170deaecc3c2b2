package serve

import (
	"sync/atomic"
	"time"
)

const (
	// shedAfter is the longest that a request may have waited while the node is
	// shedding. The rest of 40 ms is for the work, the network and the reader.
	shedAfter = 10 * time.Millisecond
	// patience is how long every request must have waited longer than that before
	// shedding starts, and how long none must have before it stops.
	patience = 200 * time.Millisecond
)

// A gate sheds load by how long requests have waited, which needs no guess at
// the machine's capacity. A pause or a burst makes a queue that drains, and is
// served late rather than refused. Only overload makes one that stands.
type gate struct {
	// Times since epoch. lateSince starts the present run of late requests, or is 0.
	lateSince, lastLate, shedUntil atomic.Int64
}

var epoch = time.Now().Add(-time.Hour)

// late reports whether to drop the rest of a request that was admitted.
func (g *gate) late(arrived, now time.Time) bool {
	return now.Sub(arrived) > 2*shedAfter && int64(now.Sub(epoch)) <= g.shedUntil.Load()
}

// admit reports whether to work on a request that has waited since arrived.
func (g *gate) admit(arrived, now time.Time) bool {
	if now.Sub(arrived) <= shedAfter {
		if g.lateSince.Load() != 0 {
			g.lateSince.Store(0)
		}
		return true
	}
	at := int64(now.Sub(epoch))
	// A run does not reach across a time in which nothing was served at all.
	if last := g.lastLate.Swap(at); g.lateSince.Load() == 0 || at-last > int64(patience/2) {
		g.lateSince.Store(at)
	}
	if at > g.shedUntil.Load() && at-g.lateSince.Load() < int64(patience) {
		return true
	}
	g.shedUntil.Store(at + int64(patience))
	return false
}
