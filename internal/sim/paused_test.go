package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// answersFromThePast reports whether a node gives a wrong answer for some key at once.
func (c *cluster) answersFromThePast(p *world.Process) bool {
	reading, err := p.Program().(node).Begin()
	if err != nil {
		return false
	}
	defer reading.Release()
	return slices.ContainsFunc(keys, func(key index.Key) bool {
		right, err := c.read(reading, lookup{p, index.Exact(key), c.published()}, nil)
		return err == nil && !right
	})
}

// afterAPause returns a cluster whose first node's clock stood still while answers changed.
func afterAPause(t *testing.T, w *world.World) *cluster {
	c := quietCluster(t, w, 3, 0)
	paused, since := c.nodes[0], w.Now()
	paused.Freeze()
	c.publishChanges()
	paused.SetClockBack(w.Now() - since)
	return c
}

// Expected to fail: this shows a known issue, and reports when that is gone. Such an asker
// states no position, as an app at a node's own URL, or has not heard of any publication since the pause.
func TestKnownIssueANodePausedWithItsClockAnswersFromThePastIfItsAskerKnowsNoBetter(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		if c := afterAPause(t, w); !c.answersFromThePast(c.nodes[0]) {
			t.Fatal("the bug is gone: take it out of docs/known-issues.md, and have this test expect no wrong answer")
		}
	})
}

func TestAPausedNodeIsBehindThePositionThatAnyOtherTellsAnAsker(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := afterAPause(t, w)
		reading, err := c.nodes[0].Program().(node).Begin()
		if err != nil {
			t.Fatal(err)
		}
		defer reading.Release()
		for _, p := range c.nodes[1:] {
			if told := p.Program().(node).Published(); reading.Bound() >= told {
				t.Fatalf("%s tells of position %d, and the paused node answers through %d", p.Addr, told, reading.Bound())
			}
		}
	})
}

func TestATruePositionHasNoLookupRefusedWhileClocksRun(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := newCluster(t, w, randomShape(w))
		c.await("the first answer", func() bool { return c.tally.atOnce > 0 })
		if c.chaos().Run(25*time.Second, t.Failed); c.tally.behind > 0 {
			t.Errorf("lookups: %+v", c.tally)
		}
	})
}
