package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// In these tests the cluster goes on without nodes that are only cut off. Readers go on asking those, and check every answer.

// replaceLeaderSometimes also has all members start anew, so that the next leader knows only what the log says.
func (c *cluster) replaceLeaderSometimes() {
	if c.w.Chance(0.5) {
		crash(c.members...)
		start(c.members...)
	}
}

func TestWithoutTheCatalogAPairIsOutlived(t *testing.T) {
	world.ForSeeds(t, 6, func(t *testing.T, w *world.World) {
		c, down, numbers := twoSeatCluster(t, w)
		pair := c.numbered(numbers)
		w.Split(pair, append(slices.Clone(c.members), down))
		start(down)
		var others []*world.Process
		for _, n := range numbers[:w.Rand.IntN(3)] {
			others = append(others, c.startTwin(n, world.Pick(w, []world.Image{{}, c.nodes[n].Disk.Image()})))
		}
		c.startSpares()
		w.Split(pair, append(others, c.nodes[3:]...))
		w.Run(w.Upto(5 * time.Second))
		c.replaceLeaderSometimes()
		c.publishChanges()
		w.Run(time.Second)
		c.expectRefusing(pair...)
	})
}

func TestWithoutTheCatalogAWholeGroupIsOutlived(t *testing.T) {
	world.ForSeeds(t, 6, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		group := slices.Clone(c.nodes)
		for n, p := range group { // one by one, so that the first has long had no lease
			w.Split([]*world.Process{p}, c.members)
			w.Split(group, []*world.Process{c.startTwin(n, p.Disk.Image())})
			w.Run(w.Millis(0, 0, 1000, 5000))
		}
		c.replaceLeaderSometimes()
		c.publishChanges()
		w.Run(time.Second)
		c.expectRefusing(group...)
	})
}

// The leader dies before it has logged any of the group as silent.
func TestWithoutTheCatalogAWholeGroupIsOutlivedByANewLeader(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		group := slices.Clone(c.nodes)
		w.Split(group, c.members)
		crash(c.leader())
		w.Run(2 * time.Second)
		for n, p := range group {
			w.Split(group, []*world.Process{c.startTwin(n, p.Disk.Image())})
		}
		c.publishChanges()
		w.Run(time.Second)
		c.expectRefusing(group...)
	})
}

// The old nodes are left running, and the new cluster's are others of the same names.
func TestWithoutTheCatalogARestoreWaitsOutTheOldNodes(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		old := quietCluster(t, w, 3, 0)
		var survivors []*world.Process
		for n := range 3 {
			old.moveNode(n)
			survivors = append(survivors, old.nodes[n])
			old.awaitRecovery()
		}
		w.Run(pastLease)
		old.publishChanges()
		w.Run(time.Second)
		backup := old.backup()
		crash(slices.Concat(old.members, old.workers, []*world.Process{old.operator})...)
		c := refound(old, backup)
		w.Split(survivors, c.servers())
		w.Run(pastLease)
		old.expectAnswering(survivors...)
		c.awaitAcknowledged()
		old.expectRefusing(survivors...)
		c.closed, c.orders = false, []operator.Command{{Verb: operator.OpenIndex}}
		c.awaitRecovery()
		w.Run(time.Second)
	})
}

// The backup's own nodes are all there again. It knows neither the nodes that took their shards, nor the longer term.
func TestWithoutTheCatalogARestoreWaitsOutNodesThatJoinedLater(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		old := quietCluster(t, w, 3, 0)
		backup, first := old.backup(), slices.Clone(old.nodes)
		old.outlast(70 * time.Second)
		old.startSpares()
		w.Run(time.Second)
		old.give(operator.Command{Verb: operator.AddGroups, Count: 1})
		old.await("the move", func() bool { return !old.status.Moving })
		old.give(operator.Command{Verb: operator.DrainGroup, Group: 1})
		old.await("the drain", func() bool { return !old.status.Moving })
		w.Run(10 * time.Second)
		late := old.nodes[3:]
		crash(slices.Concat(old.members, old.workers, first, []*world.Process{old.operator})...)
		w.Run(panel.RestoreWait) // as the command does
		c := refound(old, backup)
		w.Split(late, c.servers())
		w.Run(pastLease)
		old.expectAnswering(late...)
		c.awaitAcknowledged()
		old.expectRefusing(late...)
		c.closed, c.orders = false, []operator.Command{{Verb: operator.OpenIndex}}
		c.awaitRecovery()
		w.Run(time.Second)
	})
}

func TestWithoutTheCatalogsLeaderLookupsOutlastATerm(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		for _, m := range c.members {
			w.Split([]*world.Process{m}, c.members)
		}
		for end := w.Now() + 3*panel.DefaultOutlast; w.Now() < end; w.Run(w.Upto(3 * time.Second)) {
			c.expectAnswering(c.nodes...)
		}
		crash(c.members[:len(c.members)/2+1]...)
		w.Run(panel.DefaultOutlast * 11 / 10)
		c.expectRefusing(c.nodes...)
	})
}

func TestAGroupThatIsRestartedWaitsOnlyIfItsMachinesWere(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		for _, limit := range []time.Duration{15 * time.Second, recoveryTimeout} {
			began := w.Now()
			crash(c.servers()...)
			start(c.servers()...)
			c.await("lookups", c.allReady)
			ready := w.Now() - began
			c.publishChanges()
			if took := w.Now() - began; ready > 15*time.Second || took > limit {
				t.Fatalf("after %d reboots, lookups took %v and acknowledgements %v", c.reboots, ready, took)
			}
			c.reboots++
		}
	})
}

// The processes that the names moved away from may still be running, beside the third.
func TestWithoutTheCatalogNodesThatMovedInTurnHoldUpNobody(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		old := slices.Clone(c.nodes)
		for n, p := range old[:2] {
			if w.Chance(0.5) {
				crash(p)
			}
			w.Split([]*world.Process{p}, c.members)
			twin := c.startTwin(n, p.Disk.Image())
			c.await("the move", func() bool { return ready(twin) == nil && c.status.Map.Groups[0].Nodes[n].Mesh == string(twin.Addr) })
			c.publishChanges()
			w.Run(pastLease)
		}
		w.Split(old, append(slices.Clone(c.members), c.twins...))
		began := w.Now()
		c.replaceLeaderSometimes()
		c.publishChanges()
		if took := w.Now() - began; took > 15*time.Second {
			t.Fatalf("with one node cut off, acknowledgements took %v", took)
		}
		w.Run(time.Second)
		c.expectRefusing(old[2])
	})
}

func TestNoNodeAnswersWhileAnotherContradictsTheCatalog(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := readyCluster(t, w)
		behind := c.nodesOf(1)[:2]
		w.Run(5 * time.Second)
		var images []world.Image
		rolledBack := slices.Concat(c.members, behind)
		for _, p := range rolledBack {
			images = append(images, p.Disk.Image())
		}
		c.publishChanges()
		crash(append(c.servers(), c.operator)...)
		for i, p := range rolledBack {
			p.Disk.Restore(images[i])
		}
		c.shape.Policing = false // nobody may write to the rolled-back log, since the checker knows only one history
		start(append(rolledBack, c.operator)...)
		w.Run(w.Upto(time.Second))
		witnesses := slices.DeleteFunc(slices.Clone(c.nodes), func(p *world.Process) bool { return slices.Contains(behind, p) })
		start(witnesses...)
		w.Run(15 * time.Second)
		crash(witnesses...)
		w.Run(15 * time.Second)
		c.expectRefusing(behind...)
		if !strings.Contains(c.status.Stalled, "that the catalog lacks") {
			t.Fatalf("the status says %q", c.status.Stalled)
		}
	})
}

func TestWithoutTheCatalogAPairAnswersDuringADrain(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 6, 0)
		drained := c.nodesOf(1)
		mend := w.Split(drained, c.nodesOf(2))
		crash(drained[0])
		w.Run(pastLease + time.Second)
		c.give(operator.Command{Verb: operator.DrainGroup, Group: 1})
		w.Run(2 * pastLease)
		crash(c.members...)
		mend()
		w.Run(pastLease)
		c.expectAnswering(drained[1:]...)
	})
}

func TestALeaderThatOneNeededNodeCannotReachIsReplaced(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c, _, numbers := twoSeatCluster(t, w)
		w.Split(c.numbered(numbers[:1]), []*world.Process{c.leader()})
		w.Run(pastLease)
		c.publishChanges()
	})
}

func TestAnOutageOfAWholeGroupCostsNoNodeItsPlace(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 3)
		group := c.nodesOf(1)
		crash(group...)
		w.Run(20 * time.Second)
		start(group[0])
		w.Run(3 * time.Second)
		start(group[1:]...)
		w.Run(10 * time.Second)
		if !slices.Equal(c.nodesOf(1), group) {
			t.Fatalf("the map is %+v", c.status.Map)
		}
	})
}
