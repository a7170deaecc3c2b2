package ahead

import (
	"cmp"
	"time"
)

// A chain is behind once a head that its publisher served BehindAfter ago is not applied, and behindHeads have come since.
// A single new advertisement behind a long backlog is not enough.
const (
	BehindAfter = 30 * time.Second
	behindHeads = 5
)

// sightings are new heads that were sampled.
type sightings struct {
	first time.Time
	count int
}

func (s sightings) and(later sightings) sightings {
	return sightings{cmp.Or(s.first, later.first), s.count + later.count}
}

// A delay holds the sampled heads that are not applied: those that the present round is to apply, and those since it began.
type delay struct{ due, newer sightings }

func (d *delay) noteHead() { d.newer = d.newer.and(sightings{time.Now(), 1}) }

func (d *delay) begin() { d.due, d.newer = d.due.and(d.newer), sightings{} }

func (d *delay) end(complete bool) (newer bool) {
	if complete {
		d.due = sightings{}
	}
	return d.newer.count > 0
}

// Lag counts the advertisements that are known to lie under a signed head, and that no walk has taken yet.
// It also reports whether the chain is behind, which depends on whether the round has reached its head.
func (r *Reader) Lag(atHead bool) (unwalked uint64, behind bool) {
	if r == nil || r.run == nil {
		return 0, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.delay.newer
	if !atHead {
		waiting = r.delay.due.and(waiting)
	} else if waiting.count == 0 { // what is left lies past where the walk has ended
		return 0, false
	}
	return uint64(len(r.slots) - r.unconfirmed), waiting.count >= behindHeads && time.Since(waiting.first) >= BehindAfter
}
