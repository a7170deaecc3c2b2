package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func readyCluster(t *testing.T, w *world.World) *cluster {
	s := randomShape(w)
	s.Nodes, s.Spares, s.Reshaping = 6, 0, false
	c := newCluster(t, w, s)
	c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
	w.Run(w.Millis(2000, 10_000))
	return c
}

func TestNodeRefusesTheDiskOfAnother(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := readyCluster(t, w)
		mixed := c.nodes[0]
		mixed.Crash(false)
		mixed.Disk.Restore(world.Pick(w, c.nodes[1:]).Disk.Image())
		mixed.Start()
		w.Run(5 * time.Second)
		if mixed.Err == nil || !strings.Contains(mixed.Err.Error(), "belongs to node") {
			t.Fatalf("the node started with %v", mixed.Err)
		}
	})
}

// The one node that has seen no more than the catalog remembers is the one that could show the past.
func TestNoNodeAnswersForACatalogRolledBackWhole(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := readyCluster(t, w)
		c.rollBackCatalogBehind([]*world.Process{world.Pick(w, c.nodes)})
		if i := slices.IndexFunc(c.nodes, func(p *world.Process) bool { return ready(p) == nil }); i >= 0 {
			t.Fatalf("%s is ready", c.nodes[i].Addr)
		}
	})
}

// rollBackCatalogBehind lets the cluster go on without some nodes, and then rolls every member back to about where those stand.
func (c *cluster) rollBackCatalogBehind(behind []*world.Process) {
	w := c.w
	for _, p := range behind {
		p.Crash(false)
	}
	w.Run(time.Second)
	var images []world.Image
	for _, p := range c.members {
		images = append(images, p.Disk.Image())
	}
	w.Run(15 * time.Second)
	c.awaitAcknowledged()
	for _, p := range append(slices.Concat(c.workers, c.members), c.operator) {
		p.Crash(false)
	}
	for i, p := range c.members {
		p.Disk.Restore(images[i])
		c.ledgers[p.Addr] = ledger.New() // The checker knows only one history, and the leader may make steps of its own.
		p.Start()
	}
	for _, p := range behind {
		p.Start()
	}
	w.Run(15 * time.Second)
}

// The members go back to when a round was waiting for half of the groups, which then stay down. No node remembers the publication.
func TestRollbackOfAPublicationThatEveryNodeHasForgottenShowsNoPast(t *testing.T) {
	forHalves(t, 3, func(t *testing.T, w *world.World, c *cluster, first, second []*world.Process) {
		mend, release := w.Split(second, c.members), c.holdRounds(first)
		for range 6 {
			c.change()
		}
		w.Run(5 * time.Second)
		crash(c.workers[0], c.workers[1], c.leader()) // The next leader's first round has all the changes.
		start(c.members...)
		w.Run(5 * time.Second)
		var older []world.Image
		for _, p := range c.members {
			older = append(older, p.Disk.Image())
		}
		mend()
		release()
		if !w.RunUntil(time.Minute, func() bool { return c.published() == c.status.Committed }) {
			t.Fatal("nothing was published")
		}
		crash(slices.Concat(c.members, c.nodes)...)
		for i, p := range c.members {
			p.Disk.Restore(older[i])
		}
		start(slices.Concat(c.members, first)...)
		c.trustOneGroupOfTwo(first)
		for range 2 { // The second leader finds nodes that have leases.
			w.Run(10 * time.Second)
			for _, p := range c.groupNodes(0) {
				if _, err := c.ask(p, index.Key{}); err != nil { // Nobody advertises that key.
					t.Fatalf("%s refuses a lookup that is in no doubt: %v", p.Addr, err)
				}
			}
			crash(c.leader())
			w.Run(2 * time.Second)
			start(c.members...)
		}
		start(c.servers()...)
		c.awaitRecovery()
	})
}

// One member is cut off and misses a publication, which the others then lose in a rollback. Removing those brings nothing back.
func TestRemovingTheMembersThatWereRolledBackEndsNoDoubt(t *testing.T) {
	forHalves(t, 3, func(t *testing.T, w *world.World, c *cluster, first, second []*world.Process) {
		mend, release := w.Split(second, c.members), c.holdRounds(first)
		for range 6 {
			c.change()
		}
		w.Run(5 * time.Second)
		crash(c.workers...)
		leader := c.leader()
		rest := slices.DeleteFunc(slices.Clone(c.members), func(p *world.Process) bool { return p == leader })
		var older []world.Image
		for _, p := range rest {
			older = append(older, p.Disk.Image())
		}
		rejoin, before := w.Split([]*world.Process{leader}, slices.Concat(rest, c.nodes)), c.published()
		mend()
		release()
		if !w.RunUntil(time.Minute, func() bool { return c.published() > before }) {
			t.Fatal("nothing was published")
		}
		crash(slices.Concat(rest, c.nodes)...)
		for i, p := range rest {
			p.Disk.Restore(older[i])
		}
		rejoin()
		start(slices.Concat(rest, first)...)
		c.trustOneGroupOfTwo(first)
		w.Run(10 * time.Second)
		for _, p := range rest {
			c.await("a member's removal", func() bool {
				c.orders = []operator.Command{{Verb: operator.RemoveMember, Old: p.Addr}}
				return !slices.ContainsFunc(c.status.Members, func(m control.MemberStatus) bool { return m.Addr == p.Addr })
			})
		}
		w.Run(5 * time.Second)
		if _, err := c.ask(first[0], index.Key{}); err != nil {
			t.Fatalf("a lookup that is in no doubt is refused: %v", err)
		}
	})
}

// Nodes that kept running know that they never prepared for the round, so nothing is in doubt.
func TestRestartOfEveryMemberWhileARoundWaitsPutsNothingInDoubt(t *testing.T) {
	forHalves(t, 2, func(t *testing.T, w *world.World, c *cluster, first, second []*world.Process) {
		crash(second...)
		w.Run(pastLease)
		for range 6 {
			c.change()
		}
		w.Run(5 * time.Second)
		crash(c.members...)
		w.Run(w.Millis(0, 5000))
		start(c.members...)
		w.Run(10 * time.Second)
		c.expectAnswering(first...)
	})
}

// The group that is down could have published alone, but not without the panel.
func TestAPanelThatOutlastsTheCatalogShowsThatAWaitingRoundWasNotPublished(t *testing.T) {
	forSizes(t, []int{6}, func(_ *testing.T, c *cluster) {
		first := c.groupNodes(0)
		crash(c.groupNodes(1)...)
		c.holdRounds(first)
		for range 6 {
			c.change()
		}
		c.w.Run(time.Second)
		crash(c.members...)
		c.w.Run(2 * pastLease)
		start(c.members...)
		c.w.Run(2 * pastLease)
		c.expectAnswering(first[0])
	})
}

// forHalves runs a test on two groups and on four, and divides their nodes. Either half is enough to answer.
func forHalves(t *testing.T, seeds uint64, test func(t *testing.T, w *world.World, c *cluster, first, second []*world.Process)) {
	for _, groups := range []int{2, 4} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			world.ForSeeds(t, seeds, func(t *testing.T, w *world.World) {
				c := quietCluster(t, w, 3*groups, 0)
				var nodes []*world.Process
				for i := range groups {
					nodes = append(nodes, c.groupNodes(i)...)
				}
				test(t, w, c, nodes[:len(nodes)/2], nodes[len(nodes)/2:])
			})
		})
	}
}

// holdRounds keeps half of the groups from publishing alone, as one of two could, by filling most of that one's disks.
func (c *cluster) holdRounds(half []*world.Process) (release func()) {
	if len(half) == 3 {
		c.w.Run(2 * pastLease) // for a panel of that group
		half[1].Disk.Full, half[2].Disk.Full = true, true
	}
	return func() { half[1].Disk.Full, half[2].Disk.Full = false, false }
}

// trustOneGroupOfTwo gives the operator's word, without which such a half must not answer after a power cut.
func (c *cluster) trustOneGroupOfTwo(half []*world.Process) {
	if len(half) == 3 {
		c.w.Run(10 * time.Second)
		c.expectRefusing(half...)
		c.orders = []operator.Command{{Verb: operator.Trust}}
	}
}

func (c *cluster) groupNodes(i int) []*world.Process {
	m := c.status.Map
	return slices.DeleteFunc(slices.Clone(c.nodes), func(p *world.Process) bool { return m.GroupOf(string(p.Addr)) != m.Groups[i].ID })
}

// go-libipni's reader gets no answer unless the leader says that a worker is up. That has nothing to do with what is published.
func TestDoubtAboutAPublicationDoesNotHideThatAWorkerIsUp(t *testing.T) {
	forHalves(t, 2, func(t *testing.T, w *world.World, c *cluster, first, second []*world.Process) {
		crash(second...)
		c.holdRounds(first)
		for range 6 {
			c.change()
		}
		w.Run(5 * time.Second)
		crash(slices.Concat(c.members, first)...)
		start(slices.Concat(c.members, first)...)
		c.trustOneGroupOfTwo(first)
		for range 40 {
			c.workers[0].Program().(*worker).client.Join(control.Joining{Worker: control.Worker{Name: "w"}}, func(control.Roster, error) {})
			w.Run(250 * time.Millisecond)
		}
		up := false
		first[0].Program().(node).AwaitWorker(func(is bool) { up = is })
		if w.Run(200 * time.Millisecond); !up {
			t.Fatal("the node does not learn that a worker is up")
		}
	})
}
