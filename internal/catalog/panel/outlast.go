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

// A leader cannot time the end of a closed panel's outlast period alone. Members that have no leader renew it until they hear
// of the close, and again if they come back with an older disk. So it asks them how long each running process has known.
// If half have known for a period, no majority has renewed it meanwhile, and a period that has ended is never renewed.
// Elections therefore do not start the wait again, though restarts of most members do.

// answerWait is how long the answers to one question are collected.
const answerWait = 2 * time.Second

// Answer returns a member's answer to the leader's question.
func (s *State) Answer(q *panelpb.OutlastQuestion, self loop.Addr, now time.Duration) *panelpb.OutlastAnswer {
	answer := &panelpb.OutlastAnswer{Question: q, Member: []byte(self)}
	for _, l := range s.roster.at(closed, dismissed) {
		answer.Closed = append(answer.Closed, &panelpb.OutlastAnswer_Closed{Panel: uint64(l.ID), KnownFor: int64(now - s.closedAt[l.ID])})
	}
	return answer
}

// An outlastClock is one leader's knowledge of how long periods are, and of which have run out.
type outlastClock struct {
	log   *logstate.Leader
	state *State
	cfg   Config
	// flags has the --outlast of each member that has reported, or 0 if it has none.
	flags map[loop.Addr]time.Duration
	// witnesses are the members that had known of a close for a period when a question was sent.
	witnesses map[question][]loop.Addr
	// overAt is when each panel is over, as far as that is known.
	overAt map[replication.PanelID]time.Duration
}

type question struct {
	panel replication.PanelID
	sent  time.Duration
}

// agreed returns the period that a majority of the members was started with, or else the log's.
func (c *outlastClock) agreed() time.Duration {
	members, votes := c.log.Members(), map[time.Duration]int{}
	for _, addr := range members {
		flag := c.flags[addr]
		if votes[flag]++; flag != 0 && votes[flag] > len(members)/2 {
			return flag
		}
	}
	return c.state.roster.period
}

// wait returns how long a panel stands after it is closed.
func (c *outlastClock) wait(l *listing) time.Duration {
	if l.ID == sinceBackup { // The period may have been raised after the backup. The restore itself has waited for the default.
		return replication.WithDrift(max(l.Outlast, c.state.roster.period, c.cfg.Outlast, DefaultOutlast) - DefaultOutlast)
	}
	return replication.WithDrift(l.Outlast)
}

// left returns about how much of that is to come.
func (c *outlastClock) left(l *listing) time.Duration {
	if l.stage < closed {
		return c.wait(l)
	}
	return max(c.state.closedAt[l.ID]+c.wait(l)-c.log.Now(), 0)
}

// renewers returns the members that may have renewed a panel's period. Majorities of two lists need not meet, so a later list will not do.
func (c *outlastClock) renewers(l *listing) []loop.Addr {
	if len(l.Members) == 0 {
		return c.log.Members()
	}
	return l.Members
}

func (c *outlastClock) over(l *listing) bool {
	at, known := c.overAt[l.ID]
	return known && c.log.Now() >= at || c.wait(l) == 0
}

func (c *outlastClock) tick() {
	now := c.log.Now()
	maps.DeleteFunc(c.witnesses, func(q question, _ []loop.Addr) bool { return now-q.sent > answerWait })
	maps.DeleteFunc(c.overAt, func(id replication.PanelID, _ time.Duration) bool { return c.state.roster.find(id) == nil })
	if len(c.state.closedAt) == 0 {
		return
	}
	q := &panelpb.OutlastQuestion{Epoch: uint64(c.log.Epoch), Sent: int64(now)}
	for _, addr := range c.log.Members() {
		if addr != c.cfg.Self {
			c.cfg.Ask(addr, q)
		}
	}
	c.noteAnswer(c.state.Answer(q, c.cfg.Self, now))
}

func (c *outlastClock) noteAnswer(m *panelpb.OutlastAnswer) {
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
