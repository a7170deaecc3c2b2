package load

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var usualSearch = Search{From: 10_000, Probe: time.Second, Full: time.Minute, Precision: 0.05}

// A modelled index says how step number n goes.
type modelled func(n int, step Step) (held bool, voidBy Party)

// cliff is servers that hold any rate up to a limit, and none above it.
func cliff(limit float64) modelled {
	return func(_ int, step Step) (bool, Party) { return step.Rate <= limit, "" }
}

// finish runs a search to its end, and checks what must be true of any.
func finish(t *testing.T, s Search, m modelled) (Finding, []Step) {
	t.Helper()
	var steps []Step
	for step, more := s.Next(nil); more; step, more = s.Next(steps) {
		if len(steps) == 500 {
			t.Fatalf("the search does not end: %v", steps)
		}
		if plan := s.Plan(step); plan.Rate != step.Rate || (plan.Duration == s.Full) != step.Full || s.Near && !step.Full {
			t.Fatalf("%+v is planned as %+v", step, plan)
		}
		step.Held, step.VoidBy = m(len(steps), step)
		steps = append(steps, step)
	}
	found := Found(steps)
	if found.Rate > 0 && !slices.Contains(steps, Step{Rate: found.Rate, Full: true, Held: true}) {
		t.Fatalf("%+v never held in a valid step of full length: %v", found, steps)
	}
	voids, failuresAbove := map[Step]int{}, 0
	for _, step := range steps {
		at := Step{Rate: step.Rate, Full: step.Full}
		if voids[at]++; voids[at] > 1+MaxRepeats {
			t.Fatalf("%+v was repeated more than twice: %v", at, steps)
		}
		if step.VoidBy == "" {
			voids[at] = 0
		}
		if step.VoidBy == "" && step.Full && !step.Held && step.Rate > found.Rate && step.Rate <= found.Rate*(1+s.Precision)+1 {
			failuresAbove++
		}
	}
	if found.LimitedBy == Servers && found.Rate > 0 && failuresAbove < 2 {
		t.Fatalf("%+v blames the servers, which failed %d valid steps just above it: %v", found, failuresAbove, steps)
	}
	return found, steps
}

func isJustUnder(found Finding, limit float64) bool {
	return found.Rate <= limit && found.Rate*(1+usualSearch.Precision)+1 >= limit
}

func TestSearchFindsACliff(t *testing.T) {
	for _, near := range []bool{false, true} {
		s := usualSearch
		s.Near = near
		for limit := 120.0; limit < 2e6; limit *= 1.37 {
			if found, steps := finish(t, s, cliff(limit)); !isJustUnder(found, limit) || found.LimitedBy != Servers || found.Stalls > 0 || len(steps) > 20 {
				t.Errorf("limit %.0f: found %+v in %v", limit, found, steps)
			}
		}
	}
}

func TestSearchReportsWhatHoldsAtFullLength(t *testing.T) {
	for _, c := range []struct{ briefly, forLong float64 }{{50_000, 20_000}, {30_000, 40_000}, {50_000, 0}, {0, 0}} {
		found, _ := finish(t, usualSearch, func(_ int, step Step) (bool, Party) {
			return step.Full && step.Rate <= c.forLong || !step.Full && step.Rate <= c.briefly, ""
		})
		if !isJustUnder(found, c.forLong) || found.LimitedBy != Servers {
			t.Errorf("%+v: found %+v", c, found)
		}
	}
}

func TestOneStallRuinsNoSearch(t *testing.T) {
	for _, near := range []bool{false, true} {
		s := usualSearch
		s.Near = near
		for _, limit := range []float64{3000, 10_400, 47_000, 340_000} {
			_, calm := finish(t, s, cliff(limit))
			for stalled, hit := range calm {
				found, steps := finish(t, s, func(n int, step Step) (bool, Party) { return step.Rate <= limit && n != stalled, "" })
				if !isJustUnder(found, limit) || found.LimitedBy != Servers {
					t.Errorf("limit %.0f with a stall in step %d: found %+v in %v", limit, stalled, found, steps)
				}
				if (found.Stalls == 1) != (hit.Rate <= found.Rate) {
					t.Errorf("a stall at %.0f is not reported rightly: %+v", hit.Rate, found)
				}
			}
		}
	}
}

func TestVoidStepsChangeNoFinding(t *testing.T) {
	const limit = 47_000
	want, calm := finish(t, usualSearch, cliff(limit))
	// Every step is void twice, and then has the opposite of its true verdict.
	found, steps := finish(t, usualSearch, func(n int, step Step) (bool, Party) {
		if n%3 < 2 {
			return step.Rate > limit, Host
		}
		return step.Rate <= limit, ""
	})
	if found != want || len(steps) != 3*len(calm) {
		t.Errorf("found %+v in %d steps, and %+v in %d without void ones", found, len(steps), want, len(calm))
	}
}

func TestSearchSaysWhoseLimitItMet(t *testing.T) {
	for _, c := range []struct {
		servers, generator float64
		want               Party
	}{{100_000, 11_900, Generator}, {100_000, 0, Generator}, {30_000, 36_000, Servers}} {
		found, _ := finish(t, usualSearch, func(_ int, step Step) (bool, Party) {
			if step.Rate > c.generator {
				return step.Rate < 1.2*c.generator, Generator
			}
			return step.Rate <= c.servers, ""
		})
		if !isJustUnder(found, min(c.servers, c.generator)) || found.LimitedBy != c.want {
			t.Errorf("%+v: found %+v", c, found)
		}
	}
}

func TestSearchOnANoisyMachine(t *testing.T) {
	const limit, searches = 47_000, 500
	ruined := 0
	for seed := range uint64(searches) {
		rng := rand.New(rand.NewPCG(seed, 0))
		found, _ := finish(t, usualSearch, func(_ int, step Step) (bool, Party) {
			if rng.IntN(10) == 0 {
				return rng.IntN(2) == 0, Host
			}
			return step.Rate <= limit && rng.IntN(10) > 0, ""
		})
		if found.Rate > limit {
			t.Fatalf("seed %d: found %+v", seed, found)
		}
		if found.LimitedBy == Servers && found.Rate < 0.8*limit {
			ruined++
		}
	}
	if ruined > searches/100 {
		t.Errorf("with a stall in a tenth of the steps, %d of %d searches gave the servers under 80%% of their limit", ruined, searches)
	}
}
