package repair

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// surveyPeriod is how often the members are asked, and how long the first asking waits for those that are silent.
	surveyPeriod = time.Second
	// surveyMemory is how long a member's word that it can feed the node holds.
	surveyMemory = 3 * surveyPeriod
)

// A survey finds out whether any member can feed the node from a position. A fetch cannot
// tell: one that has had no reply may have met a dead member, or a feed that is large and slow.
type survey struct {
	env     loop.Env
	catalog *contact.Catalog

	after        index.Position
	began, askAt time.Duration
	refusers     []loop.Addr
	feedsUntil   time.Duration
	// oldest and shards are the newest that any member has told of. shards is nil until one has.
	oldest index.Position
	shards *index.Map
	// first is the first shard map, by the last member that could feed the node from position 0.
	first *index.Map
}

// ask asks the members, when that is due.
func (s *survey) ask(after replication.Mark) {
	if now := s.env.Now(); now >= s.askAt {
		s.askAt = now + surveyPeriod
		s.catalog.SendToAll(replication.Fetch{Cluster: s.catalog.Cluster(), After: after, Survey: true})
	}
}

// onReach takes a member's reply, and reports whether it is the first lately that can feed the node.
// If the node would give up its store for that, what is only in the member's memory does not count.
func (s *survey) onReach(from loop.Addr, m replication.Reach, givesUpStore bool) (first bool) {
	if m.After != s.after {
		return false
	}
	s.oldest = max(s.oldest, m.Oldest)
	if s.shards == nil || m.Map.Version >= s.shards.Version {
		s.shards = m.Map
	}
	if m.Feeds && (m.Oldest <= m.After || !givesUpStore) {
		first, s.feedsUntil, s.first = !s.feeds(), s.env.Now()+surveyMemory, m.First
	} else if !slices.Contains(s.refusers, from) {
		s.refusers = append(s.refusers, from)
	}
	return first
}

// feeds reports whether a member has lately said that it can feed the node.
func (s *survey) feeds() bool { return s.env.Now() < s.feedsUntil }

// fills returns the slots that the log alone would make whole in the named node's empty store.
func (s *survey) fills(name string) (slots index.Spans) {
	if s.feeds() && s.first != nil {
		_, slots = s.first.DutiesOf(name)
	}
	return slots
}

// outOfReach reports whether only a copy can help.
func (s *survey) outOfReach() bool {
	return len(s.refusers) > 0 && !s.feeds() && (len(s.refusers) >= s.catalog.Size() || s.env.Now()-s.began >= surveyPeriod)
}
