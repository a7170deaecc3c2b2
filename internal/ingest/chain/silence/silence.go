// Package silence counts the time for which a publisher is to blame for serving no head, and applies what the operator has set for that.
package silence

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// UnheardFor is how long a publisher that has never served a head is polled.
const UnheardFor = 24 * time.Hour

// A Blame says whose fault it is that a worker gets no head.
type Blame uint8

const (
	// BlameOpen means that another worker may get one.
	BlameOpen Blame = iota
	// BlameEither means that every worker fails, and that no other publisher has answered this one over a new connection.
	// They may share a dead link, or a firewall: nobody signs an error page.
	BlameEither
	// BlamePublisher means that every worker fails, and that another publisher has answered this one.
	BlamePublisher
)

// Limits say what silence costs.
type Limits struct {
	// Hide and Delete are the silence after which a publisher's providers leave answers, and storage. 0 means never.
	Hide, Delete time.Duration
	// LongestGap is the most that is counted between two requests, so that neither a paused worker nor a stepped clock expires anyone.
	LongestGap time.Duration
}

// presence returns what the operator has set for so long a silence.
func (l Limits) presence(silence time.Duration) wire.Presence {
	switch {
	case l.Delete > 0 && silence >= l.Delete:
		return wire.Gone
	case l.Hide > 0 && silence >= l.Hide:
		return wire.Silent
	}
	return wire.Present
}

// Unhide reports whether silence has hidden a publisher's providers, and the limits no longer call for that.
func (l Limits) Unhide(p *wire.Progress) bool {
	return p.Presence == wire.Silent && l.presence(p.Silence) == wire.Present
}

// Forget reports whether a publisher is to be polled no more. Without a limit, that is only one that has served no head since
// it was announced, and has never had content: a restore leaves unheard each publisher that it
// knows only from the saved commands or from a worker, and must not open without those.
func (l Limits) Forget(chain *wire.Publisher, p *wire.Progress) bool {
	if p.Presence != wire.Unheard {
		return p.Presence == wire.Gone
	}
	return l.presence(p.Silence) == wire.Gone || p.Silence >= UnheardFor && !chain.Walked && !chain.CatchUp.IsBehind()
}

// A Count is one worker's count of a publisher's silence. A head from the publisher sets it to its zero value.
type Count struct {
	// counted is the time up to which it has been counted. It is zero until the first failure.
	counted time.Time
	// asked is when the last request began.
	asked time.Time
	// untold is what the ledger has yet to be told of.
	untold time.Duration
	// failed is whether a request that was really sent has failed. paused is how long the publisher has since asked for none.
	failed bool
	paused time.Duration
}

// Asking notes that a request begins. It returns when the last one did, or zero before the first failure.
func (c *Count) Asking(now time.Time) (last time.Time) {
	if last, c.asked = c.asked, now; c.counted.IsZero() {
		return time.Time{}
	}
	return last
}

// Unheard notes that the publisher has served no head, and returns the silence and presence to put in the place of p's.
// Blame is as it stood before the publisher was asked.
func (c *Count) Unheard(now time.Time, blame Blame, l Limits, p *wire.Progress) (time.Duration, wire.Presence) {
	if blame == BlamePublisher {
		c.untold += c.paused + c.uncounted(now, l)
	}
	c.failed, c.paused = true, 0
	if blame == BlameOpen || blame == BlamePublisher {
		c.counted = now
	}
	if blame == BlameOpen {
		return p.Silence, p.Presence
	}
	silence := max(p.Silence, 1) // enough for status to name it
	// Each report is a step, so it waits an hour unless it has an effect.
	if total := silence + c.untold; c.untold >= time.Hour || l.presence(total) != l.presence(silence) {
		silence, c.untold = total, 0
	}
	if blame == BlamePublisher && p.Presence != wire.Unheard {
		return silence, l.presence(silence)
	}
	return silence, p.Presence
}

// Unasked notes that the publisher was not asked. A pause that it has asked for counts only if the requests before and after it both fail.
func (c *Count) Unasked(now time.Time, blame Blame, l Limits) {
	if c.failed && blame == BlamePublisher {
		c.paused += c.uncounted(now, l)
	}
	c.counted = now
}

func (c *Count) uncounted(now time.Time, l Limits) time.Duration {
	return min(max(now.Sub(c.counted), 0), l.LongestGap)
}
