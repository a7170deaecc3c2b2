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
type pace struct {
	Rests
	// The period with this number began at since, and has had so many events from so many connections.
	period              uint32
	since               time.Time
	events, connections int
	resting             bool
}

// rests goes by the last whole period.
func (p *pace) rests(now time.Time) bool {
	if restLength == 0 || p.Never {
		return false
	}
	if rests := int(now.Sub(p.since) / restLength); rests >= periodRests {
		gathered := p.events / rests
		resting := gathered >= leastGathered && (p.Patient || p.connections >= leastIdle*gathered)
		*p = pace{Rests: p.Rests, period: p.period + 1, since: now, resting: resting}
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
