package sim

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

func runChaos(t *testing.T, w *world.World) {
	c := newCluster(t, w, randomShape(w))
	c.await("the first answer", func() bool { return c.tally.atOnce > 0 })
	chaos := c.chaos()
	chaos.Run(25*time.Second, t.Failed)
	c.settle()
	t.Logf("%+v, lookups %+v, %d states, faults %v", c.shape, c.tally, len(c.history.states), chaos.Dealt)
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) { world.ForSeeds(t, 16, runChaos) }

func TestSeedReplays(t *testing.T) { world.ForSeeds(t, 2, world.Twice(runChaos)) }
