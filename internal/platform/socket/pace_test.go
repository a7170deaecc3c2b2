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

func TestRoundsGetLongerOnlyWhileOneCoreIsShortOfTime(t *testing.T) {
	// run plays a second in which each round takes some time whatever it holds, and 20 µs for each request.
	run := func(p *pace, now time.Time, perSecond int, askers []uint32, eachRound time.Duration) time.Time {
		asker := 0
		for end, took := now.Add(time.Second), restLength; now.Before(end); now = now.Add(took) {
			p.rests(now)
			requests := int(took.Seconds() * float64(perSecond))
			for range requests {
				p.count(&askers[asker%len(askers)])
				asker++
			}
			work := eachRound + time.Duration(requests)*20*time.Microsecond
			took = max(work, p.length())
			p.asleep += took - work
		}
		return now
	}
	for _, c := range []struct {
		name              string
		pace              pace
		perSecond, askers int
		want              time.Duration
	}{
		{"with time to spare", pace{oneCore: true}, 10_000, 5000, time.Millisecond},
		{"busy", pace{oneCore: true}, 22_000, 5000, 2 * time.Millisecond},
		{"busier", pace{oneCore: true}, 30_000, 5000, 4 * time.Millisecond},
		{"overloaded", pace{oneCore: true}, 49_000, 5000, 4 * time.Millisecond},
		{"callers that await each answer, whom the longest would hold back", pace{oneCore: true}, 30_000, 300, 2 * time.Millisecond},
		{"several cores", pace{}, 30_000, 5000, time.Millisecond},
		{"patient", pace{Rests: Rests{Patient: true}, oneCore: true}, 30_000, 5000, time.Millisecond},
	} {
		const eachRound = 300 * time.Microsecond
		askers := make([]uint32, c.askers)
		now := run(&c.pace, time.Now(), c.perSecond, askers, eachRound)
		if got := c.pace.length(); got != c.want {
			t.Errorf("%s: rounds are %v apart, want %v", c.name, got, c.want)
		}
		if run(&c.pace, now, 4000, askers, eachRound); c.pace.length() != restLength {
			t.Errorf("%s: rounds are still %v apart after the load has fallen", c.name, c.pace.length())
		}
	}
}
