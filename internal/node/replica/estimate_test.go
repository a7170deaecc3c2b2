package replica

import (
	"testing"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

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
