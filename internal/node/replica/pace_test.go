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
			v.Answered(slow, 2*slowLookup, false)
			v.Answered(1000-slow, slowLookup, false)
			gap = v.replica.pacing.pages.turn(&v.replica.pacing.times, now)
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

func TestRestsGrowWhileLookupsSufferAndHaveAFloor(t *testing.T) {
	const piece = 10 * time.Millisecond
	v := Reading{replica: new(Replica)}
	p := &v.replica.pacing
	restAfter := func(pieces, slow int) (rest time.Duration) {
		for range pieces {
			v.Answered(slow, 2*slowLookup, false)
			v.Answered(1000-slow, slowLookup, false)
			rest = p.merges.rest(&p.times, piece)
		}
		return rest
	}
	for _, step := range []struct {
		pieces, slow int
		want         time.Duration
	}{{10, 5, 0}, {3, 20, maxRestFactor * piece}, {100, 1000, maxRestFactor * piece}, {25, 0, 0}} {
		if got := restAfter(step.pieces, step.slow); got != step.want {
			t.Errorf("after %d pieces with %d slow lookups in 1,000 the rest is %v, want %v", step.pieces, step.slow, got, step.want)
		}
	}
}

func TestLookupsBesideRefusalsSlowIngestionHoweverQuickTheyAre(t *testing.T) {
	v := &Reading{replica: &Replica{}}
	v.Answered(10, slowLookup, false)
	v.Answered(3, slowLookup, true)
	if u := &v.replica.unreported; u.lookups.Load() != 13 || u.slow.Load() != 3 {
		t.Errorf("the leader would hear of %d slow lookups in %d", u.slow.Load(), u.lookups.Load())
	}
}

func TestANodeIsUnaskedOnlyAWhileAfterItsLastLookup(t *testing.T) {
	v := &Reading{replica: &Replica{}}
	p := &v.replica.pacing
	if !p.unasked(0) {
		t.Error("a new node counts as asked")
	}
	v.Answered(1, 0, false)
	if p.unasked(quietAfter) || p.unasked(2*quietAfter-1) || !p.unasked(2*quietAfter) {
		t.Errorf("a lookup does not count for just %v from when it is seen", quietAfter)
	}
}
