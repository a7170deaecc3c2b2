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
