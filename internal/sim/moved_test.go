package sim

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func TestAFrontFollowsNodesToNewAddressesWhileChangesWait(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		front := c.startFront("front", "front")
		c.await("the front", func() bool { return c.listed(front) && ready(front) == nil })
		knowsAll := func() bool {
			known := map[string]bool{}
			for _, n := range front.Program().(node).Map().Groups[0].Nodes {
				known[n.Mesh] = true
			}
			return known[string(c.nodes[0].Addr)] && known[string(c.nodes[1].Addr)] && known[string(c.nodes[2].Addr)]
		}
		before := c.published()
		for n := range c.nodes { // Changes now wait for the old panel.
			c.moveNode(n)
		}
		if w.Run(8 * time.Second); c.published() != before {
			t.Fatal("changes do not wait")
		}
		c.holds("the front reaches the nodes", time.Second, func() bool { return knowsAll() && ready(front) == nil })
		c.orders = append(c.orders, operator.Command{Verb: operator.AllEnded})
		c.holds("the front knows the nodes", 20*time.Second, knowsAll)
		if c.published() == before {
			t.Fatal("the addresses are still not published")
		}
	})
}
