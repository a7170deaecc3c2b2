package panel

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

const (
	// settled is long enough for a panel to be replaced.
	settled  = 2 * session.SilentAfter
	termWait = DefaultOutlast + DefaultOutlast/10
)

var group = []string{"a1", "b1", "c1"}

// A fixture is members m1 to m3, of which m1 leads, and nodes that do as they are told.
type fixture struct {
	*testing.T
	log    *logtest.Log
	keeper *Keeper
	nodes  *session.Table
	rows   logtest.Rows
	// members has those that run.
	members   map[loop.Addr]*State
	membersAt index.Position
	flag      time.Duration
	// unarchived holds new records back from the archive.
	unarchived bool
	// told has what each node last heard, and edit changes reports before they are sent.
	told map[string]replication.PanelReport
	edit func(*replication.Report)
	// stored is what each node has on its disk.
	stored map[string]replication.LatestPanel
}

func newFixture(t *testing.T, groups int) *fixture {
	f := &fixture{
		T: t, log: logtest.New(groups, Readers, former.Readers), rows: logtest.Rows{Rows: table.Rows{}},
		members: map[loop.Addr]*State{}, told: map[string]replication.PanelReport{}, edit: func(*replication.Report) {},
		stored: map[string]replication.LatestPanel{},
	}
	f.log.OnCommit = func(record any) {
		if row, isRow := record.(logstate.RowRecord); isRow {
			f.check(row.Apply(f.rows))
		}
		for _, state := range f.members {
			state.Commit(record, f.log.Clock)
		}
	}
	f.restart("m1", "m2", "m3")
	return f
}

func seatedFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.run(settled, group...)
	f.expectSeats(group...)
	return f
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// restart has members load the table, and m1 win an election.
func (f *fixture) restart(members ...loop.Addr) {
	for _, addr := range members {
		f.members[addr] = &State{}
		f.check(f.members[addr].Load(f.rows, f.log.Clock))
	}
	f.log.Since, f.nodes = f.log.Clock, session.NewTable(f.log.Leader)
	f.keeper = NewKeeper(f.log.Leader, f.nodes, f.members["m1"], Config{
		Self: "m1", Outlast: f.flag, MembersAt: func() index.Position { return f.membersAt }, Answering: func() bool { return true },
		Trusted: func() bool { return true }, Unarchived: func(index.Position) bool { return f.unarchived },
		Ask: func(member loop.Addr, q *panelpb.OutlastQuestion) {
			if state := f.members[member]; state != nil {
				f.keeper.NoteAnswer(state.Answer(q, member, f.log.Clock))
			}
		},
	})
}

func (f *fixture) report(name string) replication.PanelNotice {
	report, told := f.log.Report(name, f.log.Head), f.told[name]
	report.Panel.Roster, report.Panel.Panels, report.Panel.Cleared = told.Roster, told.Panels, f.log.Head
	report.Panel.Latest, report.Panel.LatestStored = f.stored[name], true
	f.edit(&report)
	s, reply := f.nodes.Record(loop.Addr(name), report), replication.Notice{Authoritative: true}
	f.keeper.NoteReport(s)
	if f.keeper.FillReply(s, &reply); reply.Panel.Listed {
		told = replication.PanelReport{Roster: reply.Panel.Roster}
		for _, p := range reply.Panel.Panels {
			told.Panels = append(told.Panels, replication.KnownPanel{ID: p.ID, Number: p.Number, Outlast: p.Outlast, Seated: true})
		}
		f.told[name] = told
	}
	f.stored[name] = cmp.Or(reply.Panel.Latest, f.stored[name])
	return reply.Panel
}

// run lets time pass, in which some nodes report.
func (f *fixture) run(d time.Duration, names ...string) {
	for end := f.log.Clock + d; f.log.Clock < end; f.log.Clock += 100 * time.Millisecond {
		for _, name := range names {
			f.report(name)
		}
		f.keeper.Tick()
		f.log.CommitAll()
	}
}

// newProcesses makes later reports come from new processes, which have the same host locks or not.
func (f *fixture) newProcesses(sameHostLocks bool) {
	clear(f.told)
	f.edit = func(r *replication.Report) {
		r.Incarnation, r.Panel.Process = r.Incarnation+1, r.Panel.Process+1
		if !sameHostLocks {
			r.HostLocks = replication.HostLocks{^r.HostLocks[0], ^r.HostLocks[1]}
		}
	}
}

// expectWait checks what a round waits for. "" is nothing.
func (f *fixture) expectWait(want string) {
	f.Helper()
	got := ""
	if reason := f.keeper.Obstacle(f.log.Head, func(*session.Session) bool { return true }); reason != nil {
		got = reason()
	}
	if !strings.Contains(got, want) || want == "" && got != "" {
		f.Fatalf("the round is %q, want %q", got, want)
	}
}

func (f *fixture) expectSeats(want ...string) {
	f.Helper()
	if got := f.keeper.Status(); !slices.Equal(got.Seats, want) || got.Ready() != (len(want) > 0) {
		f.Fatalf("the panel is %+v, want %v", got, want)
	}
}

func TestThePanelFollowsTheNodesThatAreUp(t *testing.T) {
	f := seatedFixture(t)
	for _, up := range [][]string{group[:2], group[:1], group} {
		f.run(settled, up...)
		if f.expectWait(""); len(up) > 1 {
			f.expectSeats(up...)
		} else {
			f.expectSeats()
		}
	}
	before := f.log.Committed
	if f.run(time.Minute, group...); f.log.Committed != before || len(f.members["m1"].roster.panels) != 1 {
		t.Fatalf("a quiet cluster logged %d records, and has %+v", f.log.Committed-before, f.members["m1"].roster)
	}
}

func TestASilentQuorumIsWaitedOutByHalfOfTheMembers(t *testing.T) {
	for name, test := range map[string]struct {
		restarted []loop.Addr
		then      string
	}{
		"an election":  {nil, ""},
		"one restarts": {[]loop.Addr{"m1"}, ""},
		"two restart":  {[]loop.Addr{"m2", "m3"}, "half of the members"},
	} {
		t.Run(name, func(t *testing.T) {
			f := seatedFixture(t)
			f.run(termWait/2, "a1")
			f.restart(test.restarted...)
			f.run(termWait/2, "a1")
			f.expectWait("catalog ended b1 c1")
			f.run(settled, "a1")
			f.expectWait(test.then)
		})
	}
}

func TestOnlyAPanelsOwnMembersTimeItsTerm(t *testing.T) {
	for membersAt, then := range map[index.Position]string{0: "", 1: "half of the members [m1 m2 m3]"} { // At 0, they have only moved.
		f := seatedFixture(t)
		f.log.Members, f.membersAt = func() []loop.Addr { return []loop.Addr{"m1", "m4", "m5"} }, membersAt
		f.restart("m4", "m5")
		f.run(termWait+settled, "a1")
		f.expectWait(then)
	}
}

func TestNobodyRenewsAPanelThatIsBeingClosed(t *testing.T) {
	f := seatedFixture(t)
	seat := f.nodes.Latest("a1").Report
	if _, renews := f.members["m2"].Renewal(&seat); !renews || len(f.report("a1").Renewed) != 1 {
		t.Fatal("the open panel is not renewed")
	}
	f.log.Clock += settled
	if f.keeper.Tick(); len(f.report("a1").Renewed) > 0 {
		t.Error("the leader renews it")
	}
	f.log.CommitAll()
	if _, renews := f.members["m2"].Renewal(&seat); renews {
		t.Error("a member renews for it")
	}
}

func TestOnlyARestartInPlaceShowsThatASeatHasEnded(t *testing.T) {
	for sameHostLocks, then := range map[bool]string{true: "", false: "catalog ended a1 b1 c1"} {
		f := seatedFixture(t)
		f.newProcesses(sameHostLocks)
		f.log.AppendStep()
		f.run(time.Second, group...)
		f.expectWait("waiting")
		f.run(settled, group...)
		f.expectWait(then)
		f.expectSeats(group...)
	}
}

func TestALateReportOfItsPredecessorDoesNotEndASeat(t *testing.T) {
	f := seatedFixture(t)
	f.newProcesses(true)
	for _, name := range group {
		f.report(name)
	}
	f.run(settled)
	f.expectWait("catalog ended a1 b1 c1")
}

func TestSeatsThatCannotClearARoundDoNotCount(t *testing.T) {
	for name, spoil := range map[string]func(*replication.PanelReport){
		"a lower grant runs": func(r *replication.PanelReport) { r.Cleared-- },
		"a bound of a lost log": func(r *replication.PanelReport) {
			r.Bound.Mark = replication.Mark{Position: r.Cleared, Epoch: logtest.Epoch + 2}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := seatedFixture(t)
			f.edit = func(r *replication.Report) { spoil(&r.Panel) }
			f.report("a1")
			f.expectWait("")
			f.report("b1")
			f.expectWait("panel nodes")
		})
	}
}

func TestASeatThatHearsNoReplyIsReplaced(t *testing.T) {
	f := seatedFixture(t)
	f.edit = func(r *replication.Report) { r.Panel.Away = r.Node.Name == "a1" }
	f.run(settled, group...)
	f.expectSeats("b1", "c1")
}

func TestAPanelOpensOnlyOnceTheArchiveHasIt(t *testing.T) {
	f := seatedFixture(t)
	old := f.told["a1"].Panels
	f.unarchived = true
	if f.run(time.Minute, "a1", "b1"); !slices.Equal(f.told["a1"].Panels, old) || len(f.report("a1").Renewed) != 1 {
		t.Fatalf("the node has %+v in place of %+v", f.told["a1"].Panels, old)
	}
	f.unarchived = false
	if f.run(time.Second, "a1", "b1"); slices.Equal(f.told["a1"].Panels, old) {
		t.Fatal("the panel is not replaced")
	}
}

func TestTheTermIsWhatAMajorityOfTheMembersWasGiven(t *testing.T) {
	f := seatedFixture(t)
	for _, step := range []struct {
		member     loop.Addr
		flag, want time.Duration
	}{{"m2", time.Hour, DefaultOutlast}, {"m3", time.Minute, DefaultOutlast}, {"m3", time.Hour, time.Hour}, {"m2", 0, time.Hour}} {
		f.keeper.NoteMember(step.member, step.flag)
		if f.run(time.Second, group...); len(f.told["a1"].Panels) != 1 || f.told["a1"].Panels[0].Outlast != step.want {
			t.Fatalf("after %+v the node has %+v", step, f.told["a1"].Panels)
		}
	}
}

func TestHowLongARestoredCatalogWaitsForSilentNodes(t *testing.T) {
	const period = 2 * time.Minute
	for how, want := range map[Restore]struct{ stillRunning, lost time.Duration }{
		{Exact: true}:        {0, period},
		{}:                   {period - DefaultOutlast, period},
		{NewCluster: true}:   {period - DefaultOutlast, period},
		{NodesStopped: true}: {0, former.Term},
	} {
		for i, wait := range []time.Duration{want.lost, want.stillRunning} {
			t.Run(fmt.Sprintf("%+v/%d", how, i), func(t *testing.T) {
				f, up := newFixture(t, 1), group[:3*i]
				f.keeper.NoteMember("m2", period)
				f.keeper.NoteMember("m3", period)
				f.run(settled, group...)
				row, err := how.Row(f.rows, nil)
				f.check(err)
				f.rows.Set(Key, row)
				f.restart("m1", "m2", "m3")
				if f.run(wait, up...); wait > 0 {
					f.expectWait("catalog ended")
				}
				f.run(wait/10+settled, up...)
				f.expectWait("")
			})
		}
	}
}

func TestTheOperatorsWordIsLogged(t *testing.T) {
	f := seatedFixture(t)
	f.told["a1"] = replication.PanelReport{Panels: []replication.KnownPanel{{ID: 99, Number: 2, Outlast: time.Hour}}}
	f.run(settled, "a1")
	if _, err := f.keeper.End([]string{"b1", "typo"}); err == nil {
		t.Fatal("an unknown name is accepted")
	}
	for _, step := range []struct {
		names []string
		then  string
	}{{[]string{"b1"}, "catalog ended --all"}, {nil, ""}} {
		logged, err := f.keeper.End(step.names)
		if f.check(err); logged() {
			t.Fatal("the word counts before the grants have run out")
		}
		if f.run(2*maxGrant, "a1"); !logged() {
			t.Fatal("the word is not logged")
		}
		f.restart("m1", "m2", "m3")
		f.expectWait(step.then)
	}
}

func TestAnUpgradeWaitsForEveryProcessOfReleaseF9691e9(t *testing.T) {
	record, _ := hex.DecodeString("010b010161016d0102010162010163000000") // node a, on locks {1, 2}
	for name, end := range map[string]func(*fixture){
		"its period ends": func(f *fixture) { f.run(RestoreWait-former.Term+time.Second, group...) },
		"it restarts in place": func(f *fixture) {
			f.edit = func(r *replication.Report) { r.HostLocks[0] = 1 }
			f.run(settled, "a1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.log.Append(record)
			f.expectWait("catalog ended a`")
			f.restart("m1", "m2")
			f.run(former.Term)
			f.expectWait("catalog ended a`")
			end(f)
			f.expectWait("")
		})
	}
}

func TestAnUpgradeFromBeforeTermsWaitsForMostOfEveryGroup(t *testing.T) {
	f := newFixture(t, 2)
	f.run(2*termWait, "a1", "b1", "c1", "a2")
	f.expectWait("group 2")
	f.run(settled, "a1", "b1", "c1", "a2", "b2")
	f.restart("m1")
	f.run(settled, group...)
	f.expectWait("")
}

func TestNoGroupOrZoneHasAQuorumWhileOneNodeIsDown(t *testing.T) {
	for groups := 2; groups <= 12; groups++ {
		var names []string
		for _, g := range logtest.New(groups).Groups() {
			names = append(names, g.Nodes[0].Name, g.Nodes[1].Name, g.Nodes[2].Name)
		}
		for _, down := range append(names, "") {
			f := newFixture(t, groups)
			f.run(settled, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == down })...)
			status, shares := f.keeper.Status(), map[string]int{}
			for _, name := range status.Seats {
				shares[name[:1]]++
				shares[name[1:]]++
			}
			for domain, share := range shares {
				if share >= status.Quorum || down == "" && groups > 2 && len(status.Seats)-share < status.Quorum {
					t.Fatalf("with %d groups and %q down, %s has too many of %+v", groups, down, domain, status)
				}
			}
		}
	}
}

func TestAPanelOpensOnlyOnceMostGroupsHaveStoredIt(t *testing.T) {
	f := seatedFixture(t)
	f.edit = func(r *replication.Report) { r.Panel.LatestStored = r.Node.Name == "a1" }
	old := f.told["a1"].Panels
	if f.run(time.Minute, "a1", "b1"); !slices.Equal(f.told["a1"].Panels, old) {
		t.Fatalf("the node has %+v in place of %+v", f.told["a1"].Panels, old)
	}
	f.edit = func(*replication.Report) {}
	if f.run(time.Second, "a1", "b1"); slices.Equal(f.told["a1"].Panels, old) {
		t.Fatal("the panel is not replaced")
	}
}

func TestAPanelThatAnEarlierLeaderNamedMayHaveOpened(t *testing.T) {
	f := seatedFixture(t)
	f.run(settled, "a1", "b1")
	f.unarchived = true
	f.run(settled, group...)
	f.restart("m1", "m2", "m3")
	f.run(settled, "a1")
	f.expectWait("catalog ended b1 c1")
}

func TestTheWaitForADismissedPanelCountsDown(t *testing.T) {
	f := seatedFixture(t)
	f.newProcesses(false)
	if f.run(settled+termWait/2, group...); f.keeper.Status().Wait > termWait/2 {
		t.Fatalf("the status is %+v", f.keeper.Status())
	}
}

// Followers that lag renew a panel although a leader works, and has closed it.
func TestAPanelStandsWhileFollowersThatLagCanRenewIt(t *testing.T) {
	f := seatedFixture(t)
	seat, commit := f.nodes.Latest("b1").Report, f.log.OnCommit
	m2, m3 := f.members["m2"], f.members["m3"]
	var missed []any
	f.log.OnCommit = func(record any) {
		old := *m2
		commit(record)
		*m2, *m3, missed = old, old, append(missed, record)
	}
	f.run(3*termWait, "a1")
	if _, renews := m2.Renewal(&seat); !renews {
		t.Fatal("the follower does not lag")
	}
	f.expectWait("half of the members")
	for _, record := range missed {
		m2.Commit(record, f.log.Clock)
	}
	f.log.OnCommit = commit
	f.run(termWait-time.Second, "a1")
	f.expectWait("half of the members")
	f.run(settled, "a1")
	f.expectWait("")
}
