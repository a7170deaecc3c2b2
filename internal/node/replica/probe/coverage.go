package probe

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// coverageLasts is how long a group counts as within reach after a probe that it answered.
	coverageLasts = time.Second
	// Groups that have not answered are probed each coverageRetry, for up to a lease.
	coverageRetry = 250 * time.Millisecond
)

// Coverage finds out whether this server reaches a ready node of every group that owns shards. It probes only while somebody waits.
type Coverage struct {
	Env     loop.Env
	Cluster func() replication.ClusterID
	// Shards returns the server's map, or nil.
	Shards func() *index.Map

	completeUntil atomic.Int64
	// silent has the groups that have answered no probe since began.
	silent  []index.Group
	began   time.Duration
	waiting []func(complete bool)
}

// Complete reports whether every group has just answered. Any goroutine may call it.
func (c *Coverage) Complete() bool { return c.Env.Now() < time.Duration(c.completeUntil.Load()) }

// Await probes until every group has answered, or gives up. Any goroutine may call it. done runs on the loop.
func (c *Coverage) Await(done func(complete bool)) {
	c.Env.Post(func() {
		if m := c.Shards(); m == nil || c.Complete() {
			done(m != nil)
		} else if c.waiting = append(c.waiting, done); len(c.waiting) == 1 {
			c.began, c.silent = c.Env.Now(), slices.DeleteFunc(slices.Clone(m.Groups), func(g index.Group) bool { return !m.Owns(g.ID) })
			c.probe()
		}
	})
}

// OnReply takes the reply to any probe.
func (c *Coverage) OnReply(from loop.Addr, m replication.ReadyProbe) {
	if len(c.waiting) == 0 || m.Sent < c.began {
		return
	}
	c.silent = slices.DeleteFunc(c.silent, func(g index.Group) bool {
		return g.ID == m.Group && slices.ContainsFunc(g.Nodes, func(n index.Node) bool { return n.Mesh == string(from) })
	})
	if len(c.silent) == 0 {
		c.completeUntil.Store(int64(c.began + coverageLasts))
		c.end(true)
	}
}

func (c *Coverage) probe() {
	for _, g := range c.silent {
		for _, n := range g.Nodes {
			replication.Send(c.Env, loop.Addr(n.Mesh), loop.Control, replication.ReadyProbe{Cluster: c.Cluster(), Sent: c.Env.Now()})
		}
	}
	began := c.began
	c.Env.After(coverageRetry, func() {
		switch {
		case len(c.waiting) == 0 || c.began != began:
		case c.Env.Now()-began >= replication.Lease:
			c.end(false)
		default:
			c.probe()
		}
	})
}

func (c *Coverage) end(complete bool) {
	for _, done := range c.waiting {
		done(complete)
	}
	c.waiting = nil
}
