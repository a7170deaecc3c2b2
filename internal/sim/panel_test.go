package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// longTerm is longer than any test waits.
const longTerm = 15 * time.Minute

// outlast restarts the members with a term, and waits until the only panel has it.
func (c *cluster) outlast(term time.Duration) {
	c.shape.Outlast = term
	crash(c.members...)
	start(c.members...)
	c.await("the new term", func() bool { return c.status.Panel.Outlast == term && c.allReady() })
	c.w.Run(2 * pastLease)
}

func forSizes(t *testing.T, sizes []int, test func(t *testing.T, c *cluster)) {
	for _, nodes := range sizes {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			world.ForSeeds(t, 2, func(t *testing.T, w *world.World) { test(t, quietCluster(t, w, nodes, 0)) })
		})
	}
}

// publishChangesSoon fails if that takes anything like a term.
func (c *cluster) publishChangesSoon() {
	c.Helper()
	began := c.w.Now()
	c.publishChanges()
	if took := c.w.Now() - began; took > 15*time.Second {
		c.Fatalf("acknowledgements took %v", took)
	}
}

func TestWithoutTheCatalogAZoneIsLostAndReturns(t *testing.T) {
	forSizes(t, []int{3, 6, 12}, func(t *testing.T, c *cluster) {
		const term = 50 * time.Second
		c.outlast(term)
		var zone, others []*world.Process
		for n, p := range c.nodes {
			if c.zone(n) == c.zone(0) {
				zone = append(zone, p)
			} else {
				others = append(others, p)
			}
		}
		older := zone[0].Disk.Image()
		c.publishChanges()
		c.w.Run(time.Second)
		crash(c.members...)
		began := c.w.Now()
		expectUntil := func(end time.Duration, nodes []*world.Process) {
			for ; c.w.Now() < began+end; c.w.Run(c.w.Upto(time.Second)) {
				c.expectAnswering(nodes...)
			}
		}
		expectUntil(c.w.Upto(5*time.Second), c.nodes)
		crash(zone...)
		expectUntil(10*time.Second, others)
		start(zone...)
		expectUntil(20*time.Second, others)
		expectUntil(30*time.Second, c.nodes)
		crash(zone[0])
		zone[0].Disk.Restore(older)
		start(zone[0])
		expectUntil(term*9/10, others)
		c.expectRefusing(zone[0])
		c.w.Run(term / 5)
		c.expectRefusing(c.nodes...)
		start(c.members...)
		c.publishChangesSoon()
	})
}

func TestADeadGroupWaitsForNoTerm(t *testing.T) {
	forSizes(t, []int{6, 12}, func(t *testing.T, c *cluster) {
		c.outlast(longTerm)
		crash(world.Pick(c.w, c.nodesOf(2))) // Of five seats, the other group would have a quorum.
		c.w.Run(2 * pastLease)
		group := c.nodesOf(1)
		crash(group...)
		c.reboots++
		start(group...)
		c.publishChangesSoon()
	})
}

func TestNodesThatAreRebootedInTurnOrStoppedFirstWaitForNoTerm(t *testing.T) {
	forSizes(t, []int{3}, func(t *testing.T, c *cluster) {
		c.outlast(longTerm)
		c.reboots++
		for _, p := range c.nodes {
			c.restartAfter(p, c.w.Upto(4*time.Second))
			c.w.Run(2 * pastLease)
		}
		c.publishChangesSoon()
		for _, p := range c.nodes {
			p.Program().(node).Resign()
		}
		c.w.Run(time.Second)
		crash(c.servers()...)
		c.reboots++
		start(c.servers()...)
		c.publishChangesSoon()
	})
}

func TestThePanelFollowsGrowthAndADrain(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 3)
		c.outlast(longTerm)
		first := c.nodesOf(1)
		c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
		c.await("six seats", func() bool { return len(c.status.Panel.Seats) == 6 && !c.status.Moving })
		c.give(operator.Command{Verb: operator.DrainGroup, Group: 1})
		c.await("the drain", func() bool { return len(c.nodesOf(1)) == 0 && !c.status.Moving })
		c.lose(first...)
		c.publishChangesSoon()
		w.Run(pastLease)
		crash(c.members...)
		w.Run(pastLease)
		c.expectAnswering(c.nodes...)
	})
}

func TestAfterAPowerCutChangesWaitForTheTermOrTheOperatorsWord(t *testing.T) {
	forSizes(t, []int{3, 12}, func(t *testing.T, c *cluster) {
		c.outlast(longTerm)
		seats := c.status.Panel
		crash(c.servers()...)
		c.reboots++
		c.shape.Outlast = 0 // The log keeps it.
		start(c.servers()...)
		c.change()
		enough := len(seats.Seats) - seats.Quorum + 1
		c.w.Run(10 * time.Second)
		c.orders = []operator.Command{{Verb: operator.Ended, Names: seats.Seats[1:enough]}}
		c.w.Run(panel.RestoreWait)
		c.expectAnswering(c.nodes...)
		if !strings.Contains(c.status.Stalled, "hushdex catalog ended "+seats.Seats[0]) || c.status.Panel.Wait < longTerm || !c.status.Panel.Ready() {
			t.Fatalf("the status says %q, and %+v", c.status.Stalled, c.status.Panel)
		}
		c.restartAfter(c.leader(), time.Second)
		c.w.Run(10 * time.Second)
		c.orders = []operator.Command{world.Pick(c.w, []operator.Command{{Verb: operator.Ended, Names: seats.Seats[:1]}, {Verb: operator.AllEnded}})}
		c.publishChangesSoon()
	})
}

// The members go back to when the panel was two nodes, of which one can clear a round. The other is cut off with the third.
func TestWithoutTheCatalogAPanelThatARollbackLostIsOutlived(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, down, numbers := twoSeatCluster(t, w)
		w.Run(pastLease)
		var older []world.Image
		for _, p := range c.members {
			older = append(older, p.Disk.Image())
		}
		start(down)
		w.Run(2 * pastLease)
		cutOff := []*world.Process{down, c.nodes[numbers[0]]}
		w.Split(cutOff, c.members)
		crash(c.members...)
		for i, p := range c.members {
			p.Disk.Restore(older[i])
		}
		start(c.members...)
		c.startTwin(numbers[0], cutOff[1].Disk.Image())
		c.publishChanges()
		w.Run(time.Second)
		c.expectRefusing(cutOff...)
	})
}

// The node that was cut off has missed a change, which none of the new seats has prepared for.
func TestWithoutTheCatalogNewSeatsKnowWhatWasPublished(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		behind, seat := c.nodes[:2], c.nodes[2]
		mend := w.Split(behind, c.members)
		twin := c.startTwin(0, behind[0].Disk.Image())
		c.publishChanges()
		for _, p := range behind {
			p.Disk.Full = true
		}
		twin.Program().(node).Resign()
		seat.Program().(node).Resign()
		mend()
		w.Run(3 * pastLease)
		if !c.status.Panel.Ready() {
			t.Fatalf("the panel is %+v", c.status.Panel)
		}
		crash(c.members...)
		w.Run(pastLease)
	})
}

// Terms are short here, so that many end while members and nodes are cut apart, restarted and rolled back.
func TestWithoutTheCatalogTermsEndAmidRandomFaults(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		// The twins may hold a group's only new copies when they are destroyed, so the log must still reach the other nodes.
		c := twinsAmidFaults(t, w, 16<<20)
		crash(c.twins...)
		c.awaitRecovery()
	})
}

// With a short log, a node may have to copy what only twins hold. So they are destroyed one at a time.
func TestTermsEndAmidFaultsWhileTheLogIsTrimmed(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := twinsAmidFaults(t, w, 16<<10)
		for n, twin := range c.twins {
			crash(twin)
			w.Run(2 * panel.MinOutlast)
			c.await("the node to take over from its twin", func() bool { return ready(c.nodes[n]) == nil })
		}
		c.awaitRecovery()
	})
}

func twinsAmidFaults(t *testing.T, w *world.World, retention int64) *cluster {
	s := randomShape(w)
	s.Nodes, s.Spares, s.Reshaping, s.Outlast = world.Pick(w, []int{3, 3, 6}), 0, false, panel.MinOutlast
	s.Pace, s.Retention = 3*time.Second, retention
	c := newCluster(t, w, s)
	c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
	for n, p := range c.nodes {
		c.startTwin(n, p.Disk.Image())
	}
	nodes, forgetful := slices.Concat(c.nodes, c.twins), world.Pick(w, c.members)
	older := forgetful.Disk.Image()
	w.Weather.Straggle, w.Weather.StraggleDelay = world.Pick(w, []float64{0, 0.02}), 3*time.Second
	some := func(of []*world.Process) []*world.Process {
		return slices.DeleteFunc(slices.Clone(of), func(*world.Process) bool { return w.Chance(0.5) })
	}
	for range 16 {
		lasts := w.Upto(2 * panel.MinOutlast)
		switch w.Rand.IntN(6) {
		case 0:
			c.reboots += w.Rand.IntN(2)
			c.restartAfter(world.Pick(w, nodes), lasts/4)
		case 1:
			c.restartAfter(forgetful, 0)
			forgetful.Disk.Restore(older)
		case 2:
			w.After(lasts, w.Split(some(c.members), c.members))
		case 3:
			island := slices.Concat(some(nodes), some(c.members))
			w.After(lasts, w.Split(island, slices.DeleteFunc(slices.Concat(nodes, c.members), func(p *world.Process) bool { return slices.Contains(island, p) })))
		default:
			w.After(lasts, w.Split(world.Pick(w, [][]*world.Process{c.nodes, c.twins, some(nodes)}), c.members))
		}
		w.Run(w.Upto(panel.MinOutlast))
	}
	w.Weather = world.Calm
	w.Run(panel.MinOutlast / 2)
	return c
}

// The leader has closed the panel, since its seats were silent.
func TestWithoutTheCatalogAMomentsContactCostsNoPanel(t *testing.T) {
	forSizes(t, []int{3, 6}, func(t *testing.T, c *cluster) {
		for range 5 {
			mend := c.w.Split(c.nodes, c.members)
			c.w.Run(pastLease + time.Second)
			c.expectAnswering(c.nodes...)
			mend()
			c.w.Run(c.w.Upto(400 * time.Millisecond))
		}
	})
}

// The restored catalog grants no lease until it has published the backup's last steps, and the seats give grants until it does.
func TestARestoredCatalogPublishesWhileTheSeatsGrant(t *testing.T) {
	forSizes(t, []int{3}, func(t *testing.T, c *cluster) {
		mend := c.w.Split(c.nodes, c.members)
		c.change()
		c.w.Run(time.Second)
		crash(c.workers...)
		if c.w.Run(pastLease); c.status.Published == c.status.Committed {
			t.Fatal("no step is unpublished")
		}
		c.startMembersFrom(c.restored(c.backup(), false))
		mend()
		start(c.workers...)
		c.publishChangesSoon()
	})
}
