// Package lease keeps track of every node that may be answering lookups, so that nothing is published behind its back.
//
// A node answers under the leader's lease (this file, and holders.go). While the catalog is away, it
// answers under leases from its peers, which only a term bounds (terms.go, renewals.go, members.go and pairs.go).
package lease

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// Wait is when a lease has surely run out, on a clock that runs up to a tenth faster than the node's.
	Wait = replication.Lease + replication.Lease/10
	// ShortGraceWait is the same for a short grace.
	ShortGraceWait = replication.ShortGrace + replication.ShortGrace/10
)

// A Manager grants the leases and terms of one leader. It starts by assuming that its predecessor has just renewed all that the log lists.
type Manager struct {
	log   *logstate.Leader
	nodes *session.Table
	state *State

	grants  map[*session.Session]grant
	holders holderKeeper
	terms   termKeeper
	pairs   pairKeeper

	membersChange membersChange
	// unlistedUntil is when the leases granted before this member started have surely run out.
	// If every member has just started, from a backup or an older disk, the log may lack some holders.
	unlistedUntil time.Duration
}

// Until a grant ends, nothing may be published that its node lacks. Until its grace ends, nothing that the node has not prepared for.
type grant struct{ until, graceUntil time.Duration }

// NewManager takes over from earlier leaders. disputers names the nodes that contradict the log, which are logged with the terms.
func NewManager(log *logstate.Leader, nodes *session.Table, state *State, disputers func() []string) *Manager {
	m := &Manager{log: log, nodes: nodes, state: state, grants: map[*session.Session]grant{}}
	m.holders = holderKeeper{unheard: maps.Clone(state.holders), inheritedUntil: log.Since + Wait}
	m.terms = newTermKeeper(log, nodes, state, disputers)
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
	m.terms.noteReport(s)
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

// Renew fills in what a reply to s says of its term and its pair. An authoritative reply renews the term.
func (m *Manager) Renew(s *session.Session, reply *replication.Notice) {
	reply.Unlisted = reply.Authoritative && !m.terms.renew(s)
	reply.Pair, reply.MembersChange = m.pairNotice(s), m.membersChange.announced(m.log.Now())
}

// Tick logs the changes to the holders, terms and pairs.
func (m *Manager) Tick() {
	m.proposeHolders()
	m.terms.propose()
	m.proposePairs()
}

// Flush logs the holders now, if a first lease waits for that.
func (m *Manager) Flush() {
	if m.holders.due {
		m.proposeHolders()
	}
}

// PeerObstacle returns why some nodes may be answering under peer leases, unaware of a round, or nil.
// aware reports whether the round can count on a session. The reason is built only when asked for.
func (m *Manager) PeerObstacle(published *index.Map, aware func(*session.Session) bool) func() string {
	for _, p := range m.state.pairs {
		if !aware(m.nodes.ByIncarnation(p.Holders[0].Incarnation)) && !aware(m.nodes.ByIncarnation(p.Holders[1].Incarnation)) {
			return p.describe
		}
	}
	if name := m.terms.cutOffGroup(published, aware); name != "" {
		return func() string { return describeCutOff(name) }
	}
	if m.terms.awaitsUnknown() {
		return describeUnknown
	}
	return nil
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
