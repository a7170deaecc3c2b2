package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func (c *cluster) groupsSharingAZone() int {
	return len(slices.DeleteFunc(slices.Clone(c.status.Map.Groups), func(g index.Group) bool { return placement.SharedZone(g) == "" }))
}

// With no spare, two nodes trade groups in one map, and each has to drop what it holds and copy what the other held.
func TestGroupsTradeNodesUnderRandomFaults(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, 6, 0)
		c.zones = "aabbcc"
		for _, p := range c.nodes {
			p.Crash(false)
			p.Start()
		}
		c.await("the new zones", func() bool { return c.groupsSharingAZone() == 2 && c.allReady() })
		c.repeat(time.Second, func() { c.orders = append(c.orders, operator.Command{Verb: operator.MendZones}) })
		chaos := c.chaos()
		chaos.MayForget = func(*world.Process) bool { return false } // the node that moves is its group's minority
		chaos.Run(10*time.Second, t.Failed)
		c.await("three zones in each group", func() bool {
			if len(c.orders) == 0 {
				c.orders = append(c.orders, operator.Command{Verb: operator.MendZones})
			}
			return c.groupsSharingAZone() == 0
		})
		c.awaitRecovery()
	})
}
