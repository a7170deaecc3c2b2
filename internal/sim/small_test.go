package sim

import (
	"context"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// moveSmallLimit keeps turning contexts from small to large, and back.
func (w *worker) moveSmallLimit() {
	for c := w.c; !c.calm; w.sleep(c.w.Upto(6 * time.Second)) {
		limit := operator.SmallLimit{Fixed: true, Entries: world.Pick(c.w, []uint64{0, 3, 8, 100})}
		_, err := wire.Client{Catalog: w}.Send(w.Now(), &operator.Command{Verb: operator.SetSmallLimit, SmallLimit: limit})(context.Background())
		w.log.Info("set the limit of small contexts", "entries", limit.Entries, "error", err)
	}
}

// transitions counts what has happened to small contexts.
type transitions struct {
	// small has every generation so far, and whether it is small now.
	small                                       map[index.Generation]bool
	born, overridden, grown, converted, removed int
}

func (ts *transitions) note(change *index.Change) {
	if ts.small == nil {
		ts.small = map[index.Generation]bool{}
	}
	for g := range change.Small.All() {
		switch small, known := ts.small[g]; {
		case !known:
			ts.born++
		case small:
			ts.overridden++
		default:
			ts.converted++
		}
		ts.small[g] = true
	}
	for _, c := range change.Contexts {
		if ts.small[c.Generation] && !change.Small.Has(c.Generation) {
			ts.grown++
		}
		ts.small[c.Generation] = change.Small.Has(c.Generation)
	}
	for _, g := range change.Removed {
		if ts.small[g] {
			ts.removed++
		}
	}
}

// Every cluster has small contexts. This test makes sure that they change in every way, while shards move and nodes copy each other.
func TestSmallContextsChangeWhileTheyAreCopied(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		s := randomShape(w)
		s.Policing, s.Reshaping, s.Twin, s.Spares, s.Retention, s.Pace = true, true, false, 4, 16<<10, 300*time.Millisecond
		c := newCluster(t, w, s)
		c.await("the first answer", func() bool { return c.tally.atOnce > 0 })
		w.Run(30 * time.Second)
		c.chaos().Run(15*time.Second, t.Failed)
		if seen := c.history.transitions; min(seen.born, seen.overridden, seen.grown, seen.converted, seen.removed) == 0 {
			t.Errorf("some case never came up: %+v", seen)
		}
	})
}
