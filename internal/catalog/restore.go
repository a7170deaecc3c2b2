package catalog

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/catalog/workers"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// ReadKeys returns the Oblivious HTTP keys of a table.
func ReadKeys(t table.Reader) (index.OHTTPKeys, error) {
	row, found := t.Get(logstate.MapKey)
	if !found {
		return index.OHTTPKeys{}, nil
	}
	r := codec.NewReader(row)
	m := index.ReadMap(r)
	if err := r.Close(); err != nil {
		return index.OHTTPKeys{}, err
	}
	return m.OHTTP, nil
}

// ReadReaders returns the readers' keys of a table.
func ReadReaders(t table.Reader) (index.Readers, error) {
	var shards *index.Map
	if err := logstate.LoadRow(t, logstate.MapKey, &shards, index.ReadMap); err != nil || shards == nil {
		return index.Readers{}, err
	}
	return shards.Readers, nil
}

// refoundedKeys name the rows that Refound keeps. The shard map is there only for its keys: those that readers have pinned, and their own.
var refoundedKeys = [][]byte{logstate.MapKey, workers.ExpectedKey, archiving.PausedKey}

// Refound makes a restored table found a new cluster of the same format, for empty nodes, with the Oblivious HTTP keys of
// newest. That cluster is closed, since it would deny content that was acknowledged. If newest is nil, the keys
// are t's own, and the operator accepts that later commands are undone. The caller must make the ledger start over.
// It is a separate index, unless the caller then applies an Inheritance.
func Refound(t table.Writer, newest table.Reader) error {
	rolledBack := newest == nil
	if rolledBack {
		newest = t
	}
	v, err := lineage.Read(newest)
	old, stateErr := logstate.Read(t)
	unsettled, unsettledErr := lineage.ReadUnsettled(t, newest)
	kept := table.Rows{}
	for _, from := range []table.Reader{t, newest} {
		for _, key := range refoundedKeys {
			if row, found := from.Get(key); found {
				kept[string(key)] = bytes.Clone(row)
			}
		}
	}
	if _, paused := newest.Get(archiving.PausedKey); !paused {
		delete(kept, string(archiving.PausedKey))
	}
	space := []byte{table.CatalogSpace}
	t.DeleteRange(space, table.PrefixEnd(space))
	for key, row := range kept {
		t.Set([]byte(key), row)
	}
	v.Refound(t, rolledBack)
	t.Set(logstate.StateKey, (&logstate.State{Founding: logstate.Founding{Sealing: control.Sealing{Format: old.Sealing.Format}}, Closed: true, Imports: unsettled.Imports}).Encode())
	return cmp.Or(err, stateErr, unsettledErr, unsettled.KeepLost(t), Inheritance{}.Apply(t))
}

// resumedHeadKey has the head of the backup. The old catalog may have gone on to publish all of it, so nothing is answered until this one has.
var resumedHeadKey = []byte{table.CatalogSpace, 'H'}

// ResumedHead returns the position from which a table last went on after a restore, or 0.
func ResumedHead(t table.Reader) (head index.Position, err error) {
	err = logstate.LoadRow(t, resumedHeadKey, &head, codec.Uint[index.Position])
	return head, err
}

// Resume makes a restored table go on with the nodes that it had. The log is gone, so they can follow
// only from the last step whose entries were left there. A node that is further behind copies from its group.
func Resume(t table.Writer) error {
	s, err := logstate.Read(t)
	if err != nil {
		return err
	}
	oldest := s.Oldest
	t.Scan(logstate.OutcomeKey(s.Oldest+1), logstate.OutcomeKey(s.Head+1), func(key, row []byte) bool {
		var stored logstate.Outcome
		if stored, err = logstate.DecodeOutcome(row); len(stored.Generations) > 0 {
			oldest = logstate.OutcomePosition(key)
		}
		return err == nil
	})
	degraded, degradedErr := logstate.ReadDegraded(t)
	if err := cmp.Or(err, degradedErr); err != nil {
		return err
	}
	if oldest > degraded.Replicated(s.Published) {
		return errors.New("the backup was taken while advertisements awaited a majority of some group, and lacks their entries, so restoring it takes --reindex")
	}
	for i := range degraded {
		degraded[i].Returned = false // The old catalog may have gone on to acknowledge what waited for it.
	}
	logstate.DropOutcomes(t, s.Oldest, oldest)
	s.Oldest = oldest
	t.Set(logstate.ResumptionKey, codec.AppendUint(nil, logstate.Resumption(0)))
	t.Set(resumedHeadKey, codec.AppendUint(nil, s.Head))
	t.Set(logstate.StateKey, s.Encode())
	return degraded.Apply(t)
}

// unloggedLoss returns the step that a restore from an archive with --accept-rollback still needs, or nil. Releases up to ab2859b0 told the ledger
// nothing of the steps that it lost, but did leave the operator's acceptance. That row is not in the log, so only a step may act on it.
func (c *Catalog) unloggedLoss(t table.Reader) []byte {
	if _, archived := t.Get(archiving.Key); !archived || !lineage.LossAccepted(t) {
		return nil
	}
	return c.cfg.Ledger.LoseOrder(t)
}
