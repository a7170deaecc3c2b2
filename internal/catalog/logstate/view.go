// Package logstate defines the catalog's log records, and what they add up to: the published
// position, the shard maps, which leader wrote each position, and the digests of outcomes.
package logstate

import (
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// A View is a member's copy in memory. Only the member changes it, as its log commits and applies records.
type View struct {
	// The State, the maps and the degraded groups are as of Committed, which is ahead of the table.
	State
	// Shards is the newest shard map, or nil before the first.
	Shards     *index.Map
	superseded []supersededMap // oldest first
	// RestoredKeys, RestoredReaders and any RestoredName are those of the cluster that a restore replaced. They go into the first shard map.
	RestoredKeys    index.OHTTPKeys
	RestoredReaders index.Readers
	RestoredName    index.Name
	Degraded        Degraded
	intent          Intent

	// Committed and Applied are the newest records that the State and the table reflect.
	Committed, Applied index.Position
	// Checkpoints are as of Applied.
	Checkpoints Checkpoints
}

// Load starts again from a table that reflects a position.
func (v *View) Load(t table.Reader, applied index.Position) (err error) {
	if v.State, err = Read(t); err != nil {
		return err
	}
	if v.Degraded, err = ReadDegraded(t); err != nil {
		return err
	}
	if err = LoadRow(t, intentKey, &v.intent, readIntent); err != nil {
		return err
	}
	v.Committed, v.Applied, v.earlier = applied, applied, loadEarlierEpochs(t)
	v.Checkpoints = loadCheckpoints(t, &v.State)
	return v.loadMaps(t)
}

// Commit takes the next record.
func (v *View) Commit(at index.Position, record any) {
	v.Committed = at
	if v.Advance(at, record) {
		v.commitMaps(record)
	}
	switch record := record.(type) {
	case Degraded:
		v.Degraded = record
	case Intent:
		v.intent = record
	}
}

// AddCheckpoint takes the digest of a change that the table now reflects.
func (v *View) AddCheckpoint(p Checkpoint) { v.Checkpoints = v.Checkpoints.with(p, v.Published) }
