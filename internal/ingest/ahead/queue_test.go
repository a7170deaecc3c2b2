package ahead

import "testing"

func TestAFullQueueKeepsItsStartingPointsEvenlySpread(t *testing.T) {
	const offered = 10 * maxWaiting
	var q queue
	for range offered {
		if number := q.nextNumber(); q.admits() {
			q.put(&stretch{number: number})
			q.thin()
		}
	}
	last, widest := uint64(0), uint64(0)
	for _, s := range append(q.waiting, &stretch{number: offered}) {
		last, widest = s.number, max(widest, s.number-last)
	}
	if len(q.waiting) > maxWaiting || widest > 2*offered/maxWaiting {
		t.Errorf("%d are kept, up to %d apart", len(q.waiting), widest)
	}
}

func TestOneChainLeavesMemoryForTheNext(t *testing.T) {
	shared := Memory{Limit: 128 << 20}
	for chain := range 8 {
		a := allowance{shared: &shared}
		for a.shareLeft() > 0 {
			a.add(2000)
		}
		if a.held == 0 || a.held > chainMemory+2000 || shared.Used() > shared.Limit {
			t.Fatalf("chain %d holds %d bytes, and all hold %d", chain, a.held, shared.Used())
		}
	}
}
