package raftlog

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const lendQueue loop.Queue = "consensus-lend"

var errLoanEnded = errors.New("this member no longer holds the state that was being copied; start again")

// A loan is one state of the table, held for someone who copies it. For a member,
// the log after that state is held too, or a long copy would never catch up.
type loan struct {
	copyID  uint64
	index   uint64 // the state has applied at least this
	used    time.Duration
	reading bool
}

// Lend reads a page of the table, from the key first on, for a copy or a backup.
// All pages with one borrower and copyID come from one state, and the first page
// has no key. done runs off the loop, or never if an earlier page is still being read.
func (m *Member) Lend(borrower loop.Addr, copyID uint64, first []byte, done func(pairs, next []byte, err error)) {
	l := m.loans[borrower]
	if l != nil && l.reading {
		return
	}
	fresh := l == nil || l.copyID != copyID
	if fresh && first != nil {
		m.env.Work(lendQueue, func() { done(nil, nil, errLoanEnded) }, nil)
		return
	}
	if fresh {
		l = &loan{copyID: copyID, index: m.applier.applied.index}
		m.loans[borrower] = l
	}
	l.reading, l.used = true, m.env.Now()
	m.env.Work(lendQueue, func() {
		done(m.tables.lend(borrower, fresh, first, int(min(m.cfg.SegmentSize, maxPageSize))))
	}, func() { l.reading = false })
}

func (m *Member) serveFetch(p *peer, f fetch) {
	if m.applier.applied.index < f.atLeast || !m.members.has(p.addr) {
		return
	}
	f.atLeast = m.applier.applied.index
	if l := m.loans[p.addr]; l != nil && l.copyID == f.copyID {
		f.atLeast = l.index
	}
	head := m.head(p, pageKind)
	m.Lend(p.addr, f.copyID, f.first, func(pairs, next []byte, err error) {
		if err == nil {
			m.env.Send(p.addr, loop.Bulk, page{f, next, pairs}.append(head))
		}
	})
}

func (t *tables) lend(to loop.Addr, fresh bool, first []byte, size int) (pairs, next []byte, err error) {
	if fresh {
		t.endLoan(to)
	}
	held := false
	err = t.use(func(g *generation) error {
		if fresh {
			g.lent[to] = g.db.NewSnapshot()
		}
		held = g.lent[to] != nil
		if !held {
			return nil // This table has itself been replaced.
		}
		return attempt(func() { pairs, next = (&reader{from: g.lent[to]}).page(first, size) })
	})
	if err == nil && !held {
		err = errLoanEnded
	}
	return pairs, next, err
}

func (t *tables) endLoan(to loop.Addr) {
	// If the table is damaged, closing it ends the loan.
	_ = t.use(func(g *generation) (err error) {
		if snapshot := g.lent[to]; snapshot != nil {
			delete(g.lent, to)
			err = snapshot.Close()
		}
		return err
	})
}

func (m *Member) expireLoans() {
	for _, borrower := range slices.Sorted(maps.Keys(m.loans)) {
		if l := m.loans[borrower]; !l.reading && m.env.Now()-l.used > copyPatience {
			delete(m.loans, borrower)
			m.env.Work(lendQueue, func() { m.tables.endLoan(borrower) }, nil)
		}
	}
}

func (m *Member) oldestLoan() uint64 {
	oldest := uint64(math.MaxUint64)
	for p := range m.others() {
		if l := m.loans[p.addr]; l != nil {
			oldest = min(oldest, l.index)
		}
	}
	return oldest
}
