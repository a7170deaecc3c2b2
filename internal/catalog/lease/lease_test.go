package lease

import (
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A fixture is one member, which leads.
type fixture struct {
	*logtest.Log
	*Manager
	state *State
}

func newFixture() *fixture {
	f := &fixture{Log: logtest.New(1, Readers), state: &State{}}
	f.state.Load(table.Rows{})
	f.OnCommit = func(record any) {
		f.state.Commit(record)
		f.Committed(record)
	}
	f.elect()
	return f
}

func (f *fixture) elect() {
	f.Since = f.Clock
	f.Manager = NewManager(f.Leader, session.NewTable(f.Leader), f.state)
}

// renew has nodes ask for leases, and returns the last decision.
func (f *fixture) renew(names ...string) (decision replication.LeaseDecision) {
	for _, name := range names {
		s := f.nodes.Record(loop.Addr(name), f.Report(name, f.Head))
		f.NoteReport(s)
		decision = f.Grant(s, false)
	}
	return decision
}

// run lets time pass, in which some nodes renew their leases.
func (f *fixture) run(d time.Duration, names ...string) {
	for end := f.Clock + d; f.Clock < end; f.Clock += 100 * time.Millisecond {
		f.renew(names...)
		f.Tick()
		f.CommitAll()
	}
}

func TestAFirstLeaseWaitsForTheLogAndRenewalsDoNot(t *testing.T) {
	f := newFixture()
	if got := f.renew("a1"); got != replication.Enrolling || !f.Leased(f.nodes.Latest("a1")) {
		t.Fatalf("the first decision is %d", got)
	}
	f.Flush()
	f.CommitAll()
	f.Full = true
	if got := f.renew("a1"); got != replication.Granted {
		t.Fatalf("the second decision is %d", got)
	}
}

func TestAHolderWhoseRemovalIsProposedGetsNoLease(t *testing.T) {
	f := newFixture()
	f.run(time.Second, "a1")
	f.Clock += Wait
	f.Tick()
	if got := f.renew("a1"); got != replication.Enrolling || len(f.holders.removing) != 1 {
		t.Fatalf("the decision is %d, while %v are being removed", got, f.holders.removing)
	}
}

func TestANewLeaderWaitsForHoldersUntilTheyReportOrTheirLeasesEnd(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"it reports":     func(f *fixture) { f.renew("a1") },
		"its lease ends": func(f *fixture) { f.Clock += Wait },
	} {
		f := newFixture()
		f.run(time.Second, "a1")
		if f.elect(); f.InheritedObstacle() == nil {
			t.Fatal("the holder is not waited for")
		}
		if end(f); f.InheritedObstacle() != nil {
			t.Errorf("once %s: %s", name, f.InheritedObstacle()())
		}
	}
}

func TestAShortGraceDoesNotCutShortAnEarlierOne(t *testing.T) {
	f := newFixture()
	f.renew("a1")
	s := f.nodes.Latest("a1")
	f.Grant(s, true)
	if until, grace := f.Expiry(s); grace != until {
		t.Fatalf("the grace ends %v early", until-grace)
	}
}

func TestTheRecordKeepsItsEncoding(t *testing.T) {
	change := holderChange{[]holder{{7, "n"}}, []replication.Incarnation{8, 9}}
	if got, err := logstate.Decode(change.encode(), Readers); err != nil || !reflect.DeepEqual(got, change) || hex.EncodeToString(change.encode()) != "01060107016e020809" {
		t.Errorf("it encodes as %x, and decodes as %+v, %v", change.encode(), got, err)
	}
}
