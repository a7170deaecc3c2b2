package publish

import (
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A node gets a lease only if it has all that is published, and rounds do not wait for a node without one. So a node that
// needs longer for a round than the others would stay one behind for ever. Once it is close, the next round opens late to let it in.

// holdRest is the least time between two such waits for one node.
const holdRest = 10 * time.Second

// An opening is when a round's target was announced.
type opening struct {
	target index.Position
	at     time.Duration
}

// catchUp is the state of those waits.
type catchUp struct {
	// openings has those of the last NeededLagLimit, oldest first.
	openings []opening
	// holds has when the last wait for each node ends, until its rest is over.
	holds map[string]time.Duration
}

func (c *catchUp) noteOpening(target index.Position, now time.Duration) {
	c.openings = append(slices.DeleteFunc(c.openings, func(o opening) bool { return now-o.at >= NeededLagLimit }), opening{target, now})
	maps.DeleteFunc(c.holds, func(_ string, until time.Duration) bool { return now >= until+holdRest })
}

// considerHold begins a wait for s, if it lacks a lease and follows the rounds closely enough to keep one.
func (r *Rounds) considerHold(s *session.Session) {
	c, now, m := &r.catchUp, r.log.Now(), r.targetMap
	if _, rests := c.holds[s.Node.Name]; rests || s.LeaseRequest != replication.RequestLease || s.Durable.Position >= r.proposed || !r.nodes.Complete(s, m) {
		return
	}
	limit := LagLimit
	if group := m.GroupOf(s.Node.Name); group == 0 {
		return
	} else if _, degraded := r.degraded.Group(group); degraded {
		limit = NeededLagLimit
	}
	for _, o := range c.openings {
		if lag := now - o.at; o.target <= s.Durable.Position && lag < limit {
			c.holds[s.Node.Name] = now + 2*lag + replication.RenewPeriod // for the slice that it is writing, and one more
		}
	}
}

// holdLeft returns how much longer the next round should wait for nodes to catch up, or 0.
func (r *Rounds) holdLeft() (left time.Duration) {
	for name, until := range r.catchUp.holds {
		if s := r.nodes.Latest(name); r.nodes.Up(s) && s.Durable.Position < r.proposed {
			left = max(left, until-r.log.Now())
		}
	}
	return left
}
