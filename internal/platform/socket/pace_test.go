package socket

import (
	"testing"
	"time"
)

func TestAPollerRestsOnlyWhereThatGathersRequestsAndThrottlesNobody(t *testing.T) {
	for _, c := range []struct {
		name              string
		perSecond, askers int
		rests             bool
	}{
		{"thousands of apps", 20_000, 5000, true},
		{"gateways", 6000, 32, true},
		{"too few to share a round", 1000, 5000, false},
		{"one caller that awaits each answer", 20_000, 1, false},
		{"sixteen of those, once rests have slowed them", 16_000, 16, false},
		{"the same through a front that rests too", 8000, 16, false},
	} {
		var p pace
		now, periods := time.Now(), make([]uint32, c.askers)
		for i := range c.perSecond {
			now = now.Add(time.Second / time.Duration(c.perSecond))
			if rests := p.rests(now); i > c.perSecond/10 && rests != c.rests {
				t.Fatalf("%s: rests is %t", c.name, rests)
			}
			p.count(&periods[i%c.askers])
		}
		if p.rests(now.Add(time.Second)) {
			t.Errorf("%s: it still rests after they have left", c.name)
		}
	}
}

func TestAPatientPollerRestsForAFewBusyClients(t *testing.T) {
	for perSecond, want := range map[int]bool{1000: false, 20_000: true} {
		p, now, period := pace{Rests: Rests{Patient: true}}, time.Now(), uint32(0)
		for range perSecond {
			now = now.Add(time.Second / time.Duration(perSecond))
			p.rests(now)
			p.count(&period)
		}
		if p.rests(now) != want {
			t.Errorf("at %d a second, rests is %t", perSecond, !want)
		}
	}
}
