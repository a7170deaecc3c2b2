package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// These tests change the shard map while the nodes that it counts on fail.

// trimmedGroups returns groups whose catalog can no longer feed an empty node.
func trimmedGroups(t *testing.T, w *world.World, groups int) *cluster {
	s := randomShape(w)
	s.Nodes, s.Spares, s.Reshaping, s.Retention = 3*groups, 0, false, 16<<10
	c := newCluster(t, w, s)
	w.Run(15 * time.Second)
	crash(c.members...) // they forget the changes that they keep in memory
	start(c.members...)
	c.awaitProgress()
	return c
}

func startEmpty(nodes ...*world.Process) {
	for _, p := range nodes {
		p.Crash(false)
		p.Disk.Restore(world.Image{})
		p.Start()
	}
}

func TestAGroupsLastNodeThatIsTradedKeepsItsShards(t *testing.T) {
	for _, end := range []string{"a cancel", "a cancel while it is down", "no command"} {
		t.Run(end, func(t *testing.T) {
			world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
				c := trimmedGroups(t, w, 2)
				first, zones := c.nodesOf(1), make([]byte, 6)
				for i, p := range slices.Concat(first, c.nodesOf(2)) {
					zones[slices.Index(c.nodes, p)] = "aabbcc"[i]
				}
				c.zones = string(zones)
				crash(c.nodes...)
				start(c.nodes...)
				c.await("the new zones", func() bool { return c.groupsSharingAZone() == 2 && c.allReady() })
				last, failed, version := first[1], []*world.Process{first[0], first[2]}, c.status.Map.Version
				crash(failed...)
				if c.give(operator.Command{Verb: operator.MendZones}); c.status.Map.GroupOf(string(last.Addr)) != 2 {
					t.Fatalf("the map is %+v", c.status.Map)
				}
				w.Run(3 * time.Second)
				if end == "a cancel while it is down" {
					crash(last)
				}
				if end != "no command" {
					c.give(operator.Command{Verb: operator.CancelMoves})
				}
				c.await("the trade to be taken back", func() bool { return c.status.Map.Version == version+2 && !c.status.Moving })
				start(last)
				c.await("the last node to answer", func() bool { return ready(last) == nil })
				startEmpty(failed...)
				c.awaitRecovery()
			})
		})
	}
}

func TestAGroupThatIsLostDuringAMoveIsFilledFromItsTarget(t *testing.T) {
	for name, cancelled := range map[string]bool{"the move goes on": false, "it was cancelled": true} {
		t.Run(name, func(t *testing.T) {
			world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
				c := trimmedGroups(t, w, 2)
				staying, drained := c.nodesOf(1), c.nodesOf(2)
				mendOne := w.Split(staying[2:], drained)
				c.give(operator.Command{Verb: operator.DrainGroup, Group: 2})
				c.await("two whole copies", func() bool {
					return c.copies.disks[staying[0].Addr].slots.Len()+c.copies.disks[staying[1].Addr].slots.Len() == 2<<16
				})
				mendAll := w.Split(staying, drained)
				if cancelled {
					c.give(operator.Command{Verb: operator.CancelMoves})
					c.awaitProgress()
				}
				startEmpty(drained...)
				mendOne()
				mendAll()
				c.awaitRecovery()
			})
		})
	}
}

// The members still have the whole log, which does not fill slots that have moved.
func TestAnAddedGroupOutlastsReadErrorsOnAllItsDisks(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := youngCluster(t, w)
		c.startSpares()
		c.await("the spares", func() bool { return len(c.status.Nodes) == 6 && c.allReady() })
		c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
		c.awaitRecovery()
		c.restartWithReadErrors(c.nodesOf(2)...)
		c.awaitRecovery()
	})
}

func TestAFirstGroupWhoseStoresAreAllDamagedIsFilledFromTheWholeLog(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := youngCluster(t, w)
		c.give(operator.Command{Verb: operator.RotateKey})
		c.awaitRecovery()
		w.Run(6 * time.Second)
		crash(c.nodes...)
		for _, p := range c.nodes {
			p.Disk.Flip(storeDir+"/MANIFEST", func(int) int { return 9 })
		}
		start(c.nodes...)
		c.awaitRecovery()
	})
}

func TestAReplacedNodeWithTheLastCopyOutlastsReadErrors(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := trimmedGroups(t, w, 2)
		old, mend := c.stalledReplacement()
		c.awaitAcknowledged()
		crash(old[1:]...)
		c.restartWithReadErrors(old[0])
		startEmpty(old[1:]...)
		mend()
		c.awaitRecovery()
	})
}

func TestAGroupCopiesFromAReplacedNodeAtItsNewAddress(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := trimmedCluster(t, w)
		old, mend := c.stalledReplacement()
		c.moveNode(0)
		startEmpty(old[1:]...)
		mend()
		c.awaitRecovery()
	})
}

// stalledReplacement returns the nodes that the first group had, once the first of them has lost its place to a spare. That copies nothing before mend.
func (c *cluster) stalledReplacement() (old []*world.Process, mend func()) {
	old, first := c.nodesOf(1), len(c.nodes)
	c.startSpares()
	c.await("the spares", func() bool { return len(c.status.Nodes) == len(c.nodes) && c.allReady() })
	mend = c.w.Split(c.nodes[first:], old)
	c.give(replacementOf(old[0]))
	c.awaitProgress()
	return old, mend
}

// youngCluster returns one group, whose catalog keeps its whole log.
func youngCluster(t *testing.T, w *world.World) *cluster {
	s := randomShape(w)
	s.Nodes, s.Spares, s.Reshaping, s.Retention = 3, 0, false, 1<<30
	c := newCluster(t, w, s)
	w.Run(5 * time.Second)
	c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
	return c
}

// restartWithReadErrors lets nodes flush, and starts them again on stores that cannot be read for 25 s.
func (c *cluster) restartWithReadErrors(nodes ...*world.Process) {
	c.w.Run(5 * time.Second)
	crash(nodes...)
	for _, p := range nodes {
		p.Disk.Unreadable = storeFile
	}
	start(nodes...)
	c.w.Run(25 * time.Second)
	for _, p := range nodes {
		p.Disk.Unreadable = ""
	}
}

func TestANodeThatCannotWriteHoldsUpNoMoveAndIsReplaced(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, 3, 3)
		sick, mend := c.nodes[3], w.Split(c.nodes[:3], c.nodes[3:])
		c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
		sick.Disk.ReadOnly = true
		mend()
		c.await("the move to end", func() bool { return !c.status.Moving })
		c.startSpares()
		c.await("its replacement", func() bool { return c.status.Map.GroupOf(string(sick.Addr)) == 0 })
		c.lose(sick)
		c.awaitRecovery()
	})
}

func TestASpareInADeadGroupHoldsUpNoOtherGroup(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, 9, 1)
		dead := c.nodesOf(1)
		crash(dead...)
		c.give(replacementOf(dead[0]))
		c.await("the map to be published", func() bool { return !c.status.Moving })
		start(dead...)
		c.awaitRecovery()
	})
}

func TestAHandOverToAGroupThatIsLostIsTakenBack(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c, targets := lostHandOver(t, w)
		c.awaitProgress()
		start(targets...)
		if c.awaitRecovery(); !c.status.Map.Owns(2) {
			t.Fatalf("the map is %+v", c.status.Map)
		}
	})
}

func TestADamagedStoreIsReplacedWhileAnotherGroupIsDown(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, 9, 0)
		c.give(operator.Command{Verb: operator.RotateKey})
		c.awaitRecovery()
		w.Run(6 * time.Second)
		damaged, down := c.nodesOf(1)[0], c.nodesOf(2)
		crash(append(down, damaged)...)
		damaged.Disk.Flip(storeDir+"/MANIFEST", func(int) int { return 9 })
		start(damaged)
		c.await("the node to mend itself", func() bool { return ready(damaged) == nil })
	})
}

// The node with the last copy is a spare by the newest map, and its store does not open.
func TestKeptSlotsOutlastReadErrors(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := trimmedGroups(t, w, 3)
		old, mend := c.stalledReplacement()
		c.awaitAcknowledged()
		successor := slices.DeleteFunc(c.nodesOf(1), func(p *world.Process) bool { return slices.Contains(old, p) })
		mendOld := w.Split(old[:1], slices.Concat(old[1:], successor))
		mend()
		c.await("the replaced node to be a spare", func() bool { return c.nodeStatus(old[0]).Leaving == 0 && !c.status.Moving })
		lost := c.nodesOf(1)
		crash(lost...)
		c.restartWithReadErrors(old[0])
		mendOld()
		startEmpty(lost...)
		c.awaitRecovery()
	})
}
