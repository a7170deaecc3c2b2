package distance

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/distance/distancepb"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const ms = time.Millisecond

func TestOnlySteadyDistancesMoveTheLead(t *testing.T) {
	steady := func(d time.Duration) []time.Duration { return slices.Repeat([]time.Duration{d}, samples) }
	for name, test := range map[string]struct {
		toB, toC []time.Duration // 0 is no reply
		offerOfB time.Duration
		better   loop.Addr
		far      bool
	}{
		"one data centre":     {steady(2 * ms), steady(9 * ms), ms, "", false},
		"a busy machine":      {slices.Insert(steady(80*ms), samples-40, ms), slices.Insert(steady(90*ms), 0, ms), ms, "", false},
		"b is central":        {steady(120 * ms), steady(150 * ms), 200 * ms, "b", true},
		"b is barely better":  {steady(120 * ms), steady(150 * ms), 260 * ms, "", true},
		"b does not offer":    {steady(120 * ms), steady(150 * ms), 0, "", true},
		"c is not responding": {steady(120 * ms), steady(0), 100 * ms, "", true},
	} {
		var now time.Duration
		m := New("a", func() time.Duration { return now }, func(loop.Addr, *distancepb.Ping) {})
		reply := func(from string, roundTrip, cost time.Duration) {
			if roundTrip > 0 {
				m.Receive(&distancepb.Ping{From: []byte(from), Sent: int64(now - roundTrip), Reply: true, Cost: int64(cost)}, false)
			}
		}
		for i := range 2 * samples {
			now += pingPeriod
			m.Tick([]loop.Addr{"a", "b", "c"})
			reply("b", test.toB[i%samples], test.offerOfB)
			reply("c", test.toC[i%samples], 0)
			if i == samples+1 && m.BetterLeader() != "" {
				t.Errorf("%s: a new offer is taken at once", name)
			}
		}
		if m.BetterLeader() != test.better || m.MajorityIsFar() != test.far {
			t.Errorf("%s: the better leader is %q, and a far majority is %v", name, m.BetterLeader(), m.MajorityIsFar())
		}
	}
}
