package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// clusterWithSpares returns a serving cluster that is reshaped only by the test.
func clusterWithSpares(t *testing.T, w *world.World, nodes, spares int) *cluster {
	s := randomShape(w)
	s.Nodes, s.Spares, s.Reshaping = nodes, 0, false
	c := newCluster(t, w, s)
	c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
	for n := nodes; n < nodes+spares; n++ {
		c.nodes = append(c.nodes, c.addNode(n))
		c.nodes[n].Start()
	}
	c.await("the spares", func() bool { return len(c.status.Nodes) == len(c.nodes) && c.allReady() })
	return c
}

// give has the operator give an order, and waits until its status shows a later map.
func (c *cluster) give(order operator.Command) {
	c.Helper()
	version := c.status.Map.Version
	c.orders = append(c.orders, order)
	c.await("the order to take effect", func() bool { return c.status.Map.Version > version })
}

func (c *cluster) nodesOf(group index.GroupID) []*world.Process {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(p *world.Process) bool { return c.status.Map.GroupOf(string(p.Addr)) != group })
}

// lose ends nodes for good.
func (c *cluster) lose(nodes ...*world.Process) {
	for _, p := range slices.Clone(nodes) {
		p.Crash(false)
		c.nodes = slices.DeleteFunc(c.nodes, func(other *world.Process) bool { return other == p })
	}
}

// awaitProgress waits until an advertisement that does not exist yet is published.
func (c *cluster) awaitProgress() {
	c.Helper()
	p := c.providers[2]
	known := len(p.chain)
	c.await("a new advertisement to be published", func() bool {
		return len(p.chain) > known && c.history.includes(c.published(), p, p.chain[known])
	})
}

// stalledMove adds a group of the three spares, which cannot reach the nodes that they must copy from.
func stalledMove(t *testing.T, w *world.World) (c *cluster, owners, targets []*world.Process) {
	c = clusterWithSpares(t, w, world.Pick(w, []int{3, 6}), 3)
	targets = c.nodesOf(0)
	owners = slices.Clone(c.nodes[:c.shape.Nodes])
	w.Split(targets, owners)
	c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
	w.Run(w.Upto(3 * time.Second))
	return c, owners, targets
}

func TestALostMoveTargetHoldsUpNobodyAndCanBeGivenUp(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c, _, targets := stalledMove(t, w)
		groups := c.status.Map.Groups
		c.lose(targets...)
		c.awaitProgress()
		leader := c.members[slices.Index(c.catalog, c.status.Leader)]
		leader.Crash(false)
		leader.Start()
		c.awaitProgress()
		c.give(world.Pick(w, []operator.Command{{Verb: operator.CancelMoves}, {Verb: operator.DrainGroup, Group: groups[len(groups)-1].ID}}))
		c.awaitRecovery()
		if len(c.status.Map.Groups) != len(groups)-1 {
			t.Fatalf("the map is %+v", c.status.Map)
		}
	})
}

func TestALostMoveTargetIsReplacedBySpares(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, _, targets := stalledMove(t, w)
		groups, first := len(c.status.Map.Groups), len(c.nodes)
		c.lose(targets...)
		for n := range 3 {
			spare := c.addNode(first + n)
			c.nodes = append(c.nodes, spare)
			spare.Start()
		}
		c.await("the move to end", func() bool { return !c.status.Moving })
		c.awaitRecovery()
		if len(c.status.Map.Groups) != groups {
			t.Fatalf("the map is %+v", c.status.Map)
		}
	})
}

func TestADrainIsCancelledHalfWayAndEvenedOut(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, 9, 0)
		mend := w.Split(c.nodesOf(1), c.nodesOf(3))
		c.give(operator.Command{Verb: operator.DrainGroup, Group: 1})
		c.await("one part to pass", func() bool { return c.status.Map.Shards[0].Owner == 2 && c.status.Map.Shards[0].FormerOwner == 0 })
		c.give(operator.Command{Verb: operator.CancelMoves})
		c.await("the move to end", func() bool { return !c.status.Moving })
		mend()
		c.give(operator.Command{Verb: operator.Balance})
		c.awaitRecovery()
		if next, err := placement.Balance(c.status.Map, nil); next != nil || err != nil || len(c.status.Map.Groups) != 3 {
			t.Fatalf("the map is %+v", c.status.Map)
		}
	})
}

func TestAGroupThatLosesTwoNodesIsMendedUnderANewLeader(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, 3, 3)
		c.lose(c.nodesOf(1)[:2]...)
		for _, p := range c.members {
			p.Crash(false)
		}
		w.Run(10 * time.Second) // every lease runs out
		for _, p := range c.members {
			p.Start()
		}
		c.await("the group to be mended", func() bool { return strings.Contains(c.status.Stalled, "too few nodes have kept their data") })
		c.expectRefusing(c.nodesOf(1)...) // One node cannot show that the members were not rolled back, and the spares know only what it does.
		c.orders = []operator.Command{{Verb: operator.Trust}}
		c.awaitProgress()
		c.awaitRecovery()
	})
}

// Publications do not wait for a group that owns nothing, so it cannot know what a catalog has lost.
func TestAMoveTargetDoesNotVouchForACatalogRolledBackWhole(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, owners, targets := stalledMove(t, w)
		c.rollBackCatalogBehind(append(targets, owners[0]))
		if ready(owners[0]) == nil {
			t.Fatalf("%s is ready", owners[0].Addr)
		}
	})
}

func TestASlowNodeIsNamedAndNoOther(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, world.Pick(w, []int{3, 6}), 0)
		slow := world.Pick(w, c.nodes)
		named := func() (found bool) {
			for _, n := range c.status.Nodes {
				if n.Trouble != "" && n.Name != string(slow.Addr) {
					t.Fatalf("%s is blamed: %s", n.Name, n.Trouble)
				}
				found = found || strings.Contains(n.Trouble, "its disk is slow")
			}
			return found
		}
		slow.Slowness = 800 * time.Millisecond // each job takes up to this, and so 0.4 s on average
		c.await("the slow node to be named", named)
		slow.Slowness = 0
		c.await("the node to be cleared", func() bool { return !named() })
	})
}

// lostHandOver returns once a new group has been lost, with its hand-over in the log and not published.
func lostHandOver(t *testing.T, w *world.World) (c *cluster, targets []*world.Process) {
	c = clusterWithSpares(t, w, 3, 3)
	owners, targets := c.nodesOf(1), c.nodesOf(0)
	mendCopy := w.Split(targets, owners)
	c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
	w.Run(2 * time.Second)
	mend := w.Split(owners[:2], c.members) // so that the hand-over cannot be published
	w.Run(time.Second)
	mendCopy()
	c.await("the hand-over", func() bool { return slices.Contains(c.status.TakingOver, 2) })
	for _, p := range targets {
		p.Crash(false)
		p.Disk.Restore(world.Image{})
	}
	w.Run(5 * time.Second)
	mend()
	w.Run(5 * time.Second)
	return c, targets
}

func TestANewGroupThatIsLostAsItTakesOverIsStartedAgainEmpty(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c, targets := lostHandOver(t, w)
		start(targets[:2]...)
		c.awaitProgress()
		targets[2].Start()
		c.awaitRecovery()
	})
}

func TestAHandOverThatIsNotPublishedIsCancelled(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c, targets := lostHandOver(t, w)
		c.lose(targets...)
		if w.Chance(0.5) {
			crash(c.servers()...)
			start(c.servers()...)
			w.Run(2 * pastLease)
		}
		c.give(operator.Command{Verb: operator.CancelMoves})
		c.awaitProgress()
		c.awaitRecovery()
		if len(c.status.Map.Groups) != 1 {
			t.Fatalf("the map is %+v", c.status.Map)
		}
	})
}

func TestAHandOverIsNotTakenBackByAGroupThatIsDown(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, _ := lostHandOver(t, w)
		crash(c.nodesOf(1)[:2]...)
		w.Run(pastLease)
		version := c.status.Map.Version
		c.orders = append(c.orders, operator.Command{Verb: operator.CancelMoves})
		w.Run(5 * time.Second)
		if c.status.Map.Version != version {
			t.Fatalf("the map is %+v", c.status.Map)
		}
	})
}

// trimmedCluster returns one group, whose catalog can no longer feed an empty node.
func trimmedCluster(t *testing.T, w *world.World) *cluster { return trimmedGroups(t, w, 1) }

// moveNode stops a node, and starts it with the same name and disk at another address.
func (c *cluster) moveNode(n int) {
	old := c.nodes[n]
	old.Crash(false)
	c.nodes[n] = c.startTwin(n, old.Disk.Image())
	c.twins = nil
}

func TestACopyOfRecordsFollowsItsSourcesToNewAddresses(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := trimmedCluster(t, w)
		spare := c.addNode(3)
		w.Split([]*world.Process{spare}, c.nodes)
		c.nodes = append(c.nodes, spare)
		spare.Start()
		c.await("the spare to start copying", func() bool {
			return len(c.status.Nodes) == 4 && strings.Contains(c.status.Nodes[3].Trouble, "copying records")
		})
		for n := range 3 {
			c.moveNode(n)
		}
		c.await("the spare to be ready", func() bool { return ready(spare) == nil })
	})
}

// The new address cannot be published until the others have copied from it.
func TestEmptyNodesCopyFromTheLastOneAtItsNewAddress(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := trimmedCluster(t, w)
		c.moveNode(0)
		for _, p := range c.nodes[1:] {
			p.Crash(false)
			p.Disk.Restore(world.Image{})
			p.Start()
		}
		w.Run(pastLease)
		c.awaitProgress()
	})
}
