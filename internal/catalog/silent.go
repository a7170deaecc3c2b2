package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A new leader must assume that each hand's term has just been renewed, so elections could put off the wait for a dead process
// without end. The crew therefore names the silent hands, whose terms no leader renews until a later crew is committed.
// That leaves renewals by a majority that had no leader. Each member remembers its part in those since it started, and any
// majority meets that one. So once a majority has reported, a leader knows when the term of a silent hand ends.

// silentHands is what a member knows of them, on its own clock.
type silentHands struct {
	// since is when it committed the crew from which on a hand has been silent.
	since map[hand]time.Duration
	// toldAt is when it last told any hand that it has no leader.
	toldAt map[hand]time.Duration
	// members have been the members since membersSince. Majorities of two lists need not meet.
	members      []loop.Addr
	membersSince time.Duration
}

func (s *silentHands) commit(c crew, now time.Duration) {
	before := s.since
	s.since = map[hand]time.Duration{}
	for _, h := range c.Silent {
		if s.since[h] = now; before[h] != 0 {
			s.since[h] = before[h]
		}
	}
	maps.DeleteFunc(s.toldAt, func(_ hand, at time.Duration) bool { return now-at >= TermWait })
}

// A testimony says what a member may have done for the silent hands of the crew that it has committed.
type testimony struct {
	// told is how much is left of the wait for the last term that it may have renewed, and forgot the same for one from before
	// its start or the last change of members.
	told, forgot time.Duration
}

func (t testimony) append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, uint64(t.told)), uint64(t.forgot))
}

func readTestimony(r *codec.Reader) testimony {
	return testimony{time.Duration(r.Uint64()), time.Duration(r.Uint64())}
}

func (c *Catalog) testimony() testimony {
	now := c.env.Now()
	if members := c.member.Status().Members; !slices.Equal(members, c.silent.members) {
		c.silent.members, c.silent.membersSince = members, now
	}
	t := testimony{forgot: max(c.silent.membersSince+TermWait-now, 0)}
	for h := range c.silent.since {
		if at, told := c.silent.toldAt[h]; told {
			t.told = max(t.told, at+TermWait-now)
		}
	}
	return t
}

// hearTestimony takes that of a member which has committed all that this leader began with.
func (l *leader) hearTestimony(p *peerOutcomes, t testimony) {
	now := l.env.Now()
	l.toldUntil = max(l.toldUntil, now+t.told)
	p.forgotUntil, p.testified = now+t.forgot, true
	bounds, members := []time.Duration{now + l.testimony().forgot}, l.member.Status().Members
	for _, addr := range members {
		if p := l.peers[addr]; p != nil && p.testified {
			bounds = append(bounds, p.forgotUntil)
		}
	}
	if slices.Sort(bounds); len(bounds) > len(members)/2 {
		l.untoldUntil = min(l.untoldUntil, bounds[len(members)/2])
	}
}

// runs reports whether a term may not be over.
func (l *leader) runs(t *term) bool {
	now := l.env.Now()
	return now < t.until || t.inheritedSilent && now < max(l.toldUntil, l.untoldUntil)
}

// fallenSilent reports whether a hand is to be listed as silent.
func (l *leader) fallenSilent(t *term) bool {
	heard := l.up(t.latest) && t.latest.hand() == t.hand
	return !heard && (t.silent || l.env.Now()-l.since >= silentAfter)
}
