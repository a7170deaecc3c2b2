package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A release is a program that proposes other rules, and follows those in the log.
type release struct {
	control.Ledger
	rules wire.RuleSet
}

func (r release) Rules() control.Rules { return r.rules.Encode() }

// A lossy ledger is a program with a bug: it drops the entries of every step.
type lossy struct{ ledger.Ledger }

func (l lossy) Apply(t table.Writer, sealing control.Sealing, at index.Position, by auth.Role, step control.Step) control.Outcome {
	outcome := l.Ledger.Apply(t, sealing, at, by, step)
	outcome.Generations = nil
	return outcome
}

// restartWith restarts a member with another ledger, or with the usual one if that is nil.
func (c *cluster) restartWith(p *world.Process, l control.Ledger) {
	p.Crash(false)
	c.ledgers[p.Addr] = l
	p.Start()
}

func (c *cluster) awaitStall(naming string) {
	c.Helper()
	c.await("a stall that names "+naming, func() bool { return strings.Contains(c.status.Stalled, naming) })
	c.w.Run(time.Second)
	before := c.published()
	c.w.Run(10 * time.Second)
	if c.published() != before || !strings.Contains(c.status.Stalled, naming) {
		c.Fatalf("positions %d to %d were published meanwhile, and the status says %q", before, c.published(), c.status.Stalled)
	}
}

func steadyCluster(t *testing.T, w *world.World) *cluster {
	s := randomShape(w)
	s.Spares, s.Reshaping, s.Policing, s.Pace = 0, false, false, 300*time.Millisecond
	c := newCluster(t, w, s)
	c.await("an acknowledgement", func() bool { return c.allReady() && c.acknowledged[c.providers[0]] > 0 && c.status.Map != nil })
	return c
}

func TestAProgramsOwnLimitsDecideNothing(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := steadyCluster(t, w)
		strict := wire.NewestRules()
		strict.Quota.Contexts, strict.Classes = 1, 0
		for _, p := range c.members {
			c.restartWith(p, release{c.history, strict})
			w.Run(3 * time.Second)
			c.await("the member", c.allReady)
		}
		c.awaitRecovery()
	})
}

func TestNewRulesWaitForEveryMember(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := steadyCluster(t, w)
		next := wire.NewestRules()
		next.Version++
		for _, p := range c.members {
			if c.status.Rules == next.Version {
				t.Fatalf("the new rules started before %s could follow them", p.Addr)
			}
			c.restartWith(p, release{c.history, next})
			w.Run(3 * time.Second)
			c.await("the member", c.allReady)
		}
		c.await("the new rules", func() bool { return c.status.Rules == next.Version })

		downgraded := c.members[0]
		c.restartWith(downgraded, nil)
		c.await("the old program to stop", func() bool { return downgraded.Err != nil })
		if want := fmt.Sprint("version ", next.Version, " of the rules"); !strings.Contains(downgraded.Err.Error(), want) {
			t.Fatalf("it stopped with %v", downgraded.Err)
		}
		c.restartWith(downgraded, release{c.history, next})
		c.awaitRecovery()
	})
}

// Readers check every answer throughout, so no node may take in what the odd member feeds it.
func TestAMemberWithOtherOutcomesStopsPublicationAndIsNamed(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
				c := steadyCluster(t, w)
				bugs := map[*world.Process]*switchable{}
				for _, p := range c.members {
					bugs[p] = &switchable{c.history}
					c.restartWith(p, bugs[p])
					w.Run(3 * time.Second)
					c.await("the member", c.allReady)
				}
				odd := c.members[slices.IndexFunc(c.members, func(p *world.Process) bool { return (p.Addr == c.status.Leader) == (role == "leader") })]
				bugs[odd].Ledger = lossy{}
				c.awaitStall(fmt.Sprint("member ", odd.Addr, " differ"))

				odd.Crash(false)
				odd.Disk.Restore(world.Image{})
				c.restartWith(odd, nil)
				c.awaitRecovery()
			})
		})
	}
}

// A switchable lets a test change a running member's ledger.
type switchable struct{ control.Ledger }

// A refusing ledger is a program with a bug: it refuses every step past a position.
type refusing struct {
	ledger.Ledger
	past index.Position
}

func (l refusing) Apply(t table.Writer, sealing control.Sealing, at index.Position, by auth.Role, step control.Step) control.Outcome {
	if at > l.past {
		return control.Outcome{Reply: []byte("refused")}
	}
	return l.Ledger.Apply(t, sealing, at, by, step)
}

// stopBeforeAnyFlush cuts the power of the members, so that they apply their whole log again. It
// stops the workers too, since the checker knows one history, and nobody may write to another.
func (c *cluster) stopBeforeAnyFlush() {
	if c.w.Now() >= 5*time.Second {
		c.Fatal("the members may have flushed their tables, and would then have nothing to replay")
	}
	for _, p := range slices.Concat(c.members, c.workers) {
		p.Crash(true)
	}
}

// What differs was fed to a node and never published, so only the node knows.
func TestANodeThatWasFedOtherOutcomesIsNamed(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := steadyCluster(t, w)
		crash(c.nodes[1:]...)
		w.Run(time.Second + c.shape.Pace)
		published := c.published()
		c.stopBeforeAnyFlush()
		for _, p := range c.members {
			c.restartWith(p, refusing{past: published})
		}
		start(c.nodes[1:]...)
		c.awaitStall("holds other outcomes")
	})
}

// The members agree with each other here, and only the log's record of what was published can show that they are wrong.
func TestMembersThatAllReplayTheLogDifferentlyPublishNothing(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := steadyCluster(t, w)
		c.stopBeforeAnyFlush()
		for _, p := range c.members {
			c.restartWith(p, lossy{})
		}
		c.awaitStall("differ from those published")
	})
}
