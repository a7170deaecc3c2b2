package route

import (
	"testing"
	"time"
)

// sample makes lookups of all slots, 2 ms apart, and returns how many took over 40 ms and the share of queries that each peer got.
func (r *rig) sample(lookups int) (late int, shares []float64) {
	before, all := r.queries(), []*asked{}
	for i := range lookups {
		all = append(all, r.ask(i*67%(1<<16)))
		r.wait(2 * ms)
	}
	r.wait(300 * ms)
	for _, l := range all {
		if l.by == nil || l.took > 40*ms {
			late++
		}
	}
	for i, count := range r.queries() {
		shares = append(shares, float64(count-before[i])/float64(lookups))
	}
	return late, shares
}

func TestDistantReplicasAreLeftUntilTheyAreNearAgain(t *testing.T) {
	r := newRig(t, 1)
	r.sample(500)
	r.peers[0].delay, r.peers[2].delay = 80*ms, 150*ms
	r.sample(1500)
	if late, shares := r.sample(5000); late > 0 || shares[0]+shares[2] > 0.01 {
		t.Errorf("beside distant replicas, %d lookups were late, and the shares were %v", late, shares)
	}
	r.peers[0].delay, r.peers[2].delay = ms, ms
	r.sample(1000)
	if _, shares := r.sample(1000); min(shares[0], shares[1], shares[2]) < 0.3 {
		t.Errorf("once all were near, the shares were %v", shares)
	}
}

func TestLookupsStayInTheirZoneOnlyWhileItIsWell(t *testing.T) {
	r := newRig(t, 1)
	table := *r.Table()
	table.PreferZone(func(t *Target[int]) bool { return t == r.peers[1].Target })
	r.SetTable(&table)
	for _, test := range []struct {
		delay       time.Duration
		least, most float64
	}{{ms, 1, 1}, {4 * ms, 1, 1}, {100 * ms, 0, 0.05}, {ms, 1, 1}} {
		r.peers[1].delay = test.delay
		r.sample(1500)
		if late, shares := r.sample(1000); late > 0 || shares[1] < test.least || shares[1] > test.most {
			t.Errorf("with a delay of %v in the zone, %d lookups were late, and the shares were %v", test.delay, late, shares)
		}
	}
}

func TestABusyMomentSendsNoLookupToAnotherRegionButAStallDoes(t *testing.T) {
	r := newRig(t, 1)
	r.peers[0].delay, r.peers[2].delay = 120*ms, 150*ms
	r.sample(1500)
	r.peers[1].delay = 90 * ms
	if _, shares := r.sample(150); shares[0]+shares[2] > 0.02 {
		t.Errorf("while the near replica was still the quickest, the shares were %v", shares)
	}
	r.peers[1].delay = time.Minute
	if _, shares := r.sample(1000); shares[0]+shares[2] < 0.9 {
		t.Errorf("once it had stalled, the shares were %v", shares)
	}
}
