package raftlog

import (
	"cmp"
	"errors"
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
	reading     bool
	// pastFirstPage shows that pages reach the client.
	pastFirstPage bool
	// checkpoint is nil unless the client copies files.
	checkpoint *checkpoint
}

// A Rewrite returns the value that a backup has for a row.
type Rewrite func(key, value []byte) ([]byte, error)

// ReadSnapshot reads a page of the table, from the key first on, for a copy or a backup.
// All pages with one client and copyID come from one state, and the first page
// has no key. done runs off the loop, or never if an earlier page is still being read.
// rewriter, if not nil, is called with that state for each page, off the loop.
func (m *Member) ReadSnapshot(client loop.Addr, copyID uint64, first []byte, rewriter func(table.Reader) Rewrite, done func(pairs, next []byte, err error)) {
	l := m.snapshotSessions[client]
	if l != nil && l.reading {
		return
	}
	fresh := l == nil || l.copyID != copyID
	if fresh && first != nil {
		m.env.Work(snapshotQueue, func() { done(nil, nil, errSnapshotReleased) }, nil)
		return
	}
	if fresh {
		if l != nil && l.checkpoint != nil {
			m.endSession(client)
		}
		l = &snapshotSession{copyID: copyID, index: m.applier.applied.index, began: m.env.Now()}
		m.snapshotSessions[client] = l
	}
	l.reading, l.used, l.pastFirstPage = true, m.env.Now(), first != nil
	var last bool
	m.env.Work(snapshotQueue, func() {
		pairs, next, err := m.tables.readSnapshot(client, fresh, first, int(min(m.cfg.SegmentSize, maxPageSize)), rewriter)
		last = next == nil
		done(pairs, next, err)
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
	f.atLeast = m.applier.applied.index
	byFiles := m.servesFiles()
	if l := m.snapshotSessions[p.addr]; l != nil && l.copyID == f.copyID {
		f.atLeast, byFiles = l.index, l.checkpoint != nil
	}
	if byFiles {
		if f.first == nil {
			m.serveFirstChunk(p, f.copyID)
		}
		return
	}
	head := m.head(p, pageKind)
	m.ReadSnapshot(p.addr, f.copyID, f.first, nil, func(pairs, next []byte, err error) {
		if err == nil {
			m.env.Send(p.addr, loop.Bulk, page{f, next, pairs}.append(head))
		}
	})
}

func (t *tables) readSnapshot(to loop.Addr, fresh bool, first []byte, size int, rewriter func(table.Reader) Rewrite) (pairs, next []byte, err error) {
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
			if rewriter != nil {
				rewrite = rewriter(r)
			}
			pairs, next, rewriteErr = r.page(first, size, rewrite)
		})
	})
	if err == nil && !held {
		err = errSnapshotReleased
	}
	return pairs, next, cmp.Or(err, rewriteErr)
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
		case l.reading:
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
