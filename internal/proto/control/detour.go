package control

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A link that drops large packets passes pings, and no step. So while a step has no reply, the client sends large pings
// after it. If it times out and none of those was answered either, the client goes through another member.
const (
	// bulkPingID is that of no call.
	bulkPingID = 1 << 63
	// bulkPingSize is more than a jumbo frame.
	bulkPingSize = 10_000
	// avoidFor is longer than a follower takes to pass calls on. If none does, the client goes back.
	avoidFor = 2 * time.Second
)

type detour struct {
	// pingedAt is when a large ping was last sent, and passedAt when one, or a step, was last answered.
	pingedAt, passedAt time.Duration
	avoided            loop.Addr
	avoidedUntil       time.Duration
}

func (c *Client) avoids(member loop.Addr) bool {
	return member == c.detour.avoided && c.env.Now() < c.detour.avoidedUntil
}

func (c *Client) watchSteps() {
	d, now := &c.detour, c.env.Now()
	i := slices.IndexFunc(c.calls, func(pending *call) bool { return pending.Kind == Commit && pending.sent && pending.sentAt > d.passedAt })
	switch {
	case i < 0 || now-c.calls[i].sentAt < resendAfter:
	case now >= c.calls[i].deadline && now-c.calls[i].sentAt >= MaxHold:
		d.avoided, d.avoidedUntil = c.leader, now+avoidFor
		c.follow("")
	case now-d.pingedAt >= resendAfter:
		d.pingedAt = now
		ping := Frame{Kind: BulkPing, ID: bulkPingID, Body: make([]byte, bulkPingSize)}
		c.env.Send(c.leader, ping.Lane(), ping.Payload())
	}
}
