package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestAHungOrStoppedSpareIsMissedAfterAllMembersRestart(t *testing.T) {
	s := newStage(t)
	hung, stopped := s.startNode("hung"), s.startNode("stopped")
	s.startNode("sound")
	s.w.Run(time.Second)
	thaw := hung.Freeze()
	stopped.send(replication.RequestRelease)
	stopped.Freeze()
	s.w.Run(time.Second)
	for _, m := range s.members {
		m.Crash(true)
		m.Start()
	}
	_, l := s.leader()
	if s.w.Run(5 * time.Second); !slices.Equal(l.spares.Silent(), []string{"hung", "stopped"}) || !slices.Equal(l.spares.Stopped(), []string{"stopped"}) {
		t.Fatalf("the silent spares are %q, of which %q were stopped", l.spares.Silent(), l.spares.Stopped())
	}
	thaw()
	s.within(time.Second, "the hung spare is back", func() bool { return slices.Equal(l.spares.Down(), []string{"stopped"}) })
}
