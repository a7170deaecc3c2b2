package pace

import (
	"testing"
	"time"
)

func TestPagesAreSpacedByWhatLookupsSuffer(t *testing.T) {
	p, now := new(Pacer), time.Duration(0)
	// gapWith returns the gap once, for 100 pages, so many of every 1,000 lookups have been slow.
	gapWith := func(slow int) (gap time.Duration) {
		for range 100 {
			p.Answered(slow, 2*slowLookup, false)
			p.Answered(1000-slow, slowLookup, false)
			gap = p.PageWait(now)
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
	p := new(Pacer)
	restAfter := func(pieces, slow int) (rest time.Duration) {
		for range pieces {
			p.Answered(slow, 2*slowLookup, false)
			p.Answered(1000-slow, slowLookup, false)
			rest = p.MergeRest(piece)
		}
		return rest
	}
	for _, step := range []struct {
		pieces, slow int
		want         time.Duration
	}{{10, 5, 0}, {3, 20, MaxRestFactor * piece}, {100, 1000, MaxRestFactor * piece}, {25, 0, 0}} {
		if got := restAfter(step.pieces, step.slow); got != step.want {
			t.Errorf("after %d pieces with %d slow lookups in 1,000 the rest is %v, want %v", step.pieces, step.slow, got, step.want)
		}
	}
}

func TestLookupsBesideRefusalsSlowIngestionHoweverQuickTheyAre(t *testing.T) {
	p := new(Pacer)
	p.Answered(10, slowLookup, false)
	p.Answered(3, slowLookup, true)
	if lookups, slow := p.TakeCounts(); lookups != 13 || slow != 3 {
		t.Errorf("the leader would hear of %d slow lookups in %d", slow, lookups)
	}
}

func TestANodeIsIdleOnlyAWhileAfterItsLastLookup(t *testing.T) {
	p := new(Pacer)
	if !p.Idle(0) {
		t.Error("a new node counts as busy")
	}
	p.Answered(1, 0, false)
	if p.Idle(idleAfter) || p.Idle(2*idleAfter-1) || !p.Idle(2*idleAfter) {
		t.Errorf("a lookup does not count for just %v from when it is seen", idleAfter)
	}
}

func TestADegradedGroupsPagesYieldLess(t *testing.T) {
	took := func(p *Pacer) (now time.Duration) {
		for range 1000 {
			p.Answered(1, time.Second, false)
			now += p.PageWait(now)
		}
		return now
	}
	if usual, degraded := took(&Pacer{}), took(&Pacer{Degraded: true}); degraded > usual/3 || degraded < usual/5 {
		t.Fatalf("the pages take %v, against %v", degraded, usual)
	}
}

func TestExportsTakeNoTurnFromRepairsAndYieldToThem(t *testing.T) {
	p := new(Pacer)
	var exportAt, pageAt time.Duration
	run := func(from time.Duration, repairing bool) (exports, pages int) {
		for now := from; now < from+10*time.Second; now += time.Millisecond {
			if p.Answered(1, 2*slowLookup, false); now >= exportAt {
				exportAt, exports = now+p.ExportWait(now), exports+1
			}
			if repairing && now >= pageAt {
				pageAt, pages = now+p.PageWait(now), pages+1
			}
		}
		return exports, pages
	}
	least := int(10 * time.Second / maxGap)
	if exports, _ := run(0, false); exports < least {
		t.Errorf("alone, exports get %d pages", exports)
	}
	if exports, pages := run(10*time.Second, true); pages < least || exports > least/3 {
		t.Errorf("a repair gets %d pages, and exports %d", pages, exports)
	}
}
