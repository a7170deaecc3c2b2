package sim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A cost is what some faults did to a steady stream of advertisements.
type cost struct {
	// median and worst are times from advertising to publication.
	median, worst time.Duration
	// doubt is the share of the time that the typical node had any answer in doubt.
	doubt float64
}

var costNodes = flag.Int("nodes", 0, "measure TestWhatFaultsCost with this many nodes; its limits are for six")

func (c cost) String() string {
	return fmt.Sprintf("a median of %v, %v at worst, and doubt for %.1f%% of the time", c.median, c.worst, 100*c.doubt)
}

// costOf advertises twice a second for a minute, and deals a fault every period.
func (c *cluster) costOf(period time.Duration, fault func()) cost {
	w, p := c.w, c.providers[2]
	began, next := w.Now(), len(p.chain)
	var advertisedAt, waits []time.Duration
	owners := c.ownersOfKeys()
	watched := slices.DeleteFunc(slices.Clone(c.nodes), func(n *world.Process) bool {
		return !slices.ContainsFunc(owners, func(group []*world.Process) bool { return slices.Contains(group, n) })
	})
	samples, doubts, asking := 0, make([]int, len(watched)), 0
	for faultAt, adAt := began, began; w.Now() < began+time.Minute || len(advertisedAt) > 0; w.Run(time.Millisecond) {
		if w.Now() >= began+2*time.Minute {
			c.Fatalf("%d advertisements are still not published: %s", len(advertisedAt), c.status.Stalled)
		}
		if w.Now() >= faultAt {
			fault()
			faultAt += period
		}
		if w.Now() >= adAt && w.Now() < began+time.Minute {
			p.advertise(w)
			advertisedAt, adAt = append(advertisedAt, w.Now()), w.Now()+w.Upto(time.Second)
		}
		for len(advertisedAt) > 0 && c.history.includes(c.published(), p, p.chain[next]) {
			waits, advertisedAt, next = append(waits, w.Now()-advertisedAt[0]), advertisedAt[1:], next+1
		}
		samples++
		for i, n := range watched {
			if c.inDoubt(n) {
				doubts[i]++
			}
		}
		if i := samples % len(keys); c.mustAsk(owners[i][samples/len(keys)%len(owners[i])], keys[i]) {
			asking++
		}
	}
	slices.Sort(waits)
	slices.Sort(doubts)
	result := cost{waits[len(waits)/2], waits[len(waits)-1], float64(doubts[len(doubts)/2]) / float64(samples)}
	// With so few keys, each round changes far more of them than in a real index.
	c.Logf("%v; %.2f%% of lookups had to ask", result, 100*float64(asking)/float64(samples))
	return result
}

func (c *cluster) ownersOfKeys() (owners [][]*world.Process) {
	for _, key := range keys {
		owners = append(owners, c.nodesOf(c.status.Map.Overlapping(index.Exact(key).Span())[0].Owner))
	}
	return owners
}

func (c *cluster) mustAsk(p *world.Process, key index.Key) bool {
	n, running := p.Program().(node)
	if !running {
		return false
	}
	reading, err := n.Begin()
	return err == nil && errors.Is(c.answer(reading, lookup{p, index.Exact(key), c.published()}), replica.ErrInDoubt)
}

func (c *cluster) restartAfter(p *world.Process, down time.Duration) {
	p.Crash(false)
	c.w.After(down, p.Start)
}

func TestWhatFaultsCost(t *testing.T) {
	const once = time.Hour
	for _, test := range []struct {
		name   string
		period time.Duration
		fault  func(c *cluster)
		limit  cost
	}{
		{"nothing", once, func(*cluster) {}, cost{300 * time.Millisecond, time.Second, 0.02}},
		{"a node is killed every 3 s", 3 * time.Second,
			func(c *cluster) { c.restartAfter(world.Pick(c.w, c.nodes), time.Second) },
			cost{2 * time.Second, 4 * time.Second, 0.02}},
		{"some dead node always has a lease", 2 * time.Second,
			func(c *cluster) { c.restartAfter(world.Pick(c.w, c.nodes), time.Second) },
			cost{4 * time.Second, 8 * time.Second, 0.01}},
		{"a node is killed at random, 2 s apart on average", 100 * time.Millisecond,
			func(c *cluster) {
				if c.w.Chance(0.05) {
					c.restartAfter(world.Pick(c.w, c.nodes), time.Second)
				}
			},
			cost{4 * time.Second, 10 * time.Second, 0.02}},
		{"the leader is killed every 4 s", 4 * time.Second,
			func(c *cluster) { c.restartAfter(c.leader(), time.Second) },
			cost{time.Second, 4 * time.Second, 0.04}},
		{"a node is 45 ms away", once,
			func(c *cluster) { c.w.Delay(c.nodes[:1], c.members, 45*time.Millisecond) },
			cost{500 * time.Millisecond, time.Second, 0.02}},
		{"a node's disk takes 400 ms", once,
			func(c *cluster) { c.nodes[0].Slowness = 400 * time.Millisecond },
			cost{time.Second, 2 * time.Second, 0.02}},
	} {
		t.Run(test.name, func(t *testing.T) {
			world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
				c := quietCluster(t, w, cmp.Or(*costNodes, 6), 0)
				got := c.costOf(test.period, func() { test.fault(c) })
				within := got.median <= test.limit.median && got.worst <= test.limit.worst && got.doubt <= test.limit.doubt
				if !within && *costNodes == 0 {
					t.Fatalf("that costs %v; the limits are %v", got, test.limit)
				}
			})
		})
	}
}

// getBusy returns amid a run of advertisements, so that the next round is likely to change answers. After a lone one it holds only the announce.
func (c *cluster) getBusy() {
	for range 10 {
		c.w.After(c.w.Upto(time.Second), c.change)
	}
	c.w.Run(time.Second / 2)
}

// A node of one group keeps a round waiting. One of the other is cut off meanwhile, and goes on answering under its lease.
func TestANodeIsCutOffWhileARoundWaits(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 6, 0)
		for range 4 {
			c.getBusy()
			var mend []func()
			for i, group := range c.status.Map.Groups {
				cut := func() { mend = append(mend, w.Split(c.nodesOf(group.ID)[:1], c.members)) }
				w.After(time.Duration(i)*w.Upto(replication.Lease), cut)
			}
			w.Run(2 * pastLease)
			for _, f := range mend {
				f()
			}
			c.awaitRecovery()
			w.Run(2 * time.Second)
		}
	})
}

// The members' disks hold a publication back, while a node that lacks it asks for a lease.
func TestNoLeaseBehindAProposedPublication(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		fill := func(full bool) {
			for _, p := range c.members {
				p.Disk.Full = full
			}
		}
		c.getBusy()
		behind := c.nodes[0]
		behind.Disk.Full = true
		mend := w.Split(c.nodes[:1], c.members)
		w.Run(time.Second)
		fill(true)
		crash(c.nodes[1]) // its enrolment keeps the other from leaving the holders
		start(c.nodes[1])
		w.Run(pastLease)
		mend()
		w.Run(time.Second)
		fill(false)
		w.Run(pastLease)
		c.expectRefusing(behind)
	})
}

func TestLookupsGoOnWhileNoLeaseCanBeEnrolled(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		for _, p := range c.members {
			p.Disk.Full = true
		}
		crash(c.nodes...)
		start(c.nodes...)
		w.Run(2 * pastLease)
		c.expectAnswering(c.nodes...)
	})
}

// With a node of each group gone, the peers cannot stand in for the catalog, so the leases must outlast the election.
func TestTheLossOfTheLeadersZoneLeavesEveryShardAnswered(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := servingCluster(t, w)
		w.Run(3*time.Second + w.Upto(time.Second))
		crash(c.leader())
		for _, group := range c.status.Map.Groups {
			crash(c.nodesOf(group.ID)[0])
		}
		c.awaitProgress()
		w.Run(pastLease)
	})
}
