package publish

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/admission"
	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A fixture is the rounds of one group, with all that they ask of other parts.
type fixture struct {
	*logtest.Log
	*Rounds
	leasedUntil map[string]time.Duration
	inDoubt     index.Position
	steps       []admission.Step
	// notices has the last that each node was sent.
	notices map[string]replication.Notice
}

func (f *fixture) Expiry(s *session.Session) (lease, grace time.Duration) {
	return f.leasedUntil[s.Node.Name], f.leasedUntil[s.Node.Name]
}
func (*fixture) Overdue(*session.Session) bool                                      { return false }
func (*fixture) Obstacle(index.Position, func(*session.Session) bool) func() string { return nil }
func (*fixture) InheritedObstacle() func() string                                   { return nil }
func (*fixture) Verified() bool                                                     { return true }
func (*fixture) Disputed() bool                                                     { return false }
func (*fixture) DescribeDispute() string                                            { return "" }
func (f *fixture) PossiblyPublished() index.Position                                { return f.inDoubt }
func (f *fixture) Unpublished() []admission.Step                                    { return f.steps }
func (*fixture) Backlogged() bool                                                   { return false }
func (*fixture) BulkLoad() bool                                                     { return false }

func newFixture() *fixture {
	f := &fixture{Log: logtest.New(1), leasedUntil: map[string]time.Duration{}, notices: map[string]replication.Notice{}}
	nodes := session.NewTable(f.Leader)
	f.Rounds = New(f.Leader, nodes, Config{
		Confirm: func(then func()) { then() }, Unarchived: func(index.Position) bool { return false },
		Leases: f, Panels: f, Rollback: f, Backlog: f, MajorityIsFar: func() bool { return false }, Answering: func() bool { return false }, Followers: nodes.All, Wake: func(time.Duration) {}, Retention: 64 << 10,
		Send:      func(to loop.Addr, m replication.Message) { f.notices[string(to)] = m.(replication.Notice) },
		RoundTime: prometheus.ObserverFunc(func(float64) {}), Withdrawn: prometheus.NewCounter(prometheus.CounterOpts{Name: "c"}),
	})
	f.obey("a1", "b1", "c1")
	return f
}

// obey has nodes report that they have done what their last notice asked, and then advances the rounds.
func (f *fixture) obey(names ...string) {
	for _, name := range names {
		report := f.Report(name, max(f.notices[name].Target, f.Published))
		report.Prepare = f.notices[name].Prepare
		s := f.nodes.Record(loop.Addr(name), report)
		f.NoteReport(s)
	}
	f.Advance(f.Head)
	f.CommitAll()
}

// publishes reports whether a new step is published with the help of some nodes.
func (f *fixture) publishes(names ...string) bool {
	at := f.AppendStep()
	f.Clock += minRoundGap
	for range 4 {
		f.obey(names...)
	}
	return f.Published == at
}

func TestNodesHaveTheTargetThenPrepareThenItIsPublished(t *testing.T) {
	f := newFixture()
	before, at := f.Published, f.AppendStep()
	if f.obey(); f.notices["a1"].Target != at || f.notices["a1"].Prepared != before {
		t.Fatalf("the round opens with %+v", f.notices["a1"])
	}
	if f.obey("a1", "b1"); f.notices["a1"].Prepared != at || f.Published != before {
		t.Fatalf("once the nodes have it, %d is published, and they are told %+v", f.Published, f.notices["a1"])
	}
	if f.obey("a1", "b1"); f.Published != at {
		t.Fatal("it is not published once they have prepared")
	}
}

func TestARoundNeedsAMajorityAndEveryLeasedNode(t *testing.T) {
	if newFixture().publishes("a1") {
		t.Error("one node was enough")
	}
	f := newFixture()
	f.leasedUntil["c1"] = f.Clock + lease.Wait
	if f.publishes("a1", "b1") {
		t.Fatal("a leased node was left behind")
	}
	f.Clock += lease.Wait
	f.obey("a1", "b1")
	if f.obey("a1", "b1"); f.Published != f.Head {
		t.Fatal("it is waited for past its lease")
	}
}

func TestAPrepareThatGoesUnansweredIsWithdrawn(t *testing.T) {
	f := newFixture()
	f.AppendStep()
	f.obey()
	f.obey("a1", "b1")
	f.Clock += minPrepareTimeout
	if f.obey("a1"); f.notices["a1"].Prepared != f.Published || f.Published == f.Head {
		t.Fatalf("a node is still told %+v", f.notices["a1"])
	}
}

func TestWhatAnEarlierLeaderMayHavePublishedCountsAsPrepared(t *testing.T) {
	f := newFixture()
	f.inDoubt = f.AppendStep()
	if s := f.nodes.Latest("a1"); f.Notice(s).Prepared != f.inDoubt || !f.Behind(s) {
		t.Fatalf("a node that lacks it is told %+v", f.Notice(s))
	}
}

func TestTheLogIsKeptForANodeThatIsBehindUpToTheRetention(t *testing.T) {
	f := newFixture()
	behind := f.nodes.Latest("c1").Durable.Position
	for f.BytesSince(behind) < f.cfg.Retention-4<<10 {
		if !f.publishes("a1", "b1") || f.Oldest > behind {
			t.Fatalf("%d is published, and the log starts at %d", f.Published, f.Oldest)
		}
	}
	for range 8 {
		f.publishes("a1", "b1")
	}
	if f.Oldest <= behind {
		t.Fatalf("%d bytes are kept", f.BytesSince(f.Oldest))
	}
}

func TestTheLogOfAGroupThatHasRecoveredIsTrimmedWithoutAStep(t *testing.T) {
	f := newFixture()
	f.cfg.Answering = func() bool { return true }
	f.degraded = logstate.Degraded{{ID: 1}}
	for f.BytesSince(0) < 3*f.cfg.Retention {
		f.publishes("a1", "b1", "c1")
	}
	for range 3 {
		f.Clock += trimWhenIdle
		f.leasedUntil["a1"], f.leasedUntil["b1"] = f.Clock+lease.Wait, f.Clock+lease.Wait
		f.obey("a1", "b1", "c1")
		f.Tick()
	}
	if kept := f.BytesSince(f.Oldest); kept > f.cfg.Retention || f.CommitAll() > 0 {
		t.Fatalf("%d bytes are kept, or the trims go on", kept)
	}
}

func TestRoundsAreASmallShareOfAnIndexThatHasReaders(t *testing.T) {
	const step = 10_000
	for name, test := range map[string]struct {
		lookups, entries uint64
		waited           time.Duration
		want             index.Position
	}{
		"no readers":                {0, 0, 0, 8},
		"a step that is too large":  {servingRate, 0, 0, 1},
		"room for three steps":      {servingRate, 3 * step * indexPerRound, 0, 3},
		"steps that have been late": {servingRate, 0, lateAfter, 8},
	} {
		f := newFixture()
		for _, node := range f.Shards.Groups[0].Nodes {
			report := f.Report(node.Name, f.Head)
			report.Lookups, report.Entries = test.lookups, test.entries
			f.nodes.Record(loop.Addr(node.Name), report)
		}
		f.Tick()
		for i := range index.Position(8) {
			f.steps = append(f.steps, admission.Step{At: f.target + i + 1, Size: 4 << 10, Entries: step, AdmittedAt: f.Clock - test.waited})
		}
		if got := f.nextTarget(f.target+8) - f.target; got != test.want {
			t.Errorf("%s: the round has %d steps, want %d", name, got, test.want)
		}
	}
}

func TestWhatWaitedForAGroupIsAcknowledgedOnceItsReturnIsArchived(t *testing.T) {
	f := newFixture()
	held := f.Published
	f.publishes("a1", "b1")
	f.Append(logstate.Degraded{{ID: 1, Unserved: true, Acknowledged: held}}.Encode())
	archived := f.Committed
	f.cfg.Unarchived = func(at index.Position) bool { return at > archived }
	review := func() {
		for range 3 {
			f.Tick()
			f.obey("a1", "b1", "c1")
		}
	}
	for range 2 { // leaders
		f.Rounds = New(f.Leader, f.nodes, f.cfg)
		if review(); f.Acknowledged() != held {
			t.Fatalf("position %d is acknowledged too soon", f.Acknowledged())
		}
	}
	archived = f.Committed
	if review(); f.Acknowledged() != f.Published || len(f.Degraded) > 0 {
		t.Fatalf("the groups are %+v", f.Degraded)
	}
}
