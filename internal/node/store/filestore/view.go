package filestore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
)

// A snapshot is a layout and what was applied after it.
type snapshot struct {
	summary
	disk  *layout
	trees [treeCount]tree
	// records holds the unsaved records, and touched the generations whose record
	// changed. Like a memtable's values, they are only ever appended to.
	records []byte
	touched []index.Generation
	filters filters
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
	probing *probeBudget
	threads *diskio.Threads
	_       [64]byte // keeps refs, which every reader writes, out of the cache lines that they read
	refs    atomic.Int64
}

func (v *view) Retain() store.View {
	v.refs.Add(1)
	return v
}

func (v *view) Cold() bool { return !v.probing.cache.warm() }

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
func (v *view) record(g index.Generation, l *locator, scratch *[]byte, via *fetch) (record []byte, err error) {
	if l.place == unsaved {
		return l.in(v.records), nil
	}
	f := v.disk.records[l.place].recordFile
	if body := f.cached(); body != nil {
		return l.in(body), nil
	}
	*scratch, record = extend(*scratch, int(l.size))
	if err = f.get(record, l.offset, via); err == nil && !checksumMatches(uint64(g), record) {
		err = errDamaged
	}
	if err != nil {
		return nil, f.explain(err, nil)
	}
	return record[:l.size:l.size], nil
}

func (v *view) context(g index.Generation, l *locator, scratch *[]byte, via *fetch) (index.Context, error) {
	record, err := v.record(g, l, scratch, via)
	if err != nil {
		return index.Context{}, err
	}
	return index.Context{Generation: g, Provider: l.provider, Class: l.class, Alias: l.alias(record), Sealed: l.sealed(record)}, nil
}

func aliasKey(alias []byte) []byte {
	sum := sha256.Sum256(alias)
	return sum[:index.KeySize]
}

// aboutTree corrects an error's claim that dropping slots would help, if it is about aliases.
func aboutTree(tree int, err error) error {
	if corrupt, ok := errors.AsType[*store.CorruptError](err); ok && tree == aliasTree {
		return &store.CorruptError{File: corrupt.File}
	}
	return err
}

var aliasBatches = sync.Pool{New: func() any { return new(batch) }}

func (v *view) Alias(alias []byte, fetch *store.Fetch) (index.Context, bool, error) {
	b := aliasBatches.Get().(*batch)
	defer aliasBatches.Put(b)
	b.fetch = fetchOf(fetch)
	k := keyOf(aliasKey(alias))
	if _, err := v.trees[aliasTree].gather(b, keyRange{k, k}, 0); err != nil {
		return index.Context{}, false, aboutTree(aliasTree, err)
	}
	for _, found := range b.rows {
		if l := v.contexts.get(found.generation()); l != nil {
			if c, err := v.context(found.generation(), l, new([]byte), b.fetch); err != nil || bytes.Equal(c.Alias, alias) {
				return c, err == nil, err
			}
		}
	}
	return index.Context{}, false, nil
}

func (v *view) Contexts(after index.Generation, limit int) (list []index.Context, err error) {
	var scratch []byte
	list = make([]index.Context, 0, min(limit, v.contexts.len))
	for g, l := range v.contexts.from(min(after, maxGeneration) + 1) {
		if len(list) >= limit {
			break
		}
		c, err := v.context(g, l, &scratch, nil)
		if err != nil {
			return nil, err
		}
		list = append(list, c)
	}
	return list, nil
}
