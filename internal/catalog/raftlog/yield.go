package raftlog

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// hungAfter is how long one read of the table, or one batch of Apply, may take before it counts as trouble.
	hungAfter = 4 * time.Second
	// undeliveredTicks is how long a leader's entries may fail to reach members that could write them. The largest takes that long at 1 MB/s.
	undeliveredTicks = 5 * secondTicks
	// shunFor keeps such a leader from winning again at once, as it would with its longer log.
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

// yieldIfUndelivered steps down if heartbeats reach the others and entries do not, as behind a link that
// drops large packets. It cannot hand over, which needs a member that has all its entries.
func (m *Member) yieldIfUndelivered() {
	e := &m.election
	if m.log.commit == m.log.last().index || m.log.commit != e.commit {
		e.commit, e.uncommitted = m.log.commit, 0
		return
	}
	if e.uncommitted++; e.uncommitted < undeliveredTicks || e.uncommitted%heartbeatTicks != 0 {
		return
	}
	m.askAll()
	var idle []*peer
	for p := range m.others() {
		if m.saysItWrites(p) && p.answer.last.index <= m.log.commit {
			idle = append(idle, p)
		}
	}
	if len(idle) >= m.members.quorum() {
		m.cfg.Log.Error("entries do not reach the other members, so this one stops leading; check its network for a loss of large packets")
		e.uncommitted, m.shunnedUntil = 0, m.env.Now()+shunFor
		// Raft has no call to step down, but does so on hearing of a later term.
		m.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &idle[0].id, To: &m.id, Term: new(m.term + 1)})
	}
}

// A readTimingFS knows how long the reads under way have taken. A disk can hang where the loop does not look, as in a query.
type readTimingFS struct {
	vfs.FS
	mu    sync.Mutex
	began map[*time.Time]struct{}
}

func (d *readTimingFS) longest() (longest time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for began := range d.began {
		longest = max(longest, time.Since(*began))
	}
	return longest
}

func (d *readTimingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readTimingFile{file, d}, nil
}

type readTimingFile struct {
	vfs.File
	disk *readTimingFS
}

func (f readTimingFile) ReadAt(p []byte, offset int64) (int, error) {
	began := new(time.Now())
	f.disk.mu.Lock()
	f.disk.began[began] = struct{}{}
	f.disk.mu.Unlock()
	defer func() {
		f.disk.mu.Lock()
		defer f.disk.mu.Unlock()
		delete(f.disk.began, began)
	}()
	return f.File.ReadAt(p, offset)
}
