package sim

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

func TestAFrontFollowsNodesToNewAddressesWhileChangesWait(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 3, "")
		front := c.startFront("front", "front")
		c.await("the front", func() bool { return c.listed(front) && ready(front) == nil })
		knowsAll := func() bool {
			known := map[string]bool{}
			for _, n := range front.Program().(node).Map().Groups[0].Nodes {
				known[n.Mesh] = true
			}
			return known[string(c.nodes[0].Addr)] && known[string(c.nodes[1].Addr)] && known[string(c.nodes[2].Addr)]
		}
		c.bucket.fault = bucketAway
		w.Run(time.Second)
		for n := range c.nodes {
			c.moveNode(n)
			w.Run(5 * time.Second)
		}
		c.holds("the front reaches the nodes", 5*time.Second, func() bool { return knowsAll() && ready(front) == nil })
		c.bucket.fault = bucketSound
		c.holds("the front knows the nodes", 15*time.Second, knowsAll)
		c.awaitRecovery()
	})
}
