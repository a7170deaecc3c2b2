package raftlog

import (
	"cmp"
	"sort"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	logQueue   loop.Queue = "consensus-log"
	writeRetry            = 200 * time.Millisecond
	// slackSegments is how large the log may grow for the sake of a member that follows it, and the default of Config.Slack.
	slackSegments = 64
	// maxReplies bounds the messages that wait for a stalled disk.
	maxReplies = 4096
)

// A writer keeps the disk up with the log, one synced batch at a time.
type writer struct {
	next     batch
	busy     bool
	since    time.Duration // when the batch being written was first tried
	err      error         // why its last try failed
	saved    hardState
	trimming bool

	retain uint64 // the machine needs the entries from here on
	wanted uint64 // and some member needs those after here, as the leader sees it
}

// A batch is done in the order of its fields.
type batch struct {
	erase   bool
	reset   *entryID
	entries []batchEntry
	replies []*pb.Message
}

type batchEntry struct {
	logEntry
	previousTerm uint64
}

// resetLog empties the log, to go on after base.
func (m *Member) resetLog(base entryID) {
	m.log.reset(base)
	m.writer.next.reset, m.writer.next.entries = &base, nil
}

// enqueue takes what Raft wants written.
func (m *Member) enqueue(msg *pb.Message) {
	if snapshot := msg.GetSnapshot().GetMetadata(); snapshot != nil {
		m.resetLog(entryID{snapshot.GetTerm(), snapshot.GetIndex()})
	}
	next := &m.writer.next
	for _, e := range msg.GetEntries() {
		s := logEntry{entryID: entryID{e.GetTerm(), e.GetIndex()}, members: e.GetType() != pb.EntryNormal, size: len(e.GetData()), data: e.GetData()}
		previousTerm, _ := m.log.term(s.index - 1)
		m.log.put(s)
		next.entries = append(next.entries, batchEntry{s, previousTerm})
	}
	next.replies = append(next.replies, msg.GetResponses()...)
}

func (m *Member) backlogged() bool {
	return len(m.writer.next.replies) > maxReplies || m.log.bytesSince(m.log.durable) > maxBacklog
}

// write starts on the next batch. A new commit index alone is not worth a sync.
func (m *Member) write() {
	w := &m.writer
	if w.busy {
		return
	}
	b := w.next
	w.next = batch{}
	if m.node != nil && !m.seating.moved {
		m.seating.seat = m.id
	}
	state := hardState{term: m.term, vote: m.vote, commit: m.log.commit, identity: m.identity, seat: m.seating.seat}
	if m.members.index == 0 {
		state.size = cmp.Or(m.seating.size, uint64(len(m.members.addrs)))
	}
	identified := m.node != nil && state.identity != w.saved.identity
	if b.reset == nil && len(b.entries) == 0 && !identified && (len(b.replies) == 0 || state.term == w.saved.term && state.vote == w.saved.vote) {
		m.reply(b.replies)
		return
	}
	w.busy, w.since = true, m.env.Now()
	m.tryWrite(b, state, m.incarnation.id)
}

func (m *Member) tryWrite(b batch, state hardState, incarnation uint64) {
	var locations []wal.Location
	var err error
	fromReserve := m.electing()
	m.env.Work(logQueue, func() { locations, err = m.log.write(b, state, fromReserve) }, func() {
		w := &m.writer
		if err != nil && w.err == nil {
			m.cfg.Log.Error("cannot write the log, and will keep trying", "error", err)
		}
		w.err = err
		if err != nil && w.next.erase { // what this batch holds is to be erased anyway
			w.busy = false
			m.finishEvent()
			return
		}
		if err != nil {
			m.env.After(writeRetry, func() { m.tryWrite(b, state, incarnation) })
			return
		}
		w.busy, w.saved = false, state
		if incarnation == m.incarnation.id {
			for i, e := range b.entries {
				m.log.stored(e.entryID, locations[i])
			}
			m.reply(b.replies)
		}
		m.finishEvent()
	})
}

// write runs off the loop, and returns the locations of the batch's entries.
func (l *entryLog) write(b batch, state hardState, fromReserve bool) ([]wal.Location, error) {
	if b.erase {
		if err := l.file.Erase(); err != nil {
			return nil, err
		}
		l.failure.Store(nil)
	}
	var records [][]byte
	if b.reset != nil {
		records = append(records, b.reset.append([]byte{resetRecord}))
	}
	first := len(records)
	for _, e := range b.entries {
		records = append(records, e.record(e.previousTerm))
	}
	write := l.file.Append
	if fromReserve {
		write = l.file.AppendFromReserve
	}
	locations, err := write(append(records, state.record())...)
	if err != nil {
		return nil, err
	}
	return locations[first:], nil
}

// wantedByMembers returns the index after which every member should keep the log for the others. A member that is down gets only
// the slack. One that follows gets more: had it to copy the table from the next leader, that one might commit nothing meanwhile.
func (m *Member) wantedByMembers() uint64 {
	wanted := m.log.durable
	for p := range m.followers() {
		match := m.progress(p).Match
		switch {
		case p.mostLag != 0: // which bounds what it lacks
		case m.age()-p.wroteAt <= promiseTTL && match >= m.log.base.index:
			match = max(match, m.log.keeping(m.mostSlack()))
		case m.env.Now()-m.applier.ledSince < steadyWithin:
			// A new leader has yet to learn what it needs, and goes by the last one's word.
			match = max(match, m.writer.wanted, m.log.keeping(m.mostSlack()))
		default:
			match = max(match, m.log.keeping(m.cfg.Slack))
		}
		wanted = min(wanted, match)
	}
	return wanted
}

// keeping returns the oldest index that is followed by at most so many bytes of log.
func (l *entryLog) keeping(bytes int64) uint64 {
	from := l.base.index
	return from + uint64(sort.Search(int(l.last().index-from), func(i int) bool { return l.bytesSince(from+uint64(i)) <= bytes }))
}

// trim drops the entries that the machine, the table and the other members can all do without.
func (m *Member) trim() {
	w, l := &m.writer, m.log
	if m.leading() {
		w.wanted = m.wantedByMembers()
	}
	if w.trimming || w.retain == 0 || l.durable == 0 || m.node == nil {
		return
	}
	// Raft's own applied index can trail the table's, and Raft still reads the entries after it.
	limit := min(w.retain-1, m.applier.flushed, w.saved.commit, m.node.BasicStatus().Applied, l.durable-1, m.oldestSnapshot())
	through := max(l.base.index, min(limit, w.wanted))
	if through == l.base.index {
		return
	}
	l.dropThrough(through)
	segment := l.get(through + 1).at.Segment
	var err error
	w.trimming = true
	m.env.Work(logQueue, func() { err = l.file.TrimBefore(segment) }, func() {
		w.trimming = false
		if err != nil {
			m.cfg.Log.Error("cannot trim the log", "error", err)
		}
	})
}
