package chain

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// unheardFor is how long a publisher that has never served a head is polled.
const unheardFor = 24 * time.Hour

// A Blame says whose fault it is that a worker gets no head.
type Blame uint8

const (
	// BlameOpen means that another worker may get one.
	BlameOpen Blame = iota
	// BlameEither means that every worker fails, and that no other publisher has answered this one.
	// They may share a dead link, or a firewall: nobody signs an error page.
	BlameEither
	// BlamePublisher means that every worker fails, and that another publisher has answered this one.
	BlamePublisher
)

// silence is a follower's count of the time for which a publisher is to blame.
type silence struct {
	// counted is the time up to which it has been counted. It is zero until the first failure.
	counted time.Time
	// untold is what the ledger has yet to be told of.
	untold time.Duration
	// failed is whether a request that was really sent has failed. paused is how long the publisher has since asked for none.
	failed bool
	paused time.Duration
}

func (r *round) blame() Blame {
	if r.Workers == nil || r.silence.counted.IsZero() {
		return BlameOpen
	}
	return r.Workers.Blame(r.silence.counted)
}

// heard notes that the publisher has served a signed head.
func (r *round) heard() {
	r.silence, r.progress.Silence, r.progress.Presence = silence{}, 0, wire.Present
	if r.reach == NoHead {
		r.setReach(Reaches)
	}
}

// unheard notes that it has not. Blame is as it stood before the publisher was asked.
func (r *round) unheard(blame Blame) {
	now, s, p := r.Runtime.Now(), &r.silence, &r.progress
	if blame == BlamePublisher {
		s.untold += s.paused + r.uncounted(now)
	}
	s.failed, s.paused = true, 0
	if blame == BlameOpen || blame == BlamePublisher {
		s.counted = now
	}
	if blame == BlameOpen {
		return
	}
	p.Silence = max(p.Silence, 1) // enough for status to name it
	// Each report is a step, so it waits an hour unless it has an effect.
	if total := p.Silence + s.untold; s.untold >= time.Hour || r.Timing.presence(total) != r.Timing.presence(p.Silence) {
		p.Silence, s.untold = total, 0
	}
	if blame == BlamePublisher && p.Presence != wire.Unheard {
		p.Presence = r.Timing.presence(p.Silence)
	}
}

// unasked notes that the publisher has asked for a pause. That counts only if the requests before and after it both fail.
func (r *round) unasked(blame Blame) {
	now, s := r.Runtime.Now(), &r.silence
	if s.failed && blame == BlamePublisher {
		s.paused += r.uncounted(now)
	}
	s.counted = now
}

// uncounted leaves out time without rounds, so that neither a paused worker nor a stepped clock expires anyone.
func (r *round) uncounted(now time.Time) time.Duration {
	return min(max(now.Sub(r.silence.counted), 0), 2*r.Timing.Poll)
}

// presence returns what the operator has ordered for so long a silence.
func (t Timing) presence(silence time.Duration) wire.Presence {
	switch {
	case t.Delete > 0 && silence >= t.Delete:
		return wire.Gone
	case t.Hide > 0 && silence >= t.Hide:
		return wire.Silent
	}
	return wire.Present
}

// unhide brings back providers that silence has hidden, if no order says so any more.
func (r *round) unhide() error {
	if r.progress.Presence != wire.Silent || r.Timing.presence(r.progress.Silence) != wire.Present {
		return nil
	}
	r.progress.Presence = wire.Present
	return r.send(&step{})
}

// abandons reports whether a publisher that has served no head since it was announced is given up after a silence.
// Without an order, that is only one that has never had content: a restore leaves
// unheard each publisher that it knows only from the saved orders or from a worker, and must not open without those.
func (r *round) abandons(silence time.Duration) bool {
	return r.progress.Presence == wire.Unheard && (r.Timing.presence(silence) == wire.Gone || silence >= unheardFor && !r.chain.Walked && !r.chain.CatchUp.IsBehind())
}
