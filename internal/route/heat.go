package route

import "time"

const (
	// hotGap is the time between requests for a hot key. It keeps 50 askers within what a replica's network takes,
	// which half of it did not. See journal/machines-with-a-control.md.
	hotGap = 12 * time.Millisecond
	// A key is hot for hotFor once it has been repeated hotRepeats times within heatWindow. Waiting then saves half its requests or more.
	hotRepeats = 16
	heatWindow = hotRepeats / 2 * hotGap
	hotFor     = time.Second
)

// A heat finds the query, if any, that most of the lookups at one target repeat.
type heat[Q comparable] struct {
	last, hot Q
	// repeats are counted from since.
	repeats         int
	since, hotUntil time.Duration
}

// note takes a lookup's query, and reports whether it is the hot one. A repeat counts only if it overlaps other lookups,
// since a caller that awaits each answer has nothing to share a request with.
func (h *heat[Q]) note(q Q, overlaps bool, now time.Duration) bool {
	if q == h.last && overlaps {
		if now-h.since > heatWindow {
			h.since, h.repeats = now, 0
		}
		if h.repeats++; h.repeats >= hotRepeats {
			h.hot, h.hotUntil = q, now+hotFor
		}
	}
	h.last = q
	return now < h.hotUntil && q == h.hot
}

// A hotRoute keeps one asker's hot key at one replica. Each replica that it asks gets a request every hotGap, so an asker
// that followed their delays from moment to moment would send three times as many. Askers pick different ones, since
// one key needs no cache.
type hotRoute[Q comparable] struct {
	query Q
	until time.Duration
	// shift moves this asker's choice from the replica that the slot prefers.
	shift int
}

// keep notes that a query is hot at a busy target.
func (h *hotRoute[Q]) keep(q Q, now time.Duration) {
	if now >= h.until || q != h.query {
		h.query, h.shift = q, int(now/time.Microsecond%1021) // as good as random, and the same in each run of a simulation
	}
	h.until = now + hotFor
}

// of returns a query's shift, and what counts against all replicas but the chosen one. Both are 0 unless it is hot.
func (h *hotRoute[Q]) of(q Q, now time.Duration) (shift int, penalty time.Duration) {
	if now < h.until && q == h.query {
		return h.shift, hotGap
	}
	return 0, 0
}
