package reshape

import (
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const gib = 1 << 30

// hearSized has nodes report a capacity and what they store, in GiB.
func (f *fixture) hearSized(capacity, stored uint64, names ...string) {
	for _, name := range names {
		f.hear(name, func(r *replication.Report) {
			r.DiskBytes, r.Space = stored*gib, replication.Space{Capacity: capacity * gib, Room: (capacity - stored) * gib}
			r.HoldsAll = true
		})
	}
}

func TestASpareIsChosenByItsRoom(t *testing.T) {
	replace := operator.Command{Verb: operator.ReplaceNode, Name: "a1"}
	f := newFixture(1)
	f.hearSized(100, 60, "a1", "b1", "c1")
	f.hearSized(50, 0, "a2")
	f.hearSized(500, 0, "b2")
	if _, _, err := f.Plan(replace, f.Published); err == nil || !strings.Contains(err.Error(), "a2 would get about 60.0 GiB, and has room for 50.0 GiB") {
		t.Errorf("with only a small spare in that zone: %v", err)
	}
	// Each is better than those before it.
	for i, capacity := range []uint64{70, 90, 800, 100} {
		name := "a" + string(rune('3'+i))
		f.hearSized(capacity, 0, name)
		if next, why, err := f.Plan(replace, f.Published); err != nil || next.GroupOf(name) != 1 {
			t.Errorf("with a spare of %d GiB: %s, %v", capacity, why, err)
		}
	}
}

func TestADeadNodeIsNotReplacedByASpareThatIsTooSmall(t *testing.T) {
	f := newFixture(1)
	for range 100 {
		f.hearSized(100, 60, "b1", "c1")
		f.hearSized(50, 0, "a2")
		f.run(reshapePeriod)
	}
	if f.InMap("a2") {
		t.Fatal("it has a place")
	}
	f.hearSized(80, 0, "a3")
	if f.run(2 * reshapePeriod); !f.InMap("a3") {
		t.Fatal("a spare with room has none")
	}
}

func TestAChangeIsShownFirstAndRefusedIfItCannotFit(t *testing.T) {
	f := newFixture(2)
	f.hearSized(100, 60, "a1", "b1", "c1", "a2", "b2", "c2")
	f.hearSized(200, 0, "a3", "b3", "c3")
	version := f.Shards.Version
	p, err := f.Preview(operator.Command{Verb: operator.AddGroups, Count: 1}, f.Published)
	if err != nil || p.Refusal != "" || len(p.Groups) != 3 || f.Shards.Version != version {
		t.Fatalf("got %+v, %v", p, err)
	}
	inGiB := func(bytes uint64) uint64 { return (bytes + gib/2) / gib }
	if old, added := p.Groups[0], p.Groups[2]; inGiB(p.CopyBytes) != 3*60 || inGiB(old.StoredBytes) != 30 || inGiB(added.StoredBytes) != 60 || added.CapacityBytes != 200*gib {
		t.Errorf("got %+v", p)
	}

	drain := operator.Command{Verb: operator.DrainGroup, Group: 1}
	p, _ = f.Preview(drain, f.Published)
	if _, _, err := f.Plan(drain, f.Published); err == nil || err.Error() != p.Refusal || inGiB(p.Groups[1].StoredBytes) != 120 {
		t.Errorf("120 GiB go to disks of 100: %v, and %+v", err, p)
	}
	if _, err := f.Preview(operator.Command{Verb: operator.RotateKey}, f.Published); err == nil {
		t.Error("another kind of command is shown")
	}
}

func TestANewLeaderDoesNotSizeAGroupByItsFirstReport(t *testing.T) {
	f := newFixture(2)
	f.Since = f.Clock
	f.hearSized(900, 1, "a1")
	f.hearSized(100, 1, "a2", "b2", "c2")
	if next, _, err := f.Plan(operator.Command{Verb: operator.Balance}, f.Published); err == nil {
		t.Errorf("the plan is %+v", next)
	}
}

func TestACancelEndsAReplacementOrSaysThatItCannot(t *testing.T) {
	for _, leaverUp := range []bool{true, false} {
		f := newFixture(1)
		f.run(time.Second, "a1", "b1", "c1", "a9")
		next, why, _ := f.Plan(operator.Command{Verb: operator.ReplaceNode, Name: "a1"}, f.Published)
		f.Propose(next, why)
		f.CommitAll()
		f.Publish()
		f.Clock += 3 * time.Second
		f.hear("a9", func(r *replication.Report) { r.HoldsOwned, r.HoldsAll, r.NoRoom = false, false, true })
		if f.hearSized(1, 0, "b1", "c1"); leaverUp {
			f.hearSized(1, 0, "a1")
		}
		next, why, err := f.Plan(operator.Command{Verb: operator.CancelMoves}, f.Published)
		if leaverUp && (err != nil || next.GroupOf("a1") != 1 || len(next.Groups[0].Leavers) > 0) || !leaverUp && err == nil {
			t.Errorf("with the replaced node up %v: %+v, %s, %v", leaverUp, next, why, err)
		}
	}
}

func TestRecordsAreCountedOnceOnEveryNode(t *testing.T) {
	f := newFixture(2)
	hear := func(stored, records uint64, names ...string) {
		for _, name := range names {
			f.hear(name, func(r *replication.Report) {
				r.DiskBytes, r.Space = stored*gib, replication.Space{Capacity: 100 * gib, Room: (100 - stored) * gib, Records: records * gib}
			})
		}
	}
	hear(68, 40, "a1", "b1", "c1", "a2", "b2", "c2")
	replace := operator.Command{Verb: operator.ReplaceNode, Name: "a1"}
	for _, test := range []struct{ records, want uint64 }{{0, 68}, {40, 28}} {
		hear(test.records, test.records, "a3")
		if p, err := f.Preview(replace, f.Published); err != nil || p.Refusal != "" || p.CopyBytes != test.want*gib {
			t.Errorf("with %d GiB of records on the spare: %+v, %v", test.records, p, err)
		}
	}
	if p, err := f.Preview(operator.Command{Verb: operator.DrainGroup, Group: 1}, f.Published); err != nil || p.Refusal != "" || p.Groups[1].StoredBytes != 96*gib {
		t.Errorf("a drain gives %+v, %v", p, err)
	}
}

func TestAReplacementCountsOnNoNodeThatIsStopping(t *testing.T) {
	for _, name := range []string{"a9", "b1"} {
		f := newFixture(1)
		f.run(time.Second, "a1", "b1", "c1", "a9")
		f.hear(name, func(r *replication.Report) { r.Stopping = true })
		if _, why, err := f.Plan(operator.Command{Verb: operator.ReplaceNode, Name: "a1"}, f.Published); err == nil {
			t.Errorf("while %s is stopping, %s", name, why)
		}
	}
}

func TestADrainMustAlsoFitANodeThatIsCopyingOrRestarting(t *testing.T) {
	for name, change := range map[string]func(*replication.Report){
		"copying": func(r *replication.Report) {
			r.HoldsOwned, r.DiskBytes, r.Space = false, gib, replication.Space{Capacity: 100 * gib, Room: 99 * gib}
		},
		"restarting": func(r *replication.Report) {
			r.LeaseRequest, r.DiskBytes, r.Space = replication.RequestRelease, 60*gib, replication.Space{Capacity: 100 * gib, Room: 40 * gib}
		},
	} {
		f := newFixture(2)
		f.hearSized(500, 60, "a1", "b1", "c1", "b2", "c2")
		f.hear("a2", change)
		if _, _, err := f.Plan(operator.Command{Verb: operator.DrainGroup, Group: 1}, f.Published); err == nil || !strings.Contains(err.Error(), "node a2 would get") {
			t.Errorf("120 GiB go to a node of 100 that is %s: %v", name, err)
		}
	}
}
