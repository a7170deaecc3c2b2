package fronts

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

type fixture struct {
	*logtest.Log
	*Roster
}

func newFixture() fixture {
	log, state := logtest.New(1, Readers), &State{}
	log.OnCommit = state.Commit
	nodes := session.NewTable(log.Leader)
	return fixture{log, NewRoster(log.Leader, nodes, state, nodes.Up, func() {})}
}

// run lets time pass, in which a node and some fronts report. The front named "cut" does not reach the node.
func (f fixture) run(d time.Duration, names ...string) {
	for end := f.Clock + d; f.Clock < end; f.Clock += replication.RenewPeriod {
		f.nodes.Record("a1", f.Report("a1", f.Head))
		for _, name := range names {
			report := replication.FrontReport{Report: f.Report(name, f.Head), State: replication.FrontServing, Reached: []index.GroupID{1}}
			if report.Node.URL = "https://" + name; name == "cut" {
				report.Unreached, report.Reached = report.Reached, nil
			}
			f.NoteReport(loop.Addr(name), report, nil)
		}
		f.Tick()
		f.CommitAll()
	}
}

func (f fixture) listed() (names []string) {
	for _, n := range f.List().Fronts {
		names = append(names, n.Name)
	}
	return names
}

func TestANewLeaderMakesNoListUntilEveryFrontCouldHaveFoundIt(t *testing.T) {
	f := newFixture()
	if f.run(session.SilentAfter/2, "f"); f.List() != nil {
		t.Fatalf("the list is %+v", f.List())
	}
	if f.run(session.SilentAfter, "f", "g"); !slices.Equal(f.listed(), []string{"f", "g"}) {
		t.Fatalf("the list is %+v", f.List())
	}
}

func TestAFrontThatMissesAGroupIsListedOnlyIfNoneIsBetter(t *testing.T) {
	f := newFixture()
	if f.run(2*session.SilentAfter, "cut"); !slices.Equal(f.listed(), []string{"cut"}) {
		t.Fatalf("alone: %v", f.listed())
	}
	if f.run(time.Second, "cut", "f"); !slices.Equal(f.listed(), []string{"f"}) {
		t.Fatalf("beside another: %v", f.listed())
	}
}

func TestASilentFrontIsMissedUntilItIsForgottenAndItsURLStaysKnown(t *testing.T) {
	f := newFixture()
	f.run(2*session.SilentAfter, "f", "g")
	f.run(2*session.SilentAfter, "f")
	if down := f.ExpectedFronts.Down(); len(down) != 1 || down[0].Name != "g" || f.ExpectedFronts.Forget("f") == nil || f.ExpectedFronts.Forget("g") != nil {
		t.Fatalf("%v are down, or the wrong one can be forgotten", down)
	}
	if f.run(time.Second, "f"); len(f.ExpectedFronts.Down()) != 0 || !slices.Contains(f.List().Known, "https://g") {
		t.Fatalf("%v are down, and %v are known", f.ExpectedFronts.Down(), f.List().Known)
	}
}

func TestNoNewFrontTakesThePlaceOfOneThatHoldsTheVersion(t *testing.T) {
	f := newFixture()
	f.HoldsVersion = func(p control.Process) bool { return p == control.Process{Role: control.FrontRole, Name: "old"} }
	f.run(2*session.SilentAfter, "old", "upgraded")
	f.run(2 * session.SilentAfter)
	f.run(2*session.SilentAfter, "f", "g")
	if down := f.ExpectedFronts.Down(); len(down) != 1 || down[0].Name != "old" {
		t.Fatalf("%v are down", down)
	}
}
