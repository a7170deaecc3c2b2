package panel

import (
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

// A leader cannot time the end of a closed panel's term alone. Members that have no leader renew it until they hear
// of the close, and again if they come back with an older disk. So it asks them how long each running process has known.
// If half have known for a term, no majority has renewed it meanwhile, and a term that has ended is never renewed.
// Elections therefore do not start the wait again, though restarts of most members do.

// answerWait is how long the answers to one question are collected.
const answerWait = 2 * time.Second

// Answer returns a member's answer to the leader's question.
func (s *State) Answer(q *panelpb.TermQuestion, self loop.Addr, now time.Duration) *panelpb.TermAnswer {
	answer := &panelpb.TermAnswer{Question: q, Member: []byte(self)}
	for _, l := range s.roster.at(closed, dismissed) {
		answer.Closed = append(answer.Closed, &panelpb.TermAnswer_Closed{Panel: uint64(l.ID), KnownFor: int64(now - s.closedAt[l.ID])})
	}
	return answer
}

// A termClock is one leader's knowledge of how long terms are, and of which have run out.
type termClock struct {
	log   *logstate.Leader
	state *State
	cfg   Config
	// flags has the --outlast of each member that has reported, or 0 if it has none.
	flags map[loop.Addr]time.Duration
	// witnesses are the members that had known of a close for a term when a question was sent.
	witnesses map[question][]loop.Addr
	// overAt is when each panel is over, as far as that is known.
	overAt map[replication.PanelID]time.Duration
}

type question struct {
	panel replication.PanelID
	sent  time.Duration
}

// agreed returns the term that a majority of the members was started with, or else the log's.
func (c *termClock) agreed() time.Duration {
	members, votes := c.log.Members(), map[time.Duration]int{}
	for _, addr := range members {
		flag := c.flags[addr]
		if votes[flag]++; flag != 0 && votes[flag] > len(members)/2 {
			return flag
		}
	}
	return c.state.roster.term
}

// wait returns how long a panel stands after it is closed.
func (c *termClock) wait(l *listing) time.Duration {
	if l.ID == sinceBackup { // The term may have been raised after the backup. The restore itself has waited for the default.
		return replication.WithDrift(max(l.Term, c.state.roster.term, c.cfg.Term, DefaultTerm) - DefaultTerm)
	}
	return replication.WithDrift(l.Term)
}

// left returns about how much of that is to come.
func (c *termClock) left(l *listing) time.Duration {
	if l.stage < closed {
		return c.wait(l)
	}
	return max(c.state.closedAt[l.ID]+c.wait(l)-c.log.Now(), 0)
}

// renewers returns the members that may have renewed a panel's term. Majorities of two lists need not meet, so a later list will not do.
func (c *termClock) renewers(l *listing) []loop.Addr {
	if len(l.Members) == 0 {
		return c.log.Members()
	}
	return l.Members
}

func (c *termClock) over(l *listing) bool {
	at, known := c.overAt[l.ID]
	return known && c.log.Now() >= at || c.wait(l) == 0
}

func (c *termClock) tick() {
	now := c.log.Now()
	maps.DeleteFunc(c.witnesses, func(q question, _ []loop.Addr) bool { return now-q.sent > answerWait })
	maps.DeleteFunc(c.overAt, func(id replication.PanelID, _ time.Duration) bool { return c.state.roster.find(id) == nil })
	if len(c.state.closedAt) == 0 {
		return
	}
	q := &panelpb.TermQuestion{Epoch: uint64(c.log.Epoch), Sent: int64(now)}
	for _, addr := range c.log.Members() {
		if addr != c.cfg.Self {
			c.cfg.Ask(addr, q)
		}
	}
	c.noteAnswer(c.state.Answer(q, c.cfg.Self, now))
}

func (c *termClock) noteAnswer(m *panelpb.TermAnswer) {
	if m.Question.GetEpoch() != uint64(c.log.Epoch) {
		return
	}
	now, sent, member := c.log.Now(), time.Duration(m.Question.Sent), loop.Addr(m.Member)
	for _, known := range m.Closed {
		q := question{replication.PanelID(known.Panel), sent}
		l, knownWhenSent := c.state.roster.find(q.panel), time.Duration(known.KnownFor)-2*(now-sent)
		if l == nil || knownWhenSent < c.wait(l) || !slices.Contains(c.renewers(l), member) || slices.Contains(c.witnesses[q], member) {
			continue
		}
		if c.witnesses[q] = append(c.witnesses[q], member); 2*len(c.witnesses[q]) >= len(c.renewers(l)) {
			c.overAt[l.ID] = now
		}
	}
}
