package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// copies checks that acknowledged data would survive the loss of any one node's disk. Readers cannot see that: they get
// right answers from a last copy. A disk is a copy of a slot if it has all of the slot up to a position from which
// the catalog's log goes on. It counts while its node is down. What it has is taken from the node's last report.
type copies struct {
	disks map[loop.Addr]diskContents
	// maps has each shard map that a member was seen to have, by version.
	maps map[uint64]*index.Map
	// harmed is the last node whose disk a fault has harmed. While that lacks a slot that it once had, one other copy is enough.
	harmed loop.Addr
}

type diskContents struct {
	slots    index.Spans
	position index.Position
	// everHad are all the slots that it has had.
	everHad index.Spans
	// furthest is the newest position that it has had.
	furthest index.Position
}

func newCopies() *copies {
	return &copies{disks: map[loop.Addr]diskContents{}, maps: map[uint64]*index.Map{}}
}

func (c *copies) lose(p *world.Process) {
	if p.Role == auth.Node {
		c.harmed = p.Addr
		c.disks[p.Addr] = diskContents{everHad: c.disks[p.Addr].everHad, furthest: c.disks[p.Addr].furthest}
	}
}

// A reportingEnv shows each report that a node sends.
type reportingEnv struct {
	loop.Env
	show func(replication.Report)
}

func (e reportingEnv) Send(to loop.Addr, lane loop.Lane, payload []byte) {
	if lane == loop.Control {
		decoded, _ := replication.Decode(payload)
		if report, isReport := decoded.(replication.Report); isReport {
			e.show(report)
		}
	}
	e.Env.Send(to, lane, payload)
}

// newestState returns that of the running member which has committed the most, or nil.
func (c *cluster) newestState() (newest *logstate.View) {
	for _, p := range c.members {
		if m, running := p.Program().(member); running && (newest == nil || m.State().Committed > newest.Committed) {
			newest = m.State()
		}
	}
	return newest
}

func (c *cluster) noteCopy(node loop.Addr, r replication.Report) {
	if state := c.newestState(); state != nil {
		for _, m := range state.KnownMaps() {
			c.copies.maps[m.Version] = m
		}
	}
	disk := diskContents{position: r.Durable.Position, furthest: max(r.Durable.Position, c.copies.disks[node].furthest)}
	if m := c.copies.maps[r.MapVersion]; m != nil {
		switch owned, wanted := m.DutiesOf(r.Node.Name); {
		case r.HoldsAll:
			disk.slots = wanted
		case r.HoldsOwned:
			disk.slots = owned
		}
	}
	disk.everHad = c.copies.disks[node].everHad.With(disk.slots...)
	c.copies.disks[node] = disk
}

// spans divides all slots wherever some disk's slots begin or end, so that a disk has all of a span or none of it.
// A map's shards would not do: a member that has just started may have an earlier map, whose shards have since been split.
func (c *copies) spans() (spans []index.Span) {
	cuts := []int{0, index.Slots}
	for _, disk := range c.disks {
		for _, span := range slices.Concat(disk.slots, disk.everHad) {
			cuts = append(cuts, int(span.First), int(span.Last)+1)
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for i, first := range cuts[:len(cuts)-1] {
		spans = append(spans, index.Span{First: index.Slot(first), Last: index.Slot(cuts[i+1] - 1)})
	}
	return spans
}

// keepCheckingCopies fails the test once a slot has fewer than two copies, or none after a fault has harmed a disk.
// It also fails if a position is acknowledged before some node of each slot has had it.
func (c *cluster) keepCheckingCopies() {
	c.w.After(pollPeriod, func() {
		defer c.keepCheckingCopies()
		state := c.newestState()
		if state == nil || state.PublishedMap() == nil {
			return
		}
		for _, span := range c.copies.spans() {
			var holders []loop.Addr
			served := false
			for node, disk := range c.copies.disks {
				served = served || disk.furthest >= state.Acknowledged() && disk.everHad.Includes(index.Spans{span})
				if disk.position >= state.Oldest && disk.slots.Includes(index.Spans{span}) {
					holders = append(holders, node)
				}
			}
			if !served {
				c.Fatalf("ACKNOWLEDGED TOO SOON at %v: no node has had the slots %v through %d\nshape: %+v", c.w.Now(), span, state.Acknowledged(), c.shape)
			}
			lost := c.copies.disks[c.copies.harmed].everHad.Includes(index.Spans{span}) && !slices.Contains(holders, c.copies.harmed)
			if len(holders) == 0 || len(holders) == 1 && !lost {
				c.Fatalf("UNRECOVERABLE at %v: the log starts at %d, and only %v have the slots %v from there on\ndisks: %+v\nshape: %+v",
					c.w.Now(), state.Oldest, holders, span, c.copies.disks, c.shape)
			}
		}
	})
}

// Two nodes are down while providers advertise several times what the log retains. Then the third loses its disk.
func TestAcknowledgedDataOutlivesTheLastNodeThatWasUp(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		s := randomShape(w)
		s.Nodes, s.Spares, s.Reshaping, s.Retention, s.Pace = 6, 0, false, 16<<10, 300*time.Millisecond
		c := newCluster(t, w, s)
		c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
		c.keepCheckingCopies()
		group := c.groupNodes(0)
		crash(group[1:]...)
		w.Run(30 * time.Second)
		crash(group[0])
		group[0].Disk.Restore(world.Image{})
		c.copies.lose(group[0])
		start(c.nodes...)
		c.awaitRecovery()
	})
}
