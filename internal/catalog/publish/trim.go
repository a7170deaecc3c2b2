package publish

import (
	"sort"

	"github.com/hushdex/hushdex/internal/index"
)

// oldestNeeded returns where the log may be trimmed to.
func (r *Rounds) oldestNeeded() index.Position {
	oldest := r.oldestRetained(r.targetMap)
	for _, g := range r.degraded {
		oldest = min(oldest, g.Oldest)
	}
	return oldest
}

// oldestRetained is oldestNeeded if no group is degraded. A sixteenth of the retention is
// always kept, for a node that lost its last writes. The rest is kept while a node needs it.
func (r *Rounds) oldestRetained(m *index.Map) index.Position {
	oldest := min(r.log.Published, r.keeping(r.cfg.Retention/16))
	for _, group := range m.Groups {
		for _, node := range group.Nodes {
			if s := r.nodes.Latest(node.Name); s == nil {
				oldest = 0
			} else {
				oldest = min(oldest, s.Durable.Position)
			}
		}
	}
	for _, s := range r.cfg.Followers() { // spares and fronts too
		oldest = min(oldest, s.Durable.Position)
	}
	oldest = max(oldest, min(r.log.Published, r.keeping(r.cfg.Retention)))
	if r.log.BytesSince(r.log.Oldest)-r.log.BytesSince(oldest) < r.cfg.Retention/64 {
		return r.log.Oldest // each trim leaves a tombstone in the table, so trims are few and large
	}
	return oldest
}

// keeping returns the oldest position that is followed by at most so many bytes of log.
func (r *Rounds) keeping(bytes int64) index.Position {
	from := r.log.Oldest
	return from + index.Position(sort.Search(int(r.log.Committed-from), func(i int) bool {
		return r.log.BytesSince(from+index.Position(i)) <= bytes
	}))
}
