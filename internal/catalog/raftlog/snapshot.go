package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const snapshotQueue loop.Queue = "consensus-snapshot"

var errSnapshotReleased = errors.New("this member no longer holds the state that was being copied; start again")

// A snapshotSession is one state of the table, held while a member or a backup copies it. For a member,
// the log after that state is held too, or a long copy would never catch up.
type snapshotSession struct {
	copyID uint64
	index  uint64 // the state has applied at least this
	// began is when the copy did or, once its last page has been read, when that was.
	began, used time.Duration
	hold        time.Duration
	reading     bool
	// pastFirstPage shows that pages reach the client.
	pastFirstPage bool
	// checkpoint is nil unless the client copies files.
	checkpoint *checkpoint
}

// A Rewrite returns the value that a backup has for a row.
type Rewrite func(key, value []byte) ([]byte, error)

// A PageQuery asks for a page of one state of the table.
type PageQuery struct {
	// ID names the state, which the first page fixes.
	ID uint64
	// First is the key at which the page starts, or nil for the first page.
	First []byte
	// Size, unless it is 0, bounds the page's bytes, apart from its last row.
	Size uint64
	// Hold is the least time for which the state is kept after a page.
	Hold time.Duration
	// Rewriter, if not nil, is called with that state for each page, off the loop.
	Rewriter func(table.Reader) Rewrite
}

// A Page is a part of the table.
type Page struct {
	// Applied names the state: it is the last index that the table had applied.
	Applied uint64
	// Next is where the following page starts, or nil.
	Next, Pairs []byte
}

// ReadBackup reads a page for a backup. Its requests may come by any connection, so only q.ID says which state it is of.
// done runs off the loop, or never if an earlier page is still being read.
func (m *Member) ReadBackup(q PageQuery, done func(Page, error)) {
	m.readSnapshot(loop.Addr(fmt.Sprint("backup ", q.ID)), q, done)
}

// readSnapshot reads from the one state that a client holds, or replaces that.
func (m *Member) readSnapshot(client loop.Addr, q PageQuery, done func(Page, error)) {
	l := m.snapshotSessions[client]
	if l != nil && l.reading {
		return
	}
	fresh := l == nil || l.copyID != q.ID
	if fresh && q.First != nil {
		m.env.Work(snapshotQueue, func() { done(Page{}, errSnapshotReleased) }, nil)
		return
	}
	if fresh {
		if l != nil && l.checkpoint != nil {
			m.endSession(client)
		}
		l = &snapshotSession{copyID: q.ID, index: m.applier.applied.index, began: m.env.Now(), hold: q.Hold}
		m.snapshotSessions[client] = l
	}
	l.reading, l.used, l.pastFirstPage = true, m.env.Now(), q.First != nil
	q.Size = min(cmp.Or(q.Size, maxPageSize), maxPageSize, uint64(m.cfg.SegmentSize))
	var last bool
	m.env.Work(snapshotQueue, func() {
		p, err := m.tables.readSnapshot(client, fresh, q)
		last = p.Next == nil
		done(p, err)
	}, func() {
		if l.reading = false; last {
			l.began = l.used
		}
	})
}

func (m *Member) serveFetch(p *peer, f fetch) {
	if m.applier.applied.index < f.atLeast || !m.members.has(p.addr) && p != m.learner.peer {
		return
	}
	byFiles := m.servesFiles()
	if l := m.snapshotSessions[p.addr]; l != nil && l.copyID == f.copyID {
		byFiles = l.checkpoint != nil
	}
	if byFiles {
		if f.first == nil {
			m.serveFirstChunk(p, f.copyID)
		}
		return
	}
	head := m.head(p, pageKind)
	m.readSnapshot(p.addr, PageQuery{ID: f.copyID, First: f.first}, func(read Page, err error) {
		if err == nil {
			m.env.Send(p.addr, loop.Bulk, page{fetch{f.copyID, read.Applied, f.first}, read.Next, read.Pairs}.append(head))
		}
	})
}

func (t *tables) readSnapshot(to loop.Addr, fresh bool, q PageQuery) (p Page, err error) {
	if fresh {
		t.releaseSnapshot(to)
	}
	held := false
	var rewriteErr error // which is no damage to the table
	err = t.use(func(g *tableDB) error {
		if fresh {
			g.snapshots[to] = g.db.NewSnapshot()
		}
		held = g.snapshots[to] != nil
		if !held {
			return nil // This table has itself been replaced.
		}
		return attempt(func() {
			r := &reader{from: g.snapshots[to]}
			defer r.close()
			var rewrite Rewrite
			if q.Rewriter != nil {
				rewrite = q.Rewriter(r)
			}
			p.Applied = r.applied().index
			p.Pairs, p.Next, rewriteErr = r.page(q.First, int(q.Size), rewrite)
		})
	})
	if err == nil && !held {
		err = errSnapshotReleased
	}
	return p, cmp.Or(err, rewriteErr)
}

func (t *tables) releaseSnapshot(to loop.Addr) {
	// If the table is damaged, closing it releases the snapshot.
	_ = t.use(func(g *tableDB) (err error) {
		if snapshot := g.snapshots[to]; snapshot != nil {
			delete(g.snapshots, to)
			err = snapshot.Close()
		}
		return err
	})
}

func (m *Member) expireSnapshots() {
	for _, client := range slices.Sorted(maps.Keys(m.snapshotSessions)) {
		switch l := m.snapshotSessions[client]; {
		case l.reading, m.env.Now()-l.used < l.hold:
		case copyExpired(l.began, l.used, m.env.Now()):
			m.endSession(client)
		default:
			m.spareFullDisk(client, l)
		}
	}
}

func (m *Member) endSession(client loop.Addr) {
	l := m.snapshotSessions[client]
	delete(m.snapshotSessions, client)
	switch {
	case l == nil:
	case l.checkpoint != nil:
		m.env.Work(snapshotQueue, func() { m.tables.removeCheckpoint(l.checkpoint) }, nil)
	default:
		m.env.Work(snapshotQueue, func() { m.tables.releaseSnapshot(client) }, nil)
	}
}

func (m *Member) oldestSnapshot() uint64 {
	oldest := uint64(math.MaxUint64)
	for p := range m.followers() {
		if l := m.snapshotSessions[p.addr]; l != nil {
			oldest = min(oldest, l.index)
		}
	}
	return oldest
}
