package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A transfer is bulk data that some processes need from others.
type transfer struct {
	// retention is how much log is kept. If that is little, only a copy helps.
	retention int64
	// narrow is the bits a second at which one feed, page or chunk outlasts the first timeout. The data is small, so that is too.
	narrow int
	// prepare returns the processes that will receive it. begin starts it, and returns a test of whether it has ended.
	prepare func(c *cluster) []*world.Process
	begin   func(c *cluster, receivers []*world.Process) (ended func() bool)
}

// unreadKey returns one in a bucket that no reader asks for. Checking so many would be slow.
func unreadKey(w *world.World) (key index.Key) {
	for {
		for i := range key {
			key[i] = byte(w.Rand.Uint32())
		}
		if !slices.ContainsFunc(keys, func(read index.Key) bool { return read[0]>>4 == key[0]>>4 }) {
			return key
		}
	}
}

// grow gives the log, the table and every node's store a megabyte or so, in takedowns of content that nobody has.
func (c *cluster) grow() {
	w, done := c.operator.Program().(*worker), false
	c.history.unread = true
	w.Start(func() {
		for range 40 {
			order := &wire.Takedown{Deny: true, Content: make([]wire.Content, 1000)}
			for i := range order.Content {
				order.Content[i].Key = unreadKey(c.w)
			}
			slices.SortFunc(order.Content, func(a, b wire.Content) int { return bytes.Compare(a.Key[:], b.Key[:]) })
			if _, err := (wire.Client{Catalog: w}).Send(w.Now(), order)(context.Background()); err != nil {
				c.Error(err)
			}
		}
		done = true
	})
	c.await("the takedowns", func() bool { return done })
	c.history.unread = false
	c.publishChanges()
	c.w.Run(5 * time.Second)
	c.publishChanges()
}

// outgrowLog is grow, after which members cannot feed an empty node, even from memory.
func (c *cluster) outgrowLog() {
	c.grow()
	crash(c.members...)
	start(c.members...)
	c.publishChanges()
	c.w.Run(2 * time.Second)
}

func emptied(c *cluster, p *world.Process) []*world.Process {
	crash(p)
	p.Disk.Restore(world.Image{})
	c.copies.lose(p)
	return []*world.Process{p}
}

func restart(c *cluster, receivers []*world.Process) func() bool {
	start(receivers...)
	return c.allReady
}

var transfers = map[string]transfer{
	"feeds": {64 << 20, 400_000, func(c *cluster) (zone []*world.Process) {
		for _, g := range c.status.Map.Groups {
			zone = append(zone, c.nodes[slices.IndexFunc(c.nodes, func(p *world.Process) bool { return string(p.Addr) == g.Nodes[0].Mesh })])
		}
		crash(zone...)
		c.grow()
		return zone
	}, restart},
	"repair": {16 << 10, 100_000, func(c *cluster) []*world.Process {
		c.outgrowLog()
		return emptied(c, c.nodes[0])
	}, restart},
	"table": {512 << 10, 400_000, func(c *cluster) []*world.Process {
		c.grow()
		return emptied(c, c.members[(slices.Index(c.members, c.leader())+1)%len(c.members)])
	}, restart},
	"move": {16 << 10, 100_000, func(c *cluster) []*world.Process {
		c.outgrowLog()
		return c.nodes[6:]
	}, func(c *cluster, _ []*world.Process) func() bool {
		c.orders = append(c.orders, operator.Command{Verb: operator.AddGroups, Count: 1})
		return func() bool { return len(c.status.Map.Groups) == 3 && c.allReady() }
	}},
}

// cross runs a transfer behind one link, and returns the bytes that it added to the link's idle traffic.
func (tr transfer) cross(t *testing.T, bitsPerSecond int, stall time.Duration) int {
	w := world.New(1)
	defer w.Close()
	c := quietClusterOf(t, w, shape{Format: index.IPNI, Members: 3, Retention: tr.retention, Pace: time.Second, Grown: true}, 6, 3)
	receivers := tr.prepare(c)
	senders := slices.DeleteFunc(c.servers(), func(p *world.Process) bool { return slices.Contains(receivers, p) })
	link, epoch, began := w.Narrow(senders, receivers, bitsPerSecond), c.epoch(), w.Now()
	w.After(3*time.Second, func() { link.Stall(stall) })
	if !w.RunUntil(3*time.Minute, every(w, tr.begin(c, receivers))) {
		t.Fatalf("it has not ended, after %d bytes", link.Carried)
	}
	took := w.Now() - began
	w.Run(30 * time.Second) // Replies that nobody awaits count too.
	carried, spent := link.Carried, w.Now()-began
	w.Run(10 * time.Second)
	if c.epoch() != epoch {
		t.Error("there was an election")
	}
	carried -= int(time.Duration(link.Carried-carried) * spent / (10 * time.Second))
	t.Logf("%d bytes in %v", carried, took)
	return carried
}

func (c *cluster) epoch() uint64 {
	state := c.leader().Program().(member).State()
	return uint64(state.Mark(state.Head).Epoch)
}

// every makes a costly test only once in a while.
func every(w *world.World, test func() bool) func() bool {
	var next time.Duration
	return func() bool {
		due := w.Now() >= next
		if due {
			next = w.Now() + pollPeriod
		}
		return due && test()
	}
}

func TestATransferCrossesANarrowLinkOnce(t *testing.T) {
	for name, tr := range transfers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			size := tr.cross(t, 10_000_000_000, 0)
			for _, stall := range []time.Duration{0, 1500 * time.Millisecond} {
				t.Run(fmt.Sprint("stall ", stall), func(t *testing.T) {
					if carried := tr.cross(t, tr.narrow, stall); carried > size*6/5 {
						t.Errorf("the link carried %d bytes for %d", carried, size)
					}
				})
			}
		})
	}
}

// Each sender in turn is the slow one, since receivers pick theirs by chance.
func TestATransferLeavesASenderThatCrawls(t *testing.T) {
	for _, name := range []string{"feeds", "repair"} {
		for slow := range 3 {
			t.Run(fmt.Sprint(name, " ", slow), func(t *testing.T) {
				t.Parallel()
				tr, w := transfers[name], world.New(1)
				defer w.Close()
				c := quietClusterOf(t, w, shape{Format: index.IPNI, Members: 3, Retention: tr.retention, Pace: time.Second, Grown: true}, 6, 3)
				receivers, senders := tr.prepare(c), c.members[slow:slow+1]
				if name == "repair" {
					senders = nil
					for _, g := range c.status.Map.Groups {
						senders = append(senders, c.nodes[slices.IndexFunc(c.nodes, func(p *world.Process) bool { return string(p.Addr) == g.Nodes[slow].Mesh })])
					}
				}
				link := w.Narrow(senders, receivers, tr.narrow/2)
				if !w.RunUntil(10*time.Second, every(w, tr.begin(c, receivers))) {
					t.Errorf("it has not ended, and the slow link has carried %d bytes", link.Carried)
				}
			})
		}
	}
}
