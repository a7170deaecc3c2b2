// Package lease keeps track of every node that may be answering under a leader's lease, so that nothing is published without its knowledge.
package lease

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// Wait is when a lease has surely run out, on a clock that runs up to a tenth faster than the node's.
	Wait = replication.Lease + replication.Lease/10
	// ShortGraceWait is the same for a short grace.
	ShortGraceWait = replication.ShortGrace + replication.ShortGrace/10
)

// A Manager grants the leases of one leader. It starts by assuming that its predecessor has just renewed all that the log lists.
type Manager struct {
	log   *logstate.Leader
	nodes *session.Table
	state *State

	grants  map[*session.Session]grant
	holders holderKeeper
	// unlistedUntil is when the leases granted before this member started have surely run out.
	// If every member has just started, from a backup or an older disk, the log may lack some holders.
	unlistedUntil time.Duration
}

// Until a grant ends, nothing may be published that its node lacks. Until its grace ends, nothing that the node has not prepared for.
type grant struct{ until, graceUntil time.Duration }

// NewManager takes over from earlier leaders.
func NewManager(log *logstate.Leader, nodes *session.Table, state *State) *Manager {
	m := &Manager{log: log, nodes: nodes, state: state, grants: map[*session.Session]grant{}}
	m.holders = holderKeeper{unheard: maps.Clone(state.holders), inheritedUntil: log.Since + Wait}
	if log.Cluster != 0 {
		m.unlistedUntil = log.StartedAt + Wait
	}
	return m
}

// NoteReport takes a session's newest report.
func (m *Manager) NoteReport(s *session.Session) {
	if _, inherited := m.holders.unheard[s.Incarnation]; inherited {
		m.grants[s] = grant{m.holders.inheritedUntil, m.holders.inheritedUntil}
		delete(m.holders.unheard, s.Incarnation)
	}
	if s.LeaseRequest == replication.RequestRelease {
		m.grants[s] = grant{graceUntil: m.grants[s].graceUntil}
	}
}

// Forget drops a session that has been silent for Wait.
func (m *Manager) Forget(s *session.Session) { delete(m.grants, s) }

// Grant gives a lease for a session's newest report, or says that it must first be logged.
// From this moment, before the node can know of it, publication waits for the session.
func (m *Manager) Grant(s *session.Session, shortGrace bool) replication.LeaseDecision {
	g := grant{until: s.HeardAt + Wait, graceUntil: s.HeardAt + Wait}
	if shortGrace {
		g.graceUntil = max(m.grants[s].graceUntil, s.HeardAt+ShortGraceWait)
	}
	m.grants[s] = g
	if !m.listed(s) {
		m.holders.due = true
		return replication.Enrolling
	}
	return replication.Granted
}

// Expiry returns when a session's lease and its grace have surely run out.
func (m *Manager) Expiry(s *session.Session) (lease, grace time.Duration) {
	g := m.grants[s]
	return g.until, g.graceUntil
}

// Leased reports whether s may have a lease.
func (m *Manager) Leased(s *session.Session) bool { return m.log.Now() < m.grants[s].until }

// Overdue reports whether s has missed a renewal. A short grace is over by then, so
// that nodes which fall silent one after another cannot keep a round from asking the rest.
func (m *Manager) Overdue(s *session.Session) bool { return m.log.Now()-s.HeardAt >= ShortGraceWait }

// Tick logs the changes to the holders.
func (m *Manager) Tick() { m.proposeHolders() }

// Flush logs the holders now, if a first lease waits for that.
func (m *Manager) Flush() {
	if m.holders.due {
		m.proposeHolders()
	}
}

// InheritedObstacle returns why a node that has not reported may have an earlier leader's lease, or nil.
func (m *Manager) InheritedObstacle() func() string {
	if h := &m.holders; len(h.unheard) > 0 && m.log.Now() < h.inheritedUntil {
		return func() string { return DescribeWait(slices.Min(slices.Collect(maps.Values(h.unheard)))) }
	}
	if m.log.Now() < m.unlistedUntil {
		return func() string { return "a new catalog leader is waiting for old leases to run out" }
	}
	return nil
}

// DescribeWait tells operators that a round waits for a node.
func DescribeWait(name string) string {
	return fmt.Sprintf("waiting for node %q, or for its lease to run out", name)
}
