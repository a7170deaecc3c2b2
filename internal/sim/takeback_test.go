package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// unpublishedHandOver returns three groups whose hand-over to a fourth is in the log. It is not published before mend is called.
func unpublishedHandOver(t *testing.T, w *world.World) (c *cluster, former, targets []*world.Process, mend func()) {
	c = clusterWithSpares(t, w, 9, 3)
	former, targets = c.nodesOf(1), c.nodesOf(0)
	mendCopy := w.Split(targets, c.nodes[:9])
	c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
	c.awaitProgress()
	mend = w.Split(slices.Concat(former[:2], c.nodesOf(2)[:2]), c.members)
	w.Run(time.Second)
	mendCopy()
	c.await("the hand-over", func() bool { return slices.Contains(c.status.TakingOver, 4) })
	return c, former, targets, mend
}

func TestAHandOverHoldsUpNoChangeIfBothItsGroupsLoseTheirMajorities(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, former, targets, mend := unpublishedHandOver(t, w)
		down := slices.Concat(former[:2], targets)
		crash(down...)
		mend()
		before := c.published()
		if w.Run(20 * time.Second); c.published() == before {
			t.Fatal("changes wait")
		}
		c.awaitProgress() // of more than the map that takes the hand-over back
		start(former[:2]...)
		c.awaitProgress()
		published := c.status.Published
		c.await("acknowledgements without the new group", func() bool { return c.status.Acknowledged >= published })
		start(targets...)
		c.awaitRecovery()
	})
}

func TestAHandOverThatIsTakenBackKeepsTheLastCopy(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c, former, targets, mend := unpublishedHandOver(t, w)
		crash(slices.Concat(former, targets[1:])...)
		mend()
		entries := func() uint64 {
			return c.status.Nodes[slices.IndexFunc(c.status.Nodes, func(n control.NodeStatus) bool { return n.Name == string(targets[0].Addr) })].Entries
		}
		had := entries()
		c.awaitProgress()
		if w.Run(15 * time.Second); had == 0 || entries() == 0 || c.status.Map.GroupOf(string(targets[0].Addr)) != 4 {
			t.Fatalf("the last copy has %d entries of %d, by the map %+v", entries(), had, c.status.Map)
		}
		start(slices.Concat(former, targets[1:])...)
		c.awaitRecovery()
	})
}

func TestAHandOverToNodesWhoseDisksHangHoldsUpNoChange(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, _, targets, mend := unpublishedHandOver(t, w)
		for _, p := range targets[:2] {
			p.Slowness = 1000 * time.Hour
		}
		c.orders = append(c.orders, operator.Command{Verb: operator.RotateKey}) // so that the round moves past what they have logged
		w.Run(3 * time.Second)
		mend()
		before := c.published()
		if w.Run(20 * time.Second); c.published() == before {
			t.Fatal("changes wait")
		}
		c.awaitProgress()
	})
}
