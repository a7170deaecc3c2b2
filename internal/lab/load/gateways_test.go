package load

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestLanesGiveEveryGatewayTheSameShare(t *testing.T) {
	for _, c := range []struct{ lanes, gateways int }{{1, 32}, {14, 32}, {30, 32}, {8, 3}, {26, 50}} {
		counts := make([]int, c.gateways)
		for number := range c.lanes {
			for draw := range c.gateways {
				counts[(&Lane{Number: number, Count: c.lanes}).pick(draw, c.gateways)]++
			}
		}
		if slices.Min(counts) != slices.Max(counts) {
			t.Errorf("%+v: the gateways' shares are %v", c, counts)
		}
	}
}

func TestARoundHoldsNoLookupBack(t *testing.T) {
	for name, sending := range map[string]time.Duration{"in time": 0, "behind": 300 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			largest := 0
			r := Run(t.Context(), Plan{Rate: laneRate - 1, Duration: time.Second}, func(lane *Lane) Lookup {
				var round []func(error)
				var sent time.Time
				return func(_ time.Time, done func(error)) {
					if round = append(round, done); len(round) == 1 {
						lane.AtEndOfRound(func() {
							if time.Since(sent) > 0 {
								t.Errorf("%s: the lane slept before its round ended", name)
							}
							for _, done := range round {
								done(nil)
							}
							largest, round = max(largest, len(round)), nil
						})
					}
					time.Sleep(sending)
					sent = time.Now()
				}
			})
			if r.Total.Timely+r.Total.Slow != laneRate-1 || largest < 2 || largest > 4 {
				t.Errorf("%s: %d lookups ended, in rounds of up to %d", name, r.Total.Timely+r.Total.Slow, largest)
			}
		})
	}
}
