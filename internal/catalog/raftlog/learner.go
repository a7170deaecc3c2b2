package raftlog

import (
	"iter"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A new member first takes the log as a learner, which counts toward no majority. The log does not record that: it
// is between one leader and one incarnation.

const (
	// learnerTicks is how long a leader goes on feeding a learner while no call of Replace wants it, and how long it waits for one that gets no further.
	learnerTicks = 30 * secondTicks
	// unseated is the seating.size of a learner's disk. After a restart, its configured list would otherwise let it vote.
	unseated = math.MaxUint32
)

// A learner is a leader's record of one. The zero value is none.
type learner struct {
	*peer
	term     uint64
	wantedAt int
	// match is how much of the log it had at the tick movedAt, when it last got further.
	match   uint64
	movedAt int
}

// An invitation asks a process to be a learner. The zero value is none.
type invitation struct{ leader, term uint64 }

// followers yields the other members, and then any learner.
func (m *Member) followers() iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		for p := range m.others() {
			if !yield(p) {
				return
			}
		}
		if m.learner.peer != nil {
			yield(m.learner.peer)
		}
	}
}

func (m *Member) invite(p *peer) {
	m.env.Send(p.addr, loop.Control, m.members.append(codec.AppendUint(m.head(p, inviteKind), m.term)))
}

// feed makes p the learner, or keeps it so, and reports whether it has lately got further. It must have taken an invitation.
func (m *Member) feed(p *peer) (moving bool) {
	l := &m.learner
	if l.peer != p {
		m.dropLearner()
		m.cfg.Log.Info("sending the log to a new member, which is added once it has caught up", "member", p.addr)
		m.changeVoter(pb.ConfChangeAddLearnerNode, p.id)
		*l = learner{peer: p, term: m.term, movedAt: m.ticks}
		m.pump()
	}
	if match := m.progress(p).Match; match > l.match || m.snapshotSessions[p.addr] != nil && m.snapshotSessions[p.addr].pastFirstPage {
		l.match, l.movedAt = match, m.ticks
	}
	l.wantedAt = m.ticks
	return m.ticks-l.movedAt <= learnerTicks
}

func (m *Member) dropLearner() {
	if m.learner.peer != nil && m.node != nil {
		m.changeVoter(pb.ConfChangeRemoveNode, m.learner.id)
	}
	m.learner = learner{}
}

func (m *Member) learning() bool { return m.incarnation.invitation != invitation{} }

func (m *Member) acceptInvitation(from *peer, term uint64, members membership) {
	if members.index < m.members.index || members.has(m.cfg.Self) || term < m.incarnation.invitation.term {
		return
	}
	if !m.learning() || members.index > m.members.index {
		m.adopt(members)
	}
	m.incarnation.invitation, m.incarnation.abstaining, m.seating.size = invitation{from.id, term}, true, unseated
	if m.node == nil {
		m.join(max(m.term, term), m.applier.applied)
	}
	m.sendAnswer(from)
}

// mayLearn reports whether a learner may see a message. It has made no survey, so only the leader that knows it as a learner may have its word.
func (m *Member) mayLearn(from *peer, msg *pb.Message) bool {
	return m.incarnation.invitation == invitation{from.id, msg.GetTerm()} && !m.members.has(m.cfg.Self)
}

// endLearning lets go of a learner that is no longer wanted, and has one that the log lists begin as a member.
func (m *Member) endLearning() {
	if l := m.learner; m.role != raft.StateLeader || l.term != m.term || m.ticks-l.wantedAt > learnerTicks {
		m.dropLearner()
	}
	switch term, _ := m.log.term(m.members.index); {
	case !m.learning() || !m.members.has(m.cfg.Self):
	case m.log.commit >= m.members.index && term == m.incarnation.invitation.term:
		// Its own leader has just added it, so no earlier incarnation has promised anything as this member.
		m.incarnation.invitation, m.incarnation.floor = invitation{}, entryID{term, m.members.index}
		m.conclude()
	case !m.writer.busy:
		m.beginIncarnation()
		m.askAll()
	}
}
