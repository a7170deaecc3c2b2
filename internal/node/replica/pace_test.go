package replica

import (
	"testing"
	"time"
)

func TestPagesAreSpacedByWhatLookupsSuffer(t *testing.T) {
	v, now := Reading{replica: new(Replica)}, time.Duration(0)
	// gapWith returns the gap once, for 100 pages, so many of every 1,000 lookups have been slow.
	gapWith := func(slow int) (gap time.Duration) {
		for range 100 {
			v.Answered(slow, 2*slowLookup)
			v.Answered(1000-slow, slowLookup)
			gap = v.replica.pacer.turn(now)
			now += gap
		}
		return gap
	}
	for _, step := range []struct {
		slow int
		want time.Duration
	}{{0, minGap}, {20, maxGap}, {1000, maxGap}, {5, minGap}} {
		if got := gapWith(step.slow); got != step.want {
			t.Errorf("with %d slow lookups in 1,000 the gap is %v, want %v", step.slow, got, step.want)
		}
	}
}
