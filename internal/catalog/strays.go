package catalog

import (
	"maps"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	// A node that gets no reply from the leader reports to every member, three times a
	// second. Any reply, however late, stops that for longer than strayGap.
	strayGap = 600 * time.Millisecond
	// strayAfter leaves over a second of the node's lease for the hand-over.
	strayAfter = 1200 * time.Millisecond
	// claimRest keeps members that each miss another group from passing the lead back and forth.
	claimRest = 10 * time.Second
)

// strays are the nodes that reach this follower but not its leader. Raft is content
// with a leader that only the other members can reach, while every lease runs out.
type strays struct {
	leader    loop.Addr
	nodes     map[string]stray
	restUntil time.Duration
}

type stray struct{ first, last time.Duration }

func (c *Catalog) noteStray(name string) {
	if c.strays.leader == "" {
		return
	}
	s, known := c.strays.nodes[name]
	s.last = c.env.Now()
	if !known {
		s.first = s.last
	}
	c.strays.nodes[name] = s
}

// rescueStrays asks for the lead if most of some group are strays.
func (c *Catalog) rescueStrays() {
	now := c.env.Now()
	if leader := c.member.Leader(); leader != c.strays.leader {
		c.strays.leader, c.strays.nodes = leader, map[string]stray{}
	}
	maps.DeleteFunc(c.strays.nodes, func(_ string, s stray) bool { return now-s.last > strayGap })
	if len(c.strays.nodes) == 0 || c.shards == nil || c.strays.leader == c.cfg.Self || now < c.strays.restUntil {
		return
	}
	for _, group := range c.shards.Groups {
		count := 0
		for _, node := range group.Nodes {
			if s := c.strays.nodes[node.Name]; s.last-s.first >= strayAfter {
				count++
			}
		}
		if count >= group.Majority() {
			c.cfg.Log.Warn("asking for the lead, since nodes cannot reach the leader", "group", group.ID)
			c.strays.restUntil = now + claimRest
			c.member.Claim()
			return
		}
	}
}
