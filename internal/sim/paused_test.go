package sim

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// Expected to fail: this shows a known issue, and reports when that is gone.
func TestKnownIssueANodePausedWithItsClockAnswersFromThePast(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		paused, since := c.nodes[0], w.Now()
		paused.Freeze()
		c.publishChanges()
		paused.SetClockBack(w.Now() - since)
		reading, err := paused.Program().(node).Begin()
		if err == nil {
			defer reading.Release()
		}
		wrong := func(key index.Key) bool {
			right, err := c.read(reading, lookup{paused, index.Exact(key), c.published()}, nil)
			return err == nil && !right
		}
		if err != nil || !slices.ContainsFunc(keys, wrong) {
			t.Fatal("the bug is gone: take it off the README's known issues, and have this test expect no wrong answer")
		}
	})
}
