package replica

import (
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestAnEstimateStandsUntilItMayBeOff(t *testing.T) {
	const keys = 1 << 20
	half := index.Spans{{Last: index.Slots/2 - 1}}
	adding := func(n int) index.Change {
		return index.Change{Runs: []index.Run{{Data: make([]byte, n*index.KeySize)}}}
	}
	for name, test := range map[string]struct {
		change   index.Change
		held     index.Spans
		outdated bool
	}{
		"a few more":        {adding(1), half, false},
		"enough in all":     {adding(keys / 4 / keysPerResample), half, true},
		"a removal":         {index.Change{Removed: []index.Generation{1}}, half, true},
		"a hidden provider": {index.Change{Providers: []index.Provider{{Hidden: true}}}, half, true},
		"other slots":       {index.Change{}, index.Spans{index.Everything}, true},
	} {
		e := keyEstimator{held: half, added: keys/4/keysPerResample + 1}
		e.keys.Store(keys)
		if got := e.outdatedBy(store.Update{Changes: []index.Change{test.change}}, test.held); got != test.outdated {
			t.Errorf("%s: outdated is %v", name, got)
		}
	}
}

func TestANodeGivesNoEstimateUntilItHasReplayedWhatItMissed(t *testing.T) {
	s := newStage(t)
	expect := func(when string, known bool) {
		t.Helper()
		if keys := s.replica().KeyEstimate(); (keys > 0) != known {
			t.Errorf("%s, the estimate is %d", when, keys)
		}
	}
	expect("with a lease", true)
	s.node.Crash(false)
	s.node.Start()
	s.w.Run(moment)
	expect("after a restart", false)
	s.reply(s.report(), replication.Notice{Published: 3, Prepared: 3, Target: 3})
	expect("before a leader has found it up to date", false)
	s.grant(s.report(), 3)
	expect("once it has caught up", true)

	s.w.Run(2 * replication.Lease)
	expect("while it hears nothing", true)
	s.reply(s.report(), replication.Notice{Published: 4, Prepared: 4, Target: 4})
	expect("once it hears that it is behind", false)
}
