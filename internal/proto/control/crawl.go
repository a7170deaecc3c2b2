package control

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// This file takes a worker's steps off a way that crawls. A step that is given up fails, so the other way is first timed with a padded ping.

const (
	// trialID is that of no call.
	trialID   = underwayID + 1
	trialSize = 256 << 10
	// trialFor is how long a trial is awaited before the next member gets one.
	trialFor = 5 * time.Second
)

type crawl struct {
	ways loop.Ways
	// onTrial is the member that owes the reply to a padded ping, which was sent at trialAt.
	onTrial loop.Addr
	trialAt time.Duration
	// Until turningUntil, calls go only to better.
	better       loop.Addr
	turningUntil time.Duration
}

func (c *call) isBulkStep() bool { return c.Kind == Commit && c.try.Lane == loop.Bulk }

// leaveCrawlingWay runs at each tick. An operator's command keeps its way. The stamp may be read only while a step is under way.
func (c *Client) leaveCrawlingWay() {
	w, now := &c.crawl, c.env.Now()
	if c.leader == "" || !slices.ContainsFunc(c.calls, (*call).isBulkStep) || c.stamp != nil || w.onTrial != "" && now-w.trialAt < trialFor {
		return
	}
	switch better, known := w.ways.Choose(c.env, c.leader, loop.Bulk, c.members); {
	case known:
		w.better, w.turningUntil = better, now+chooseFor
		c.env.HangUp(c.leader, loop.Bulk)
		c.follow("")
	case better != "":
		w.onTrial, w.trialAt = better, now
		c.env.Send(better, loop.Bulk, Frame{Kind: Ping, ID: trialID, Body: make([]byte, trialSize)}.Payload())
	}
}

// onTrial takes any reply to a padded ping.
func (c *Client) onTrial(from loop.Addr) {
	if w := &c.crawl; from == w.onTrial {
		w.ways.Rate(c.env, from, trialSize, c.env.Now()-w.trialAt)
		w.onTrial = ""
	}
}
