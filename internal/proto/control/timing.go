package control

import (
	"time"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// This file times a client's calls. Only silence counts, as loop.Wait defines it, so a call that makes progress ends on any link.

// A timing says when one call is sent again, and when it fails.
type timing struct {
	timeout time.Duration
	// whole began with the call, and try when it was last sent. repeats counts the tries to that member since the first, at directedAt.
	whole, try loop.Wait
	repeats    int
	directedAt time.Duration
	// These are from the last tick.
	expired bool
	silence time.Duration
}

func (t *timing) noteSent(to loop.Addr, lane loop.Lane, now time.Duration) {
	if t.repeats++; to != t.try.With {
		t.repeats, t.directedAt = 0, now
	}
	t.whole.With, t.whole.Lane = to, lane
	t.try, t.silence = loop.Wait{With: to, Lane: lane, Began: now}, 0
}

// lost reports whether the last try should be repeated. The wait doubles where a second reply could be large.
func (t *timing) lost() bool {
	if t.try.Lane == loop.Pages {
		return t.silence >= resendAfter<<min(t.repeats, 2)
	}
	return t.silence >= resendAfter
}

// A connection is one lane to one member.
type connection struct {
	member loop.Addr
	lane   loop.Lane
}

// traffic is what a client has seen of a connection.
type traffic struct {
	// answered is when the newest call that has had its reply began.
	answered time.Duration
	received uint64
}

func (c *Client) trafficOf(member loop.Addr, lane loop.Lane) *traffic {
	on := connection{member, lane}
	if c.traffic[on] == nil {
		c.traffic[on] = new(traffic)
	}
	return c.traffic[on]
}

// timeCalls runs at each tick.
func (c *Client) timeCalls() {
	for _, pending := range c.calls {
		answered := c.trafficOf(pending.try.With, pending.try.Lane).answered
		pending.silence = pending.try.Silence(c.env, answered)
		if pending.repeatable() { // On a busy link a try is found lost only late, so it counts as lost from when it was sent.
			answered = 0
			if pending.lost() {
				answered = pending.try.Began
			}
		}
		pending.expired = pending.whole.Silence(c.env, answered) >= pending.timeout
	}
	for _, lane := range [...]loop.Lane{loop.Control, loop.Pages} { // A leader whose reply is arriving is not silent.
		progress, seen := c.env.Progress(c.leader, lane), c.trafficOf(c.leader, lane)
		if progress.Moving && progress.Received != seen.received {
			c.heardAt = c.env.Now()
		}
		seen.received = progress.Received
	}
}

func (c *Client) noteAnswered(pending *call, by loop.Addr) {
	seen := c.trafficOf(by, pending.Lane())
	seen.answered = max(seen.answered, pending.whole.Began)
}

// onUnderway gives a step its whole time again.
func (c *Client) onUnderway(from loop.Addr, body []byte) {
	if i := c.find(codec.NewReader(body).Uint64()); i >= 0 {
		now, pending := c.env.Now(), c.calls[i]
		pending.whole.Began, pending.try.Began = now, now
		c.detour.notePassed(from, Commit, now)
	}
}

// redirect sends a call to a new leader. A former one is kept from sending large replies that would come twice.
func (c *Client) redirect(pending *call) {
	if last := pending.try; last.Lane == loop.Pages && c.env.Progress(last.With, last.Lane).Moving {
		if last.With == c.leader {
			return
		}
		c.env.HangUp(last.With, last.Lane)
	}
	pending.try.With = "" // Its tries start again, even with the same member.
	c.send(pending)
}
