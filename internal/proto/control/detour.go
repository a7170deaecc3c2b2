package control

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A link that drops large packets passes pings, and no step or long reply. So while a step or query has no reply, the client sends
// large pings to every member, which sends them back. If it times out and the leader has answered none, the client goes through a member that has.
const (
	// bulkPingID is that of no call.
	bulkPingID = 1 << 63
	// bulkPingSize is more than a jumbo frame.
	bulkPingSize = 10_000
	// passesFor is how long an answer to a large ping counts.
	passesFor = 3 * resendAfter
	// chooseFor is longer than a follower takes to pass calls on. If none does, the client goes back.
	chooseFor = 2 * time.Second
)

type detour struct {
	// passedAt is when each member last answered a large ping or a step.
	passedAt map[loop.Addr]time.Duration
	// echoedAt counts only the pings, since the reply to a step is small.
	echoedAt map[loop.Addr]time.Duration
	pingedAt time.Duration
	// failedAt is when a call was lost, until a large message passes to the member that calls go to. Otherwise it is 0.
	failedAt time.Duration
	// deaf is set meanwhile if that was a query. Only a ping then shows that they pass.
	deaf bool
	// Until choosingUntil, calls go only to a member that large messages pass to.
	choosingUntil time.Duration
	// stuck is set while calls are lost and there is no such member.
	stuck atomic.Bool
}

func (c *Client) passes(member loop.Addr) bool {
	at, answered := c.detour.passedAt[member]
	return answered && c.env.Now()-at < passesFor
}

func (c *Client) avoids(member loop.Addr) bool {
	now := c.env.Now()
	return now < c.detour.choosingUntil && !c.passes(member) || now < c.crawl.turningUntil && member != c.crawl.better
}

// notePassed takes a member's reply to a step or a large ping.
func (d *detour) notePassed(member loop.Addr, kind Kind, now time.Duration) {
	if kind == BulkPing {
		d.echoedAt[member] = now
	}
	if kind == BulkPing || !d.deaf {
		d.passedAt[member] = now
	}
}

// watchQueries reports whether a query to the leader is overdue. One that times out is lost only if no large ping has come back meanwhile, since the leader may be slow.
func (c *Client) watchQueries() (overdue bool) {
	d, now := &c.detour, c.env.Now()
	for _, pending := range c.calls {
		if pending.Kind != Query || pending.repeats == 0 || pending.try.With != c.leader || d.echoedAt[c.leader] > pending.directedAt {
			continue
		}
		if overdue = true; pending.expired && now-pending.directedAt >= MaxHold && now-c.heardAt < searchAfter {
			d.failedAt, d.deaf = now, true
			delete(d.passedAt, c.leader)
		}
	}
	return overdue
}

func (c *Client) watchLargeMessages() {
	d, now, queryOverdue := &c.detour, c.env.Now(), c.watchQueries()
	passedAt := d.passedAt[c.leader]
	i := slices.IndexFunc(c.calls, func(pending *call) bool {
		return pending.Kind == Commit && pending.sent && pending.try.Began > passedAt
	})
	overdue := i >= 0 && c.calls[i].silence >= resendAfter
	// A leader that answers no small ping either is down or cut off, which is no fault of this link.
	if overdue && c.calls[i].expired && c.calls[i].silence >= MaxHold && now-c.heardAt < searchAfter {
		d.failedAt = now
	} else if passedAt >= d.failedAt {
		d.failedAt, d.deaf = 0, false
	}
	if (overdue || queryOverdue || d.failedAt != 0) && now-d.pingedAt >= resendAfter {
		d.pingedAt = now
		ping := Frame{Kind: BulkPing, ID: bulkPingID, Body: make([]byte, bulkPingSize)}
		for _, member := range c.members {
			c.env.Send(member, ping.Lane(), ping.Payload())
		}
	}
	hasWay := d.failedAt != 0 && slices.ContainsFunc(c.members, c.passes)
	d.stuck.Store(d.failedAt != 0 && !hasWay)
	if hasWay && c.leader != "" && !c.passes(c.leader) && now >= d.choosingUntil+passesFor {
		d.choosingUntil = now + chooseFor
		c.follow("")
	}
}
