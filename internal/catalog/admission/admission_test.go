package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const stepSize, logBudget = 1 << 20, 40 << 10

type fixture struct {
	*logtest.Log
	*Queue
	overrun int64
	replies []control.Kind
}

func (*fixture) HasRoom() bool    { return true }
func (f *fixture) Overrun() int64 { return f.overrun }

func newFixture(groups int) *fixture {
	f := &fixture{Log: logtest.New(groups)}
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "c"})
	f.Queue = New(f.Leader, session.NewTable(f.Leader), f, func() int64 { return logBudget }, isUpdate, func() bool { return true }, Metrics{counter, counter, prometheus.ObserverFunc(func(float64) {})})
	return f
}

// offer reports whether a step of about that size is admitted at once.
func (f *fixture) offer(source string, size int) bool {
	return f.offerStep(auth.Ingest, control.Step{Source: source, Command: make([]byte, size-64)})
}

func (f *fixture) offerAddition(source string) bool {
	return f.offerStep(auth.Ingest, control.Step{Source: source, Runs: []index.Run{{ValueSize: 1, Data: make([]byte, len(index.Key{})+1)}}})
}

func (f *fixture) offerStep(by auth.Role, step control.Step) bool {
	f.Offer(by, step.Append(nil), func(kind control.Kind, _ []byte) {
		f.replies = append(f.replies, kind)
	})
	return len(f.sources[step.Source].held) == 0
}

func (f *fixture) hear(name string, edit func(*replication.Report)) {
	report := f.Report(name, f.Head)
	edit(&report)
	f.nodes.Record(loop.Addr(name), report)
	f.Refill()
}

func (f *fixture) publishAll() {
	f.CommitAll()
	f.Publish()
	f.Published()
	f.Refill()
}

func TestOneSourceGetsMostOfTheRoomAndLeavesSomeForOthers(t *testing.T) {
	for groups, share := range map[int]int{1: sharePerGroup, 16: minUnpublished * 3 / 4, 100: maxUnpublished * 3 / 4} {
		f := newFixture(groups)
		admitted := func(source string, steps int) int {
			for range steps {
				f.offer(source, stepSize)
			}
			return f.sources[source].unpublished
		}
		if got := admitted("large", share/stepSize+4); got < share || got > share+stepSize {
			t.Errorf("%d groups: a lone source got %d bytes, want %d", groups, got, share)
		}
		admitted("second", minUnpublished/stepSize)
		if admitted("third", 1) == 0 {
			t.Errorf("%d groups: two large sources left no room for a third", groups)
		}
	}
}

// A full node logs all that comes before a new map, from a reserve that must last for three of them.
func TestNoAdditionIsAdmittedWhileAGroupIsFull(t *testing.T) {
	f := newFixture(1)
	set := func(name string, full bool) { f.hear(name, func(r *replication.Report) { r.Full = full }) }
	set("b1", false)
	set("c1", false)
	if set("a1", true); !f.offerAddition("a") {
		t.Fatal("one full node stops ingestion")
	}
	if set("b1", true); f.offerAddition("b") || !f.offer("c", 2*minCharge) || f.FullGroup() != 1 {
		t.Fatalf("with two full nodes, %d bytes are held", f.held)
	}
	if set("b1", false); f.held != 0 {
		t.Fatal("the held step is not admitted")
	}
}

func TestAdditionsWaitForAFullGroupThatStillHasItsReserves(t *testing.T) {
	f := newFixture(2)
	for _, name := range []string{"a1", "b1"} {
		f.hear(name, func(r *replication.Report) { r.LogFull = true })
	}
	if f.hear("c1", func(r *replication.Report) { r.Spare = 1 << 30 }); !f.offerAddition("a") {
		t.Fatal("a group does not go on with one node that has room")
	}
	if f.hear("c1", func(*replication.Report) {}); f.offerAddition("b") || !f.offer("c", 2*minCharge) || f.FullGroup() != 1 {
		t.Fatalf("with the third node nearly full, %d bytes are held", f.held)
	}
}

func TestAdditionsAndThenRemovalsWaitAsTheLogsBudgetIsSpent(t *testing.T) {
	f := newFixture(2)
	f.Append(logstate.Degraded{{ID: 1, Replicated: f.Head}}.Encode())
	fill := func(bytes int64) {
		for f.BytesSince(f.Replicated()) < bytes {
			f.AppendStep()
		}
	}
	if fill(logBudget / 2); !f.offerAddition("a") {
		t.Fatal("an addition waits at half the budget")
	}
	if fill(logBudget * 3 / 4); f.offerAddition("b") || !f.offer("c", 2*minCharge) {
		t.Fatal("the last quarter is not kept for removals")
	}
	if fill(logBudget); f.offer("d", 100) || !f.offerStep(auth.Admin, control.Step{Source: "operator"}) {
		t.Fatal("past the budget, it is not just orders that go in")
	}
	f.Append(logstate.Degraded{}.Encode())
	if f.Refill(); f.held != 0 {
		t.Fatal("steps still wait after the group is whole")
	}
}

func TestNoMoreIsUnpublishedThanTheSmallestReserveTakes(t *testing.T) {
	const backlog = 4 << 20
	f := newFixture(1)
	f.hear("a1", func(r *replication.Report) { r.Backlog = backlog })
	f.hear("b1", func(r *replication.Report) { r.Backlog = 4 * backlog })
	for source := range 16 {
		f.offer(fmt.Sprint(source), stepSize)
	}
	if f.unpublished < backlog || f.unpublished > backlog+stepSize {
		t.Fatalf("%d bytes were admitted", f.unpublished)
	}
}

func TestLittleIsUnpublishedWhileLittleIsPublished(t *testing.T) {
	f := newFixture(1)
	for source := range 48 {
		f.offer(fmt.Sprint(source), stepSize)
	}
	if f.unpublished > 9*stepSize || !f.offer("small", 100) {
		t.Fatalf("%d bytes were admitted at once, or a small step was not", f.unpublished)
	}
	if f.publishAll(); f.unpublished <= 16*stepSize {
		t.Fatalf("quick nodes have room for only %d bytes", f.unpublished)
	}
}

func TestEveryStepGetsOneReply(t *testing.T) {
	f := newFixture(1)
	f.offer("applied", 100)
	f.CommitAll()
	f.Applied(f.Head, nil, 0)
	f.overrun = 1
	f.offer("expires", stepSize)
	f.Clock += control.MaxHold
	f.Tick()
	f.offer("held", stepSize)
	f.offer("proposed", 100)
	f.Close()
	if want := []control.Kind{control.Done, control.Busy, control.Busy, control.Unavailable}; !slices.Equal(f.replies, want) {
		t.Fatalf("the replies are %v, want %v", f.replies, want)
	}
}

func TestAStepCountsWithTheCopiesOfItsRecords(t *testing.T) {
	const backlog, entries, record = 4 << 20, 1023, 1024
	f := newFixture(1)
	f.NoteSmallContexts(control.SmallContexts{Entries: entries, RecordSize: record})
	f.hear("a1", func(r *replication.Report) { r.Backlog = backlog })
	run := index.Run{}
	for i := range entries {
		key := index.Key{byte(i >> 8), byte(i)}
		run.Data = append(run.Data, key[:]...)
	}
	for source := range 64 {
		f.offerStep(auth.Ingest, control.Step{Source: fmt.Sprint(source), Runs: []index.Run{run}})
	}
	if stored := len(f.admitted) * entries * record; stored > backlog {
		t.Fatalf("nodes may have to store %d bytes", stored)
	}
	for len(f.awaiting) > 0 {
		f.Applied(f.awaiting[0].at, nil, 0)
		f.Admit()
	}
	if f.held != 0 {
		t.Fatal("steps still wait, though those before them were of large contexts")
	}
	if f.publishAll(); f.unpublished != 0 {
		t.Fatalf("%d bytes are left over", f.unpublished)
	}
}

func TestProvidersCannotFillTheMembersDisks(t *testing.T) {
	f := newFixture(1)
	f.Members = func() []loop.Addr { return []loop.Addr{"x", "y", "z"} }
	leave := func(free uint64, members ...loop.Addr) {
		for _, member := range members {
			f.NoteMember(member, shortageOf(vfs.DiskUsage{AvailBytes: free, TotalBytes: 1 << 40}))
		}
		f.Refill()
	}
	if leave(0, "x"); !f.offerAddition("a") || f.DescribeShortage() != "" {
		t.Fatal("one full member stops ingestion")
	}
	if leave(mostKept-1, "y"); f.offerAddition("b") || !f.offer("c", 2*minCharge) || f.DescribeShortage() == "" || f.AdditionsWait() {
		t.Fatal("the last room is not kept for removals and sweeps")
	}
	if leave(mostKept/2-1, "y"); f.offer("d", 100) || !f.offerStep(auth.Admin, control.Step{Source: "operator"}) {
		t.Fatal("the very last is not kept for orders")
	}
	if f.Clock += time.Second; f.ShortFor() != time.Second {
		t.Fatal("no alert would fire")
	}
	if leave(mostKept, "x", "y"); f.held != 0 || f.ShortFor() != 0 {
		t.Fatal("steps still wait once there is room")
	}
}

func TestAdditionsWaitForSpentReservesOnlyWhileAMoveCanRelieveThem(t *testing.T) {
	f := newFixture(2)
	spend := func(mapVersion uint64) {
		f.hear("c1", func(r *replication.Report) { r.Spare = 1 << 30 })
		for _, name := range []string{"a1", "b1"} {
			f.hear(name, func(r *replication.Report) { r.Full, r.LogFull, r.MapVersion = true, true, mapVersion })
		}
	}
	if spend(1); f.FullGroup() != 0 {
		t.Error("additions wait though no shard moves, and one node has room")
	}
	draining, err := placement.Drain(f.Shards, nil, 1)
	if err != nil {
		t.Fatal(err)
	}
	f.Append(logstate.Remap{Epoch: logtest.Epoch, Map: draining}.Encode())
	f.Publish()
	if spend(1); f.FullGroup() != 0 {
		t.Error("additions wait for nodes that could not reach the move")
	}
	if spend(2); f.FullGroup() != 1 {
		t.Error("additions outrun the reserves of nodes that the move is about to relieve")
	}
}

func isUpdate(command []byte) bool { return len(command) > 0 && command[0] == 'u' }

func TestUpdatesWaitForAFullGroupOnceTheyCouldOutrunItsReserves(t *testing.T) {
	f := newFixture(1)
	setFull := func(full bool) {
		f.hear("a1", func(r *replication.Report) { r.LogFull, r.Backlog = full, stepSize*5/2 })
	}
	update := control.Step{Source: "p", Command: slices.Repeat([]byte("u"), stepSize)}
	setFull(true)
	for i, want := range []bool{true, true, false} {
		if f.offerStep(auth.Ingest, update) != want {
			t.Fatalf("update %d is admitted: %v", i, !want)
		}
		f.publishAll()
	}
	if !f.offer("removals", stepSize) {
		t.Error("removals wait too")
	}
	if setFull(false); f.held != 0 {
		t.Error("the update waits for a group that has room")
	}
}

func TestAnUpdateThatIsTurnedAwayUsesNoneOfAFullGroupsRoom(t *testing.T) {
	f := newFixture(1)
	f.hear("a1", func(r *replication.Report) { r.LogFull, r.Backlog = true, stepSize*5/2 })
	update := func(source string, size int) bool {
		return f.offerStep(auth.Ingest, control.Step{Source: source, Command: slices.Repeat([]byte("u"), size)})
	}
	for range 2 {
		if update("stuck", 3*stepSize) || update("stuck", stepSize) {
			t.Fatal("a step has passed one that waits")
		}
		f.dropHeld(func(*source) bool { return true })
	}
	if !update("other", stepSize) {
		t.Error("steps that never reached the log have used up the room")
	}
}

func TestWorkersCutStepsToTheSmallestReserve(t *testing.T) {
	f := newFixture(1)
	if got := f.LimitEntries(0); got != 0 {
		t.Errorf("on large disks the limit is %d", got)
	}
	f.hear("a1", func(r *replication.Report) { r.Backlog = 768 << 10 })
	if got := f.LimitEntries(0); got == 0 || got*128 > 768<<10 || f.LimitEntries(10) != 10 {
		t.Errorf("on a small disk the limit is %d", got)
	}
}

func TestABatchOfAnnouncesDoesNotWaitBehindBulkData(t *testing.T) {
	f := newFixture(1)
	for n := 0; f.offer(fmt.Sprint(n), stepSize); n++ {
	}
	if f.offer("chain", 40<<10) || !f.offer(control.AnnounceSource, 40<<10) {
		t.Error("only the announces should have passed")
	}
}
