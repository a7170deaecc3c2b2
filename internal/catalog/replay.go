package catalog

import (
	"cmp"
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// maxReplayedRuns bounds the entries that a Replay holds in memory. The log that is kept for a degraded group may be far larger.
const maxReplayedRuns = 32 << 20

// A Replay brings a restored table up to date from an archived log, as a member would.
type Replay struct {
	Ledger control.Ledger
	// unpublished are the steps that no publication has followed yet, or that are kept for degraded groups, oldest first.
	unpublished []replayedStep
	// held is their size.
	held     int
	degraded logstate.Degraded
}

type replayedStep struct {
	at   index.Position
	runs []index.Run
	size int
}

// Take takes the next entries. The first may be in the table already, for the sake of steps that were unpublished when it was copied.
func (r *Replay) Take(draft raftlog.Draft, entries []raftlog.Entry) error {
	for _, e := range entries {
		record, err := decodeRecord(e.Data)
		switch record := record.(type) {
		case logstate.Step:
			r.unpublished = append(r.unpublished, replayedStep{index.Position(e.Index), record.Runs, len(e.Data)})
			r.held += len(e.Data)
		case logstate.Publication:
			for len(r.unpublished) > 0 && r.unpublished[0].at <= r.degraded.Replicated(record.Published) {
				r.held -= r.unpublished[0].size
				r.unpublished[0], r.unpublished = replayedStep{}, r.unpublished[1:]
			}
		case logstate.Degraded:
			r.degraded = record
		case control.Rules:
			err = r.checkRules(record.Version)
		}
		if err != nil {
			return fmt.Errorf("position %d: %w", e.Index, err)
		}
	}
	err := draft.Replay(entries, r.apply)
	if err == nil && r.held > maxReplayedRuns {
		err = draft.Edit(r.KeepUnpublished)
		r.unpublished, r.held = nil, 0
	}
	return err
}

// Check returns an error if this program cannot go on from a table. It must be called before Take.
func (r *Replay) Check(t table.Writer) error {
	state, err := logstate.Read(t)
	if err != nil {
		return err
	}
	r.degraded, err = logstate.ReadDegraded(t)
	return cmp.Or(err, r.checkRules(state.Rules), r.Ledger.Check(t))
}

func (r *Replay) checkRules(version uint64) error {
	if known := r.Ledger.Rules().Version; version > known {
		return fmt.Errorf("the archive follows version %d of the rules, and this program knows them up to %d: use the release that wrote it", version, known)
	}
	return nil
}

func (r *Replay) apply(e raftlog.Entry, t table.Writer) error {
	result, err := applyEntry(r.Ledger, e, t)
	if published := result.state.Publication; err == nil && result.counts && logstate.ReadDigest(t, published.Published).Differs(published.Digest) {
		err = fmt.Errorf("this program gets other outcomes than were published at position %d: use the release that wrote the archive", published.Published)
	}
	return err
}

// KeepUnpublished puts each unpublished step's entries into its outcome, as a backup does, so that Resume can do without the log.
func (r *Replay) KeepUnpublished(t table.Writer) error {
	for _, step := range r.unpublished {
		row, found := t.Get(logstate.OutcomeKey(step.at))
		if !found {
			continue
		}
		stored, err := logstate.DecodeOutcome(row)
		if err == nil && len(stored.Generations) != 0 && len(stored.Generations) != len(step.runs) {
			err = fmt.Errorf("the step at position %d does not match its outcome in the table", step.at)
		}
		if err != nil {
			return err
		}
		t.Set(logstate.OutcomeKey(step.at), logstate.Outcome{Change: stored.With(step.runs)}.Encode())
	}
	return nil
}
