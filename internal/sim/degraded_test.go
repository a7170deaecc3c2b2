package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/publish"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// These tests take most nodes of a group away, or all. Readers check every answer throughout, and the copies are counted.

// degradable returns a quiet cluster whose log retains little.
func degradable(t *testing.T, w *world.World, nodes int, logBudget int64) *cluster {
	s := randomShape(w)
	s.Nodes, s.Spares, s.Reshaping, s.Policing, s.Rivals, s.Sluggish = nodes, 0, false, false, false, 3*time.Millisecond
	s.Retention, s.LogBudget = 16<<10, logBudget
	c := newCluster(t, w, s)
	c.await("the panel", func() bool { return c.status.Panel.Ready() && c.allReady() })
	w.Run(3 * time.Second)
	c.awaitRecovery()
	c.keepCheckingCopies()
	return c
}

// expectShown fails unless all that p has advertised is published within a time.
func (c *cluster) expectShown(p *provider, within time.Duration) {
	c.Helper()
	if !c.w.RunUntil(within, func() bool { return c.history.includes(c.published(), p, p.chain[len(p.chain)-1]) }) {
		c.Fatalf("HELD UP at %v: %s", c.w.Now(), c.status.Stalled)
	}
}

// outrunRetention publishes several times what the log retains.
func (c *cluster) outrunRetention() {
	c.Helper()
	for range 40 {
		c.change()
		c.expectShown(c.providers[0], 10*time.Second)
	}
}

// expectTakedown denies some content, and fails unless its command would succeed within a time.
func (c *cluster) expectTakedown(key index.Key, within time.Duration) {
	c.Helper()
	operator, done := c.operator.Program().(*worker), false
	operator.Start(func() {
		ctx, client := context.Background(), wire.Client{Catalog: operator}
		at, err := client.Send(operator.Now(), &wire.Takedown{Deny: true, Content: []wire.Content{{Key: key}}})(ctx)
		for err == nil && !done {
			shown, _ := client.Shown(ctx)
			done = shown >= at && c.published() >= at
			operator.sleep(pollPeriod)
		}
	})
	if !c.w.RunUntil(within, func() bool { return done }) {
		c.Fatalf("HELD UP at %v: a takedown waits: %s", c.w.Now(), c.status.Stalled)
	}
}

func (c *cluster) awaitWhole() {
	c.Helper()
	c.awaitRecovery()
	c.await("no group to be degraded", func() bool { return len(c.newestState().Degraded) == 0 })
}

func TestADegradedGroupsSurvivorServesAndItsLogIsKept(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := degradable(t, w, 6, 0)
		group := c.groupNodes(0)
		crash(group[1:]...)
		c.expectTakedown(keys[0], 5*time.Second)
		crash(c.leader())
		start(c.members...)
		w.Run(10 * time.Second)
		c.outrunRetention()
		c.awaitAcknowledged()
		c.expectAnswering(group[0])
		if s := c.status.Degraded; len(s.Groups) != 1 || len(s.Unserved) != 0 {
			t.Fatalf("the status has %+v", s)
		}
		kept := c.newestState().Oldest
		crash(group[0])
		group[0].Disk.Restore(world.Image{})
		c.copies.lose(group[0])
		start(group...)
		c.awaitWhole()
		if c.publishChanges(); c.newestState().Oldest == kept {
			t.Fatal("the log is still kept")
		}
	})
}

func TestADegradedGroupWithNoNodeHoldsUpOnlyAcknowledgements(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := degradable(t, w, 6, 0)
		group, p := c.groupNodes(0), c.providers[0]
		before := c.lastAcknowledged(p)
		crash(group...)
		c.expectTakedown(keys[0], 10*time.Second)
		c.outrunRetention()
		crash(c.leader())
		start(c.members...)
		w.Run(10 * time.Second)
		if now := c.lastAcknowledged(p); now != before || !strings.Contains(c.status.Stalled, "group 1") {
			t.Fatalf("MISREPORTED: the last advertisement went from %d to %d, and the status says %q", before, now, c.status.Stalled)
		}
		c.expectAnswering(c.groupNodes(1)...)
		group[0].Start()
		w.RunUntil(time.Second, func() bool { return group[0].Program() != nil })
		group[0].Disk.Full = true // so that it reports, and cannot catch up
		w.Run(3 * time.Second)
		group[0].Disk.Full = false
		c.awaitAcknowledged()
		w.Run(time.Second)
		c.expectAnswering(group[0])
		start(group...)
		c.awaitWhole()
	})
}

// lastAcknowledged returns the place in p's chain, from 1, of the advertisement that its status names.
func (c *cluster) lastAcknowledged(p *provider) int {
	operator, place := c.operator.Program().(*worker), -1
	operator.Start(func() {
		if status, err := (wire.Client{Catalog: operator}).Provider(context.Background(), p.id); err == nil {
			place = 1 + slices.IndexFunc(p.chain, func(ad advertisement) bool { return ad.CID == status.LastAd })
		}
	})
	c.await("a provider's status", func() bool { return place >= 0 })
	return place
}

func TestADegradedGroupFillsNoProvidersHistory(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := degradable(t, w, 6, 0)
		short := wire.NewestRules()
		short.Version, short.History = short.Version+1, 16
		for _, p := range c.members {
			c.restartWith(p, release{c.history, short})
			w.Run(3 * time.Second)
			c.await("the member", c.allReady)
		}
		c.await("the new rules", func() bool { return c.status.Rules == short.Version })
		crash(c.groupNodes(0)...)
		c.outrunRetention()
	})
}

func TestADegradedGroupsLastNodeGivesWayIfItsDiskTakesNothing(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := degradable(t, w, 6, 0)
		group := c.groupNodes(0)
		crash(group[1:]...)
		group[0].Disk.Full = true
		c.expectTakedown(keys[0], publish.NeededLagLimit+5*time.Second)
		group[0].Disk.Full = false
		start(group...)
		c.awaitWhole()
	})
}

func TestADegradedGroupsLogLeavesRoomForRemovals(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := degradable(t, w, 6, 256<<10)
		group, remover := c.groupNodes(0), c.providers[1]
		for remover.contexts["removed"] == nil || len(remover.contexts["removed"].contents) == 0 {
			remover.advertiseFor(w, "removed", false)
		}
		c.awaitAcknowledged()
		crash(group[1:]...)
		for began := w.Now(); c.status.Degraded.AdditionRoom > 0 && w.Now()-began < 5*time.Minute; w.Run(200 * time.Millisecond) {
			c.change()
		}
		for range 100 {
			c.change()
		}
		w.Run(20 * time.Second)
		if s := c.status; s.Degraded.RemovalRoom == 0 || !strings.Contains(s.Stalled, "--log-budget") {
			t.Fatalf("HELD UP: the status has %+v, and says %q", s.Degraded, s.Stalled)
		}
		remover.advertiseFor(w, "removed", true)
		removal := len(remover.chain)
		for i := range 3 { // The worker puts these in the removal's step.
			remover.advertiseFor(w, fmt.Sprint("added ", i), false)
		}
		if !w.RunUntil(15*time.Second, func() bool { return c.history.includes(c.published(), remover, remover.chain[removal-1]) }) {
			t.Fatal("HELD UP: a removal waits for the additions after it")
		}
		c.expectTakedown(keys[0], 2*time.Second)
		start(group...)
		c.awaitWhole()
	})
}

func TestADegradedGroupsLogIsInABackup(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := degradable(t, w, 6, 0)
		crash(c.groupNodes(0)...)
		c.outrunRetention()
		crash(c.workers...)
		w.Run(3 * time.Second)
		backup := c.backup()
		crash(c.servers()...)
		c.startMembersFrom(c.restored(backup, false))
		start(c.servers()...)
		c.awaitWhole()
	})
}

// The members go back to when the group went down, and only that group returns.
func TestADegradedGroupDoesNotVouchForACatalogRolledBackWhole(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 9, 0)
		group := c.groupNodes(0)
		var older []world.Image
		for _, p := range c.members {
			older = append(older, p.Disk.Image())
		}
		crash(group...)
		for range 6 {
			c.change()
			c.expectShown(c.providers[0], 10*time.Second)
		}
		crash(append(c.servers(), c.operator)...)
		for i, p := range c.members {
			p.Disk.Restore(older[i])
		}
		start(slices.Concat(c.members, group)...)
		w.Run(15 * time.Second)
		c.expectRefusing(group...)
	})
}

// Random faults seldom keep two nodes of a group down until the log would be trimmed.
func TestADegradedGroupAmidFaults(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		s := randomShape(w)
		s.Nodes, s.Retention, s.Pace = world.Pick(w, []int{6, 9}), 16<<10, 300*time.Millisecond
		c := newCluster(t, w, s)
		c.await("the panel", func() bool { return c.status.Panel.Ready() && c.tally.atOnce > 0 })
		c.keepCheckingCopies()
		down, chaos := c.groupNodes(0)[w.Rand.IntN(2):], c.chaos()
		crash(down...)
		chaos.Processes = slices.DeleteFunc(chaos.Processes, func(p *world.Process) bool { return slices.Contains(down, p) })
		w.Run(5 * time.Second)
		chaos.Run(25*time.Second, t.Failed)
		w.Run(5 * time.Second)
		start(down...)
		c.awaitWhole()
	})
}
