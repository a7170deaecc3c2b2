package rollback

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

type fixture struct {
	*logtest.Log
	*Detector
}

// newFixture returns a new leader of two groups, whose log has two unpublished steps.
func newFixture() fixture {
	log := logtest.New(2)
	log.AppendStep()
	log.AppendStep()
	return fixture{log, NewDetector(log.Leader, session.NewTable(log.Leader), Findings{}, Witnesses{yes, yes, no})}
}

func yes() bool { return true }
func no() bool  { return false }

func (f fixture) hear(name string, edit func(*replication.Report)) {
	report := f.Report(name, f.Head)
	if report.Prepared = f.Published; edit != nil {
		edit(&report)
	}
	f.NoteReport(f.nodes.Record(loop.Addr(name), report))
}

func leased(r *replication.Report) { r.Leased = true }

func TestAMajorityVerifiesTheLogOnlyOnceTheOthersCouldHaveSpoken(t *testing.T) {
	f := newFixture()
	f.hear("a1", nil)
	if f.hear("b1", nil); f.Trusted() {
		t.Fatal("the other group was not waited for")
	}
	f.Clock += ReportWait
	if f.hear("b1", nil); !f.Trusted() {
		t.Fatal("a majority is not enough")
	}
	f = newFixture()
	f.Clock += ReportWait
	f.hear("a1", nil)
	if f.hear("a2", nil); f.Trusted() {
		t.Fatal("one node of each group was enough")
	}
}

func TestNoPublicationMissesAllWhoVerify(t *testing.T) {
	for groups := 1; groups <= 5; groups++ {
		m := logtest.New(groups).Shards
		for set := range 1 << (3 * groups) {
			in := func(name string) bool { return set>>(3*(name[1]-'1')+name[0]-'a')&1 == 1 }
			if EnoughToPublish(m, in) && (!enoughToVerify(m, in) && groups != 2 || enoughToVerify(m, func(name string) bool { return !in(name) })) {
				t.Fatalf("%d groups: the nodes %b publish, and cannot verify, or the others can", groups, set)
			}
		}
	}
}

func TestANodeThatIsFurtherEndsTheTrustUntilAnotherHasItsName(t *testing.T) {
	f := newFixture()
	f.hear("a1", leased)
	f.hear("a2", func(r *replication.Report) { r.Durable.Position += 10 })
	f.Clock += time.Hour
	if f.Trusted() || !slices.Equal(f.Disputers(), []string{"a2"}) {
		t.Fatalf("the disputers are %v", f.Disputers())
	}
	if f.hear("a2", func(r *replication.Report) { r.Incarnation++ }); !f.Trusted() {
		t.Fatal(f.DescribeDispute())
	}
}

func TestAPublicationThatANodeRemembersMustBeMadeAgain(t *testing.T) {
	f := newFixture()
	if f.hear("a1", func(r *replication.Report) { r.Leased, r.Published = true, f.Head }); f.Trusted() {
		t.Fatal("the log is trusted without it")
	}
	if f.Publish(); !f.Trusted() {
		t.Fatal("the log is not trusted with it")
	}
}

func TestWhatMayBePublishedIsBoundedByAMajorityOrALease(t *testing.T) {
	head := newFixture().Head
	prepared := func(at index.Position) func(*replication.Report) {
		return func(r *replication.Report) { r.Prepared = at }
	}
	secondGroup := func(f fixture) { f.hear("a2", prepared(head-2)); f.hear("b2", prepared(head-2)) }
	for name, test := range map[string]struct {
		reports func(fixture)
		want    index.Position
	}{
		"one node of each group": {func(f fixture) { f.hear("a1", prepared(head-2)); f.hear("a2", prepared(head-2)) }, head},
		// It may have been degraded.
		"one group":               {secondGroup, head},
		"two nodes of each group": {func(f fixture) { secondGroup(f); f.hear("a1", prepared(head-2)); f.hear("b1", prepared(head-1)) }, head - 1},
		"one of three is ahead": {func(f fixture) {
			secondGroup(f)
			f.hear("a1", prepared(head-1))
			f.hear("b1", prepared(head))
			f.hear("c1", prepared(head-1))
		}, head - 1},
		"an emptied node": {func(f fixture) {
			secondGroup(f)
			f.hear("a1", prepared(head-1))
			f.hear("b1", func(r *replication.Report) { r.HoldsOwned = false })
		}, head},
		"a lease": {func(f fixture) {
			f.hear("a1", func(r *replication.Report) { r.Leased, r.Durable.Position = true, head-1 })
		}, head - 1},
		// Once its grace was over, a round could publish all that it has on disk.
		"a lease whose holder never prepared": {func(f fixture) { f.hear("a1", leased) }, head},
	} {
		f := newFixture()
		if test.reports(f); f.PossiblyPublished() != test.want {
			t.Errorf("%s: the bound is %d, want %d", name, f.PossiblyPublished(), test.want)
		}
	}
}

func TestNothingIsInDoubtIfAtMostOneMemberHasRestarted(t *testing.T) {
	f := newFixture()
	f.NoteMember("m1", f.Published)
	f.NoteMember("m2", f.Published+1)
	if f.NoteMember("m3", 0); f.PossiblyPublished() != f.Head {
		t.Fatal("one member that kept running has ended the doubt")
	}
	if f.NoteMember("m3", f.Published); f.PossiblyPublished() != f.Published {
		t.Fatal("two have not")
	}
}

func TestANodeThatWasRefilledIsNoWitness(t *testing.T) {
	for name, c := range map[string]struct {
		others   Witnesses
		verified bool
	}{
		"alone":                {Witnesses{no, yes, no}, false},
		"the archive agrees":   {Witnesses{no, yes, yes}, true},
		"the operator says so": {Witnesses{yes, no, no}, true},
	} {
		var found Findings
		log := logtest.New(1, Readers)
		log.OnCommit = found.Commit
		f := fixture{log, NewDetector(log.Leader, session.NewTable(log.Leader), found, c.others)}
		for _, node := range []string{"b1", "c1"} {
			f.hear(node, func(r *replication.Report) { r.Durable, r.HoldsOwned = replication.Mark{}, false })
		}
		f.Tick()
		f.CommitAll()
		f.Detector = NewDetector(log.Leader, session.NewTable(log.Leader), found, c.others)
		for _, node := range []string{"a1", "b1", "c1"} {
			f.hear(node, nil)
		}
		f.Tick()
		if f.CommitAll(); f.Verified() != c.verified || c.verified != (len(found.Emptied) == 0) {
			t.Errorf("%s: the next leader has verified the log: %v, and has found %+v", name, f.Verified(), found)
		}
	}
}

func TestNodesVerifyTheLogOnlyOnceTheArchiveCouldHaveSpoken(t *testing.T) {
	log, heard := logtest.New(1), false
	f := fixture{log, NewDetector(log.Leader, session.NewTable(log.Leader), Findings{}, Witnesses{no, func() bool { return heard }, no})}
	for _, heard = range []bool{false, true} {
		for _, node := range []string{"a1", "b1", "c1"} {
			f.hear(node, nil)
		}
		if f.Verified() != heard {
			t.Errorf("the archive was heard: %v, and the log is verified: %v", heard, f.Verified())
		}
	}
}

func TestMissingNodesAreAwaitedOnlyIfTheyCouldHaveRenewedEnoughGroups(t *testing.T) {
	for groups, awaited := range map[int]bool{1: true, 2: true, 3: false} {
		log := logtest.New(groups)
		f := fixture{log, NewDetector(log.Leader, session.NewTable(log.Leader), Findings{}, Witnesses{no, yes, no})}
		f.Clock += ReportWait
		for _, g := range f.Groups() {
			for _, node := range g.Nodes {
				if node.Name != "a1" {
					f.hear(node.Name, nil)
				}
			}
		}
		f.NoteWorker("w", nil, f.Trusted)
		if f.hear("b1", nil); f.Trusted() == awaited {
			t.Errorf("with %d groups and one node missing, trust is %v", groups, f.Trusted())
		}
		if f.hear("a1", func(r *replication.Report) { r.Cluster++ }); f.Trusted() == awaited {
			t.Errorf("with %d groups and one node on another cluster's folder, trust is %v", groups, f.Trusted())
		}
		if f.hear("a1", nil); !f.Trusted() {
			t.Errorf("%d whole groups still wait", groups)
		}
	}
}

func TestANodeIsAWitnessIfItsOwnDataWasHeard(t *testing.T) {
	empty := func(r *replication.Report) { r.Durable, r.HoldsOwned = replication.Mark{}, false }
	unopened := func(r *replication.Report) { empty(r); r.StoreID = 1 }
	for name, reports := range map[string][]func(*replication.Report){"it opens late": {unopened, nil}, "it starts over later": {nil, empty, nil}} {
		log := logtest.New(1)
		f := fixture{log, NewDetector(log.Leader, session.NewTable(log.Leader), Findings{}, Witnesses{no, yes, no})}
		f.Clock += ReportWait
		for _, report := range reports {
			f.hear("a1", report)
		}
		f.hear("b1", nil)
		if f.hear("c1", nil); !f.Verified() {
			t.Errorf("%s: %s", name, f.DescribeWait())
		}
	}
}

func TestNothingThatAnUnverifiedLogHasFilledVouchesForIt(t *testing.T) {
	var found Findings
	log := logtest.New(1, Readers)
	log.OnCommit = found.Commit
	f := fixture{Log: log}
	elect := func() {
		f.Detector = NewDetector(log.Leader, session.NewTable(log.Leader), found, Witnesses{no, yes, no})
	}
	elect()
	f.Clock += ReportWait
	attachedAfter := f.Committed
	f.hear("a9", func(r *replication.Report) { r.Whole = nil })
	f.Tick()
	f.CommitAll()
	f.Shards.Groups[0].Nodes[0].Name = "a9" // as if its place had been published
	elect()
	f.hear("a9", nil)
	f.hear("b1", nil)
	if f.hear("c1", nil); f.Verified() {
		t.Error("a spare has verified the log")
	}
	if f.VerifiedAfter(attachedAfter) || !f.VerifiedAfter(attachedAfter-1) {
		t.Error("it is not just an older archive that may vouch")
	}
}

func TestANodeThatLeftLongAgoIsNoWitnessInANewPlace(t *testing.T) {
	log := logtest.New(1)
	f := fixture{log, NewDetector(log.Leader, session.NewTable(log.Leader), Findings{}, Witnesses{no, yes, no})}
	f.Clock += ReportWait
	f.hear("a9", func(r *replication.Report) { r.Whole = index.Spans{index.Everything} })
	f.Shards.Groups[0].Nodes[0].Name = "a9" // as if its place had been published
	for _, node := range []string{"a9", "b1", "c1"} {
		f.hear(node, nil)
	}
	if f.Verified() {
		t.Error("it has verified the log")
	}
}

func TestANodeWithShardsOfALostMapDisputesUnlessTheOperatorReplacedIt(t *testing.T) {
	f := newFixture()
	further := func(r *replication.Report) { r.Durable.Position, r.Whole = f.Head+5, index.Spans{index.Everything} }
	f.hear("a1", further)
	f.Shards.Groups[0].Nodes[0].Name = "a8"
	if f.hear("a1", further); f.Disputed() {
		t.Fatal("a node that was replaced still disputes the log")
	}
	if f.hear("a9", further); !f.Disputed() {
		t.Fatal("a map with the same version passes for the log's own")
	}
}

func TestTheOperatorsWordOverrulesAllOutsidersOrNone(t *testing.T) {
	f := newFixture()
	f.hear("a1", leased)
	f.outsiders["a worker"], f.outsiders["a running node"] = f.Clock, f.Clock+time.Second
	if f.Overrule(); len(f.outsiders) != 2 || len(f.overruled) != 0 {
		t.Fatal("a command that must be refused has had an effect")
	}
	f.Clock += time.Second
	if f.Overrule(); f.Disputed() {
		t.Fatal("the log is still disputed")
	}
}
