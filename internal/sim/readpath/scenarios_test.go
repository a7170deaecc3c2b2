package readpath

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/sim/world"
)

const ms = time.Millisecond

// mix has four fifths of a rate come from gateways, and a fifth from apps.
func (c *cluster) mix(rate float64) []*crowd {
	return []*crowd{c.gateways("gateways", 32, 0.8*rate), c.apps(2000, 0.2*rate)}
}

func wantHeld(crowds []*crowd, from, to time.Duration) {
	for _, r := range crowds {
		r.t.Helper()
		r.wantHeld(from, to)
	}
}

func TestDisksThatDoAQuarterOfWhatIsAsked(t *testing.T) {
	simulate(t, 1, 1, 0, func(c *cluster) {
		for _, n := range c.nodes {
			n.disk.rate, n.missShare = 1000, 1
		}
		readers := c.gateways("gateways", 8, 3*4000)
		c.during(5*second, func() { readers.rate = 3 * 500 })
		c.w.Run(2 * second)
		c.finish()
		readers.wantGoodput(2*second, 5*second, 0.8, 3*1000)
		readers.wantHeld(6*second, 7*second)
	})
}

func TestOneQuickReplyIsNotHeldAgainstANode(t *testing.T) {
	simulate(t, 1, 1, 1, func(c *cluster) {
		apps := c.apps(2000, 2000)
		c.w.Run(second / 2)
		for _, n := range c.nodes {
			n.distance = 15 * ms / 2
		}
		c.w.Run(4 * second)
		c.finish()
		apps.wantHeld(0, 4*second)
	})
}

func TestAPauseOfAllReadersIsServed(t *testing.T) {
	simulate(t, 1, 2, 2, func(c *cluster) {
		readers := c.mix(c.halfRate())
		c.w.Run(second)
		c.during(second, all(readers[0].freeze(), readers[1].freeze()))
		c.w.Run(4 * second)
		c.finish()
		for _, r := range readers {
			r.wantNoFailure(0, 6*second)
		}
		wantHeld(readers, 5*second, 6*second)
		if n := sum(c.nodes, func(s *server) int { return s.forwarded }); n > readers[0].begun/1000 {
			c.t.Errorf("DETOUR: nodes that were short of CPU had to forward %d lookups", n)
		}
	})
}

// The backlog is too short to be refused. Served in order, it would make every lookup late until it was gone.
func TestABurstMakesOnlyItsExcessLate(t *testing.T) {
	simulate(t, 1, 1, 0, func(c *cluster) {
		most := 2 * c.halfRate()
		readers := c.gateways("gateways", 32, most/2)
		c.w.Run(second)
		c.during(300*ms, set(&readers.rate, 2*most))
		c.w.Run(2 * second)
		c.finish()
		during, after := readers.tally(second, 1300*ms).timelyRate/most, readers.tally(1300*ms, 1600*ms).timelyRate/(most/2)
		if during < 0.9 || after < 0.9 {
			c.t.Errorf("TOO SLOW: timely answers were %.2f of what the nodes hold during the burst, and %.2f of what was asked after it", during, after)
		}
		readers.wantNoFailure(0, 3300*ms)
		readers.wantHeld(2300*ms, 3300*ms)
	})
}

func TestTheLastNodeOfAGroup(t *testing.T) {
	lastNode := func(c *cluster, load float64) []*crowd {
		readers := c.mix(2 * load * nodeRate)
		c.nodes[0].kill()
		c.w.Run(second)
		c.during(5*second, c.loseZone(1))
		c.finish()
		return readers
	}
	t.Run("answers all that it can", func(t *testing.T) {
		simulate(t, 1, 2, 2, func(c *cluster) {
			readers := lastNode(c, 0.6)
			for _, r := range readers {
				r.wantNoFailure(0, 6*second)
			}
			wantHeld(readers, 2*second, 6*second)
		})
	})
	t.Run("alone refuses the rest", func(t *testing.T) {
		simulate(t, 1, 2, 2, func(c *cluster) {
			readers := lastNode(c, 1.1)
			failed := readers[0].tally(0, 6*second).failed + readers[1].tally(0, 6*second).failed
			// As in any overload, it must go on answering nine tenths of what it holds.
			const excess = 5 * (1.1*nodeRate - 0.9*heldRate)
			if refused := c.nodes[2].refused; refused == 0 || failed > refused || refused != c.refused() || failed > excess {
				c.t.Errorf("FAILED LOOKUPS: %d, of which the last node refused %d and all servers %d", failed, refused, c.refused())
			}
		})
	})
}

func TestAFrontThatReturnsEmptyIsLeftUntilItIsReady(t *testing.T) {
	simulate(t, 1, 1, 3, func(c *cluster) {
		readers, front := []*crowd{c.gatewaysAtFronts(8, 6000), c.apps(2000, 1000)}, c.fronts[0]
		c.w.Run(second)
		c.during(second, front.kill())
		front.answered = 0
		if c.during(3*second, set(&front.catchingUp, true)); front.answered > 3*6000/100 {
			c.t.Errorf("NOT LEFT: it got %d lookups while it was behind", front.answered)
		}
		c.w.Run(second)
		before := front.answered
		c.w.Run(second)
		if got := front.answered - before; got < 6000/4 {
			c.t.Errorf("NOT BACK: it got %d lookups a second once it was ready", got)
		}
		c.finish()
		wantHeld(readers, 0, 7*second)
	})
}

func TestOverload(t *testing.T) {
	overload := func(c *cluster, readers *crowd, times, share, most float64) {
		c.w.Run(second)
		c.during(4*second, set(&readers.rate, times*most))
		c.w.Run(2 * second)
		c.finish()
		readers.wantGoodput(3*second, 5*second, share, most)
		readers.wantHeld(6*second, 7*second)
	}
	t.Run("by gateways", func(t *testing.T) {
		simulate(t, 1, 1, 0, func(c *cluster) { overload(c, c.gateways("gateways", 32, c.halfRate()), 3, 0.9, 2*c.halfRate()) })
	})
	t.Run("by apps twofold", func(t *testing.T) {
		simulate(t, 1, 1, 1, func(c *cluster) { overload(c, c.apps(10_000, frontRate/2), 2, 0.6, frontRate) })
	})
	t.Run("by apps threefold", func(t *testing.T) {
		simulate(t, 1, 1, 1, func(c *cluster) { overload(c, c.apps(10_000, frontRate/2), 3, 0.35, frontRate) })
	})
}

func TestHandshakesHoldUpNoConnectedReader(t *testing.T) {
	for name, addresses := range map[string]int{"from one address": 1, "from as many": 8000} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 1, 1, func(c *cluster) {
				apps, networks, done := c.apps(2000, frontRate/2), admission.NewNetworks(), 0
				c.w.Run(second)
				for range addresses {
					from := networks.New()
					for range 8000 / addresses {
						c.w.After(c.w.Upto(second/2), func() { c.fronts[0].shakeHands(from, &done) })
					}
				}
				c.w.Run(6 * second)
				c.finish()
				if apps.wantHeld(0, 7*second); done != 8000 {
					c.t.Errorf("FAILED LOOKUPS: only %d handshakes were done", done)
				}
			})
		})
	}
}

func TestSlowDisks(t *testing.T) {
	slow := func(d *disk, rate float64) { d.rate = rate }
	t.Run("behind a front", func(t *testing.T) { slowDisks(t, 1, slow) })
	t.Run("of the nodes that apps ask", func(t *testing.T) { slowDisks(t, 0, slow) })
	t.Run("with a quota", func(t *testing.T) {
		slowDisks(t, 0, func(d *disk, rate float64) { d.quota = int(rate * quotaPeriod.Seconds()) })
	})
}

func TestAppsOfANodeWithASlowDiskOutliveItsPeers(t *testing.T) {
	for name, harm := range map[string]func(*server) func(){"killed": (*server).kill, "frozen": (*server).freeze} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 1, 0, func(c *cluster) {
				apps := c.apps(20, 200)
				apps.asks, c.nodes[0].disk.rate = c.nodes[:1], 200
				c.w.Run(3 * second)
				if c.nodes[1].answered+c.nodes[2].answered < 100 {
					c.t.Error("NOT LEFT: the slow disk")
				}
				c.during(4*second, all(harm(c.nodes[1]), harm(c.nodes[2])))
				c.finish()
				if apps.wantNoFailure(0, 7*second); apps.tally(0, 7*second).slowest > second/2 {
					c.t.Errorf("TOO SLOW: a lookup took %v", apps.tally(0, 7*second).slowest)
				}
			})
		})
	}
}

func slowDisks(t *testing.T, fronts int, limit func(*disk, float64)) {
	simulate(t, 1, 1, fronts, func(c *cluster) {
		readers, needed := c.mix(c.halfRate()), c.halfRate()/3*missShare
		c.w.Run(second)
		limit(&c.nodes[0].disk, needed/10)
		c.w.Run(5 * second)
		for _, n := range c.nodes {
			limit(&n.disk, needed/2)
		}
		c.w.Run(4 * second)
		c.finish()
		wantHeld(readers, 0, 5900*ms)
		allowed := c.halfRate() / 2 // as hushdex-lab counts it, although lookups that need no disk could all be answered
		if got := readers[0].tally(8*second, 10*second).timelyRate + readers[1].tally(8*second, 10*second).timelyRate; got < allowed {
			c.t.Errorf("TOO SLOW: %.0f timely answers a second, and the disks allow %.0f", got, allowed)
		} else {
			c.t.Logf("%.2f of what the disks allow", got/allowed)
		}
	})
}

var failovers = map[string]func(*cluster) (undo func()){
	"a node is killed":     func(c *cluster) func() { return c.nodes[0].kill() },
	"a node is frozen":     func(c *cluster) func() { return c.nodes[1].freeze() },
	"a node is far":        func(c *cluster) func() { return set(&c.nodes[2].distance, 45*ms/2) },
	"a node is slow":       func(c *cluster) func() { return c.nodes[0].slowDown(10) },
	"a node keeps pausing": func(c *cluster) func() { return c.nodes[1].stutter(80*ms, 400*ms) },
	"a front is killed":    func(c *cluster) func() { return c.fronts[0].kill() },
	"a zone is lost":       func(c *cluster) func() { return c.loseZone(2) },
}

func TestFailover(t *testing.T) {
	for name, fault := range failovers {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 1, 2, func(c *cluster) {
				readers := c.mix(c.halfRate())
				c.w.Run(second)
				c.during(4*second, fault(c))
				c.w.Run(2 * second)
				c.wantEvenLoad()
				c.finish()
				wantHeld(readers, 0, 8*second)
				for _, r := range readers {
					if slowest := r.tally(0, 8*second).slowest; slowest > second/2 {
						c.t.Errorf("TOO SLOW: a lookup of %s took %v", r.name, slowest)
					}
				}
			})
		})
	}
}

// wantEvenLoad lets a second pass, in which every node must have its part.
func (c *cluster) wantEvenLoad() {
	for _, n := range c.nodes {
		n.answered = 0
	}
	c.w.Run(second)
	mean := sum(c.nodes, func(s *server) int { return s.answered }) / len(c.nodes)
	for _, n := range c.nodes {
		if n.answered < mean*3/4 {
			c.t.Errorf("NOT BACK: %s answered %d lookups in a second, and the mean is %d", n.name, n.answered, mean)
		}
	}
}

func TestAWholeGroupThatIsSilentFailsOnlyItsOwnLookups(t *testing.T) {
	simulate(t, 1, 2, 1, func(c *cluster) {
		own, others := c.mix(2000), c.mix(2000)
		for i := range own {
			own[i].pick = func() query { return query(c.w.Rand.Uint32() >> 1) }
			others[i].pick = func() query { return query(c.w.Rand.Uint32() | 1<<31) }
		}
		c.w.Run(second)
		c.during(7*second, all(c.nodes[0].freeze(), c.nodes[1].freeze(), c.nodes[2].freeze()))
		c.w.Run(4 * second)
		c.finish()
		wantHeld(others, 0, 12*second)
		wantHeld(own, 11*second, 12*second)
	})
}

func TestAHotKeyOverloadsNobody(t *testing.T) {
	simulate(t, 1, 4, 0, func(c *cluster) {
		readers := c.gateways("gateways", 8, c.halfRate())
		readers.hotShare = 0.5 // nearly three times what one node can answer
		c.w.Run(3 * second)
		c.finish()
		readers.wantHeld(0, 3*second)
	})
}

func TestAFloodFailsOnlyItself(t *testing.T) {
	for name, flood := range map[string]func(*cluster) *crowd{
		"at the nodes": func(c *cluster) *crowd { return c.gateways("the flood", 1, 5*nodeRate) },
		"at a front":   func(c *cluster) *crowd { return c.gatewaysAtFronts(1, 5*nodeRate) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 2, 2, func(c *cluster) {
				readers := c.mix(c.halfRate() / 2)
				c.w.Run(second)
				flood := flood(c)
				flood.pick = func() query { return query(c.w.Rand.Uint32() >> 1) } // all for one group
				c.w.Run(4 * second)
				c.finish()
				if wantHeld(readers, 0, 5*second); flood.tally(0, 5*second).failed == 0 {
					c.t.Error("it was no flood")
				}
			})
		})
	}
}

// floodUnderQuota returns the other readers. The flood begins after a second, and lasts for eight.
func (c *cluster) floodUnderQuota(rate float64) []*crowd {
	readers := []*crowd{c.gatewaysAtFronts(1, 100), c.apps(2000, 20)}
	c.w.Run(second)
	var stop []func()
	for _, n := range c.nodes {
		n.disk.rate, stop = 500, append(stop, n.stutter(90*ms, 100*ms))
	}
	flood := c.gatewaysAtFronts(4, rate)
	c.during(8*second, all(stop...))
	c.finish()
	if flood.tally(0, 9*second).failed == 0 {
		c.t.Error("it was no flood")
	}
	return readers
}

func TestAFloodOfNodesUnderACPUQuotaFailsNoOthers(t *testing.T) {
	simulate(t, 30, 1, 2, func(c *cluster) {
		for _, r := range c.floodUnderQuota(nodeRate) {
			r.wantNoFailure(0, 9*second)
		}
	})
}

// Quick refusals leave a flood few lookups under way. If that let it back onto the usual streams, others would wait behind it.
func TestAFloodThatIsBeingRefusedStaysOutOfOthersWay(t *testing.T) {
	simulate(t, 4, 1, 2, func(c *cluster) {
		for _, r := range c.floodUnderQuota(2 * nodeRate) {
			// The gateway's median is 120 to 150 ms. The apps ask too little for a steady one.
			if t := r.tally(4*second, 9*second); t.p99 > 2*second || r.name == "gateways" && t.median > 165*ms {
				c.t.Errorf("TOO SLOW: %s had a median of %v and a p99 of %v", r.name, t.median, t.p99)
			}
		}
	})
}

func TestAThousandNodes(t *testing.T) {
	simulate(t, 1, 333, 20, func(c *cluster) {
		readers := c.mix(250_000)
		c.w.Run(second / 5)
		for i := 0; i < 120; i += 4 * replicas { // each in a group of its own, and outside the zone that is lost
			c.nodes[i].kill()
			c.nodes[i+replicas].disk.rate = 15
			c.nodes[i+2*replicas].distance = 45 * ms / 2
			c.w.After(second, c.nodes[i+3*replicas].stutter(80*ms, 400*ms))
		}
		c.w.Run(second / 5)
		c.during(3*second/5, c.loseZone(1))
		c.finish()
		wantHeld(readers, 0, second)
	})
}

// Each asker has as many lookups as at 250,000 a second, which is a few for each node.
func TestALostZoneOfAThousandNodesDelaysLookupsOnlyOnce(t *testing.T) {
	simulate(t, 1, 333, 1, func(c *cluster) {
		readers := []*crowd{c.gateways("gateways", 1, 6250), c.apps(600, 3000)}
		c.w.Run(second)
		c.during(12*second, c.loseZone(1))
		c.finish()
		for _, r := range readers {
			r.wantHeld(0, 13*second)
			if usual, later := r.tally(0, second).p99, r.tally(3*second, 13*second).p99; later > usual+2*ms {
				c.t.Errorf("TOO SLOW: %s had a p99 of %v, and %v before", r.name, later, usual)
			} else {
				c.t.Logf("%s had a p99 of %v, and %v before", r.name, later, usual)
			}
		}
	})
}

func TestASeedDecidesEverything(t *testing.T) {
	simulate(t, 1, 2, 2, func(first *cluster) {
		first.w = world.New(1)
		again := newCluster(first.t, world.New(1), 2, 2)
		for _, c := range []*cluster{first, again} {
			c.mix(c.halfRate() / 4)
			c.randomFaults(2*second, true)
			c.finish()
		}
		for i, r := range first.crowds {
			if !slices.Equal(r.ended, again.crowds[i].ended) {
				first.t.Errorf("two runs differ for %s", r.name)
			}
		}
	})
}
