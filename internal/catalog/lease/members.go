package lease

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A node that has not heard of a change of members would let a majority of the former ones renew its term. Some of those
// hold the change and refuse, but one that restarts from an older disk has forgotten it. So the members
// change only once every process has stopped counting on the present list, or is past its term.

// announceFor is how long nodes go on hearing of a change after it was last asked for. It outlasts an operator's retries.
const announceFor = 3 * time.Second

// A membersChange is one that the leader announces in its notices.
type membersChange struct {
	id    replication.MembersChange
	until time.Duration
	// underWay counts the changes that have begun and not ended.
	underWay int
}

func (c *membersChange) announced(now time.Duration) replication.MembersChange {
	if c.underWay == 0 && now >= c.until {
		return 0
	}
	return c.id
}

// BeginMembersChange announces a change of members, and reports whether it may go ahead. If so,
// EndMembersChange must follow once the change is committed or given up. If not, the caller asks again.
func (m *Manager) BeginMembersChange(id replication.MembersChange) bool {
	c, now := &m.membersChange, m.log.Now()
	if c.announced(now) == 0 {
		c.id = id
	}
	c.until = now + announceFor
	hasHeard := func(s *session.Session) bool { return s != nil && s.MembersChange == c.id }
	for name := range m.terms.byName {
		if !m.terms.accounted(name, hasHeard) {
			return false
		}
	}
	c.underWay++
	return true
}

// EndMembersChange lets nodes count on the list of members again.
func (m *Manager) EndMembersChange() {
	m.membersChange.underWay--
	m.membersChange.until = 0
}
