package reshape

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

type fixture struct {
	*logtest.Log
	*Planner
	disputed bool
}

func newFixture(groups int) *fixture {
	f := &fixture{Log: logtest.New(groups)}
	nodes := session.NewTable(f.Leader)
	f.Planner = New(f.Leader, nodes, Config{Nodes: 3, ReplaceAfter: func() time.Duration { return 10 * time.Second }, Leased: nodes.Up, Disputed: func() bool { return f.disputed }})
	return f
}

// run lets time pass, in which some nodes report.
func (f *fixture) run(d time.Duration, names ...string) {
	for end := f.Clock + d; f.Clock < end; f.Clock += reshapePeriod {
		for _, name := range names {
			f.nodes.Record(loop.Addr(name), f.Report(name, f.Head))
		}
		f.Tick()
		f.CommitAll()
	}
}

func TestTheFirstGroupsWaitForEnoughNodesInThreeZones(t *testing.T) {
	f := newFixture(0)
	if f.run(time.Second, "a1", "a2", "b1"); f.Shards != nil || !strings.Contains(f.AwaitedNodes(), "three zones") {
		t.Fatalf("the map is %+v, and status says %q", f.Shards, f.AwaitedNodes())
	}
	if _, _, err := f.Plan(operator.Command{Verb: operator.Balance}, 0); !errors.Is(err, ErrNoGroups) {
		t.Fatalf("an order gives %v", err)
	}
	f.nodes.Record("c1", f.Report("c1", f.Head))
	if reason := f.AwaitedNodes(); strings.Contains(reason, "start") {
		t.Fatalf("with enough nodes up, status says %q", reason)
	}
	if f.run(time.Second, "a1", "b1", "c1"); len(f.Groups()) != 1 {
		t.Fatal(f.AwaitedNodes())
	}
}

func TestASilentNodeIsReplacedUnlessItMayHaveTheOnlyCopy(t *testing.T) {
	for name, test := range map[string]struct {
		up                 []string
		silence            time.Duration
		disputed, replaced bool
	}{
		"a short silence":     {[]string{"b1", "c1", "a9"}, 9 * time.Second, false, false},
		"a long silence":      {[]string{"b1", "c1", "a9"}, 11 * time.Second, false, true},
		"the group is down":   {[]string{"a9"}, time.Minute, false, false},
		"the log is in doubt": {[]string{"b1", "c1", "a9"}, time.Minute, true, false},
	} {
		f := newFixture(1)
		f.disputed = test.disputed
		if f.run(test.silence, test.up...); f.InMap("a9") != test.replaced {
			t.Errorf("%s: the groups are %+v", name, f.Groups())
		}
	}
}

func TestASpareIsKeptForADegradedGroup(t *testing.T) {
	f := newFixture(2)
	f.run(5*time.Second, "b1", "c1", "a2", "b2", "c2", "a9")
	f.Append(logstate.Degraded{{ID: 2}}.Encode())
	if f.run(11*time.Second, "b1", "c1", "c2", "a9"); f.Shards.GroupOf("a9") != 2 {
		t.Fatalf("the groups are %+v", f.Groups())
	}
}

func TestACompleteNodeLeavesOnlyAWholeGroup(t *testing.T) {
	f := newFixture(1)
	f.run(time.Second, "a1", "b1", "a9")
	if _, _, err := f.Plan(operator.Command{Verb: operator.ReplaceNode, Name: "a1"}, f.Published); err == nil {
		t.Fatal("one of two copies may leave")
	}
	f.run(time.Second, "a1", "b1", "c1", "a9")
	if next, _, err := f.Plan(operator.Command{Verb: operator.ReplaceNode, Name: "a1"}, f.Published); err != nil || next.GroupOf("a9") != 1 {
		t.Fatalf("the plan is %+v, %v", next, err)
	}
}

// hear has a node report once, as change has it.
func (f *fixture) hear(name string, change func(*replication.Report)) {
	report := f.Report(name, f.Head)
	change(&report)
	f.nodes.Record(loop.Addr(name), report)
}

func TestANodeThatCannotFollowTheLogIsNoSoundCopy(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*replication.Report)
		sound  bool
	}{
		"its writes fail":  {func(r *replication.Report) { r.WritesFail = true }, false},
		"its writes hang":  {func(r *replication.Report) { r.Durable = replication.Mark{} }, false},
		"its disk is full": {func(r *replication.Report) { r.Durable, r.NoRoom = replication.Mark{}, true }, true},
	} {
		f := newFixture(1)
		for range 4 {
			f.run(time.Second, "a1", "b1", "a9")
			f.hear("c1", test.change)
		}
		if _, _, err := f.Plan(operator.Command{Verb: operator.ReplaceNode, Name: "a1"}, f.Published); (err == nil) != test.sound {
			t.Errorf("%s: replacing another node gives %v", name, err)
		}
	}
}

func TestAMoveWhoseTargetHasTheOnlyCopyIsNotEnded(t *testing.T) {
	f := newFixture(1)
	f.run(time.Second, "a2", "b2", "c2")
	next, why, _ := f.Plan(operator.Command{Verb: operator.AddGroups, Count: 1}, f.Published)
	f.Propose(next, why)
	f.Publish()
	for _, copied := range []index.Spans{nil, {{Last: 9}}} {
		f.hear("a2", func(r *replication.Report) { r.Whole = copied })
		for _, order := range []operator.Command{{Verb: operator.CancelMoves}, {Verb: operator.DrainGroup, Group: 2}} {
			if _, _, err := f.Plan(order, f.Published); (err == nil) != (copied == nil) {
				t.Errorf("with %v copied, %+v gives %v", copied, order, err)
			}
		}
	}
}

func TestASpareThatCannotWriteGetsNoPlace(t *testing.T) {
	f := newFixture(1)
	f.hear("a2", func(r *replication.Report) { r.NoRoom = true })
	f.hear("a3", func(r *replication.Report) { r.WritesFail = true })
	f.run(time.Second, "a1", "b1", "c1", "a9", "b9", "c9")
	for _, order := range []operator.Command{{Verb: operator.ReplaceNode, Name: "a1"}, {Verb: operator.AddGroups, Count: 1}} {
		if next, _, err := f.Plan(order, f.Published); err != nil || next.GroupOf("a9") == 0 {
			t.Errorf("%+v gives %+v, %v", order, next, err)
		}
	}
}

func TestKnownIssueElectionsPutOffAReplacement(t *testing.T) {
	f := newFixture(1)
	for range 10 {
		f.Since = f.Clock
		f.Planner = New(f.Leader, session.NewTable(f.Leader), f.cfg)
		f.run(f.cfg.ReplaceAfter()*3/4, "b1", "c1", "a9")
	}
	if f.InMap("a9") {
		t.Fatal("the bug is gone: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	if f.run(f.cfg.ReplaceAfter(), "b1", "c1", "a9"); !f.InMap("a9") {
		t.Fatal("the node is not replaced under a lasting leader either")
	}
	t.Log("expected failure: a dead node keeps its place for as long as leaders change")
}
