package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestARollCallMissesASpareThatFellSilent(t *testing.T) {
	s := newStage(t)
	c, hung, stopped := s.startCommand("command", nil), s.startNode("hung"), s.startNode("stopped")
	s.w.Run(time.Second + 50*time.Millisecond)
	stopped.send(replication.RequestRelease)
	s.w.Run(20 * time.Millisecond)
	hung.Crash(false)
	stopped.Crash(false)
	for _, want := range [][]string{{"hung", "stopped"}, {"stopped"}} {
		s.w.Run(20 * time.Second)
		if status, err := outcomeOf(s, c.RollCall); err != nil || !slices.Equal(status.SparesSilent, want) {
			t.Fatalf("it misses %q, want %q: %v", status.SparesSilent, want, err)
		}
		s.startNode("hung")
	}
}

func TestASpareThatHasLeftAGroupMayBeStoppedForGood(t *testing.T) {
	s := newStage(t)
	stopped, killed := s.startNode("stopped"), s.startNode("killed")
	stopped.report.WasPlaced, killed.report.WasPlaced = true, true
	s.w.Run(2 * time.Second)
	stopped.send(replication.RequestRelease)
	stopped.Freeze()
	killed.Crash(false)
	s.w.Run(5 * time.Second)
	if _, l := s.leader(); len(l.spares.Down()) > 0 || !slices.Equal(l.spares.Silent(), []string{"killed"}) {
		t.Errorf("%q are down, and %q silent", l.spares.Down(), l.spares.Silent())
	}
}

func TestAMemberThatIsStoppingSaysSo(t *testing.T) {
	s := newStage(t)
	_, l := s.leader()
	before := l.probe().Trouble
	if l.AnnounceStop(); before != "" || l.probe().Trouble == "" {
		t.Errorf("its trouble is %q, and then %q", before, l.probe().Trouble)
	}
}
