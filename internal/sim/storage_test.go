package sim

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// These tests have nodes' disks refuse reads for a while, or have room for the write-ahead log alone.

const (
	storeDir = "node/data/store"
	// These are the extensions of the store's files, of its manifest's draft, and of the write-ahead log's.
	storeFile, manifestDraft, logFile = ".hx", ".new", ".wal"
)

func (c *cluster) storeFiles(p *world.Process) []string {
	names, _ := p.Disk.Files().List(storeDir)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != storeFile })
}

// settledCluster returns one group whose stores are at rest, and are the only copies of what they hold.
func settledCluster(t *testing.T, w *world.World) *cluster {
	c := trimmedCluster(t, w)
	c.awaitRecovery()
	w.Run(25 * time.Second)
	return c
}

func (c *cluster) expectFilesKept(p *world.Process, before []string) {
	c.Helper()
	if now := c.storeFiles(p); len(before) == 0 || !slices.Equal(now, before) {
		c.Fatalf("at %v: %s had the files %v, and has %v", c.w.Now(), p.Addr, before, now)
	}
}

func TestAGroupOutlastsReadErrorsOnAllItsDisks(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
				c := settledCluster(t, w)
				if restart {
					crash(c.nodes...) // which may bring back files whose removal was not synced
				}
				var before [][]string
				for _, p := range c.nodes {
					before, p.Disk.Unreadable = append(before, c.storeFiles(p)), storeFile
				}
				start(c.nodes...)
				w.Run(50 * time.Second)
				for i, p := range c.nodes {
					c.expectFilesKept(p, before[i])
					if trouble := c.status.Nodes[i].Trouble; ready(p) == nil || !strings.Contains(trouble, "cannot be read") {
						t.Fatalf("the readiness of %s is %v, and its trouble %q", p.Addr, ready(p), trouble)
					}
					p.Disk.Unreadable = ""
				}
				c.awaitRecovery()
				c.publishChanges()
			})
		})
	}
}

func TestAPassingReadErrorCostsNoFile(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := settledCluster(t, w)
		p := c.nodes[0]
		before := c.storeFiles(p)
		p.Disk.Unreadable = storeFile
		c.await("the node to notice", func() bool { return ready(p) != nil })
		w.Run(5 * time.Second)
		p.Disk.Unreadable = ""
		c.awaitRecovery()
		c.expectFilesKept(p, before)
	})
}

func TestAnUnreadableWriteAheadLogIsKeptUntilItCanBeReplaced(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := trimmedCluster(t, w)
		p, peers := c.nodes[0], c.nodes[1:]
		logs := func() []string { names, _ := p.Disk.Files().List("node/data/log"); return names }
		c.await("a write-ahead log", func() bool { return len(logs()) > 0 })
		crash(c.nodes...)
		before := len(logs())
		p.Disk.Unreadable = logFile
		p.Start()
		w.Run(30 * time.Second)
		if p.Program() == nil || len(logs()) != before {
			t.Fatalf("the node started with %v, and has %d of %d segments", p.Err, len(logs()), before)
		}
		start(peers...)
		c.awaitRecovery()
	})
}

func TestWhatIsAcknowledgedOnFullDisksIsServed(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		for _, p := range c.nodes {
			p.Disk.Cramped = storeFile
		}
		c.publishChanges()
		w.Run(130 * time.Second) // the flush is overdue
		c.publishChanges()
		c.awaitRecovery()
		for _, n := range c.status.Nodes {
			if !strings.Contains(n.Trouble, "no space") {
				t.Errorf("the trouble of %s is %q", n.Name, n.Trouble)
			}
		}
	})
}

func TestFullDisksThatCannotDropMovedSlotsGoOnServing(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 3)
		owners := c.nodesOf(1)
		for _, p := range owners {
			p.Disk.Cramped = manifestDraft
		}
		c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
		c.await("the move to end", func() bool { return !c.status.Moving })
		c.publishChanges()
		c.awaitRecovery()
		entries := func() uint64 { return c.status.Nodes[0].Entries }
		before := entries()
		for _, p := range owners {
			p.Disk.Cramped = ""
		}
		c.await("the slots to be dropped", func() bool { return entries() < before && c.status.Nodes[0].Trouble == "" })
	})
}

func TestANodeThatCannotLogDoesNotHoldUpItsPeersReplacement(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 1)
		c.nodes[0].Disk.Cramped, c.nodes[1].Disk.Cramped = logFile, logFile
		c.give(replacementOf(c.nodes[0])) // the spare is in its zone
		c.publishChanges()
	})
}

// Any number of disks may fail in these ways at once, since none loses a byte. Processes and links fail meanwhile.
func TestPromisesHoldWhileDisksRefuseReadsAndFlushes(t *testing.T) {
	world.ForSeeds(t, 6, func(t *testing.T, w *world.World) {
		c := newCluster(t, w, randomShape(w))
		c.await("the first answer", func() bool { return c.tally.atOnce > 0 })
		c.repeat(8*time.Second, func() {
			unreadable, cramped := world.Pick(w, []string{"", storeFile, storeFile, logFile}), world.Pick(w, []string{"", storeFile, manifestDraft})
			share := world.Pick(w, []float64{0.3, 1})
			for _, p := range c.nodes {
				if w.Chance(share) {
					p.Disk.Unreadable, p.Disk.Cramped = unreadable, cramped
				}
			}
		})
		chaos := c.chaos()
		chaos.MayForget = func(*world.Process) bool { return false }
		chaos.Run(45*time.Second, t.Failed)
		for _, p := range c.nodes {
			p.Disk.Unreadable, p.Disk.Cramped = "", ""
		}
		c.awaitRecovery()
	})
}
