package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// simulate runs a plan on a simulated clock. answer gets the number of the lookup and the time.
func simulate(t *testing.T, plan Plan, answer func(n int64, at time.Duration) error) (r *Result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		start := time.Now()
		r = Run(t.Context(), plan, func(*Lane) Lookup {
			return func(_ time.Time, done func(error)) {
				go func() { done(answer(sent.Add(1), time.Since(start))) }()
			}
		})
	})
	return r
}

func TestHeld(t *testing.T) {
	every := func(k int64, err error, delay time.Duration) func(int64, time.Duration) error {
		return func(n int64, _ time.Duration) error {
			if n%k != 0 {
				return nil
			}
			time.Sleep(delay)
			return err
		}
	}
	for name, c := range map[string]struct {
		answer       func(int64, time.Duration) error
		acknowledged float64
		reason       string // empty if held
	}{
		"all just in time":   {every(1, nil, Limit-2*time.Millisecond), 0.95, ""},
		"all just too slow":  {every(1, nil, Limit), 1, "only 0.00%"},
		"few slow":           {every(125, nil, time.Second), 1, ""},
		"many slow":          {every(80, nil, time.Second), 1, "only 98.7"},
		"few refused":        {every(1000, ErrRefused, 0), 1, ""},
		"many refused":       {every(500, ErrRefused, 0), 1, "got no answer"},
		"many failed":        {every(500, errors.New("reset"), 0), 1, "reset"},
		"one wrong":          {every(30_000, fmt.Errorf("%w: revived", ErrWrong), 0), 1, "revived"},
		"ingestion lags":     {every(1, nil, 0), 0.94, "acknowledged"},
		"one window stalled": {stall(15*time.Second, 200*time.Millisecond), 1, "from second 10"},
	} {
		t.Run(name, func(t *testing.T) {
			r := simulate(t, Plan{Rate: 1000, Duration: 30 * time.Second}, c.answer)
			if r.Total.Offered != 30_000 || len(r.Seconds) != 30 || len(r.Windows) != 3 {
				t.Fatalf("%d lookups in %d seconds and %d windows", r.Total.Offered, len(r.Seconds), len(r.Windows))
			}
			err := r.Held(c.acknowledged)
			if (err == nil) != (c.reason == "") || err != nil && !strings.Contains(err.Error(), c.reason) {
				t.Errorf("Held = %v, want %q", err, c.reason)
			}
		})
	}
}

// Each of two machines holds its rate alone or does not, and only the sum says what readers as a whole got.
func TestSumJudgesAllReadersTogether(t *testing.T) {
	fast := simulate(t, Plan{Rate: 3000, Duration: 20 * time.Second}, stall(0, 0))
	slow := simulate(t, Plan{Rate: 1000, Duration: 20 * time.Second}, stall(15*time.Second, 200*time.Millisecond))
	stored := func(r *Result) (record Record) {
		data, err := json.Marshal(r.Record())
		if err := errors.Join(err, json.Unmarshal(data, &record)); err != nil {
			t.Fatal(err)
		}
		return record
	}
	if alone, err := Sum([]Record{stored(slow)}); err != nil || alone.Held(1) == nil || alone.Total != slow.Total {
		t.Errorf("a run changed by being stored: %v", err)
	}
	sum, err := Sum([]Record{stored(fast), stored(slow)})
	if err != nil {
		t.Fatal(err)
	}
	if sum.Rate != 4000 || sum.Total.Offered != 80_000 || sum.Seconds[15].Slow != slow.Total.Slow || sum.Held(1) != nil || WorstP99(sum.Seconds) < 150*time.Millisecond {
		t.Errorf("%d lookups, %d slow in second 15, worst p99 %v, held: %v", sum.Total.Offered, sum.Seconds[15].Slow, WorstP99(sum.Seconds), sum.Held(1))
	}
	later := stored(fast)
	later.Start++
	if _, err := Sum([]Record{stored(slow), later}); err == nil {
		t.Error("runs of different seconds were added up")
	}
}

func TestOnlyFailuresAreExcused(t *testing.T) {
	errs := []error{nil, ErrDisconnected, ErrRefused, ErrWrong}
	r := simulate(t, Plan{Rate: 400, Duration: time.Second, Excuse: func(error) bool { return true }},
		func(n int64, _ time.Duration) error { return errs[n%4] })
	if got := r.Total; got.Offered != 300 || got.Excused != 100 || got.Refused != 100 || got.Wrong != 100 {
		t.Errorf("%d offered, %d excused, %d refused, %d wrong", got.Offered, got.Excused, got.Refused, got.Wrong)
	}
}

// stall is a server that answers nothing for a while. A closed loop would see one slow lookup.
func stall(from, length time.Duration) func(int64, time.Duration) error {
	return func(_ int64, at time.Duration) error {
		if at >= from {
			time.Sleep(from + length - at)
		}
		return nil
	}
}

func TestStallDelaysEveryLookupScheduledInIt(t *testing.T) {
	r := simulate(t, Plan{Rate: 1000, Duration: 3 * time.Second}, stall(time.Second, 500*time.Millisecond))
	if got := r.Seconds[1].Slow; got < 459 || got > 462 {
		t.Errorf("%d slow lookups, want the 460 scheduled over %v before the stall ended", got, Limit)
	}
	if p99 := WorstP99(r.Seconds); p99 < 489*time.Millisecond || p99 > 510*time.Millisecond {
		t.Errorf("worst p99 %v, want about 490ms", p99)
	}
}

func TestGivingUp(t *testing.T) {
	plan := Plan{Rate: 1000, Duration: time.Minute, GiveUp: true}
	if r := simulate(t, plan, stall(12*time.Second, 200*time.Millisecond)); r.Held(1) == nil || r.Elapsed > 13*time.Second {
		t.Errorf("a lost run took %v: %v", r.Elapsed, r.Held(1))
	}
	if r := simulate(t, plan, stall(time.Second, 100*time.Millisecond)); r.Held(1) != nil || r.Elapsed != time.Minute {
		t.Errorf("a run that could hold took %v: %v", r.Elapsed, r.Held(1))
	}
}

// The readers' backlog would otherwise hold up the generator, and the servers' failure would be void.
func TestGivingUpWaitsForNoAnswer(t *testing.T) {
	r := simulate(t, Plan{Rate: 1000, Duration: time.Minute, GiveUp: true}, stall(12*time.Second, 5*time.Second))
	if r.Held(1) == nil || r.Elapsed > 12300*time.Millisecond {
		t.Errorf("servers that went silent after 12s were sent lookups for %v: %v", r.Elapsed, r.Held(1))
	}
}

func TestSilentServerIsCountedInFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := Run(t.Context(), Plan{Rate: 2 * maxInFlight, Duration: time.Second}, func(*Lane) Lookup {
			return func(_ time.Time, done func(error)) {
				time.AfterFunc(5*time.Second, func() { done(context.DeadlineExceeded) })
			}
		})
		if w := r.Total; w.Failed > maxInFlight || w.Failed == 0 || w.Failed+w.Unsent != 2*maxInFlight || w.Percentile(50) != Never {
			t.Errorf("offered %d, failed %d, unsent %d, p50 %v", w.Offered, w.Failed, w.Unsent, w.Percentile(50))
		}
		if r.Total.Lagging > 0 {
			t.Errorf("the generator is blamed for %d lookups", r.Total.Lagging)
		}
	})
}

func TestSlowGeneratorIsBlamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := Run(t.Context(), Plan{Rate: 10_000, Duration: 5 * time.Second}, func(*Lane) Lookup {
			return func(_ time.Time, done func(error)) { time.Sleep(time.Second / 10); done(nil) }
		})
		if err := r.Held(1); err == nil || !strings.Contains(err.Error(), "generator") || r.Total.Offered != 50_000 {
			t.Errorf("%d lookups: %v", r.Total.Offered, err)
		}
		if share := r.LaggingShare(Plan{Rate: 10_000, Duration: 5 * time.Second}); share < 0.99 {
			t.Errorf("it lagged with only %.2f of the lookups, though it skipped nearly all", share)
		}
	})
}

func TestStoppingFailsNoLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		r := Run(ctx, Plan{Rate: 1000, Duration: time.Hour}, func(*Lane) Lookup {
			return func(_ time.Time, done func(error)) { time.AfterFunc(Limit/2, func() { done(nil) }) }
		})
		if err := r.Held(1); err != nil || len(r.Seconds) != 3 || r.Total.Offered < 2499 || r.Total.Offered > 2501 {
			t.Errorf("%d lookups in %d seconds: %v", r.Total.Offered, len(r.Seconds), err)
		}
	})
}

func TestBucketsBoundLatencyFromAbove(t *testing.T) {
	for d := time.Duration(0); d < 2*time.Minute; d += d/50 + time.Microsecond {
		if end := bucketEnd(bucketOf(d)); end <= d || end > d+d/32+time.Microsecond {
			t.Fatalf("%v falls in a bucket that ends at %v", d, end)
		}
	}
}

// BenchmarkDriver reports what the driver alone costs and delays at two million lookups a second.
func BenchmarkDriver(b *testing.B) {
	for b.Loop() {
		r := Run(b.Context(), Plan{Rate: 2e6, Duration: time.Second}, func(*Lane) Lookup { return func(_ time.Time, done func(error)) { done(nil) } })
		b.ReportMetric(Milliseconds(r.Total.Percentile(99)), "p99-ms")
	}
}

func TestAPauseSendsAllThatWasDueAtItsEnd(t *testing.T) {
	var during, atEnd atomic.Int64
	r := simulate(t, Plan{Rate: 1000, Duration: 3 * time.Second, Pauses: []int{1}}, func(_ int64, at time.Duration) error {
		if at > time.Second+tick && at < 2*time.Second {
			during.Add(1)
		} else if at == 2*time.Second {
			atEnd.Add(1)
		}
		return nil
	})
	if during.Load() != 0 || atEnd.Load() < 1000 || r.KeptUp() != nil || r.Seconds[1].Percentile(99) < 980*time.Millisecond {
		t.Errorf("%d were sent in the pause and %d at its end, with a p99 of %v: %v", during.Load(), atEnd.Load(), r.Seconds[1].Percentile(99), r.KeptUp())
	}
}

func TestOnlyQuickRefusalsArePrompt(t *testing.T) {
	r := simulate(t, Plan{Rate: 100, Duration: time.Second}, func(n int64, _ time.Duration) error {
		time.Sleep(time.Duration(n%2) * promptLimit)
		return ErrRefused
	})
	if r.Total.Refused != 100 || r.Total.Prompt != 50 {
		t.Errorf("%d of %d refusals were prompt, want half", r.Total.Prompt, r.Total.Refused)
	}
}
