package raftlog

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	filterQueue loop.Queue = "consensus-filter"
	// fillBytes of the table are read in each tick, which is 20 MiB a second.
	fillBytes = 1 << 20
	// A new filter has room for filterGrowth times the table's keys, so each key that is written costs a third of one that is read again.
	filterGrowth = 4
	leastKeys    = 2 << 20
	// rowBytes is a little under what the usual row takes on disk.
	rowBytes = 100
)

// filters are those of one table. A new one is filled from the table when that is opened, and whenever the one in use is full.
type filters struct {
	// inUse has every key, or is nil.
	inUse atomic.Pointer[keyFilter]
	// writing is held through each write to the table, and to replace either filter.
	writing sync.Mutex
	// next has the keys before from, and those written since it was made.
	next *keyFilter
	from []byte
	// rows counts those that the last filling has read.
	rows int64
}

// fillFilter runs in each tick.
func (m *Member) fillFilter() {
	inUse := m.tables.current.Load().filters.inUse.Load()
	if m.tables.filling || m.cfg.filterSize() == 0 || inUse != nil && !inUse.full() {
		return
	}
	m.tables.filling = true
	// A failed read marks the table as damaged.
	m.env.Work(filterQueue, func() { _ = m.tables.fillFilter(fillBytes) }, func() { m.tables.filling = false })
}

// filterSize is the part of CacheSize that is kept for filters.
func (c Config) filterSize() int64 { return c.CacheSize / 2 }

// fillFilter reads about so many bytes of the table into the next filter. Calls must not overlap.
func (t *tables) fillFilter(size int) error {
	return t.use(func(g *tableDB) error {
		if g.filters.next == nil && !g.filters.begin(g.db, t.cfg.filterSize()/8) {
			return nil
		}
		return attempt(func() { g.filters.fill(&reader{from: g.db}, size) })
	})
}

// begin makes the next filter. It reports false if so many words would soon be too few, and the table then does without.
func (f *filters) begin(db *pebble.DB, mostWords int64) bool {
	keys := max(db.Metrics().Total().TablesSize/rowBytes, f.rows)
	words := min(filterGrowth*max(keys, leastKeys)/keysPerWord, mostWords)
	f.writing.Lock()
	defer f.writing.Unlock()
	if old := f.inUse.Load(); old != nil && int64(len(old.words))+words > mostWords {
		f.inUse.Store(nil)
	}
	if words*keysPerWord <= keys+keys/4 {
		return false
	}
	f.next, f.from, f.rows = newKeyFilter(words), nil, 0
	return true
}

func (f *filters) fill(r *reader, size int) {
	first := f.from
	f.from = nil
	r.Scan(first, nil, func(key, value []byte) bool {
		if size <= 0 {
			f.from = bytes.Clone(key)
			return false
		}
		f.next.add(key)
		f.rows, size = f.rows+1, size-len(key)-len(value)
		return true
	})
	if f.from == nil {
		f.writing.Lock()
		defer f.writing.Unlock()
		f.inUse.Store(f.next)
		f.next = nil
	}
}

// snapshot returns the table's present state, and a filter that has all of its keys.
// A newer one may lack those that were deleted since, and an older one those that were just added.
func (g *tableDB) snapshot() (*pebble.Snapshot, *keyFilter) {
	filter := g.filters.inUse.Load()
	snapshot := g.db.NewSnapshot()
	if filter != g.filters.inUse.Load() {
		return snapshot, nil
	}
	return snapshot, filter
}
