package catalog

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/distance/distancepb"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// This file is how a leader chooses to give up the lead.

const (
	// handOverWait bounds each of the two waits of a hand-over.
	handOverWait = time.Second
	// A member offers to lead once it has run for steadyAfter, and leadRest after it last led. It may have lost the lead for a fault that is still there.
	steadyAfter = 30 * time.Second
	leadRest    = 10 * time.Minute
)

// HandOver asks another member to lead, if this one does, and calls done once one has or the time is up.
func (c *Catalog) HandOver(done func()) { c.handOver(c.member.HandOver, done) }

// AnnounceStop tells whoever probes the member from now on that it is stopping, so that nobody counts on it.
func (c *Catalog) AnnounceStop() { c.stopping = true }

// handOver first lets the nodes' doubt about the open round end, since the next leader would inherit that.
func (c *Catalog) handOver(ask func() bool, done func()) {
	l := c.lead
	if l != nil {
		l.rounds.Pause(2 * handOverWait)
	}
	c.await(func() bool { return l == nil || !l.current() || l.rounds.Settled() }, func() {
		asked := ask()
		// Until the next leader has won, it may need this member's vote.
		c.await(func() bool { return !asked || c.member.Leader() != "" && c.member.Leader() != c.cfg.Self }, done)
	})
}

// await calls then once a condition holds, or after handOverWait. Its first look leaves time for reports that are on their way.
func (c *Catalog) await(condition func() bool, then func()) {
	const poll = 10 * time.Millisecond
	deadline := c.env.Now() + handOverWait
	var check func()
	check = func() {
		if condition() || c.env.Now() >= deadline {
			then()
		} else {
			c.env.After(poll, check)
		}
	}
	c.env.After(poll, check)
}

// moveLeadToCentre hands over to a member that is clearly nearer to the rest.
func (l *leader) moveLeadToCentre() {
	now := l.env.Now()
	l.offerLeadAt = now + leadRest
	if better := l.distances.BetterLeader(); better != "" && now >= l.moveLeadAt {
		l.moveLeadAt = now + leadRest
		l.cfg.Log.Info("handing over the lead to a more central member", "member", better)
		l.handOver(func() bool { return l.member.HandOverTo(better) }, func() {})
	}
}

// moveLeadToArchive hands over if changes wait only because this member cannot write to the archive.
func (l *leader) moveLeadToArchive() {
	if better := l.archive.BetterLeader(); better != "" && l.env.Now() >= l.yieldAt {
		l.yieldAt = l.env.Now() + 5*handOverWait
		l.cfg.Log.Error("this member cannot write to the archive, so it hands over the lead", "member", better)
		l.handOver(func() bool { return l.member.HandOverTo(better) }, func() {})
	}
}

func (c *Catalog) offersToLead() bool { return c.env.Now() >= c.offerLeadAt && c.Ready() == nil }

func (c *Catalog) sendPing(member loop.Addr, ping *distancepb.Ping) {
	c.env.Send(member, loop.Control, codec.AppendProto([]byte{loop.CatalogProtocol, distancePing}, ping))
}
