package readpath

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

// randomFaults lets some time pass, with faults that overlap and are all over by its end.
// Unless anything may happen, they spare the fronts and the nodes of the first zone.
func (c *cluster) randomFaults(period time.Duration, anything bool) {
	w, honest := c.w, c.crowds
	victims := c.servers()
	if !anything {
		victims = slices.DeleteFunc(slices.Clone(c.nodes), func(s *server) bool { return s == c.nodes[s.group*replicas] })
	}
	busy := map[any]bool{}
	faults := []func(*server) (what string, undo func()){
		func(s *server) (string, func()) {
			if s.group == noGroup && s != c.fronts[0] { // apps need one that is left
				return "", nil
			}
			return "is killed", s.kill()
		},
		func(s *server) (string, func()) { return "is frozen", s.freeze() },
		func(s *server) (string, func()) { return "keeps pausing", s.stutter(w.Millis(15, 60, 300), 400*ms) },
		func(s *server) (string, func()) { return "is far", set(&s.distance, w.Millis(5, 22, 150)) },
		func(s *server) (string, func()) {
			return "is slow", s.slowDown(world.Pick(w, []int{3, 10, 50}))
		},
		func(s *server) (string, func()) {
			return "has a slow disk", set(&s.disk.rate, world.Pick(w, []float64{20, 200, 1000}))
		},
		func(s *server) (string, func()) {
			if busy["flood"] {
				return "", nil
			}
			flood := c.gateways("a flood", 1, 3*nodeRate)
			flood.hotShare = world.Pick(w, []float64{0, 0, 0.9})
			flood.pick = func() query { return query(w.Rand.Uint32() >> 2) }
			busy["flood"] = true
			return "sees a flood", func() { flood.rate = 0 }
		},
	}
	if anything {
		faults = append(faults, func(*server) (string, func()) {
			r := world.Pick(w, honest)
			if busy[r] {
				return "", nil
			}
			busy[r] = true
			if w.Chance(0.5) {
				return "sees " + r.name + " stand still", r.freeze()
			}
			return "sees " + r.name + " ask six times as much", set(&r.rate, 6*r.rate)
		})
	}
	for range 4 + w.Rand.IntN(8) {
		at, s, fault := w.Upto(period*3/4), world.Pick(w, victims), world.Pick(w, faults)
		lasts := min(w.Millis(100, 600, 2500, 4000), period-at)
		w.After(at, func() {
			if busy[s] {
				return
			}
			what, undo := fault(s)
			if undo == nil {
				return
			}
			if busy[s] = true; w.Log != nil {
				fmt.Fprintf(w.Log, "%v: %s %s for %v\n", w.Now(), s.name, what, lasts)
			}
			w.After(lasts, func() { busy[s] = false; undo() })
		})
	}
	w.Run(period)
}

const faultsFor, recoveryTakes = 5 * second, 4 * second

func (c *cluster) wantRecovery(readers []*crowd) {
	c.w.Run(recoveryTakes)
	c.wantEvenLoad()
	c.finish()
	wantHeld(readers, faultsFor+recoveryTakes, faultsFor+recoveryTakes+second)
}

// One node of each group is well, and can answer all that the honest readers ask.
func TestRandomFaultsThatLeaveAReplicaFailNoHonestReader(t *testing.T) {
	simulate(t, 8, 2, 2, func(c *cluster) {
		readers := c.mix(c.halfRate() / 4)
		c.randomFaults(faultsFor, false)
		c.wantRecovery(readers)
		for _, r := range readers {
			r.wantNoFailure(0, faultsFor+recoveryTakes)
		}
	})
}

func TestRandomFaultsOfAnyKindPass(t *testing.T) {
	simulate(t, 8, 2, 2, func(c *cluster) {
		readers := c.mix(c.halfRate() / 4)
		c.randomFaults(faultsFor, true)
		c.wantRecovery(readers)
	})
}
