package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

func TestAThawedFollowerPassesOnNoReportOfADeadNode(t *testing.T) {
	s := newStage(t)
	process, l := s.leader()
	follower, dead := s.members[(slices.Index(s.members, process)+1)%3], s.nodes[0]
	thaw := follower.Freeze()
	s.w.Split([]*world.Process{dead.Process}, slices.DeleteFunc(slices.Clone(s.members), func(p *world.Process) bool { return p == follower }))
	s.w.Run(time.Second)
	dead.Crash(true)
	s.w.Run(10 * time.Second)
	thaw()
	s.notWithin(3*time.Second, "the dead node is up", func() bool { return l.nodes.Up(l.nodes.Latest("a")) })

	s.w.Split([]*world.Process{s.nodes[1].Process}, slices.DeleteFunc(slices.Clone(s.members), func(p *world.Process) bool { return p == follower }))
	s.within(time.Second, "the follower passes on a new report", func() bool { return len(l.detours) > 0 })
}
