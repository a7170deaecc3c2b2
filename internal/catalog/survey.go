package catalog

import (
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// onSurvey tells a node whether this member could feed it from a position. The node may give up its data on the answer.
func (c *Catalog) onSurvey(from loop.Addr, m replication.Fetch) {
	if c.shards == nil || c.state.contradicts(m.Cluster, m.After) {
		return
	}
	reach := replication.Reach{Cluster: c.state.Cluster, After: m.After.Position, Oldest: c.state.Oldest, Map: c.shards}
	reach.Feeds = m.After.Position >= c.feeder.recentAfter
	if reach.Feeds || m.After.Position < c.state.Oldest {
		c.tell(from, reach)
		return
	}
	c.env.Work(backlogQueue, func() { reach.Feeds = c.hasEntriesAfter(m.After.Position) }, func() { c.tell(from, reach) })
}

// hasEntriesAfter reports whether the log still has the first step past a position that added entries, and so
// all later ones. After a restore or a rebuild it starts later than the table's rows do. It runs off the loop.
func (c *Catalog) hasEntriesAfter(after index.Position) bool {
	var err error
	viewErr := c.member.View(func(t table.Reader, applied uint64) {
		t.Scan(outcomeKey(after+1), outcomeKey(index.Position(applied)+1), func(key, row []byte) bool {
			var change index.Change
			change, err = c.loadChange(outcomePosition(key), row)
			return err == nil && len(change.Runs) == 0
		})
	})
	return viewErr == nil && err == nil
}
