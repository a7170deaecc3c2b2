package catalog

import (
	"maps"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	// A node that gets no reply from the leader reports to every member, three times a
	// second. Any reply, however late, stops that for longer than unreachableGap.
	unreachableGap = 600 * time.Millisecond
	// unreachableAfter leaves over a second of the node's lease for the hand-over.
	unreachableAfter = 1200 * time.Millisecond
	// claimRest keeps members that each miss another group from passing the lead back and forth.
	claimRest = 10 * time.Second
)

// unreachableNodes are the nodes that reach this follower but not its leader. Raft keeps
// a leader that only the other members can reach, although every lease then runs out.
type unreachableNodes struct {
	leader    loop.Addr
	nodes     map[string]reportSpan
	restUntil time.Duration
}

// A reportSpan is when an unbroken series of reports to this follower began and last went on.
type reportSpan struct{ first, last time.Duration }

func (c *Catalog) noteUnreachable(name string) {
	if c.unreachable.leader == "" {
		return
	}
	s, known := c.unreachable.nodes[name]
	s.last = c.env.Now()
	if !known {
		s.first = s.last
	}
	c.unreachable.nodes[name] = s
}

// claimLeadIfUnreachable asks for the lead if a group that owns slots has no majority at the leader, and a node that cannot reach it.
func (c *Catalog) claimLeadIfUnreachable() {
	now := c.env.Now()
	if leader := c.member.Leader(); leader != c.unreachable.leader {
		c.unreachable.leader, c.unreachable.nodes = leader, map[string]reportSpan{}
	}
	maps.DeleteFunc(c.unreachable.nodes, func(_ string, s reportSpan) bool { return now-s.last > unreachableGap })
	if len(c.unreachable.nodes) == 0 || c.state.Shards == nil || c.unreachable.leader == c.cfg.Self || now < c.unreachable.restUntil {
		return
	}
	holding := c.leaseState.Holders()
	for _, group := range c.state.Shards.Groups {
		count, leased := 0, 0
		for _, node := range group.Nodes {
			if s := c.unreachable.nodes[node.Name]; s.last-s.first >= unreachableAfter {
				count++
			} else if holding[node.Name] {
				leased++
			}
		}
		if count > 0 && leased < group.Majority() && count+leased >= group.Majority() && c.state.Shards.Owns(group.ID) {
			c.cfg.Log.Warn("asking to become the leader, since nodes cannot reach the leader", "group", group.ID)
			c.unreachable.restUntil = now + claimRest
			c.member.Claim()
			return
		}
	}
}
