package pebblestore

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/read/store"
)

// A writer turns an update into a batch, and remembers its first error.
type writer struct {
	head
	batch *pebble.Batch
	err   error
}

func (w *writer) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *writer) set(key, value []byte) { w.fail(w.batch.Set(key, value, nil)) }

func (w *writer) context(g index.Generation) (index.Context, bool) {
	c, found, err := getContext(w.batch, g)
	w.fail(err)
	return c, found
}

func (w *writer) update(u store.Update) {
	for _, s := range u.Drop {
		first, end := entryBounds(s.Range())
		w.fail(w.batch.DeleteRange(first, end, nil))
	}
	w.entries -= w.entries * uint64(u.Drop.Len()) / index.Slots
	for i := range u.Changes {
		w.change(&u.Changes[i])
	}
	w.state = store.State{Position: u.State.Position, Note: slices.Clone(u.State.Note)}
}

func (w *writer) change(c *index.Change) {
	for _, p := range c.Providers {
		p.Sealed = slices.Clone(p.Sealed)
		w.providers[p.Number] = p
	}
	for _, record := range c.Contexts {
		if _, ok := w.providers[record.Provider]; !ok {
			continue
		}
		if _, found := w.context(record.Generation); !found {
			w.contexts++
		}
		w.set(contextKey(record.Generation), record.Append(nil))
		w.records[record.Generation] = index.ReadContext(codec.NewReader(record.Append(nil)))
		if len(record.Alias) > 0 {
			w.set(aliasKey(record.Alias), codec.AppendUint(nil, record.Generation))
		}
	}
	for _, run := range c.Runs {
		if _, found := w.context(run.Generation); !found {
			continue
		}
		for i := range run.Len() {
			w.set(entryKey(run.Key(i), run.Generation), run.Value(i))
		}
		w.entries += uint64(run.Len())
	}
	for _, g := range c.Removed {
		w.remove(g)
	}
	for _, n := range c.RemovedProviders {
		w.removeProvider(n)
	}
}

func (w *writer) remove(g index.Generation) {
	c, found := w.context(g)
	if !found {
		return
	}
	w.contexts--
	delete(w.records, g)
	w.removals++
	w.fail(w.batch.Delete(contextKey(g), nil))
	// A successor in the same change may have taken the alias already.
	holder, _, err := get(w.batch, aliasKey(c.Alias))
	w.fail(err)
	if slices.Equal(holder, codec.AppendUint(nil, g)) {
		w.fail(w.batch.Delete(aliasKey(c.Alias), nil))
	}
}

func (w *writer) removeProvider(n index.ProviderNumber) {
	delete(w.providers, n)
	var owned []index.Generation
	w.fail(visit(w.batch, []byte{contextSpace}, []byte{contextSpace + 1}, func(_, value []byte) bool {
		if c := index.ReadContext(codec.NewReader(value)); c.Provider == n {
			owned = append(owned, c.Generation)
		}
		return true
	}))
	for _, g := range owned {
		w.remove(g)
	}
}
