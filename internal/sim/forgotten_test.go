package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// In these tests every member restarts, so the catalog may have forgotten a publication or a panel.

// snapshotMembers returns a function that stops the members, and gives each the disk that it has now.
func (c *cluster) snapshotMembers() (rollBack func()) {
	var older []world.Image
	for _, p := range c.members {
		older = append(older, p.Disk.Image())
	}
	return func() {
		crash(c.members...)
		for i, p := range c.members {
			p.Disk.Restore(older[i])
		}
	}
}

func TestWithoutTheCatalogNodesThatWereDownVouchForNoRollback(t *testing.T) {
	forSizes(t, []int{3, 6, 9}, func(t *testing.T, c *cluster) {
		stale, rollBack := c.groupNodes(0)[:2], c.snapshotMembers()
		if len(c.nodes) == 9 { // Whole groups are witnesses, so nothing may become visible without them.
			stale = slices.Concat(c.groupNodes(0), c.groupNodes(1))
		}
		crash(stale...)
		for range 6 {
			c.change()
		}
		c.w.Run(panel.RestoreWait + 2*pastLease)
		crash(append(c.servers(), c.operator)...)
		rollBack()
		start(slices.Concat(c.members, stale)...)
		c.w.Run(15 * time.Second)
	})
}

func TestOneGroupOfTwoAnswersAloneAfterAPowerCutOnTheOperatorsWord(t *testing.T) {
	forSizes(t, []int{6}, func(t *testing.T, c *cluster) {
		left := c.groupNodes(0)
		crash(c.servers()...)
		start(slices.Concat(c.members, c.workers, left)...)
		c.w.Run(10 * time.Second)
		if c.expectRefusing(left...); !strings.Contains(c.status.Stalled, "hushdex catalog trust") {
			t.Fatalf("the status says %q", c.status.Stalled)
		}
		c.orders = []operator.Command{{Verb: operator.Trust}}
		c.w.Run(3 * time.Second)
		c.expectAnswering(left...)
		for _, p := range c.members { // The members pass the word on.
			crash(append(slices.Clone(left), p)...)
			start(p)
			c.w.Run(pastLease)
			start(left...)
			c.w.Run(2 * pastLease)
			c.expectAnswering(left...)
		}
		c.expectTakedown(keys[0], time.Minute)
	})
}

func TestSeatsThatOutlastTheCatalogVouchForItWhileAGroupOfTwoIsDown(t *testing.T) {
	forSizes(t, []int{6}, func(t *testing.T, c *cluster) {
		crash(c.groupNodes(1)...)
		c.w.Run(2 * pastLease)
		crash(c.members...)
		c.w.Run(2 * pastLease)
		start(c.members...)
		c.w.Run(2 * pastLease)
		c.expectTakedown(keys[0], 5*time.Second)
	})
}

// The members go back to a panel of two nodes, with a short term. The later panel's quorum is cut off, and its third seat has restarted.
func TestWithoutTheCatalogAPanelThatOnlyADiskRemembersIsOutlived(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, down, numbers := twoSeatCluster(t, w)
		w.Run(pastLease)
		rollBack, copied := c.snapshotMembers(), c.nodes[numbers[0]].Disk.Image()
		start(down)
		c.outlast(45 * time.Second)
		cutOff := []*world.Process{down, c.nodes[numbers[0]]}
		w.Split(cutOff, append(slices.Clone(c.members), c.nodes[numbers[1]]))
		rollBack()
		c.restartAfter(c.nodes[numbers[1]], 0)
		c.shape.Outlast = 0
		start(c.members...)
		c.startTwin(numbers[0], copied)
		c.orders = []operator.Command{{Verb: operator.Trust}} // It is mistaken, and must not end the wait for that panel.
		c.publishChanges()
		w.Run(time.Second)
		c.expectRefusing(cutOff...)
	})
}

// join has a worker show its memo to the leader, and returns the one that it is to keep.
func (c *cluster) join(memo control.Memo) (next control.Memo) {
	joined := false
	c.await("a worker to join", func() bool {
		if w, running := c.workers[0].Program().(*worker); running && !joined {
			w.client.Join(control.Joining{Memo: memo}, func(r control.Roster, err error) {
				if err == nil {
					next, joined = r.Memo, true
				}
			})
		}
		return joined
	})
	return next
}

// Neither the backup nor the new members' flags have the longer term.
func TestWithoutTheCatalogARestoreWaitsOutATermThatOnlyAWorkerRemembers(t *testing.T) {
	forSizes(t, []int{3}, func(t *testing.T, old *cluster) {
		backup := old.backup()
		old.outlast(2 * time.Minute)
		memo := old.join(control.Memo{})
		var survivors []*world.Process
		for n := range 3 {
			old.moveNode(n)
			survivors = append(survivors, old.nodes[n])
			old.awaitRecovery()
		}
		old.w.Run(2 * pastLease)
		crash(slices.Concat(old.members, old.workers, []*world.Process{old.operator})...)
		old.w.Run(panel.RestoreWait) // as the command does
		old.shape.Outlast = 0
		c := refound(old, backup)
		c.w.Split(survivors, c.servers())
		c.join(memo)
		old.expectAnswering(survivors...)
		if !c.w.RunUntil(3*time.Minute, func() bool { return c.published() > 0 }) {
			t.Fatalf("nothing is published: %s", c.status.Stalled)
		}
		old.expectRefusing(survivors...)
		c.awaitAcknowledged()
		c.closed, c.orders = false, []operator.Command{{Verb: operator.OpenIndex}}
		c.awaitRecovery()
		c.w.Run(time.Second)
	})
}
