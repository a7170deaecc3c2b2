package socket

import "time"

const (
	// The rounds of a loop that rests begin shortRound apart, or up to longRound if it is short of CPU.
	shortRound, longRound = time.Millisecond, 4 * time.Millisecond
	// A period is so many rounds long.
	periodRounds = 32
	// Resting takes leastGathered events in each shortRound. A round's must be from at most one in leastIdle of the connections in use.
	leastGathered, leastIdle = 2, 4
)

// A pace decides whether a Poller rests between rounds, so that requests share a wake-up and all that a round sends.
// That delays each by half a round. A few clients that await each answer would be held to one request in each
// round while the server idles, so it takes many more connections in use than requests in a round.
type pace struct {
	// length is how far apart rounds begin, or 0 if there are no rests. It passes shortRound only up to longest.
	length, longest time.Duration
	// The period with this number began at since. It has had so many events from so many connections, and so much rest.
	period              uint32
	since               time.Time
	events, connections int
	rested              time.Duration
}

// roundLength goes by the last whole period.
func (p *pace) roundLength(now time.Time) time.Duration {
	if elapsed := now.Sub(p.since); elapsed >= periodRounds*max(p.length, shortRound) {
		*p = pace{length: p.nextLength(elapsed), longest: p.longest, period: p.period + 1, since: now}
	}
	return p.length
}

// nextLength doubles the rounds of a loop that works, or waits for a core, more than it rests.
func (p *pace) nextLength(elapsed time.Duration) time.Duration {
	gathered := func(length time.Duration) int { return p.events / int(elapsed/max(length, shortRound)) }
	switch {
	case gathered(shortRound) < leastGathered:
		return 0
	case p.connections < leastIdle*gathered(p.length):
		return (p.length / 2).Truncate(shortRound)
	case p.rested < elapsed/2:
		return max(min(2*p.length, p.longest), shortRound)
	case p.rested > elapsed/3*2:
		return max(p.length/2, shortRound)
	}
	return max(p.length, shortRound)
}

// count takes an event, and the number of the period in which its connection last had one.
func (p *pace) count(period *uint32) {
	if p.events++; *period != p.period {
		*period = p.period
		p.connections++
	}
}
