package filestore

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A snapshot is a layout and what was applied after it.
type snapshot struct {
	summary
	disk  *layout
	trees [treeCount]tree
	// records holds the unsaved records, touched the generations whose record changed, and liveness
	// the items for that log. Like a memtable's values, they are only ever appended to.
	records  []byte
	touched  []index.Generation
	liveness []byte
	filters  filters
	// dirty is set if anything was applied after disk.
	dirty bool
}

// rebase puts s on a layout that holds the same state as its present one.
func (s *snapshot) rebase(l *layout) {
	s.disk = l
	for i := range s.trees {
		s.trees[i].fileSet = l.fileSets[i]
	}
}

func snapshotOf(l *layout) snapshot {
	s := snapshot{summary: l.summary}
	s.rebase(l)
	return s
}

type view struct {
	snapshot
	store *fileStore
	_     [64]byte // keeps refs, which every reader writes, out of the cache lines that they read
	refs  atomic.Int64
}

func (v *view) Retain() store.View {
	v.refs.Add(1)
	return v
}

// Release leaves the closing of files to the store's upkeep, so no lookup pays for it.
func (v *view) Release() {
	if v.refs.Add(-1) < 0 {
		panic("a store view was released too often")
	}
}

func (s *summary) State() store.State { return s.state }

func (s *summary) Provider(n index.ProviderNumber) (index.Provider, bool) {
	if p := s.providers.get(n); p != nil {
		return p.Provider, true
	}
	return index.Provider{}, false
}

func (s *summary) ProviderChanged(n index.ProviderNumber) index.Position {
	if p := s.providers.get(n); p != nil {
		return p.changed
	}
	return 0
}

func (s *summary) LastProvider() index.ProviderNumber { return s.lastProvider }

func (s *summary) Providers() []index.Provider {
	list := make([]index.Provider, 0, s.providers.len)
	for _, p := range s.providers.from(0) {
		list = append(list, p.Provider)
	}
	return list
}

// record returns a verified record. If it has to be read, it is appended to scratch.
func (v *view) record(g index.Generation, l *locator, scratch *[]byte, r *reader) (record []byte, err error) {
	if l.place == unsaved {
		return l.in(v.records), nil
	}
	f := v.disk.records[l.place].recordFile
	if body := f.inMemory(); body != nil {
		r.hits++
		return l.in(body), nil
	}
	*scratch, record = extend(*scratch, int(l.size))
	if err = f.read(record, l.offset, r); err == nil && !checksumMatches(recordSeed(g, f.salt), record) {
		err = errDamaged
	}
	if err != nil {
		return nil, f.explain(err, nil)
	}
	return record[:l.size:l.size], nil
}

func (l *locator) context(g index.Generation, record []byte) index.Context {
	return index.Context{Generation: g, Provider: l.provider, Class: l.class(), Alias: l.alias(record), Sealed: l.sealed(record)}
}

func (v *view) readContext(g index.Generation, l *locator, r *reader) (index.Context, error) {
	record, err := v.record(g, l, new([]byte), r)
	if err != nil {
		return index.Context{}, err
	}
	return l.context(g, record), nil
}

// noteRead counts a sampled lookup's read of a record.
func (v *view) noteRead(l *locator) {
	if l.place != unsaved {
		v.disk.records[l.place].reads.Add(1)
	}
}

func (v *view) Contexts(after index.Generation, limit int) ([]index.Context, error) {
	wanted := make([]listing, 0, min(limit, v.contexts.len))
	for g, l := range v.contexts.from(min(after, maxGeneration) + 1) {
		if len(wanted) >= limit {
			break
		}
		if !l.isOverride() {
			wanted = append(wanted, listing{g, *l})
		}
	}
	return v.readListed(wanted, nil)
}

func (v *view) ContextsOf(generations []index.Generation) (list []index.Context, err error) {
	var wanted []listing
	for _, g := range slices.Compact(slices.Sorted(slices.Values(generations))) {
		if l := v.contexts.get(g); l != nil && !l.isOverride() {
			wanted = append(wanted, listing{g, *l})
		}
	}
	for some := range slices.Chunk(wanted, window) {
		err := v.together(new(store.Fetch), func(via *fetch) error {
			read, err := v.readListed(some, via)
			list = append(list, read...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return list, nil
}

// readListed takes records that are in order within each file. The fetch may be nil.
func (v *view) readListed(wanted []listing, via *fetch) ([]index.Context, error) {
	slices.SortStableFunc(wanted, func(a, b listing) int { return cmp.Compare(a.place, b.place) })
	list := make([]index.Context, 0, len(wanted))
	var lacking error
	for len(wanted) > 0 {
		n := adjacent(wanted)
		first, last := wanted[0].locator, wanted[n-1].locator
		records := make([]byte, last.offset+last.size-first.offset)
		if first.place == unsaved {
			copy(records, first.in(v.records))
		} else if err := v.disk.records[first.place].readRecords(records, wanted[:n], via); errors.Is(err, store.ErrNotFetched) {
			lacking = err
		} else if err != nil {
			return nil, err
		}
		for _, l := range wanted[:n] {
			l.offset -= first.offset
			list = append(list, l.context(l.generation, l.in(records)))
		}
		wanted = wanted[n:]
	}
	if lacking != nil {
		return nil, lacking
	}
	slices.SortFunc(list, func(a, b index.Context) int { return cmp.Compare(a.Generation, b.Generation) })
	return list, nil
}

// adjacent returns how many of the records, from the first on, are near enough in one file to be read at once.
func adjacent(list []listing) (n int) {
	const mostSkipped = 4 << 10
	for n = 1; n < len(list) && list[0].place != unsaved && list[n].place == list[0].place; n++ {
		if list[n].offset-list[n-1].offset-list[n-1].size > mostSkipped {
			break
		}
	}
	return n
}
