package socket

import "time"

const (
	// restLength is how far apart the rounds of a loop that rests begin.
	restLength = time.Millisecond
	// A period is so many rests long.
	periodRests = 32
	// A rest must gather leastGathered events on average, from at most one in leastIdle of the connections in use.
	leastGathered, leastIdle = 2, 4
)

// A pace decides whether a Poller rests between rounds, so that requests share a wake-up and all that a round sends.
// That delays each by half a rest. A few clients that await each answer would be held to one request in each
// rest while the server idles, so it takes many more connections in use than requests in a rest.
type pace struct {
	// The period with this number began at since, and has had so many events from so many connections.
	period              uint32
	since               time.Time
	events, connections int
	resting             bool
	// prompt rules rests out.
	prompt bool
}

// rests goes by the last whole period.
func (p *pace) rests(now time.Time) bool {
	if restLength == 0 || p.prompt {
		return false
	}
	if rests := int(now.Sub(p.since) / restLength); rests >= periodRests {
		gathered := p.events / rests
		*p = pace{period: p.period + 1, since: now, resting: gathered >= leastGathered && p.connections >= leastIdle*gathered}
	}
	return p.resting
}

// count takes an event, and the number of the period in which its connection last had one.
func (p *pace) count(period *uint32) {
	if p.events++; *period != p.period {
		*period = p.period
		p.connections++
	}
}
