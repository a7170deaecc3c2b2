package raftlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	// slowWrite is how long a write of the log may take before it counts as trouble.
	slowWrite       = time.Second
	lastResortTicks = 6 * electionTicks
	// turnTicks separates the followers' first campaigns.
	turnTicks = 3

	// electionReserve is disk space that only elections may use. A vote is written after the entries before
	// it, which may be maxInflightBytes and a step. See journal/election-reserve.md.
	electionReserve = 32 << 20
)

// An election is a follower's timer. Raft's own draws on crypto/rand, which a
// seed cannot replay. It counts ticks, so that a pause of this process is not
// taken for the leader's silence.
type election struct {
	silence  int           // ticks since the leader was heard or a vote was cast
	timeout  int           // the silence at which to campaign
	attempts int           // votes cast since a leader was last heard
	began    time.Duration // the member's age when it last cast one
	// stalledAt is where a leader's log ended when its disk became slow, or 0.
	stalledAt uint64
	// hung counts the ticks for which a leader's table has hung.
	hung int
	// deaf counts those for which it has had no recent word from a majority.
	deaf int
	// countedFrom is the tick at which this member's role, or the list of members, last changed.
	countedFrom int
}

// heardLeader gives the followers turns to campaign, in the order of the list from the leader on. That is quicker than chance, and splits no votes.
func (m *Member) heardLeader() {
	addrs := m.members.addrs
	turn := (slices.Index(addrs, m.cfg.Self) - slices.Index(addrs, m.Leader()) - 1 + 2*len(addrs)) % len(addrs)
	e := &m.election
	e.attempts, e.silence, e.timeout = 0, 0, electionTicks+turn*turnTicks
}

// noteRestart does not wait out the silence of a leader that has come back as another incarnation.
func (m *Member) noteRestart(p *peer) {
	if p.id == m.leader {
		m.election.silence = max(m.election.silence, electionTicks-1)
	}
}

// noteCampaign takes the end of a campaigner's log. A member that misses the leader too, though its timer lags, may back it, or else goes next.
func (m *Member) noteCampaign(last entryID) {
	if e := &m.election; m.role != raft.StateLeader && e.silence >= electionTicks-turnTicks {
		_ = m.node.ForgetLeader()
		if last.before(m.log.last()) {
			e.timeout = 0
		}
	}
}

// restartTimer waits longer after failed elections, so that slow disks get to sync their votes.
func (m *Member) restartTimer() {
	e := &m.election
	e.silence = 0
	e.timeout = (electionTicks + m.env.Rand().IntN(electionTicks)) << min(e.attempts/2, 2)
}

func (m *Member) noteVote(term, vote uint64) {
	if vote != raft.None && (term != m.term || vote != m.vote) {
		m.election.began = m.age()
		m.election.attempts++
		m.restartTimer()
	}
	m.term, m.vote = term, vote
}

func (m *Member) noteRole(role raft.StateType, leader uint64) {
	changed := leader != m.leader
	m.role, m.leader, m.election.stalledAt, m.election.hung, m.election.deaf = role, leader, 0, 0, 0
	m.election.countedFrom = m.ticks
	if changed && leader != raft.None {
		m.heardLeader()
		m.cfg.Log.Info("the catalog has a leader", "leader", m.Leader(), "term", m.term)
	}
}

// electing reports whether the member has yet to write an entry of a leader that it hears.
func (m *Member) electing() bool {
	term, _ := m.log.term(m.log.durable)
	return m.leader == raft.None || term < m.term
}

// HasRoom reports whether a leader should propose more bulk data. One that cannot write proposes
// only enough to see whether the others can, since the next election would have to store it all.
func (m *Member) HasRoom() bool {
	return m.writer.err == nil || m.log.last().index <= max(m.log.commit, m.election.stalledAt)
}

// mayLead reports whether the member could serve if it were elected.
func (m *Member) mayLead() bool {
	return !m.incarnation.abstaining && !m.needsTable() && m.copying == nil && m.log.damage() == nil && !m.stalled() &&
		!m.tableHung() && m.env.Now() >= m.shunnedUntil
}

func (m *Member) stalled() bool {
	return m.writer.busy && (m.writer.err != nil || m.env.Now()-m.writer.since > slowWrite)
}

func (m *Member) tickElection() {
	if m.node == nil {
		return
	}
	if m.role == raft.StateLeader {
		m.node.Tick()
		m.ready()
		m.yieldIfUnfollowed()
		m.yieldIfStalled()
		m.yieldIfHung()
		m.yieldIfBlocked()
		m.yieldIfDeaf()
		return
	}
	e := &m.election
	e.silence++
	if e.silence == electionTicks {
		_ = m.node.ForgetLeader() // From now on it may back another.
	}
	// A damaged member is the last resort: its log may be the only one that can win.
	// It then brings another member up to date, and hands over.
	lastResort := !m.incarnation.abstaining && e.silence >= lastResortTicks
	if e.silence >= e.timeout && (m.mayLead() || lastResort) && !m.writer.busy {
		m.restartTimer()
		_ = m.node.Campaign()
	}
	m.ready()
}

// yieldIfStalled hands over when the others commit what this disk cannot take.
// If their disks are full too, an election would fail, and leases need a leader.
func (m *Member) yieldIfStalled() {
	switch e := &m.election; {
	case !m.stalled():
		e.stalledAt = 0
	case e.stalledAt == 0:
		e.stalledAt = m.log.last().index
	case m.log.commit > e.stalledAt:
		m.HandOver()
	}
}

// Claim asks the leader to hand over to this member.
func (m *Member) Claim() {
	if m.role == raft.StateFollower && m.leader != raft.None && m.mayLead() {
		m.node.TransferLeader(m.id)
		m.pump()
	}
}

// HandOver asks the most advanced of the other members to lead, and reports
// whether it did ask. If that fails, this member leads on after a second.
func (m *Member) HandOver() bool {
	if m.role != raft.StateLeader {
		return false
	}
	// Ties fall at random, so that a member that declines is not asked for ever.
	others := slices.Collect(m.others())
	m.env.Rand().Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	var successor *peer
	for _, p := range others {
		if m.responsive(p) && (successor == nil || m.progress(p).Match > m.progress(successor).Match) {
			successor = p
		}
	}
	if successor != nil {
		m.transferTo(successor)
	}
	return successor != nil
}

// HandOverTo is HandOver to one member, unless that is far behind.
func (m *Member) HandOverTo(successor loop.Addr) bool {
	if m.role != raft.StateLeader || !m.members.has(successor) || !m.keepsUp(m.peer(successor)) {
		return false
	}
	m.transferTo(m.peer(successor))
	return true
}

// keepsUp reports whether p's table is within a few seconds of the log. Nothing is committed while a successor catches up.
func (m *Member) keepsUp(p *peer) bool {
	return p.answer != nil && p.answer.applied.index >= m.pastCommits[0]
}

func (m *Member) transferTo(p *peer) {
	if m.node.BasicStatus().LeadTransferee == raft.None {
		m.node.TransferLeader(p.id)
		m.pump()
	}
}
