package pebblestore

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/read/store"
)

type view struct {
	head
	snapshot *pebble.Snapshot
	refs     atomic.Int64

	mu   sync.Mutex
	idle []*pebble.Iterator // making one costs more than a seek
}

func newView(db *pebble.DB, h head) *view {
	v := &view{head: h, snapshot: db.NewSnapshot()}
	v.refs.Store(1)
	return v
}

func (v *view) State() store.State { return v.state }

// iterator lends out an iterator, until keep.
func (v *view) iterator() (*pebble.Iterator, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if n := len(v.idle) - 1; n >= 0 {
		it := v.idle[n]
		v.idle = v.idle[:n]
		return it, nil
	}
	it, err := v.snapshot.NewIter(nil)
	return it, classify(err)
}

func (v *view) keep(it *pebble.Iterator) error {
	if it.Error() != nil {
		return classify(it.Close())
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.idle = append(v.idle, it)
	return nil
}

func (v *view) Scan(r index.Range, maxKeys int, buf *store.Buffer) (more bool, err error) {
	buf.Matches, buf.Scratch = buf.Matches[:0], buf.Scratch[:0]
	it, err := v.iterator()
	if err != nil {
		return false, err
	}
	keys := 0
	for ok := it.SeekGE(entryKey(r.First, 0)); ok && it.Key()[0] == entrySpace; ok = it.Next() {
		k, g := splitEntryKey(it.Key())
		if k.Compare(r.Last) > 0 {
			break
		}
		c, live := v.records[g]
		if !live {
			continue
		}
		if keys == 0 || k != buf.Matches[len(buf.Matches)-1].Key {
			if more = keys >= maxKeys; more {
				break
			}
			keys++
		}
		at := len(buf.Scratch)
		buf.Scratch = append(buf.Scratch, it.Value()...)
		buf.Matches = append(buf.Matches, store.Match{Key: k, Provider: c.Provider, Generation: g, Value: buf.Scratch[at:], Context: c.Sealed})
	}
	return more, v.keep(it)
}

func (v *view) Prefetch([]index.Range) {}

func (v *view) Sift(run index.Run) (index.Run, error) {
	if _, live := v.records[run.Generation]; !live {
		return run, nil
	}
	it, err := v.snapshot.NewIter(nil)
	if err != nil {
		return run, classify(err)
	}
	rest := index.Run{Generation: run.Generation, ValueSize: run.ValueSize}
	for i := 0; i < run.Len() && it.Error() == nil; i++ {
		if !it.SeekPrefixGE(entryKey(run.Key(i), run.Generation)) {
			rest.Data = append(rest.Data, run.Entry(i)...)
		}
	}
	return rest, classify(it.Close())
}

func (v *view) Alias(alias []byte) (index.Context, bool, error) {
	holder, found, err := get(v.snapshot, aliasKey(alias))
	if !found {
		return index.Context{}, false, err
	}
	return getContext(v.snapshot, codec.Uint[index.Generation](codec.NewReader(holder)))
}

func (v *view) Contexts(after index.Generation, limit int) (list []index.Context, err error) {
	err = visit(v.snapshot, append(contextKey(after), 0), []byte{contextSpace + 1}, func(_, value []byte) bool {
		if len(list) == limit {
			return false
		}
		list = append(list, index.ReadContext(codec.NewReader(slices.Clone(value))))
		return true
	})
	return list, err
}

func (v *view) Provider(n index.ProviderNumber) (index.Provider, bool) {
	p, found := v.providers[n]
	return p, found
}

func (v *view) Providers() []index.Provider { return v.providerList() }

func (v *view) Retain() store.View {
	v.refs.Add(1)
	return v
}

func (v *view) Release() {
	if v.refs.Add(-1) == 0 {
		for _, it := range v.idle {
			_ = it.Close() // keep saw no error
		}
		_ = v.snapshot.Close() // always nil
	}
}
