package raftlog

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// hungAfter is how long one read of the table, or one batch of Apply, may take before it counts as trouble.
	hungAfter = 4 * time.Second
	// shunFor keeps a leader that has given way for its link from winning again at once, as it would with its longer log.
	shunFor = 30 * time.Second
)

// tableHung reports whether the table has stopped returning reads or taking writes.
func (m *Member) tableHung() bool {
	return m.applier.applying && m.env.Now()-m.applier.since > hungAfter || m.tables.reads.longest() > hungAfter
}

// saysItWrites reports whether p has just answered that it votes, and that its disk is sound.
func (m *Member) saysItWrites(p *peer) bool {
	a := p.answer
	return a != nil && m.age()-a.after < electionTicks*tickPeriod && a.writing && !a.abstaining
}

// yieldIfHung hands over to a member that does better. Leases need a leader, even if every table hangs.
func (m *Member) yieldIfHung() {
	e := &m.election
	if e.hung++; !m.tableHung() {
		e.hung = 0
	}
	if e.hung == 0 || e.hung%heartbeatTicks != 0 {
		return
	}
	m.askAll()
	for p := range m.others() {
		// By then a member whose table hangs on the same entry says so.
		if e.hung >= secondTicks && m.saysItWrites(p) {
			m.HandOver()
			return
		}
	}
}

// yieldIfBlocked steps down if a sound majority gets large messages from each other, and cannot exchange them with this
// member, as behind a link that passes only heartbeats. It cannot hand over, which needs a member that has all its entries.
func (m *Member) yieldIfBlocked() {
	var better []*peer
	for p := range m.others() {
		if m.saysItWrites(p) && p.answer.bulkFromOthers && (!p.answer.bulkFromAsker || m.blocked(p)) {
			better = append(better, p)
		}
	}
	if len(better) >= m.members.quorum() {
		m.cfg.Log.Error("large messages do not pass between this member and the others, so it stops leading; check its network")
		m.noteGivingWay()
		// Raft has no call to step down, but does so on hearing of a later term.
		m.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &better[0].id, To: &m.id, Term: new(m.term + 1)})
	}
}

// yieldIfUnfollowed steps down if no majority has replied for as long as Raft allows. Raft
// would not notice that while forgetProgress keeps adding a member, as one that keeps restarting makes it do.
func (m *Member) yieldIfUnfollowed() {
	following := 1
	for p := range m.others() {
		if m.ticks-max(p.followedAt, m.election.countedFrom) <= 2*quorumTicks {
			following++
		}
	}
	if following >= m.members.quorum() {
		return
	}
	// Raft has no call to step down in the same term, but does so by its second check if it hears nothing in between.
	for i := 0; i < 2*quorumTicks && m.node.BasicStatus().RaftState == raft.StateLeader; i++ {
		m.node.Tick()
	}
	m.ready()
}

// yieldIfDeaf tells a follower to campaign, once, if no majority has been heard for an election timeout. A leader that
// only cannot hear would put off the election with its heartbeats for up to 2 s, while lookups in doubt wait.
func (m *Member) yieldIfDeaf() {
	heard := 1
	var successor *peer
	for p := range m.others() {
		if m.age()-p.heard < (electionTicks-heartbeatTicks)*tickPeriod {
			heard++
		}
		if successor == nil || m.progress(p).Match > m.progress(successor).Match {
			successor = p
		}
	}
	e := &m.election
	if e.deaf++; heard >= m.members.quorum() {
		e.deaf = 0
	}
	// The last ticks are counted, so that a pause of this process is not taken for the others' silence.
	if e.deaf == heartbeatTicks && m.role == raft.StateLeader {
		m.sendRaft(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &m.id, To: &successor.id, Term: new(m.term)})
	}
}
