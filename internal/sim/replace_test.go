package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func replacementOf(p *world.Process) operator.Command {
	return operator.Command{Verb: operator.ReplaceNode, Name: string(p.Addr)}
}

func (c *cluster) nodeStatus(p *world.Process) control.NodeStatus {
	return c.status.Nodes[slices.IndexFunc(c.status.Nodes, func(n control.NodeStatus) bool { return n.Name == string(p.Addr) })]
}

// The spares report, and have yet to fetch the map that seats the first of them.
func TestASpareThatIsBehindIsNotComplete(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 3)
		old, spares := c.nodesOf(1), c.nodesOf(0)
		for _, p := range spares {
			p.Disk.Full = true
		}
		c.orders = []operator.Command{replacementOf(old[0]), replacementOf(old[1]), replacementOf(old[2])}
		w.Run(4 * time.Second)
		seated := slices.DeleteFunc(c.nodesOf(1), func(p *world.Process) bool { return slices.Contains(old, p) })
		if len(seated) != 1 || c.nodeStatus(seated[0]).Complete {
			t.Fatalf("%d spares have places, and the nodes are %+v", len(seated), c.status.Nodes)
		}
		for _, p := range spares {
			p.Disk.Full = false
		}
		c.publishChanges()
		c.awaitRecovery()
	})
}

func TestAReplacedNodeKeepsItsShardsUntilItsSuccessorHasThem(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := trimmedCluster(t, w)
		old := slices.Clone(c.nodes)
		c.startSpares()
		c.await("the spares", func() bool { return len(c.status.Nodes) == 6 && c.allReady() })
		mend := w.Split(c.nodes[3:], old)
		c.give(replacementOf(old[0]))
		c.awaitProgress()
		w.Run(2 * time.Second)
		for _, p := range old[1:] {
			p.Crash(false)
			p.Disk.Restore(world.Image{})
			p.Start()
		}
		mend()
		c.awaitProgress()
		c.awaitRecovery()
		c.await("the replaced node to be an empty spare", func() bool {
			n := c.nodeStatus(old[0])
			return n.Leaving == 0 && n.Group == 0 && n.Entries == 0
		})
	})
}

// No node can copy from another, so each must still have all that it had.
func TestCancelTakesBackSeatingsThatAreNotPublished(t *testing.T) {
	for name, trade := range map[string]bool{"a spare": false, "a trade": true} {
		t.Run(name, func(t *testing.T) {
			world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
				c := clusterWithSpares(t, w, 9, map[bool]int{false: 1}[trade])
				first, second, stalling := c.nodesOf(1), c.nodesOf(2), c.nodesOf(3)[:2]
				order := replacementOf(first[0])
				if trade {
					zones := []byte("abcabcabc")
					for i, p := range slices.Concat(first, second, c.nodesOf(3)) {
						zones[slices.Index(c.nodes, p)] = "aabbccabc"[i]
					}
					c.zones, order = string(zones), operator.Command{Verb: operator.MendZones}
					crash(c.nodes...)
					start(c.nodes...)
					c.await("the new zones", func() bool { return c.groupsSharingAZone() == 2 && c.allReady() })
				}
				c.awaitProgress()
				for _, p := range c.nodes {
					w.Split([]*world.Process{p}, c.nodes)
				}
				stalling[0].Disk.Full, stalling[1].Disk.Full = true, true
				w.Run(time.Second)
				c.give(order)
				if slices.Equal(c.nodesOf(1), first) {
					t.Fatalf("the map is %+v", c.status.Map)
				}
				w.Run(3 * time.Second)
				c.give(operator.Command{Verb: operator.CancelMoves})
				w.Run(3 * time.Second)
				if w.Chance(0.5) {
					crash(first...)
					start(first...)
				}
				stalling[0].Disk.Full, stalling[1].Disk.Full = false, false
				c.awaitRecovery()
				if !slices.Equal(c.nodesOf(1), first) || !slices.Equal(c.nodesOf(2), second) {
					t.Fatalf("the map is %+v", c.status.Map)
				}
			})
		})
	}
}

func TestReplacementsAndCancelsAmidFaults(t *testing.T) {
	world.ForSeeds(t, 6, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, world.Pick(w, []int{3, 6}), 3)
		c.repeat(2*time.Second, func() {
			for _, n := range world.Pick(w, c.status.Map.Groups).Nodes {
				c.orders = append(c.orders, operator.Command{Verb: operator.ReplaceNode, Name: n.Name})
			}
		})
		c.repeat(5*time.Second, func() { c.orders = append(c.orders, operator.Command{Verb: operator.CancelMoves}) })
		c.chaos().Run(20*time.Second, t.Failed)
		c.awaitRecovery()
	})
}

func TestACopyEndsThoughEveryPageIsLate(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := trimmedCluster(t, w)
		empty := c.nodes[0]
		w.Delay(c.nodes[1:], c.nodes[:1], 3500*time.Millisecond)
		empty.Crash(false)
		empty.Disk.Restore(world.Image{})
		empty.Start()
		c.awaitRecovery()
	})
}

func TestANewLeaderHearsFromTheSparesBeforeItRefusesAGroup(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := clusterWithSpares(t, w, 3, 3)
		mend, old := w.Split(c.nodesOf(0), c.members), c.leader()
		old.Program().(member).Drain(func() {})
		c.await("a new leader", func() bool { return c.status.Leader != old.Addr })
		var outcomes []error
		c.operator.Program().(*worker).client.Administer(operator.Command{Verb: operator.AddGroups, Count: 1}, func(_ string, err error) { outcomes = append(outcomes, err) })
		w.Run(100 * time.Millisecond)
		mend()
		if w.Run(3 * time.Second); len(outcomes) != 1 || outcomes[0] != nil {
			t.Fatalf("the command ended with %v", outcomes)
		}
	})
}
