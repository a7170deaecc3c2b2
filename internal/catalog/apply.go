package catalog

import (
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/receipts"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// An appliedEntry is what an entry did to the table.
type appliedEntry struct {
	// counts is false for an entry that changed nothing, such as one that lost a race between leaders. The rest is then zero.
	counts bool
	state  logstate.State
	// change is what nodes get, and reply what the step's sender does.
	change     index.Change
	reply      []byte
	checkpoint logstate.Checkpoint
	// byOperator is set for an operator's step.
	byOperator bool
	// receipts is set if the entry has changed them, even if it does not count.
	receipts *receipts.Book
}

// applyEntry takes a committed entry into a table. The result depends on nothing else, so it is the same on every member.
func applyEntry(ledger control.Ledger, e raftlog.Entry, t table.Writer) (appliedEntry, error) {
	result, err := applyRecord(ledger, e, t)
	command, record := logstate.Unwrap(e.Data)
	if note := noteIn(e.Data, nil); err == nil && note != nil {
		err = note.Apply(t)
	}
	if err == nil && command != nil && (result.counts || len(record) == 0) {
		result.receipts, err = receipts.Record(t, receipts.Receipt{ID: command.ID, At: index.Position(e.Index), Reply: result.reply, History: command.History})
	}
	return result, err
}

// noteIn returns the note of a command that an entry has as its record, or beside that. It returns nil if there is none.
func noteIn(entry []byte, record any) *lineage.Note {
	if command, _ := logstate.Unwrap(entry); command != nil {
		record, _ = decodeRecord(command.Note) // Only a leader makes one, and the log has checksums.
	}
	if note, is := record.(lineage.Note); is {
		return &note
	}
	return nil
}

func applyRecord(ledger control.Ledger, e raftlog.Entry, t table.Writer) (appliedEntry, error) {
	at := index.Position(e.Index)
	record, err := decodeRecord(e.Data)
	if err != nil {
		return appliedEntry{}, err
	}
	before, after, counts, err := logstate.Apply(t, at, record)
	if !counts {
		return appliedEntry{}, err
	}

	var result control.Outcome
	var runs []index.Run
	var byOperator bool
	switch record := record.(type) {
	case logstate.RowRecord:
		err = record.Apply(t)
	case logstate.Remap:
		result.Change.Map = record.Map
	case control.Rules:
		err = ledger.Adopt(t, record)
	case logstate.Step:
		result, runs = ledger.Apply(t, after.Sealing, at, record.By, record.Step), record.Runs
		byOperator = record.By == auth.Admin
	}
	if err != nil {
		return appliedEntry{}, err
	}

	result.Change.Position = at
	stored := logstate.Outcome{Change: result.Change, Generations: result.Generations}
	change := stored.With(runs)
	if len(change.Runs) == 0 {
		stored.Generations = nil
	}
	if !change.Empty() {
		t.Set(logstate.OutcomeKey(at), stored.Encode())
	}
	reached := logstate.Checkpoint{At: at}
	if after.Head == at && after.Rules > 0 {
		reached.Digest = logstate.NextDigest(logstate.ReadDigest(t, before.Head), result)
		logstate.WriteDigest(t, reached)
	}
	return appliedEntry{counts: true, state: after, change: change, reply: result.Reply, checkpoint: reached, byOperator: byOperator}, nil
}
