package raftlog

import (
	"cmp"
	"slices"
	"time"
)

// confirms are the calls of Confirm that wait for a majority. A round asks
// members for their term, which needs no disk; calls made meanwhile share the next.
type confirms struct {
	waiting []confirm
	asked   time.Duration // the stamp that the last round is later than
	// partial is set if that round asked only as many members as it needs.
	partial bool
}

type confirm struct {
	after  time.Duration // answers must be later than this stamp
	term   uint64
	commit uint64
	urgent bool
	done   func(ok bool)
}

// Confirm calls done, later. ok says that a majority knew of no later leader
// after this call, and that Commit has seen all that was committed before it.
func (m *Member) Confirm(done func(ok bool)) { m.awaitMajority(true, done) }

// ConfirmCheaply is Confirm with half the messages. If a follower has just failed, it takes a heartbeat longer.
func (m *Member) ConfirmCheaply(done func(ok bool)) { m.awaitMajority(false, done) }

func (m *Member) awaitMajority(urgent bool, done func(ok bool)) {
	if !m.leading() {
		m.env.Post(func() { done(false) })
		return
	}
	c := &m.confirms
	c.waiting = append(c.waiting, confirm{m.incarnation.stamp, m.term, m.log.commit, urgent, done})
	if len(c.waiting) == 1 || urgent && c.partial {
		m.env.Post(m.finishEvent)
	}
}

// confirmed reports whether a majority has answered after the given stamp with no later term.
func (m *Member) confirmed(after time.Duration) bool {
	votes := 1
	for p := range m.others() {
		if a := p.answer; a != nil && a.after > after && a.surveyed && a.term <= m.term {
			votes++
		}
	}
	return votes >= m.members.quorum()
}

func (m *Member) advanceConfirms() {
	c := &m.confirms
	n := 0
	for _, w := range c.waiting {
		if m.leading() && w.term == m.term && (w.commit > m.applier.delivered || !m.confirmed(w.after)) {
			break
		}
		n++
	}
	ready := slices.Clone(c.waiting[:n])
	c.waiting = slices.Delete(c.waiting, 0, n)
	urgent := slices.ContainsFunc(c.waiting, func(w confirm) bool { return w.urgent })
	if len(c.waiting) > 0 && c.waiting[0].after > c.asked || urgent && c.partial {
		c.asked, c.partial = m.incarnation.stamp, !urgent
		if urgent {
			m.askAll()
		} else {
			m.askPromptest()
		}
	}
	for _, w := range ready {
		w.done(m.leading() && w.term == m.term)
	}
}

// askPromptest asks just enough members for a majority.
func (m *Member) askPromptest() {
	delay := func(p *peer) time.Duration {
		if p.awaitedSince != 0 {
			return max(p.took, m.age()-p.awaitedSince)
		}
		return p.took
	}
	others := slices.SortedStableFunc(m.others(), func(p, q *peer) int { return cmp.Compare(delay(p), delay(q)) })
	for _, p := range others[:m.members.quorum()-1] {
		m.ask(p)
	}
}
