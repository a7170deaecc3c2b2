package raftlog

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// Raft is safe only if members remember their votes and their entries, and a
// member cannot tell a restart from a disk that was rolled back. So each start
// begins a new incarnation, which takes no part until it has surveyed enough of
// the others to meet every majority that an earlier one can have been in. It then
// votes only in terms later than theirs, and only for a log as new as theirs.
//
// A promise of an earlier incarnation may still be on its way to a majority: a leader
// has counted its acknowledgement, and a third member's comes after the survey.
// If all the others answer, whoever holds that promise is among them. If not,
// only answers given after promiseTTL count, and no member counts a promise
// older than that. So only catalogs of four or more rely on the clocks' rates.
const (
	promiseTTL = 4 * time.Second
	// promiseGone allows for clocks that run a tenth fast and slow.
	promiseGone = promiseTTL * 5 / 4
)

type incarnation struct {
	id    uint64
	born  time.Duration
	stamp time.Duration // the last sent of an envelope; no two are equal
	// blank is true if the incarnation began with no log, and so can vouch for nothing.
	blank bool
	// abstaining lasts until the durable log has reached floor, which is set once there is a Raft node.
	abstaining bool
	floor      entryID
	joinedAt   uint64
	// invitation is set in a learner.
	invitation invitation
}

// An answer tells a surveying member this member's term, log and table.
type answer struct {
	term          uint64
	last, applied entryID
	// surveyed is true if term is at least any term that the member ever voted in.
	surveyed   bool
	blank      bool
	abstaining bool
	// learning is true if it is the asker's learner.
	learning bool
	// writing is true unless the disk is known to be full, slow or damaged.
	writing bool
	// slowReads is true if reads of its table have lately been slow.
	slowReads bool
	// bulkFromOthers and bulkFromAsker say from whom large messages reach it.
	bulkFromOthers, bulkFromAsker bool
	members                       membership
	// unheard are the members that it has had no word from lately, if it is a learner.
	unheard []loop.Addr
	// listed and seat are those of its seating.
	listed []loop.Addr
	seat   uint64
	// after is an age of the receiver's that the answer is later than. It is not sent.
	after time.Duration
}

func (a answer) append(dst []byte) []byte {
	dst = a.applied.append(a.last.append(codec.AppendUint(dst, a.term)))
	for _, flag := range []bool{a.surveyed, a.blank, a.abstaining, a.learning, a.writing, a.slowReads, a.bulkFromOthers, a.bulkFromAsker} {
		dst = codec.AppendBool(dst, flag)
	}
	return codec.AppendUint(loop.AppendAddrs(loop.AppendAddrs(a.members.append(dst), a.unheard), a.listed), a.seat)
}

func readAnswer(r *codec.Reader) answer {
	return answer{
		term: r.Uint64(), last: readEntryID(r), applied: readEntryID(r),
		surveyed: r.Bool(), blank: r.Bool(), abstaining: r.Bool(), learning: r.Bool(), writing: r.Bool(),
		slowReads: r.Bool(), bulkFromOthers: r.Bool(), bulkFromAsker: r.Bool(),
		members: readMembership(r), unheard: loop.ReadAddrs(r), listed: loop.ReadAddrs(r), seat: r.Uint64(),
	}
}

func (m *Member) beginIncarnation() {
	m.incarnation = incarnation{id: m.env.Rand().Uint64() | 1, born: m.env.Now(), blank: m.log.last().index == 0, abstaining: true}
	m.node, m.role, m.leader = nil, raft.StateFollower, raft.None
	m.confirms.asked = 0
	for _, p := range m.peers {
		p.contact = contact{}
	}
}

// age starts at 1, so that 0 can mean never.
func (m *Member) age() time.Duration { return m.env.Now() - m.incarnation.born + 1 }

// alive reports whether p's present incarnation is known to have lasted until promiseTTL ago.
func (m *Member) alive(p *peer) bool { return p.echo > 0 && m.age()-p.echo <= promiseTTL }

// responsive reports whether p has answered within the least election timeout.
func (m *Member) responsive(p *peer) bool {
	return p.echo > 0 && m.age()-p.echo < electionTicks*tickPeriod
}

func (m *Member) ask(p *peer) {
	p.awaitedSince = cmp.Or(p.awaitedSince, m.age())
	m.env.Send(p.addr, loop.Control, m.head(p, askKind))
}

func (m *Member) askAll() {
	for p := range m.followers() {
		m.ask(p)
	}
}

// askListed asks, during a survey, those that are configured and that the disk does not know as members. It may be outdated.
func (m *Member) askListed() {
	for _, addr := range m.seating.listed {
		if m.node == nil && addr != m.cfg.Self && !m.members.has(addr) {
			m.ask(m.peer(addr))
		}
	}
}

func (m *Member) sendAnswer(p *peer) {
	if m.mayHoldOnlyTable() {
		return
	}
	a := answer{
		term: m.term, last: m.log.last(), applied: m.applier.applied, learning: m.incarnation.invitation.leader == p.id, slowReads: m.ticks < m.slowReads.untilTick,
		surveyed: m.node != nil && !m.learning(), blank: m.incarnation.blank && m.incarnation.abstaining, members: m.members,
		abstaining: m.incarnation.abstaining, writing: !m.stalled() && !m.tableHung() && !m.tables.disk.full() && m.damage() == nil, listed: m.seating.listed, seat: m.seating.seat,
	}
	for other := range m.others() {
		if m.learning() && !m.alive(other) {
			a.unheard = append(a.unheard, other.addr)
		}
	}
	a.bulkFromOthers, a.bulkFromAsker = m.bulkSources(p)
	m.env.Send(p.addr, loop.Control, a.append(m.head(p, answerKind)))
}

func (m *Member) receiveAnswer(p *peer, a answer) {
	if p.answer == nil || a.after >= p.answer.after {
		p.answer = &a
	}
	p.awaitedSince, p.took = 0, m.age()-a.after
	if a.members.index > m.members.index && m.role != raft.StateLeader && (!m.learning() || m.leader == raft.None) {
		m.adopt(a.members)
	}
	m.followMove()
	m.conclude()
}

// surveyEnough reports whether the answers at hand meet every majority in a member other than this one.
func (m *Member) surveyEnough() bool {
	answered, sound, gone := 0, 0, 0
	for p := range m.others() {
		if p.answer != nil {
			answered++
			if !p.answer.blank && p.answer.after > promiseGone {
				sound++
			}
		} else if slices.Contains(m.cfg.Gone, p.addr) {
			gone++
		}
	}
	n := len(m.members.addrs)
	return answered == n-1 || sound > n-m.members.quorum() || answered+gone == n-1 && n-gone >= m.members.quorum()
}

// awaited returns the members that have not answered the survey, once it has lasted longer than it does by itself.
func (m *Member) awaited() (silent []loop.Addr) {
	if m.node != nil || m.age() < time.Second || m.couldSurvey() && m.age() < promiseGone+time.Second {
		return nil
	}
	for p := range m.others() {
		if p.answer == nil {
			silent = append(silent, p.addr)
		}
	}
	return silent
}

// couldSurvey reports whether enough members are answering for a new incarnation to begin.
func (m *Member) couldSurvey() bool {
	answering := 0
	for p := range m.others() {
		if m.responsive(p) {
			answering++
		}
	}
	return answering > len(m.members.addrs)-m.members.quorum()
}

// conclude ends the survey, and later the abstention, as soon as each can end.
func (m *Member) conclude() {
	if !m.incarnation.abstaining || m.learning() || !m.members.has(m.cfg.Self) || m.sizeDoubt() != nil {
		return
	}
	if m.surveyEnough() && !m.answersConflict() && !m.mayHoldOnlyTable() {
		term, logs, tables := m.term, m.log.last(), m.applier.applied
		for p := range m.others() {
			if a := p.answer; a != nil {
				term, logs, tables = max(term, a.term), newest(logs, a.last), newest(tables, a.applied)
			}
		}
		// The newest log may end in entries that were never committed and are then
		// lost. The survey goes on, so that the floor comes down in that case.
		if floor := newest(logs, tables); m.node == nil || floor.before(m.incarnation.floor) {
			m.incarnation.floor = floor
		}
		if m.node == nil {
			m.join(max(term, tables.term, m.leap()), logs)
		}
	}
	durableTerm, _ := m.log.term(m.log.durable)
	if m.node != nil && !(entryID{durableTerm, m.log.durable}).before(m.incarnation.floor) {
		m.incarnation.abstaining = false
		m.cfg.Log.Info("caught up with the other members", "index", m.log.durable)
	}
}

func (m *Member) join(term uint64, newestLog entryID) {
	if newestLog.before(m.applier.applied) {
		// No log reaches this table: it is a restored backup, or all that damage has left.
		m.resetLog(m.applier.applied)
	}
	// It may have voted in this term already. A vote for itself bars any other.
	m.term, m.vote = term, m.id
	m.startRaft()
	m.election = election{timeout: m.env.Rand().IntN(3*len(m.members.addrs) - 2)}
}

// JoinedAt returns an index past which every entry was made while this incarnation ran, or 0 until it has caught up with a leader.
func (m *Member) JoinedAt() uint64 { return m.incarnation.joinedAt }

func (m *Member) noteJoined() {
	if in := &m.incarnation; in.joinedAt == 0 && !in.abstaining && m.leader != raft.None {
		if term, _ := m.log.term(m.log.commit); term == m.term {
			in.joinedAt = max(m.log.commit, in.floor.index)
		}
	}
}

// mayBack reports whether the member may vote for a candidate whose log ends at last.
func (m *Member) mayBack(last entryID) bool { return !last.before(m.incarnation.floor) }
