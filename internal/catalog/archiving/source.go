package archiving

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// A Log is a *raftlog.Member.
type Log interface {
	First() uint64
	JoinedAt() uint64
	Read(first, last uint64, maxBytes int) ([]raftlog.Entry, error)
	TermAt(position uint64) (uint64, error)
	View(read func(t table.Reader, applied uint64)) error
	CopyTable(begin func(t table.Reader, applied uint64) (io.Writer, error)) error
}

// source shows a member's log and table to an archiver.
type source struct{ Log }

func (s source) Read(first, last uint64, maxBytes int) (entries []*archive.Entry, _ error) {
	read, err := s.Log.Read(first, last, maxBytes)
	if err != nil {
		return nil, err
	}
	viewErr := s.View(func(t table.Reader, applied uint64) {
		var state logstate.State
		if state, err = logstate.Read(t); index.Position(first) <= state.Oldest || applied < last {
			err = raftlog.ErrTrimmed // The table lacks the outcomes.
		}
		founding := state.Founding.Encode()
		for size := 0; err == nil && len(read) > 0 && size < maxBytes; read = read[1:] {
			e := &archive.Entry{Term: read[0].Term, Data: read[0].Data, Founds: bytes.Equal(read[0].Data, founding)}
			e.Change, err = ChangeOf(read[0], t)
			entries, size = append(entries, e), size+archive.EncodedSize(e)
		}
	})
	return entries, cmp.Or(viewErr, err)
}

// ChangeOf returns nil unless an entry is a step, or a shard map that counts.
func ChangeOf(e raftlog.Entry, t table.Reader) (*archivepb.Change, error) {
	if !logstate.IsKind(e.Data, logstate.KindStep) && !logstate.IsKind(e.Data, logstate.KindRemap) {
		return nil, nil
	}
	at := index.Position(e.Index)
	record, err := logstate.Decode(e.Data)
	var outcome logstate.Outcome
	row, found := t.Get(logstate.OutcomeKey(at))
	if found && err == nil {
		outcome, err = logstate.DecodeOutcome(row)
	}
	step, isStep := record.(logstate.Step)
	remap, _ := record.(logstate.Remap)
	switch {
	case err != nil || !isStep && !found:
		return nil, err
	case len(outcome.Generations) != 0 && len(outcome.Generations) != len(step.Runs):
		return nil, fmt.Errorf("the step at position %d does not match its outcome in the table", at)
	}
	return archive.Change{Change: outcome.With(step.Runs), Epoch: cmp.Or(step.Epoch, remap.Epoch), Digest: logstate.ReadDigest(t, at)}.Message(), nil
}

func (s source) CopyTable(begin func(needsAfter, applied uint64) (io.Writer, error)) error {
	return s.Log.CopyTable(func(t table.Reader, applied uint64) (io.Writer, error) {
		state, err := logstate.Read(t)
		if err != nil {
			return nil, err
		}
		degraded, err := logstate.ReadDegraded(t)
		if err != nil {
			return nil, err
		}
		// The published position would not do: in a quiet cluster, the log since then has expired.
		needsAfter := applied
		t.Scan(logstate.OutcomeKey(degraded.Replicated(state.Published)+1), logstate.OutcomeKey(state.Head+1), func(key, _ []byte) bool {
			needsAfter = uint64(logstate.OutcomePosition(key)) - 1
			return false
		})
		return begin(needsAfter, applied)
	})
}
