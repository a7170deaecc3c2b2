package workers

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func at(name, url string) control.Joining {
	w := named(name)
	w.URL = url
	return w
}

func TestANewWorkerEndsTheWatchOnNoOtherURLThatMayHang(t *testing.T) {
	for name, test := range map[string]struct {
		url      string
		harmless map[string]string
		watched  []string
	}{
		"at the second's URL":               {"b", nil, []string{"first"}},
		"at the first's URL":                {"a", nil, []string{"second"}},
		"at a new URL":                      {"c", nil, []string{"second", "first"}},
		"at a new URL, once the old refuse": {"c", map[string]string{"first": "a", "second": "b"}, []string{"second"}},
	} {
		f, witness := newFixture(), at("witness", "w")
		f.after(at("first", "a"), at("second", "b"), witness)
		witness.Harmless = test.harmless
		if down := f.after(witness, at("new", test.url)).WorkersDown; len(down) != 1 || !slices.Equal(f.absent(), test.watched) {
			t.Errorf("%s: %v are down, and %v are watched", name, down, f.absent())
		}
	}
}

func TestARunningWorkersURLStopsReadersOnceItBeginsToHang(t *testing.T) {
	f, w, one, other := newFixture(), at("w", "url"), named("one"), named("other")
	finds := func(witness *control.Joining, hangs bool) {
		if witness.Reached, witness.Unreached = map[string]string{"w": w.URL}, nil; hangs {
			witness.Reached, witness.Unreached = nil, []string{"w"}
		}
	}
	want := func(when string, described bool) {
		t.Helper()
		if hung := f.after(w, one, other).WorkerURLsHung; f.DescribeProviders() != described || (len(hung) == 0) != described {
			t.Errorf("%s, providers are described: %t, and status names %v", when, f.DescribeProviders(), hung)
		}
	}
	finds(&one, true)
	want("while it has never been reached", true)
	finds(&other, false)
	want("while another reaches it", true)
	finds(&other, true)
	want("while none does", false)
	f.Roster, other = NewRoster(f.Leader, f.state), named("other")
	want("after restarts", false)
	if err := f.Forget("w"); err != nil {
		t.Fatal(err)
	}
	want("once it is forgotten", true)
	if !slices.Contains(f.state.expected, "w") {
		t.Error("a running worker is no longer expected")
	}
	finds(&other, false)
	want("once it is reached again", true)
	w.URL = "moved"
	finds(&other, true)
	want("at a URL that has never been reached", true)
}

func TestALoneAccuserIsNotBelievedIfTheAccusedReachesItself(t *testing.T) {
	f, w, cutOff := newFixture(), at("w", "url"), named("cut off")
	w.Reached, cutOff.Reached = map[string]string{"w": "url"}, map[string]string{"w": "url"}
	f.after(w, cutOff)
	cutOff.Reached, cutOff.Unreached = nil, []string{"w"}
	if hung := f.after(w, cutOff).WorkerURLsHung; len(hung) > 0 || !f.DescribeProviders() {
		t.Errorf("readers are refused, and status names %v", hung)
	}
}

func TestReadersWaitUntilAURLIsTriedAgainAfterItsWorkerEndsOrStarts(t *testing.T) {
	for _, next := range [][]control.Joining{nil, {at("w", "url")}, {at("renamed", "url")}} {
		f, witness := newFixture(), named("witness")
		witness.Reached = map[string]string{"w": "url"}
		f.after(at("w", "url"), witness)
		if f.after(append(next, named("witness"))...); f.DescribeProviders() {
			t.Errorf("with %v, an untried URL counts as sound", next)
		}
		witness.Harmless, witness.Reached["renamed"] = witness.Reached, "url"
		if f.after(append(next, witness)...); !f.DescribeProviders() {
			t.Errorf("with %v, readers still wait once it is tried", next)
		}
	}
}

func TestAURLThatAnswersOnlySmallRequestsStopsReadersWhoeverSaysSo(t *testing.T) {
	f, w, other := newFixture(), at("w", "url"), named("other")
	w.Reached, other.Unreached, other.Stalled = map[string]string{"w": "url"}, []string{"w"}, []string{"w"}
	if hung := f.after(w, other).WorkerURLsHung; !slices.Equal(hung, []string{"w"}) || f.DescribeProviders() {
		t.Errorf("readers are let through, and status names %v", hung)
	}
	if f.Forget("w") == nil {
		t.Error("it can be forgotten, which would change nothing")
	}
	third := named("third")
	third.Reached = w.Reached
	if hung := f.after(w, other, third).WorkerURLsHung; len(hung) > 0 {
		t.Errorf("status names %v, although another reaches it", hung)
	}
}

func TestAWorkerWhoseStepsAreLostIsStillTriedAndDescribesNoProvider(t *testing.T) {
	f, w, other := newFixture(), at("w", "url"), named("other")
	w.StepsLost, other.Reached = true, map[string]string{"w": "url"}
	f.after(w, other)
	var roster control.Roster
	if f.FillRoster(&roster, other, auth.Ingest); roster.Stuck["w"] != "url" || !f.DescribeProviders() {
		t.Errorf("the roster has %v as stuck, and providers are described: %t", roster.Stuck, f.DescribeProviders())
	}
	other.Stopping = true
	if f.after(w, other); f.DescribeProviders() {
		t.Error("readers are sent on to a worker that declines and one that stops")
	}
}
