package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	// entryOverhead is about what an entry costs in memory beyond its data.
	entryOverhead = 128
	// cachedSegments is how much of the log's end stays in memory once it is on disk.
	cachedSegments = 4
)

// An entryID names an entry. Of two logs, the one whose last entry has the greater ID is newer.
type entryID struct{ term, index uint64 }

func (p entryID) compare(q entryID) int {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index))
}

func (p entryID) before(q entryID) bool { return p.compare(q) < 0 }

func newest(ids ...entryID) entryID { return slices.MaxFunc(ids, entryID.compare) }

func (p entryID) append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, p.term), p.index)
}

func readEntryID(r *codec.Reader) entryID { return entryID{r.Uint64(), r.Uint64()} }

// A logEntry is what memory keeps of an entry.
type logEntry struct {
	entryID
	// members marks a change of members, whose data always stays in memory.
	members bool
	size    int
	// end counts the bytes of all entries up to and including this one.
	end int64
	// data may be dropped once at is set.
	data []byte
	at   wal.Location
}

func (s *logEntry) written() bool { return s.at.Size > 0 }
func (s *logEntry) loaded() bool  { return len(s.data) == s.size }
func (s *logEntry) cost() int64   { return int64(s.size) + entryOverhead }

func (s *logEntry) entry() Entry {
	if s.members {
		return Entry{Index: s.index, Term: s.term}
	}
	return Entry{Index: s.index, Term: s.term, Data: s.data}
}

func (s *logEntry) raftEntry(data []byte) *pb.Entry {
	kind := pb.EntryNormal
	if s.members {
		kind, data = pb.EntryConfChangeV2, s.data
	}
	return &pb.Entry{Term: new(s.term), Index: new(s.index), Type: &kind, Data: data}
}

// An entryLog is the log as Raft has decided it, which may be ahead of the disk.
type entryLog struct {
	file      *wal.Log
	cacheSize int64
	// failure is the error of the first read that failed.
	failure atomic.Pointer[error]
	// unread is why the files could not be opened, until they are given up.
	unread error

	durable uint64 // entries up to here are on disk
	evicted uint64 // entries up to here have no data in memory

	// mu is held by the loop to change what follows, and by others to read it.
	mu      sync.RWMutex
	base    entryID // the entry before the first, which is committed
	entries []logEntry
	commit  uint64
}

func (l *entryLog) get(index uint64) *logEntry { return &l.entries[index-l.base.index-1] }

func (l *entryLog) holds(index uint64) bool {
	return index > l.base.index && index <= l.last().index
}

func (l *entryLog) last() entryID {
	if len(l.entries) == 0 {
		return l.base
	}
	return l.entries[len(l.entries)-1].entryID
}

func (l *entryLog) term(index uint64) (uint64, bool) {
	if l.holds(index) {
		return l.get(index).term, true
	}
	if index == l.base.index {
		return l.base.term, true
	}
	return 0, false
}

func (l *entryLog) bytesSince(index uint64) int64 {
	index = max(index, l.base.index) + 1
	if !l.holds(index) {
		return 0
	}
	return l.entries[len(l.entries)-1].end - l.get(index).end + l.get(index).cost()
}

// put adds an entry, in place of any at or after its index.
func (l *entryLog) put(s logEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	keep := int(s.index - l.base.index - 1)
	s.end = s.cost()
	if keep > 0 {
		s.end += l.entries[keep-1].end
	}
	l.entries = append(slices.Delete(l.entries, keep, len(l.entries)), s)
	l.durable, l.evicted = min(l.durable, s.index-1), min(l.evicted, s.index-1)
}

// reset empties the log, to go on after base.
func (l *entryLog) reset(base entryID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.base, l.entries = base, nil
	l.commit, l.durable, l.evicted = base.index, base.index, base.index
}

func (l *entryLog) setCommit(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.commit = index
}

// stored notes where an entry was written, unless it has been replaced since.
func (l *entryLog) stored(p entryID, at wal.Location) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holds(p.index) && l.get(p.index).term == p.term {
		l.get(p.index).at = at
	}
	for l.holds(l.durable+1) && l.get(l.durable+1).written() {
		l.durable++
	}
	for l.evicted < l.durable && l.bytesSince(l.evicted) > l.cacheSize {
		l.evicted++
		if s := l.get(l.evicted); !s.members {
			s.data = nil
		}
	}
}

// dropThrough forgets the entries up to index, which are durable.
func (l *entryLog) dropThrough(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	base, n := l.get(index).entryID, index-l.base.index
	clear(l.entries[:n])
	l.base, l.entries, l.evicted = base, l.entries[n:], max(l.evicted, index)
}

// span copies the entries from from to to, and stops once they pass maxBytes.
func (l *entryLog) span(from, to uint64, maxBytes int) (entries []logEntry) {
	for bytes := 0; from <= to && (len(entries) == 0 || bytes < maxBytes); from++ {
		entries = append(entries, *l.get(from))
		bytes += int(l.get(from).cost())
	}
	return entries
}

// committed is span for any goroutine.
func (l *entryLog) committed(from, to uint64, maxBytes int) ([]logEntry, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if from <= l.base.index {
		return nil, ErrTrimmed
	}
	to = min(to, l.commit)
	if from > to {
		return nil, fmt.Errorf("this member holds no committed entry %d", from)
	}
	return l.span(from, to, maxBytes), nil
}

// fill reads the data that copies of entries lack. It may block.
func (l *entryLog) fill(entries []logEntry) error {
	for i := range entries {
		if entries[i].loaded() {
			continue
		}
		data, err := l.read(entries[i].at)
		if err != nil {
			return err
		}
		entries[i].data = data[len(data)-entries[i].size:]
	}
	return nil
}

func (l *entryLog) read(at wal.Location) ([]byte, error) {
	data, err := l.file.Read(at)
	if err != nil && !errors.Is(err, wal.ErrTrimmed) {
		l.fail(err)
	}
	return data, err
}

func (l *entryLog) fail(err error) { l.failure.CompareAndSwap(nil, &err) }

// damage returns why the files cannot be relied on, or nil.
func (l *entryLog) damage() error {
	if err := l.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// storage shows the log to Raft. Raft reads its storage on the loop, and needs
// only the sizes of ordinary entries, so it gets zeros in place of their data.
// The real data is put in when a message leaves.
type storage struct{ *Member }

var zeros [loop.MaxMessageSize]byte

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.log.commit)}, s.members.confState(), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.log.base.index {
		return nil, raft.ErrCompacted
	}
	var entries []*pb.Entry
	for bytes := uint64(0); lo < hi; lo++ {
		next := s.log.get(lo)
		bytes += uint64(next.cost())
		if bytes > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, next.raftEntry(zeros[:next.size]))
	}
	return entries, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.log.term(index); ok {
		return term, nil
	}
	return 0, raft.ErrCompacted
}

func (s storage) LastIndex() (uint64, error)  { return s.log.last().index, nil }
func (s storage) FirstIndex() (uint64, error) { return s.First(), nil }

// Snapshot only says where the log starts. A member behind that fetches the table
// by itself, and then gets the whole retained log, so that it can feed nodes too.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(s.log.base.index), Term: new(s.log.base.term)}}, nil
}
