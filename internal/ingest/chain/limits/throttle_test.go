package limits

import (
	"testing"
	"testing/synctest"
	"time"
)

// throttled runs work as fast as th lets it, up to capacity, and returns the Work a second of the last quarter of the time.
// slow says what share of 10,000 lookups a second is slow, given the time and the rate of work.
func throttled(t *testing.T, th *Throttle, length time.Duration, slow func(at time.Duration, rate float64) float64) float64 {
	const capacity, beat = 2_000_000, 250 * time.Millisecond
	began := time.Now()
	var late, recent Work
	for observed := began; time.Since(began) < length; {
		work := min(th.StepWork(), 75_000)
		if err := th.Wait(t.Context(), work, false); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Duration(work) * time.Second / capacity)
		recent += work
		if time.Since(began) > length*3/4 {
			late += work
		}
		if seconds := time.Since(observed).Seconds(); seconds >= beat.Seconds() {
			th.Observe(uint64(10_000*seconds), uint64(10_000*seconds*slow(time.Since(began), float64(recent)/seconds)))
			observed, recent = time.Now(), 0
		}
	}
	return float64(late) / (length / 4).Seconds()
}

func TestThrottleYieldsToLookupsDownToAFloor(t *testing.T) {
	slowIf := func(slow bool, share float64) float64 { return map[bool]float64{true: share}[slow] }
	for name, test := range map[string]struct {
		slow        func(at time.Duration, rate float64) float64
		least, most float64
	}{
		"healthy":     {func(time.Duration, float64) float64 { return 0.005 }, 1_900_000, 2_100_000},
		"one stall":   {func(at time.Duration, _ float64) float64 { return slowIf(at/(300*time.Millisecond) == 160, 0.1) }, 1_900_000, 2_100_000},
		"a limit":     {func(_ time.Duration, rate float64) float64 { return slowIf(rate > 600_000, 0.2) }, 300_000, 600_000},
		"always slow": {func(time.Duration, float64) float64 { return 1 }, 0.95 * MinRate, 1.05 * MinRate},
		"recovered":   {func(at time.Duration, _ float64) float64 { return slowIf(at < 20*time.Second, 1) }, 1_900_000, 2_100_000},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := throttled(t, NewThrottle(), time.Minute, test.slow); got < test.least || got > test.most {
				t.Errorf("%s: %.0f a second", name, got)
			}
		})
	}
}

func TestABurstStartsSlowlyOnlyBesideLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healthy := func(time.Duration, float64) float64 { return 0 }
		th := NewThrottle()
		throttled(t, th, 10*time.Second, healthy)
		pause := func(lookups uint64) {
			for range 40 {
				time.Sleep(250 * time.Millisecond)
				th.Observe(lookups, 0)
			}
		}
		pause(0)
		if th.Rate() != maxRate {
			t.Errorf("without lookups the limit is %d", th.Rate())
		}
		pause(1000)
		if got := throttled(t, th, time.Second, healthy); got < MinRate || got > 2*startRate {
			t.Errorf("after a pause a burst starts at %.0f a second", got)
		}
		if got := throttled(t, th, 12*time.Second, healthy); got < 1_900_000 {
			t.Errorf("a backlog still goes at %.0f a second", got)
		}
	})
}

func TestTheCatalogLimitsSteps(t *testing.T) {
	th := NewThrottle()
	unlimited := th.StepWork()
	for limit, want := range map[Work]Work{9000: 9000, 0: unlimited, 2 * unlimited: unlimited} {
		th.LimitSteps(limit)
		if got := th.StepWork(); got != want {
			t.Errorf("with a limit of %d, a step ends at %d", limit, got)
		}
	}
}
