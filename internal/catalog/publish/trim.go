package publish

import (
	"sort"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
)

// trimWhenIdle is how long after a round has opened the log may be trimmed without another.
const trimWhenIdle = 2 * time.Second

// trimIfIdle repeats the last publication with a later start of the log, if more than the retention is kept for nothing.
// The next round would do so, but its steps may be waiting for that very space.
func (r *Rounds) trimIfIdle() {
	m := r.log.PublishedMap()
	if m == nil || r.target > r.log.Published || r.trimmedAt > r.log.Committed || r.log.Now()-r.openedAt < trimWhenIdle ||
		r.log.BytesSince(r.log.Oldest) <= r.cfg.Retention || !r.cfg.Answering() {
		return
	}
	if oldest := r.oldestNeeded(m); oldest > r.log.Oldest {
		r.trimmedAt, _ = r.log.Propose(logstate.Publication{Published: r.log.Published, Oldest: oldest, Digest: r.log.Digest}.Encode())
	}
}

// oldestNeeded returns where the log may be trimmed to, once a map is published.
func (r *Rounds) oldestNeeded(m *index.Map) index.Position {
	oldest := r.oldestRetained(m)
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
