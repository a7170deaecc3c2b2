package sim

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// restored returns the disk of a member that is restored from a backup.
func (c *cluster) restored(backup []byte, reindex bool) world.Image {
	var err error
	restorer := c.w.Add("restorer", auth.Admin, func(_ loop.Env, fs vfs.FS, _ *slog.Logger) (world.Program, error) {
		err = admin.Restore(fs, "catalog", bytes.NewReader(backup), admin.Mode{Reindex: reindex}, nil, func(table.Reader) error { return nil })
		return nil, errors.Join(err, context.Canceled)
	})
	if restorer.Start(); err != nil {
		c.Fatal(err)
	}
	return restorer.Disk.Image()
}

// weatheredCluster returns one that has been through some faults, and whose providers go on advertising.
func weatheredCluster(t *testing.T, w *world.World) *cluster {
	s := randomShape(w)
	s.Spares, s.Reshaping, s.Policing = 0, false, false
	c := newCluster(t, w, s)
	c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
	chaos := c.chaos()
	chaos.MayForget = func(*world.Process) bool { return false } // The next loss is the test's own.
	chaos.Run(5*time.Second, t.Failed)
	c.await("recovery", c.allReady)
	w.Run(10 * time.Second) // for messages that were held up
	return c
}

// startMembersFrom starts one member from a disk, and the others empty.
func (c *cluster) startMembersFrom(disk world.Image) {
	crash(c.members...)
	for _, p := range c.members {
		p.Disk.Restore(world.Image{})
	}
	c.members[0].Disk.Restore(disk)
	start(c.members...)
}

// awaitMembers ends the time in which the catalog has a single copy, or none that has been surveyed.
func (c *cluster) awaitMembers() {
	c.await("the members", func() bool {
		return !slices.ContainsFunc(c.members, func(p *world.Process) bool { return ready(p) != nil })
	})
}

func TestRestoreWithoutAReindexAmidFaults(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := weatheredCluster(t, w)
		unpublished := w.Chance(0.5)
		for _, p := range c.nodes {
			p.Disk.Full = unpublished
		}
		w.Run(2 * time.Second)
		crash(c.workers...)
		w.Run(w.Millis(100, 3000))
		backup := c.backup()
		crash(c.servers()...)
		for _, p := range c.nodes {
			p.Disk.Full = false
		}
		c.startMembersFrom(c.restored(backup, false))
		start(c.servers()...)
		c.awaitMembers()
		c.await("the nodes", c.allReady)
		c.chaos().Run(10*time.Second, t.Failed)
		c.awaitRecovery()
	})
}

func TestRestoreWithAReindexAmidFaults(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		old := weatheredCluster(t, w)
		old.awaitRecovery()
		backup := old.backup()
		crash(append(old.servers(), old.operator)...)
		c := refound(old, backup)
		c.awaitMembers()
		chaos := c.chaos()
		chaos.MayForget = func(p *world.Process) bool { return p.Role != auth.Node && c.mayForget(p) } // No node can show that it is whole.
		chaos.Run(10*time.Second, t.Failed)
		c.awaitAcknowledged()
		c.closed = false
		c.await("the opening", func() bool { // As the command does, it asks again if the lead changes.
			c.orders = []operator.Command{{Verb: operator.OpenIndex}}
			return c.status.Map != nil && !c.status.Closed
		})
		c.awaitRecovery()
		w.Run(time.Second)
	})
}

// The rolled-back members go on taking steps, and one of them gets its newer disk back. Nothing may be answered until the cure.
func TestRollbackOfTheCatalogAmidFaults(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := weatheredCluster(t, w)
		rolledBack := append(slices.Clone(c.members), world.Pick(w, c.nodes))
		var older []world.Image
		for _, p := range rolledBack {
			older = append(older, p.Disk.Image())
		}
		c.publishChanges()
		c.awaitRecovery()
		w.Run(time.Second)
		crash(c.servers()...)
		kept := c.leader() // A follower may be so far behind that its disk is no newer.
		newer := kept.Disk.Image()
		for i, p := range rolledBack {
			p.Disk.Restore(older[i])
			c.ledgers[p.Addr] = ledger.New() // The checker knows only one history.
		}
		for _, p := range c.providers {
			p.reset = true
		}
		c.closed = true
		c.change()
		start(c.servers()...)
		chaos := c.chaos()
		chaos.MayForget = func(*world.Process) bool { return false }
		chaos.Run(8*time.Second, t.Failed)
		c.awaitMembers()
		w.Run(2 * time.Second)
		kept.Crash(false)
		kept.Disk.Restore(newer)
		kept.Start()
		w.Run(8 * time.Second)

		crash(c.servers()...)
		rolledBack[len(c.members)].Disk.Restore(world.Image{}) // It has followed the other log, as status would say.
		clear(c.ledgers)
		c.closed = false
		c.startMembersFrom(kept.Disk.Image())
		start(c.servers()...)
		c.awaitRecovery()
	})
}

// The members are rolled back to when the last steps awaited publication, so no node has a step that they lack.
func TestRollbackOfOnlyAPublicationShowsNoPast(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		behind := c.nodes[0]
		crash(behind)
		mend := w.Split(c.nodes, c.members)
		for range 6 {
			c.change()
		}
		w.Run(10 * time.Second)
		crash(c.workers...)
		w.Run(time.Second)
		var older []world.Image
		for _, p := range c.members {
			older = append(older, p.Disk.Image())
		}
		mend()
		c.await("the publication", func() bool { return c.status.Published == c.status.Committed })
		w.Run(10 * time.Second)
		crash(c.members...)
		for i, p := range c.members {
			p.Disk.Restore(older[i])
		}
		if w.Chance(0.5) {
			crash(c.nodes...)
		}
		start(c.servers()...)
		c.awaitRecovery()
	})
}
