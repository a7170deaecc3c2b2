package raftlog

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	filterQueue loop.Queue = "consensus-filter"
	// filterRate is the bytes a second that are read or written for a filter while the table has one. Without one, there is no limit.
	filterRate = 32 << 20
	// filterRest is the pause when there is nothing to fill or load. It is also how often news are saved.
	filterRest = 2 * time.Second
	// A new filter has room for filterGrowth times the table's keys, so each key that is written costs a third of one that is read again.
	// It has room for at most mostSpareKeys more than the table has, since a start must read all of it.
	filterGrowth  = 4
	leastKeys     = 2 << 20
	mostSpareKeys = 2 << 30
	// rowBytes is a little under what the usual row takes on disk.
	rowBytes = 100
)

// filters are those of one table. When that is opened, its saved filter is loaded and filled
// from the files that it does not cover. A new one is filled from all files if there is none, or when it is full.
type filters struct {
	// inUse is nil, or has every key that the table's files and memtables set. That includes keys which a later row deletes,
	// since a crash can lose that row.
	inUse atomic.Pointer[keyFilter]
	// writing is held through each write to the table, and to replace either filter.
	writing sync.Mutex
	// next gets the keys that are written while it is being filled.
	next *keyFilter

	// The rest belongs to filterQueue.
	filling filling
	loading *filterLoad
	// tried is set once the saved filter has been looked for.
	tried  bool
	saving filterSave
	prints fingerprints
}

// A filling is how far the next filter is.
type filling struct {
	// flushed is set once all that was written before the filter was made is in files.
	flushed bool
	// The filter has the keys before from, and all keys of the covered files.
	from    []byte
	covered map[fingerprint]bool
	// rows counts those that were read.
	rows int64
}

// filterSize is the part of CacheSize that is kept for filters.
func (c Config) filterSize() int64 { return c.CacheSize / 2 }

// tendFilter runs for as long as the member does.
func (m *Member) tendFilter() {
	var pause time.Duration
	m.env.Work(filterQueue, func() { pause = m.tables.tendFilter() }, func() { m.env.After(pause, m.tendFilter) })
}

// tendFilter does a little of what the table's filter needs, and returns how long to wait before the next call.
// A failed read of the table marks it as damaged. Calls must not overlap.
func (t *tables) tendFilter() (pause time.Duration) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	g := t.current.Load()
	f := &g.filters
	if g.damage.Load() != nil || t.folder.Load() != nil { // The next table's filter needs the memory.
		f.drop()
		f.stopLoading()
		f.tried = false
		return filterRest
	}
	t.uncached.Store(g.db.Metrics().Total().TablesSize > t.cfg.CacheSize-t.cfg.filterSize())
	var err error
	size, more := t.saveFilter(g)
	if !more {
		size, more, err = t.prepareFilter(g)
	}
	switch {
	case g.check(err) != nil || !more:
		return filterRest
	case f.inUse.Load() == nil:
		return 0
	}
	return time.Duration(size) * time.Second / filterRate
}

// prepareFilter takes a step toward the next filter. It returns the bytes that it read, and whether another step can follow at once.
func (t *tables) prepareFilter(g *tableDB) (size int64, more bool, err error) {
	f := &g.filters
	switch inUse := f.inUse.Load(); {
	case f.next != nil && !f.filling.flushed:
		f.filling.flushed, err = t.flushDB(g)
		return 0, f.filling.flushed, err
	case f.next != nil:
		size, err = t.fillFilter(g)
		return size, err == nil, err
	case inUse != nil && !inUse.full():
		return 0, false, nil
	case inUse == nil && (!f.tried || f.loading != nil):
		t.loadFilter(g)
		return 0, true, nil
	}
	words := filterWords(g.db.Metrics().Total().TablesSize, f.filling.rows, t.cfg.filterSize())
	if old := f.inUse.Load(); old != nil && old.words()+words > t.cfg.filterSize()/8 || words == 0 {
		f.drop()
	}
	if words > 0 {
		f.begin(newKeyFilter(rand.Uint64(), words), nil)
	}
	return 0, f.next != nil, nil
}

// filterWords sizes the filter of a table with so many bytes, and at least so many rows.
// It returns 0 if the memory would soon be too little, and the table then does without.
func filterWords(tableSize, rows, memory int64) int64 {
	keys := max(tableSize/rowBytes, rows)
	words := min(min(filterGrowth*max(keys, leastKeys), keys+mostSpareKeys)/keysPerWord, memory/8)
	if words*keysPerWord <= keys+keys/4 {
		return 0
	}
	return words
}

// begin starts to fill a filter that has all keys of the covered files. It does nothing with a nil filter.
func (f *filters) begin(next *keyFilter, covered map[fingerprint]bool) {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.next, f.filling = next, filling{covered: covered}
}

// drop leaves the table without a filter.
func (f *filters) drop() {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.inUse.Store(nil)
	f.next = nil
	f.saving.stop()
}

// fillFilter reads the keys up to the next place where a file ends, or a few such places while the table has no filter.
// It goes by keys, and not by files, since compactions keep moving keys from file to file.
func (t *tables) fillFilter(g *tableDB) (size int64, err error) {
	f, fill := &g.filters, &g.filters.filling
	files, err := t.liveFiles(g)
	if err != nil {
		return 0, err
	}
	files = slices.DeleteFunc(files, func(file dataFile) bool {
		return bytes.Compare(file.Largest.UserKey, fill.from) < 0 || len(fill.covered) > 0 && fill.covered[f.prints.of(t.cfg.FS, file)]
	})
	if len(files) == 0 {
		f.writing.Lock()
		defer f.writing.Unlock()
		f.inUse.Store(f.next)
		f.next, f.filling = nil, filling{rows: fill.rows}
		return 0, nil
	}
	threads := 1
	if f.inUse.Load() == nil {
		threads = backgroundThreads()
	}
	slices.SortFunc(files, func(a, b dataFile) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	end := append(bytes.Clone(files[min(2*threads-1, len(files))-1].Largest.UserKey), 0)
	var rows, read atomic.Int64
	var replaced atomic.Bool
	var reading errgroup.Group
	reading.SetLimit(threads)
	for _, file := range files {
		if bytes.Compare(file.Smallest.UserKey, end) >= 0 {
			continue
		}
		reading.Go(func() error {
			_, err := t.readData(g.options, file.path, func(r *sstable.Reader) error {
				n, size, err := f.next.addStored(r, fill.from, end)
				rows.Add(n)
				read.Add(size)
				return err
			})
			if errors.Is(err, fs.ErrNotExist) {
				if now, listErr := t.liveFiles(g); !slices.ContainsFunc(now, func(other dataFile) bool { return other.path == file.path }) {
					replaced.Store(true) // by a compaction, so the next call reads this range again
					return listErr
				}
			}
			return err
		})
	}
	if err = reading.Wait(); err == nil && !replaced.Load() {
		fill.from, fill.rows = end, fill.rows+rows.Load()
	}
	return read.Load(), err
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
