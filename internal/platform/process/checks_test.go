package process

import (
	"net/netip"
	"testing"
	"time"
)

func TestAStopWaitsForAsLongAsBalancersNeed(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	every := func(period, from, to time.Duration) (times []time.Duration) {
		for at := from; at < to; at += period {
			times = append(times, at)
		}
		return times
	}
	// The stop comes at 0. Checks before it pass.
	for name, test := range map[string]struct {
		checks []time.Duration
		want   time.Duration
	}{
		"nobody":                     {nil, 0},
		"a wait for the start":       {[]time.Duration{-10 * ms}, 0},
		"a few checks long ago":      {every(s, -30*s, -20*s), 0},
		"a balancer":                 {every(2*s, -20*s, 20*s), 7 * s},
		"one that hurries when down": {append(every(2*s, -20*s, 0), every(50*ms, 0, 20*s)...), 7 * s},
		"one that gives up at once":  {every(2*s, -20*s, s), 7 * s},
		"two at one address":         {[]time.Duration{-6100 * ms, -6 * s, -4100 * ms, -4 * s, -2100 * ms, -2 * s, -100 * ms, 0}, 6700 * ms},
		"one that has just gone":     {every(s, -10*s, 0), s},
	} {
		var c Checks
		stop, waited := time.Unix(1000, 0), time.Duration(0)
		for checks := test.checks; ; waited += 10 * ms {
			for ; len(checks) > 0 && checks[0] <= waited; checks = checks[1:] {
				c.note(netip.IPv6Loopback(), checks[0] < 0, stop.Add(checks[0]))
			}
			if !c.unaware(stop, stop.Add(waited)) {
				break
			}
		}
		if waited != test.want {
			t.Errorf("%s: it waits %v, want %v", name, waited, test.want)
		}
	}
}

func TestACrowdOfCheckersIsBoundedAndHidesNoBalancer(t *testing.T) {
	var c Checks
	now := time.Unix(1000, 0)
	for i := range 2 * maxCheckers {
		c.note(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), true, now)
	}
	if len(c.checkers) > maxCheckers || !c.unaware(now, now.Add(MaxStopDelay)) {
		t.Errorf("it remembers %d, or does not wait for the others", len(c.checkers))
	}
}
