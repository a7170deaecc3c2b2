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
	for _, want := range [][]string{{"hung"}, nil} {
		s.w.Run(20 * time.Second)
		if status, err := outcomeOf(s, c.RollCall); err != nil || !slices.Equal(status.SparesSilent, want) {
			t.Fatalf("it misses %q, want %q: %v", status.SparesSilent, want, err)
		}
		s.startNode("hung")
	}
}
