package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// After a power cut in which enough groups have a node that has lost its data, the catalog cannot tell that it was not rolled back, and waits for `catalog trust`.
// The operator gives that only if both have really happened, so any other wait for it still fails a test.

// A powerCut has the times that show one.
type powerCut struct {
	// leasedAt is when any node last reported a lease, and emptyAt when each last reported no data.
	leasedAt time.Duration
	emptyAt  map[string]time.Duration
	bootedAt map[loop.Addr]time.Duration
}

// longestFault is how long a process may be down or cut off, while others still have their leases.
const longestFault = 8 * time.Second

func (p *powerCut) noteReport(r replication.Report, now time.Duration) {
	if r.Leased {
		p.leasedAt = now
	}
	if r.Durable.Position == 0 {
		p.emptyAt[r.Node.Name] = now
	}
}

// trustAfterPowerCut gives the operator's word if status asks for it, and has the right to.
func (c *cluster) trustAfterPowerCut() {
	recent := func(at time.Duration) bool { return at > 0 && at+longestFault > c.powerCut.leasedAt }
	restarted := 0
	for _, at := range c.powerCut.bootedAt {
		if recent(at) {
			restarted++
		}
	}
	m := c.status.Map
	besideEmptied := func(node string) bool {
		return slices.ContainsFunc(m.Group(m.GroupOf(node)).Nodes, func(n index.Node) bool { return recent(c.powerCut.emptyAt[n.Name]) })
	}
	asked := strings.Contains(c.status.Stalled, "to show that the catalog has lost nothing") && strings.Contains(c.status.Stalled, "hushdex catalog trust")
	if asked && 2*restarted > len(c.members) && len(c.orders) == 0 && rollback.EnoughToPublish(m, besideEmptied) {
		c.orders = []operator.Command{{Verb: operator.Trust}}
	}
}
