package catalog

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/sim/world"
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

// The rise and `credentials retire` go by this one list.
func TestARollCallListsEveryKindOfProcessThatHasJustDied(t *testing.T) {
	s := newStage(t)
	c, worker := s.startCommand("command", nil), s.startClient("worker", auth.Ingest, s.members...)
	leader, l := s.leader()
	dying := []*world.Process{s.nodes[0].Process, s.startNode("spare").Process, worker.process}
	for name, state := range map[string]replication.FrontState{"front": replication.FrontServing, "exporter": replication.FrontExporting} {
		report := replication.FrontReport{State: state, Report: replication.Report{
			Node: index.Node{Name: name}, Incarnation: replication.Incarnation(100 + len(name)), ReportExtension: replication.ReportExtension{Program: version.Program},
		}}
		dying = append(dying, s.w.Add(loop.Addr(name), auth.Node, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
			loop.Every(env, 100*time.Millisecond, func() {
				report.Serial++
				env.Send(leader.Addr, loop.Control, replication.Encode(report))
			})
			return &route{}, nil
		}))
		dying[len(dying)-1].Start()
	}
	for range 30 {
		worker.Join(control.Joining{Worker: control.Worker{Name: "worker"}}, func(control.Roster, error) {})
		s.w.Run(100 * time.Millisecond)
	}
	for _, p := range dying {
		p.Crash(false)
	}
	for _, later := range []time.Duration{0, 2 * time.Minute} {
		s.w.Run(later)
		status, err := outcomeOf(s, c.RollCall)
		if err != nil || !l.current() {
			t.Fatal(err)
		}
		var silent []string
		for _, p := range status.Upgrade.Processes {
			if p.Version == 0 {
				silent = append(silent, string(p.Role)+" "+p.Name)
			}
		}
		if want := []string{"export exporter", "front front", "ingest worker", "node a", "node spare"}; !slices.Equal(silent, want) {
			t.Errorf("after %v it misses %q, want %q", later, silent, want)
		}
	}
}

func TestANodeThatIsReplacedWhileItHangsIsStillMissed(t *testing.T) {
	s := newStage(t)
	c := s.startCommand("command", nil)
	s.startNode("spare")
	s.nodes[0].Freeze()
	s.w.Run(5 * time.Second)
	if err := s.order(c, operator.Command{Verb: operator.ReplaceNode, Name: "a"}); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		s.w.Run(5 * time.Second)
		_, l := s.leader()
		if l.log.InMap("a") || !slices.Equal(l.spares.Silent(), []string{"a"}) || len(l.spares.Down()) > 0 {
			t.Fatalf("%q are silent, and %q down", l.spares.Silent(), l.spares.Down())
		}
		leader, _ := s.leader()
		s.replaceLeader()
		leader.Start()
	}
}
