package catalog

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// An empty index says that nobody has anything. This file keeps it from answering where that would be wrong.

const otherIndexProblem = "this index is new and empty, but %s %q has another index's data, so no node answers. Is the members' --dir wrong, or not mounted? " +
	"If so, stop them, and start them on their own folders. If those are lost, use `hushdex catalog restore`. " +
	"Only to start afresh, stop that process, or start it with an empty folder"

// isNew reports whether the index was not restored, and has had no change since its first groups were formed.
func (l *leader) isNew() bool {
	return (l.state.MapVersion == 0 || l.state.MapVersion == 1 && l.state.Head == l.state.MapAt) && l.commands.Lineage().Refoundings == 0
}

// describeOtherIndex names a process whose data suggests that a new index was founded by mistake, or returns "".
func (l *leader) describeOtherIndex() string {
	if !l.isNew() && l.otherIndex == "" { // A change may have been under way.
		return ""
	}
	for _, s := range l.nodes.All() {
		if l.env.Now()-s.HeardAt < session.SilentAfter && s.Durable.Position > 0 && !s.Cluster.Admits(l.state.Cluster) {
			return fmt.Sprintf(otherIndexProblem, "node", s.Node.Name)
		}
	}
	strangers := l.workers.NamesWhere(func(w control.Joining) bool {
		return !w.Stopping && slices.ContainsFunc(append(lineage.OriginsIn(w.Memo), w.Origins...), func(origin uint64) bool { return origin != uint64(l.state.Cluster) })
	})
	if len(strangers) > 0 {
		return fmt.Sprintf(otherIndexProblem, "worker", strangers[0])
	}
	return ""
}

// awaitsReports reports whether a new index's first change must wait until every running process has reported to this leader.
func (l *leader) awaitsReports() bool {
	formedEarlier := l.state.Shards != nil && l.planner.ChangedAt() == 0
	return l.cfg.AwaitWorker && formedEarlier && l.isNew() && l.log.Age() < rollback.ReportWait
}

// firstGroupsWait says why a new index forms no groups yet, whatever nodes it has, or returns "".
func (l *leader) firstGroupsWait() string {
	reason := l.describeOtherIndex()
	if reason == "" && l.cfg.AwaitWorker && l.isNew() && (!l.workers.AnyUp() || l.workers.UntilComplete() > 0) {
		return "this index is new, and waits for its first worker: start `hushdex ingest`. If it should not be new, check that the members' --dir is right and mounted"
	}
	return reason
}
