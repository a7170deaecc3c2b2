package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// These tests take the catalog away from some nodes or all. Readers check every answer throughout.

const pastLease = replication.Lease + time.Second

// ask looks up a key as the read path does, and returns how that ended and how long it took.
func (c *cluster) ask(p *world.Process, key index.Key) (took time.Duration, err error) {
	n, l, began := p.Program().(node), lookup{p, index.Exact(key), c.published()}, c.w.Now()
	reading, err := n.Begin()
	if err == nil {
		err = c.answer(reading, l)
	}
	if !errors.Is(err, replica.ErrInDoubt) {
		return 0, err
	}
	ended := false
	n.ReadIndex(func(reading *replica.Reading, failure error) {
		err, ended = failure, true
		if err == nil {
			err = c.answer(reading, l)
		}
	})
	if !c.w.RunUntil(time.Minute, func() bool { return ended }) || errors.Is(err, replica.ErrInDoubt) {
		c.Fatalf("at %v: a lookup on %s ended %v, with %v", c.w.Now(), p.Addr, ended, err)
	}
	return c.w.Now() - began, err
}

// refusedBy returns the keys of a node's shards that it refuses. Whether it answers or refuses, it must be quick.
func (c *cluster) refusedBy(p *world.Process) (refused []index.Key) {
	c.Helper()
	m := p.Program().(node).Map()
	for _, key := range keys {
		if m.Overlapping(index.Exact(key).Span())[0].Owner != m.GroupOf(string(p.Addr)) {
			continue
		}
		took, err := c.ask(p, key)
		if took > 20*time.Millisecond {
			c.Fatalf("at %v: a lookup on %s ended after %v, with %v", c.w.Now(), p.Addr, took, err)
		}
		if err != nil {
			refused = append(refused, key)
		}
	}
	return refused
}

func (c *cluster) expectAnswering(nodes ...*world.Process) {
	c.Helper()
	for _, p := range nodes {
		if refused := c.refusedBy(p); len(refused) > 0 || ready(p) != nil {
			c.Fatalf("at %v: %s refuses %d keys, and its readiness is: %v", c.w.Now(), p.Addr, len(refused), ready(p))
		}
	}
}

func (c *cluster) expectRefusing(nodes ...*world.Process) {
	c.Helper()
	for _, p := range nodes {
		if _, err := p.Program().(node).Begin(); err == nil || ready(p) == nil {
			c.Fatalf("at %v: %s begins a reading with %v, and its readiness is: %v", c.w.Now(), p.Addr, err, ready(p))
		}
	}
}

func crash(processes ...*world.Process) {
	for _, p := range processes {
		p.Crash(false)
	}
}

func start(processes ...*world.Process) {
	for _, p := range processes {
		p.Start()
	}
}

// quietCluster returns one in which everything is published and stored, and only the test advertises.
func quietCluster(t *testing.T, w *world.World, nodes, spares int) *cluster {
	return quietClusterOf(t, w, randomShape(w), nodes, spares)
}

func quietClusterOf(t *testing.T, w *world.World, s shape, nodes, spares int) *cluster {
	s.Nodes, s.Spares, s.Reshaping, s.Policing, s.Rivals, s.Sluggish = nodes, 0, false, false, false, 3*time.Millisecond
	if nodes > 30 { // a member cuts each node's slice in a job, which must not take as long as a write to a disk
		s.Sluggish = 300 * time.Microsecond
	}
	c := newCluster(t, w, s)
	c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
	w.Run(3 * time.Second)
	for n := nodes; n < nodes+spares; n++ {
		c.nodes = append(c.nodes, c.addNode(n))
		c.nodes[n].Start()
	}
	c.awaitRecovery()
	w.Run(time.Second)
	return c
}

// change has a provider advertise until some answer will differ.
func (c *cluster) change() {
	p := c.providers[0]
	for before := p.stages[len(p.stages)-1]; p.stages[len(p.stages)-1] == before; {
		p.advertise(c.w)
	}
}

// publishChanges has answers change all over the index.
func (c *cluster) publishChanges() {
	c.Helper()
	for range 6 {
		c.change()
	}
	c.awaitAcknowledged()
}

func (c *cluster) leader() *world.Process { return c.members[slices.Index(c.catalog, c.status.Leader)] }

func TestLookupsOutlastTheCatalog(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 6, 1)
		crash(c.members...)
		for end := w.Now() + 20*time.Second; w.Now() < end; w.Run(w.Upto(300 * time.Millisecond)) {
			c.expectAnswering(c.nodes...)
		}
		start(c.members...)
		for end := w.Now() + 5*time.Second; w.Now() < end; w.Run(w.Upto(100 * time.Millisecond)) {
			c.expectAnswering(c.nodes...)
		}
		c.publishChanges()
	})
}

// inDoubt reports whether a node has a reading in which some answer is in doubt.
func (c *cluster) inDoubt(p *world.Process) bool {
	n, running := p.Program().(node)
	if !running {
		return false
	}
	reading, err := n.Begin()
	if err != nil {
		return false
	}
	defer reading.Release()
	return slices.ContainsFunc(reading.Held(), func(s index.Span) bool {
		_, err := reading.Scan(s.Range(), noLimit, &c.buffer)
		return errors.Is(err, replica.ErrInDoubt)
	})
}

// awaitDoubt waits until a node has prepared for a change.
func (c *cluster) awaitDoubt(p *world.Process) {
	c.Helper()
	if !c.w.RunUntil(recoveryTimeout, func() bool { return c.inDoubt(p) }) {
		c.Fatalf("%s was never in doubt", p.Addr)
	}
}

func TestWithoutTheCatalogOnlyLookupsInDoubtAreRefused(t *testing.T) {
	world.ForSeeds(t, 6, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		c.change()
		c.awaitDoubt(c.nodes[0])
		w.Cut(c.members, c.nodes) // the leader still hears that they have prepared, and may publish
		w.Run(pastLease)
		changed := c.history.changedSince(c.nodes[0].Program().(node).position())
		for _, p := range c.nodes {
			refused := c.refusedBy(p)
			if len(refused) == 0 || slices.ContainsFunc(refused, func(k index.Key) bool { return !changed[k] }) || ready(p) != nil {
				t.Fatalf("%s refuses %d keys of which %d have changed, and its readiness is: %v", p.Addr, len(refused), len(changed), ready(p))
			}
		}
	})
}

func TestWithoutTheCatalogsMajorityItsLeaderPutsNothingInDoubt(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		leader, thaw := c.leader(), c.nodes[0].Freeze() // which keeps the round from its prepare
		c.change()
		w.Run(500 * time.Millisecond)
		crash(slices.DeleteFunc(slices.Clone(c.members), func(p *world.Process) bool { return p == leader })...)
		w.Run(10 * time.Millisecond)
		thaw()
		w.Run(pastLease)
		crash(leader)
		w.Run(pastLease)
		c.expectAnswering(c.nodes...)
	})
}

func TestANodeThatReachesOnlyFollowersKeepsAnswering(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		w.Split(c.nodes[:1], []*world.Process{c.leader()})
		w.Run(pastLease)
		c.publishChanges()
		w.Run(time.Second)
		c.expectAnswering(c.nodes...)
	})
}

func (n node) position() index.Position {
	records := n.Records()
	defer records.Release()
	return records.Position()
}

// changedSince returns the keys whose answers differ between any two positions from at on.
func (h *history) changedSince(at index.Position) map[index.Key]bool {
	changed, states := map[index.Key]bool{}, h.between(at, h.newest)
	for _, a := range states {
		for _, b := range states {
			for _, r := range a.rows {
				if !slices.Contains(b.rows, r) {
					changed[r.key] = true
				}
			}
		}
	}
	return changed
}

func TestWithoutTheCatalogNodesNeedAQuorumOfSeats(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 6, 0)
		nodes := c.numbered(w.Rand.Perm(6))
		crash(slices.Concat(c.members, nodes[:2])...)
		w.Run(pastLease)
		c.expectAnswering(nodes[2:]...)
		thaw := nodes[2].Freeze()
		w.Run(1500 * time.Millisecond)
		c.expectRefusing(nodes[3:]...)
		thaw()
		w.Run(300 * time.Millisecond)
		c.expectAnswering(nodes[2:]...)
	})
}

func TestWithoutTheCatalogANodeThatIsBehindLeavesItToItsPeers(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		w.Split(c.nodes[:1], c.members)
		c.publishChanges()
		w.Run(time.Second)
		crash(c.members...)
		w.Run(pastLease)
		c.expectRefusing(c.nodes[0])
		c.expectAnswering(c.nodes[1:]...)
	})
}

func TestWithoutTheCatalogARestartedNodeSpeaksForNobody(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		w.Run(5 * time.Second) // the stores are flushed
		peers, old := c.nodes[1:], c.nodes[1].Disk.Image()
		mend := w.Split(c.nodes[:1], c.servers())
		c.publishChanges()
		crash(slices.Concat(c.members, peers)...)
		mend()
		peers[0].Disk.Restore(old)
		start(peers...)
		w.Run(pastLease)
		c.expectRefusing(c.nodes...)
	})
}

// The earlier processes' word is still on its way into the log when the new ones hear from the leader.
func TestWithoutTheCatalogARestartedNodeStandsByItsLastPrepare(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		peers := c.nodes[1:]
		w.Split(c.nodes[:1], c.members)
		w.Run(pastLease)
		c.change()
		c.awaitDoubt(peers[0])
		for _, p := range c.members {
			p.Disk.Full = true
		}
		w.Run(100 * time.Millisecond)
		crash(peers...)
		start(peers...)
		w.Run(200 * time.Millisecond)
		w.Split(peers, c.members)
		for _, p := range c.members {
			p.Disk.Full = false
		}
		w.Run(2 * pastLease)
	})
}

// The catalog returns for two nodes only, while the third still holds their grants.
func TestWithoutTheCatalogPublicationWaitsOutGrants(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		peers := c.nodes[1:]
		w.Delay(peers, c.nodes[:1], 700*time.Millisecond)
		for round := range 6 {
			mendOne, mendPeers := w.Split(c.nodes[:1], c.members), w.Split(peers, c.members)
			c.change()
			w.Run(pastLease)
			c.expectAnswering(c.nodes...)
			if round%2 == 1 {
				crash(peers...)
				start(peers...)
			}
			mendPeers()
			c.awaitAcknowledged()
			w.Run(time.Second)
			c.expectRefusing(c.nodes[0])
			mendOne()
			c.awaitRecovery()
		}
	})
}

// A node and the first process of its peer are cut off together, and the second process makes a majority with the third node.
func TestWithoutTheCatalogANodeThatRunsTwiceHidesNothing(t *testing.T) {
	world.ForSeeds(t, 6, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		order := w.Rand.Perm(3)
		cutOff := []*world.Process{c.nodes[order[0]], c.nodes[order[1]]}
		w.Split(cutOff, c.members)
		twin := c.startTwin(order[1], cutOff[1].Disk.Image())
		if w.Chance(0.5) {
			w.Split(cutOff, []*world.Process{twin, c.nodes[order[2]]})
		}
		c.publishChanges()
		w.Run(pastLease)
		c.expectRefusing(cutOff...)
		crash(c.members...) // now the third node grants leases too
		w.Run(pastLease)
		c.expectRefusing(cutOff...)
	})
}

func TestWithoutTheCatalogReplacedNodesHideNothing(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 3)
		cutOff := c.nodesOf(1)[:2]
		w.Split(cutOff, c.members)
		c.await("both to be replaced", func() bool {
			return !slices.Contains(c.nodesOf(1), cutOff[0]) && !slices.Contains(c.nodesOf(1), cutOff[1]) && !c.status.Moving
		})
		c.publishChanges()
		group := c.nodesOf(1)
		c.await("the new nodes to be ready", func() bool {
			return !slices.ContainsFunc(group, func(p *world.Process) bool { return ready(p) != nil })
		})
		w.Run(time.Second)
		crash(c.members...)
		w.Run(pastLease)
		c.expectRefusing(cutOff...)
		c.expectAnswering(group...)
	})
}

// To the catalog, this looks like two lost nodes and one that has moved.
func TestWithoutTheCatalogAWholeGroupIsNotReplacedOnATwinsWord(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 3)
		group := c.nodesOf(1)
		w.Split(group, c.members)
		c.startTwin(0, c.nodes[0].Disk.Image())
		for range 10 {
			c.change()
			w.Run(2 * time.Second)
		}
		c.expectAnswering(group...)
	})
}

func TestWithoutTheCatalogADrainedGroupThatIsCutOffHidesNothing(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 6, 0)
		drained, staying := c.nodesOf(1), c.nodesOf(2)
		mendCopy := w.Split(drained, staying)
		c.give(operator.Command{Verb: operator.DrainGroup, Group: 1})
		w.Run(time.Second)
		mend := w.Split(drained, c.members)
		mendCopy()
		c.await("the hand-over", func() bool { return !c.status.Map.Owns(1) })
		if w.Chance(0.5) {
			crash(c.leader())
			start(c.members...)
		}
		for range 10 {
			c.change()
			w.Run(time.Second)
		}
		c.awaitAcknowledged()
		c.expectRefusing(drained...)
		mend()
		c.awaitRecovery()
	})
}

func TestWithoutTheCatalogAMoveTargetDoesNotAnswer(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 3)
		owners, targets := c.nodesOf(1), c.nodesOf(0)
		mendCopy := w.Split(owners, targets)
		c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
		w.Run(time.Second)
		w.Split(targets, c.members)
		mendCopy()
		w.Run(2 * pastLease)
		c.publishChanges()
		w.Run(time.Second)
		for _, p := range targets {
			if _, err := p.Program().(node).Begin(); err == nil {
				t.Fatalf("%s begins a reading", p.Addr)
			}
		}
	})
}

// backup returns the catalog's table.
func (c *cluster) backup() []byte {
	operator, done := c.operator.Program().(*worker), false
	var backup bytes.Buffer
	operator.Start(func() {
		pages := operator.client.Pages()
		err := raftlog.WriteBackup(&backup, func(first []byte) (pairs, next []byte, err error) {
			page, err := promise(operator.tasks, func(done func(control.Page, error)) { pages.Read(first, done) })(context.Background())
			return page.Pairs, page.Next, err
		})
		done = err == nil
	})
	c.await("the backup", func() bool { return done })
	return backup.Bytes()
}

// refound starts a closed cluster from a backup, with empty nodes.
func refound(old *cluster, backup []byte) *cluster {
	w := old.w
	c := newCluster(old.T, w, old.shape)
	c.providers, c.history.providers, c.calm, c.closed = old.providers, old.providers, true, true
	c.history.states[0].stages = old.history.states[len(old.history.states)-1].stages
	for _, p := range c.providers {
		p.reset = true
	}
	crash(append(c.servers(), c.operator)...)
	for _, p := range c.servers() {
		p.Disk.Restore(world.Image{})
	}
	c.members[0].Disk.Restore(c.restored(backup, true))
	start(append(c.servers(), c.operator)...)
	return c
}

func TestWithoutTheCatalogARestoreThatIsNotOpenStaysClosed(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		old := quietCluster(t, w, 3, 0)
		backup := old.backup()
		crash(append(old.servers(), old.operator)...)

		c := refound(old, backup)
		c.awaitAcknowledged()

		mend := w.Split(c.nodes, c.members)
		w.Run(2 * pastLease)
		c.expectRefusing(c.nodes...)
		mend()
		w.Run(time.Second) // The cut has closed the panel. Its successor's seats must then come with the first leases.
		c.closed, c.orders = false, []operator.Command{{Verb: operator.OpenIndex}}
		c.awaitRecovery()
		crash(c.members...)
		w.Run(pastLease)
		c.expectAnswering(c.nodes...)
	})
}

// The node has the round on disk, and has forgotten that it prepared for it.
func TestWithoutTheCatalogARestartedNodeDoubtsWhatTheSeatsHavePrepared(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		c.change()
		if !w.RunUntil(recoveryTimeout, func() bool { return c.inDoubt(c.nodes[0]) && c.inDoubt(c.nodes[1]) && c.inDoubt(c.nodes[2]) }) {
			t.Fatal("the nodes were never in doubt")
		}
		w.Cut(c.members, c.nodes)
		w.Run(time.Second)
		c.restartAfter(c.nodes[0], 0)
		w.Run(2 * pastLease)
		if !c.inDoubt(c.nodes[0]) {
			t.Fatalf("the node is in no doubt, and its readiness is: %v", ready(c.nodes[0]))
		}
	})
}
