package socket

import "time"

const (
	// restLength is how far apart the rounds of a loop that rests begin, unless it is short of CPU.
	restLength = time.Millisecond
	// That is doubled up to mostDoublings times. Rounds of 6 ms saved no more than those of 4: see journal/rounds-by-load.md.
	mostDoublings = 2
	// Rounds get longer while the loop sleeps for under leastAsleep of its time, and shorter while it sleeps for over mostAsleep.
	leastAsleep, mostAsleep = 1. / 3, 3. / 5
	// A period is so many rounds long.
	periodRests = 32
	// A rest must gather leastGathered events on average, from at most one in leastIdle of the connections in use.
	leastGathered, leastIdle = 2, 4
)

// Rests says when a Poller rests. The zero value suits most servers.
type Rests struct {
	// Never rules rests out.
	Never bool
	// Patient allows them however few the clients are, for a server that holds its requests back anyway.
	Patient bool
}

// A pace decides whether a Poller rests between rounds, so that requests share a wake-up and all that a round sends.
// That delays each by half a rest. A few clients that await each answer would be held to one request in each
// rest while the server idles, so it takes many more connections in use than requests in a rest.
//
// With short rounds, a loop spends all its spare time on small batches, and so takes a core that it shares from those who need it more.
// So a process with one core makes its rounds longer until it has time to sleep. One with more wakes another loop instead.
type pace struct {
	Rests
	oneCore bool
	// The period with this number began at since, and has had so many events from so many connections.
	period              uint32
	since               time.Time
	events, connections int
	// asleep is how much of the period the loop has chosen to sleep. A wait for the core is no part of that.
	asleep    time.Duration
	resting   bool
	doublings int
}

// length returns how far apart rounds begin while the loop rests.
func (p *pace) length() time.Duration { return restLength << p.doublings }

// rests goes by the last whole period.
func (p *pace) rests(now time.Time) bool {
	if restLength == 0 || p.Never {
		return false
	}
	if elapsed := now.Sub(p.since); elapsed >= periodRests*p.length() {
		gathered := p.events / int(elapsed/restLength)
		resting := gathered >= leastGathered && (p.Patient || p.connections >= leastIdle*gathered)
		doublings := 0
		if resting && p.resting && p.oneCore && !p.Patient { // a patient server's clients have no time left to spend
			doublings = p.nextDoublings(gathered, float64(p.asleep)/float64(elapsed))
		}
		*p = pace{Rests: p.Rests, oneCore: p.oneCore, period: p.period + 1, since: now, resting: resting, doublings: doublings}
	}
	return p.resting
}

// nextDoublings takes the events in a restLength, and the share of the period for which the loop slept.
func (p *pace) nextDoublings(gathered int, asleep float64) int {
	doublings := p.doublings
	if asleep < leastAsleep {
		doublings = min(doublings+1, mostDoublings)
	} else if asleep > mostAsleep {
		doublings = max(doublings-1, 0)
	}
	for p.connections < leastIdle*gathered<<doublings {
		doublings--
	}
	return doublings
}

// count takes an event, and the number of the period in which its connection last had one.
func (p *pace) count(period *uint32) {
	if p.events++; *period != p.period {
		*period = p.period
		p.connections++
	}
}
