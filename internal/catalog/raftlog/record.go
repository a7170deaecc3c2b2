package raftlog

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const logFolder = "log"

// The first byte of a record on disk. A new layout takes a new number.
const (
	// entryRecord replaces the entries at and after its index. It has the term of the
	// entry before it, so that the log can start at any segment and trimming writes nothing.
	entryRecord byte = 1 + iota
	// resetRecord empties the log.
	resetRecord
	// shortStateRecord, of release 202b94c and earlier ones, is a stateRecord that ends before the identity.
	shortStateRecord
	// stateRecord ends every write.
	stateRecord
)

type hardState struct {
	term, vote, commit uint64
	size               uint64 // how many members were configured, or 0 once the log decides
	identity           identity
	seat               uint64
}

func (h hardState) record() []byte {
	dst := []byte{stateRecord}
	for _, v := range []uint64{h.term, h.vote, h.commit, h.size, h.identity.lineage, h.identity.founding, h.seat} {
		dst = codec.AppendUint(dst, v)
	}
	return dst
}

func (s *logEntry) record(previousTerm uint64) []byte {
	dst := s.append(append(make([]byte, 0, 32+s.size), entryRecord))
	return append(codec.AppendBool(codec.AppendUint(dst, previousTerm), s.members), s.data...)
}

func openLog(cfg Config) (*entryLog, hardState, error) {
	l := &entryLog{cacheSize: cachedSegments * cfg.SegmentSize}
	var state hardState
	var err error
	dir := cfg.FS.PathJoin(cfg.Dir, logFolder)
	l.file, err = wal.Open(cfg.FS, dir, cfg.SegmentSize, func(at wal.Location, record []byte) error {
		return l.replay(&state, at, record)
	})
	if diskio.Classify(err) == diskio.Unreadable || diskio.Classify(err) == diskio.NoRoom {
		// The member can neither vote nor acknowledge, since it cannot write, until tickRepair gives the files up.
		l = &entryLog{cacheSize: l.cacheSize, file: wal.Unread(cfg.FS, dir, cfg.SegmentSize, err), unread: err}
		l.file.Reserve = electionReserve
		l.fail(err)
		return l, hardState{}, nil
	}
	if err != nil {
		return nil, state, err
	}
	l.file.Reserve = electionReserve
	if l.file.Damaged() {
		cfg.Log.Warn("cut a torn or damaged record off the log", "last", l.last().index)
	}
	state.term = max(state.term, l.last().term)
	if state.commit < l.base.index {
		// The damage took the proof that what is left starts at a committed entry.
		l.reset(entryID{})
		state.commit = 0
		err = l.file.Erase()
	}
	l.commit = min(state.commit, l.last().index)
	return l, state, err
}

func (l *entryLog) replay(state *hardState, at wal.Location, record []byte) error {
	r := codec.NewReader(record)
	switch kind := codec.Uint[byte](r); kind {
	case entryRecord:
		s := logEntry{entryID: readEntryID(r)}
		previous := entryID{term: r.Uint64(), index: s.index - 1}
		s.members, s.data = r.Bool(), r.Rest()
		s.size = len(s.data)
		if r.Err() != nil || s.index == 0 {
			return codec.ErrMalformed
		}
		if term, ok := l.term(previous.index); !ok || term != previous.term {
			l.reset(previous)
		}
		l.put(s)
		l.stored(s.entryID, at)
	case resetRecord:
		l.reset(readEntryID(r))
		state.commit = l.base.index
	case stateRecord, shortStateRecord:
		*state = hardState{term: r.Uint64(), vote: r.Uint64(), commit: r.Uint64(), size: r.Uint64()}
		if kind == stateRecord {
			state.identity, state.seat = identity{r.Uint64(), r.Uint64()}, r.Uint64()
		}
	default:
		return fmt.Errorf("record of kind %d is from a newer program", kind)
	}
	return r.Close()
}
