package repair

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// A census asks every censusPeriod. All its answers are forgotten censusLife after it first asked.
	censusPeriod = 500 * time.Millisecond
	censusLife   = 10 * time.Second
)

// A census asks the groups that own some slots which of them they have. Unlike a proof it reads no entries,
// so it is for slots that the node need not copy back.
type census struct {
	env    loop.Env
	shards *index.Map
	// enough returns how many of a group's nodes must have a slot.
	enough func(index.Group) int

	endsAt, askAt time.Duration
	groups        []*countedGroup
}

// A countedGroup has a request and an answer for each of its nodes.
type countedGroup struct {
	index.Group
	requests []replication.Request
	answers  []index.Spans
	// slots are those in question, and confirmed those of them that enough nodes have.
	slots, confirmed index.Spans
}

// newCensus takes the request to send, without its ID.
func newCensus(env loop.Env, shards *index.Map, slots index.Spans, request replication.Request, enough func(index.Group) int) *census {
	c := &census{env: env, shards: shards, enough: enough, endsAt: env.Now() + censusLife}
	for _, group := range shards.Groups {
		owned, _ := shards.Duties(group.ID)
		g := &countedGroup{Group: group, slots: owned.Within(slots), answers: make([]index.Spans, len(group.Nodes))}
		if len(g.slots) == 0 {
			continue
		}
		for range group.Nodes {
			request.ID = env.Rand().Uint64() | 1
			g.requests = append(g.requests, request)
		}
		c.groups = append(c.groups, g)
	}
	return c
}

// ask asks the groups that have yet to confirm all their slots, when that is due.
func (c *census) ask() {
	if c.env.Now() < c.askAt {
		return
	}
	c.askAt = c.env.Now() + censusPeriod
	for _, g := range c.groups {
		if g.confirmed.Includes(g.slots) {
			continue
		}
		for i, node := range g.Nodes {
			replication.Send(c.env, loop.Addr(node.Mesh), loop.Bulk, replication.HoldingRequest{Request: g.requests[i]})
		}
	}
}

// onHolding takes an answer. c may be nil.
func (c *census) onHolding(m replication.Holding) {
	if c == nil {
		return
	}
	for _, g := range c.groups {
		for i, request := range g.requests {
			if request.ID == m.ID && g.Nodes[i].Name == m.Node {
				g.answers[i] = m.Slots
				g.confirmed = heldBy(c.enough(g.Group), g.answers).Within(g.slots)
			}
		}
	}
}

// confirmed returns the slots that enough of their owners have. c may be nil.
func (c *census) confirmed() (slots index.Spans) {
	if c == nil {
		return nil
	}
	for _, g := range c.groups {
		slots = append(slots, g.confirmed...)
	}
	return slots.With()
}

// heldBy returns the slots that are in at least n of the answers.
func heldBy(n int, answers []index.Spans) index.Spans {
	if n == 0 {
		return index.Spans{index.Everything}
	} else if len(answers) < n {
		return nil
	}
	return heldBy(n-1, answers[1:]).Within(answers[0]).With(heldBy(n, answers[1:])...)
}
