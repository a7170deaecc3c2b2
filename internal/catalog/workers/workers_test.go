package workers

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

type fixture struct {
	*logtest.Log
	*Roster
}

func newFixture() fixture {
	log, state := logtest.New(1, Readers), &State{}
	log.OnCommit = state.Commit
	return fixture{log, NewRoster(log.Leader, state)}
}

// after lets all workers fall silent, has some join, and returns the status.
func (f fixture) after(joining ...control.Joining) (status control.Status) {
	f.Clock += Timeout
	for _, worker := range joining {
		f.Join(worker, 0)
	}
	f.Tick()
	f.CommitAll()
	f.FillStatus(&status, func(name, _, _ string) { status.Clashes = append(status.Clashes, name) })
	return status
}

func named(name string) control.Joining {
	return control.Joining{Worker: control.Worker{Name: name, Mesh: loop.Addr(name)}}
}

func TestASilentWorkerIsMissedUntilItIsReplacedOrForgotten(t *testing.T) {
	stopping := named("w")
	stopping.Stopping = true
	for name, end := range map[string]func(fixture) control.Status{
		"replaced":                func(f fixture) control.Status { return f.after(named("v")) },
		"replaced while it stops": func(f fixture) control.Status { f.after(stopping, named("v")); return f.after(named("v")) },
		"forgotten":               func(f fixture) control.Status { _ = f.Forget("w"); return f.after() },
	} {
		f := newFixture()
		if f.after(named("w")); f.Forget("w") == nil || !slices.Equal(f.after().WorkersDown, []string{"w"}) {
			t.Fatal("a running worker can be forgotten, or a silent one is not missed")
		}
		if down := end(f).WorkersDown; len(down) > 0 {
			t.Errorf("%s: %v are down", name, down)
		}
	}
}

func TestAStoppedWorkerIsMissedByTheNextLeaderToo(t *testing.T) {
	f, stopping := newFixture(), named("w")
	stopping.Stopping = true
	f.after(named("w"), named("other"))
	f.after(stopping, named("other"))
	f.Roster = NewRoster(f.Leader, f.state)
	if down := f.after(named("other")).WorkersDown; !slices.Equal(down, []string{"w"}) {
		t.Errorf("%v are down", down)
	}
}

func TestAWorkerWhoseStepsAreLostGetsNoChainsUnlessAllAreSo(t *testing.T) {
	stuck := named("stuck")
	stuck.StepsLost = true
	for want, joining := range map[string][]control.Joining{"stuck": {stuck}, "w": {stuck, named("w")}} {
		f := newFixture()
		f.after(joining...)
		var roster control.Roster
		if f.FillRoster(&roster, stuck, auth.Ingest); len(roster.Workers) != 1 || roster.Workers[0].Name != want {
			t.Errorf("the roster has %v, want %s", roster.Workers, want)
		}
	}
}

func TestTwoWorkersOfOneNameClash(t *testing.T) {
	twin := named("w")
	twin.Mesh = "elsewhere"
	if clashes := newFixture().after(named("w"), twin).Clashes; !slices.Equal(clashes, []string{"w"}) {
		t.Fatalf("the clashes are %v", clashes)
	}
}

func TestAClosedIndexAwaitsEveryExpectedWorkersNotes(t *testing.T) {
	f := newFixture()
	f.after(named("old"))
	f.Closed = true
	awaited := func(joining ...control.Joining) []string {
		var roster control.Roster
		f.after(joining...)
		f.FillRoster(&roster, control.Joining{}, auth.Admin)
		return roster.IngestedUnknown
	}
	old, added := named("old"), named("added")
	added.Recalled = uint64(logtest.Cluster)
	if without, recalling := awaited(added), awaited(added, old); !slices.Equal(without, []string{"old"}) || !slices.Equal(recalling, without) {
		t.Fatalf("it awaits %v without the old worker, and %v while that one tells of its chains", without, recalling)
	}
	old.Recalled = added.Recalled
	if left := awaited(added, old); len(left) > 0 {
		t.Fatalf("it still awaits %v", left)
	}
}

func TestAWorkerThatHangsStopsReadersUntilItReturnsOrIsForgotten(t *testing.T) {
	f, witness := newFixture(), named("witness")
	want := func(when string, described bool, joining ...control.Joining) {
		t.Helper()
		if f.after(joining...); f.DescribeProviders() != described {
			t.Errorf("%s, providers are described: %v", when, !described)
		}
	}
	want("at first", true, witness, named("w"))
	want("while it refuses connections", true, witness)
	witness.Hanging = []string{"w"}
	want("while it hangs", false, witness)
	want("once it is back", true, witness, named("w"))
	want("while it hangs again", false, witness)
	if err := f.Forget("w"); err != nil {
		t.Fatal(err)
	}
	want("once it is forgotten", true, witness)
}

func TestARestartedWorkerReplacesNoOther(t *testing.T) {
	f, stopping := newFixture(), named("restarted")
	stopping.Stopping = true
	f.after(named("hung"), named("restarted"))
	f.after(stopping)
	if down := f.after(named("restarted")).WorkersDown; !slices.Equal(down, []string{"hung"}) {
		t.Errorf("%v are down", down)
	}
}

func TestAnAbsentWorkersURLIsWatchedAfterEveryProcessHasRestarted(t *testing.T) {
	for _, orderly := range []bool{false, true} {
		f, gone, witness := newFixture(), named("gone"), named("witness")
		gone.URL = "http://gone.example"
		f.after(gone, witness)
		gone.Stopping = orderly
		f.after(gone, witness)
		f.Roster = NewRoster(f.Leader, f.state)

		witness.Probing = true
		f.after(witness)
		var roster control.Roster
		if f.FillRoster(&roster, witness, auth.Ingest); roster.Absent["gone"] != gone.URL || f.DescribeProviders() {
			t.Errorf("orderly %t: the witness is to try %v, and readers are sent on before it has: %t", orderly, roster.Absent, f.DescribeProviders())
		}
		witness.Probing, witness.Hanging = false, []string{"gone"}
		if hung := f.after(witness).WorkerURLsHung; !slices.Equal(hung, witness.Hanging) || f.DescribeProviders() {
			t.Errorf("orderly %t: status names %v, and readers are sent on: %t", orderly, hung, f.DescribeProviders())
		}
		err := f.Forget("gone")
		if f.after(witness); err != nil || !f.DescribeProviders() {
			t.Errorf("orderly %t: forgetting it does not help: %v", orderly, err)
		}
	}
}

func TestAListWithoutURLsIsStillRead(t *testing.T) {
	r := codec.NewReader([]byte("\x02\x01a\x01b")) // as release 949f21bb wrote it
	if l := readWorkerList(r); r.Close() != nil || !slices.Equal(l.all(), []string{"a", "b"}) {
		t.Errorf("got %v, %v", l, r.Err())
	}
}

func TestAWorkerThatHoldsTheVersionGivesWayOnlyAtItsOwnURL(t *testing.T) {
	at := func(name, url string) control.Joining {
		return control.Joining{Worker: control.Worker{Name: name, URL: url}}
	}
	for url, want := range map[string][]string{"old": nil, "other": {"w"}} {
		f := newFixture()
		f.HoldsVersion = func(p control.Process) bool { return p == control.Process{Role: control.WorkerRole, Name: "w"} }
		f.after(at("w", "old"))
		if down := f.after(at("v", url)).WorkersDown; !slices.Equal(down, want) {
			t.Errorf("with a new one at the %s URL, %v are down", url, down)
		}
	}
}
