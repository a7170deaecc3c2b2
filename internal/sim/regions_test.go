package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

// measuringTime lets the members learn their distances.
const measuringTime = 15 * time.Second

// spreadOverRegions puts each role's processes in three regions in turn, which are 80, 120 and 150 ms apart.
func (c *cluster) spreadOverRegions() {
	var regions [3][]*world.Process
	for _, role := range [][]*world.Process{c.members, c.nodes, c.workers} {
		for n, p := range role {
			regions[n%3] = append(regions[n%3], p)
		}
	}
	for from := range regions {
		for to := range regions {
			if from != to {
				c.w.Delay(regions[from], regions[to], time.Duration([...]int{40, 60, 75}[from+to-1])*time.Millisecond)
			}
		}
	}
}

// timeChanges makes one change at a time. It returns the median time to publish one, and of how long the node that doubted it longest did so.
func (c *cluster) timeChanges() (publish, doubt time.Duration) {
	var publishes, doubts []time.Duration
	for range 15 {
		c.change()
		p, began, doubted, took := c.providers[0], c.w.Now(), make([]time.Duration, len(c.nodes)), time.Duration(0)
		for ; took == 0 || c.w.Now()-began < took+time.Second/2; c.w.Run(2 * time.Millisecond) {
			if took == 0 && c.history.includes(c.published(), p, p.chain[len(p.chain)-1]) {
				took = c.w.Now() - began
			}
			for i, n := range c.nodes {
				if c.inDoubt(n) {
					doubted[i] += 2 * time.Millisecond
				}
			}
		}
		publishes, doubts = append(publishes, took), append(doubts, slices.Max(doubted))
	}
	slices.Sort(publishes)
	slices.Sort(doubts)
	return publishes[len(publishes)/2], doubts[len(doubts)/2]
}

func TestWhatRegionsCost(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 6, 0)
		c.spreadOverRegions()
		w.Run(30 * time.Second)
		c.timeChanges()
		publish, doubt := c.timeChanges()
		// The furthest region is 120 ms from the central one, and a commit takes 80 ms.
		if publish > 1200*time.Millisecond || doubt > 140*time.Millisecond {
			t.Fatalf("with %s leading, a change takes %v, and is in doubt for %v", c.leader().Addr, publish, doubt)
		}
	})
}

func TestPromisesHoldAcrossRegionsUnderRandomFaults(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := newCluster(t, w, randomShape(w))
		c.spreadOverRegions()
		c.await("the first answer", func() bool { return c.tally.atOnce > 0 })
		w.Run(measuringTime)
		c.keepCheckingCopies()
		c.chaos().Run(25*time.Second, t.Failed)
		c.awaitRecovery()
	})
}

// The leader has published a round to the nodes of its own region, and no other member has heard of that.
func TestAcrossRegionsALeaderIsCutOffAsItPublishes(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		c.spreadOverRegions()
		w.Run(measuringTime)
		for range 3 {
			w.Run(5 * time.Second)
			c.getBusy()
			w.Run(time.Second / 2)
			leader := c.leader()
			state := leader.Program().(member).State()
			if !w.RunUntil(5*time.Second, func() bool { return state.MayBePublished() > state.Published }) {
				continue // The lead has just moved.
			}
			island := []*world.Process{leader, c.nodes[slices.Index(c.members, leader)%3]}
			mend := w.Cut(island, slices.DeleteFunc(c.servers(), func(p *world.Process) bool { return slices.Contains(island, p) }))
			w.Run(2 * pastLease)
			mend()
			c.awaitRecovery()
		}
	})
}

// loseLeadersRegion does so in the middle of a round, and returns a node that is left in doubt.
func loseLeadersRegion(t *testing.T, w *world.World) (*cluster, *world.Process) {
	c := quietCluster(t, w, 3, 0)
	c.spreadOverRegions()
	w.Run(measuringTime)
	leader := c.leader()
	region := slices.Index(c.members, leader) % 3
	left := c.nodes[(region+1)%3]
	c.change()
	c.awaitDoubt(left)
	crash(leader, c.nodes[region])
	return c, left
}

// The next leader must finish the round, which waits for the lease of the node that was lost.
func TestLookupsInDoubtWaitOutTheLossOfTheLeadersRegion(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c, left := loseLeadersRegion(t, w)
		w.Run(time.Second) // Elections vary. After a slow one, the first lookups find the catalog away, or run out of time.
		if !c.inDoubt(left) {
			t.Fatal("the doubt has ended already")
		}
		for _, key := range keys {
			if took, err := c.ask(left, key); err != nil {
				t.Fatalf("a lookup ended after %v with %v", took, err)
			}
		}
		w.Run(2 * pastLease)
		c.expectAnswering(left)
	})
}

// Expected to fail: this shows a known issue, and reports when that is gone. After a slow election, the doubt outlasts the first
// lookups. About one election in 20 is that slow by itself, and this one is made so.
func TestKnownIssueLosingTheLeadersRegionRefusesAnswersThatWereChanging(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c, left := loseLeadersRegion(t, w)
		for _, member := range c.members {
			w.After(1500*time.Millisecond, member.Freeze())
		}
		for _, key := range keys {
			if _, err := c.ask(left, key); err != nil {
				return
			}
		}
		t.Fatal("the bug is gone: take it off docs/known-issues.md, and have this test expect no refusal")
	})
}

// The leader's reply to a lookup in doubt comes before its log has the publication, and before the node's store does.
func TestAcrossRegionsSlowDisksShowNoPast(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		c.spreadOverRegions()
		w.Run(measuringTime)
		for _, p := range slices.Concat(c.members, c.nodes) {
			p.Slowness = 500 * time.Millisecond
		}
		for range 30 {
			c.change()
			w.Run(time.Second)
		}
		c.awaitRecovery()
	})
}

func TestAFarNodeRegainsItsLeaseThoughRoundsNeverPause(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		s := randomShape(w)
		s.Nodes, s.Spares, s.Reshaping, s.Policing, s.Pace, s.Sluggish = 3, 0, false, false, 200*time.Millisecond, 3*time.Millisecond
		c := newCluster(t, w, s)
		c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
		far := c.nodes[2]
		crash(far)
		w.Run(pastLease)
		w.Delay(c.members, c.nodes[2:], 400*time.Millisecond)
		if start(far); !w.RunUntil(15*time.Second, func() bool { return ready(far) == nil }) {
			t.Fatalf("its readiness is %v", ready(far))
		}
	})
}
