package raftlog

import "time"

// A member that is slower than the log grows would fall off its end, copy the table, and do so again, while the catalog has no
// member to spare. So once a steady member is far behind, the leader takes bulk data only as fast as that member does.

// A steady member has all of the log, or takes a quarter of a segment, in every steadyWithin. That bounds how far it can slow the others.
const steadyWithin = 10 * time.Second

// A pace is what a leader knows of a member's speed.
type pace struct {
	// mark is what it had at markedAt, which is an age of the leader's, or 0. seen is what it had at the last tick.
	mark, seen uint64
	markedAt   time.Duration
	// mostLag is how many bytes it may lack before the leader waits, or 0 unless it is steady.
	mostLag int64
	// slowedAt is the leader's age when it last lacked more.
	slowedAt time.Duration
}

// mostSlack is how large the log may grow for a member that follows it.
func (m *Member) mostSlack() int64 { return max(m.cfg.Slack, slackSegments*m.cfg.SegmentSize) }

func (m *Member) tickPaces() {
	for p := range m.followers() {
		if !m.leading() || m.progress(p).Match < max(m.log.base.index, 1) {
			p.pace = pace{}
			continue
		}
		match := m.progress(p).Match
		lag := m.log.bytesSince(match)
		if p.mark == 0 {
			p.mark, p.seen = match, match
		}
		if lag == 0 || m.log.bytesSince(p.mark)-lag >= m.cfg.SegmentSize/4 {
			p.mark, p.markedAt = match, m.age()
		}
		switch {
		case p.markedAt == 0 || m.age()-p.markedAt > steadyWithin || !m.responsive(p) || p.answer == nil || !p.answer.writing:
			p.mostLag = 0
		case p.mostLag == 0:
			p.mostLag = max(lag, m.mostSlack()/2)
		default:
			// One that starts further behind, as after a copy, gets half of its speed to catch up with.
			p.mostLag = max(p.mostLag-(m.log.bytesSince(p.seen)-lag)/2, m.mostSlack()/2)
		}
		if p.seen = match; m.overrun(p) > 0 {
			p.slowedAt = m.age()
		}
	}
}

func (m *Member) overrun(p *peer) int64 {
	if p.mostLag == 0 {
		return 0
	}
	return m.log.bytesSince(p.seen) - p.mostLag
}

// Overrun returns by how many bytes a steady member is too far behind. A leader should propose no bulk data until it is 0.
func (m *Member) Overrun() (most int64) {
	for p := range m.followers() {
		most = max(most, m.overrun(p))
	}
	return most
}

// slows reports whether this leader has lately held back bulk data for p.
func (m *Member) slows(p *peer) bool { return p.slowedAt != 0 && m.age()-p.slowedAt < steadyWithin }
