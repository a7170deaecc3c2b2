package pebblestore

import (
	"bytes"
	"cmp"
	"slices"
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
}

func newView(db *pebble.DB, h head) *view {
	v := &view{head: h, snapshot: db.NewSnapshot()}
	v.refs.Store(1)
	return v
}

func (v *view) State() store.State { return v.state }

func (v *view) Scan(r index.Range, maxKeys int, buf *store.Buffer) (more bool, err error) {
	buf.Matches, buf.Scratch = buf.Matches[:0], buf.Scratch[:0]
	keys := 0
	first, end := entryBounds(r)
	var recordErr error
	err = visit(v.snapshot, first, end, func(key, value []byte) bool {
		k, g := splitEntryKey(key)
		fresh := keys == 0 || k != buf.Matches[len(buf.Matches)-1].Key
		if more = fresh && keys >= maxKeys; more {
			return false
		}
		c, live, err := getContext(v.snapshot, g)
		if recordErr = err; !live {
			return err == nil
		}
		if fresh {
			keys++
		}
		at := len(buf.Scratch)
		buf.Scratch = append(buf.Scratch, value...)
		buf.Matches = append(buf.Matches, store.Match{Key: k, Provider: c.Provider, Generation: g, Value: buf.Scratch[at:], Context: c.Sealed})
		return true
	})
	return more, cmp.Or(err, recordErr)
}

func (v *view) Prefetch([]index.Range) {}

func (v *view) Sift(run index.Run) (index.Run, error) {
	if _, live, err := getContext(v.snapshot, run.Generation); !live {
		return run, err
	}
	it, err := v.snapshot.NewIter(nil)
	if err != nil {
		return run, classify(err)
	}
	rest := index.Run{Generation: run.Generation, ValueSize: run.ValueSize}
	for i := 0; i < run.Len() && it.Error() == nil; i++ {
		if key := entryKey(run.Key(i), run.Generation); !it.SeekGE(key) || !bytes.Equal(it.Key(), key) {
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
		_ = v.snapshot.Close() // always nil
	}
}
