package feed

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// survey tells a node whether this member could feed it from a position. The node may give up its data on the answer.
func (f *Feeder) survey(from loop.Addr, m replication.Fetch) {
	if f.state.Shards == nil || f.state.Contradicts(m.Cluster, m.After) {
		return
	}
	reach := replication.Reach{Cluster: f.state.Cluster, After: m.After.Position, Oldest: f.state.Oldest, Map: f.state.Shards}
	reach.Feeds = m.After.Position >= f.recentAfter
	if reach.Feeds && m.After.Position > 0 || m.After.Position < f.state.Oldest {
		f.tell(from, reach)
		return
	}
	f.env.Work(backlogQueue, func() {
		if reach.Feeds = reach.Feeds || f.hasEntriesAfter(m.After.Position); reach.Feeds && m.After.Position == 0 {
			reach.First = f.firstMap()
		}
	}, func() { f.tell(from, reach) })
}

// firstMap returns the shard map of version 1, or nil if it cannot be read. It runs off the loop.
func (f *Feeder) firstMap() *index.Map {
	var found *index.Map
	err := f.log.View(func(t table.Reader, applied uint64) {
		t.Scan(logstate.OutcomeKey(1), logstate.OutcomeKey(index.Position(applied)+1), func(_, row []byte) bool {
			outcome, err := logstate.DecodeOutcome(slices.Clone(row))
			if err == nil {
				found = outcome.Change.Map
			}
			return err == nil && found == nil
		})
	})
	if err != nil || found == nil || found.Version != 1 {
		return nil
	}
	return found
}

// hasEntriesAfter reports whether the log still has the first step past a position that added entries, and so
// all later ones. After a restore or a rebuild it starts later than the table's rows do. It runs off the loop.
func (f *Feeder) hasEntriesAfter(after index.Position) bool {
	var err error
	viewErr := f.log.View(func(t table.Reader, applied uint64) {
		t.Scan(logstate.OutcomeKey(after+1), logstate.OutcomeKey(index.Position(applied)+1), func(key, row []byte) bool {
			var change index.Change
			change, err = LoadChange(f.log, logstate.OutcomePosition(key), row)
			return err == nil && len(change.Runs) == 0
		})
	})
	return viewErr == nil && err == nil
}
