package health

import (
	"testing"
	"time"
)

func TestGrowthFollowsTheLastDaysAndLeavesOutMoves(t *testing.T) {
	var g Growth
	var now time.Duration
	stored := uint64(1000)
	// run returns the growth an hour that is reported after so many hours.
	run := func(hours int, perHour uint64, slots int) (rate uint64) {
		for range hours {
			now, stored = now+time.Hour, stored+perHour
			if gained, in := g.Observe(stored, slots, now); in > 0 {
				rate = gained / uint64(in/time.Hour)
			}
		}
		return rate
	}
	if first, later := run(1, 10, 5), run(100, 10, 5); first != 0 || later != 10 {
		t.Errorf("the rate is %d at first, and then %d", first, later)
	}
	if rate := run(48, 70, 5); rate != 70 {
		t.Errorf("two days after a change, the rate is %d", rate)
	}
	if copying, after := run(3, 5000, 0), run(3, 20, 10); copying != 0 || after != 20 {
		t.Errorf("the rate is %d while slots are copied, and %d after", copying, after)
	}
	run(1, 0, 2)
	stored /= 5 // Merges free what has moved away.
	if rate := run(40, 40, 2); rate != 39 {
		t.Errorf("after slots have left, the rate is %d", rate)
	}
}
