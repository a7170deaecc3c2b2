package filestore

import (
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A rewriter brings entries up to date with a view, on their way into a new file or a page. It drops those that are
// dead or twins, puts each override in place of the copies that it overrides, and takes the copies out of large contexts.
// So what it leaves depends on no override, and on no removal that the view has had.
type rewriter struct {
	view *view

	generations [window]index.Generation
	locators    [window]locator
	overridden  []overriddenRow
	fetch       store.Fetch
	scratch     []byte
}

type overriddenRow struct {
	*row
	override *locator
}

// A rewriteFunc passes what is to be kept of b's sorted rows to write, in one or more calls. It uses up the rows, and may append to the data.
type rewriteFunc func(b *batch, write func(rows []row, data []byte) error) error

func (w *rewriter) rewrite(b *batch, write func([]row, []byte) error) error {
	v, kept, previous, size := w.view, b.rows[:0], row{}, len(b.data)
	for some := range slices.Chunk(b.rows, window) {
		unusual, n := uint64(0), 0
		for i := range some {
			if g := some[i].generation(); some[i].hasInline() || v.tags.isUsual(g) == 0 {
				unusual, w.generations[n] = unusual|1<<i, g
				n++
			}
		}
		missing, next := v.contexts.getAll(w.generations[:n], &w.locators), 0
		w.overridden = w.overridden[:0]
		for i, r := range some {
			var l *locator
			if unusual>>i&1 != 0 {
				if missing>>next&1 == 0 {
					l = &w.locators[next]
				}
				next++
				if l == nil && (!r.hasInline() || !v.inlineIsLive(r.generation(), r.inline(b.data).provider())) {
					continue
				}
			}
			if r.twin(&previous) {
				continue
			}
			kept, previous = append(kept, r), r
			switch added := &kept[len(kept)-1]; {
			case l == nil:
			case l.isOverride():
				w.overridden = append(w.overridden, overriddenRow{added, l})
			case r.isAlias(b.data): // it comes again if the context becomes small
				kept = kept[:len(kept)-1]
			default:
				added.tag &^= inlineFlag
			}
		}
		if err := errors.Join(w.inlineOverrides(b), b.checkRoom(0)); err != nil {
			return err
		}
		if len(b.data) > size+chunkBytes { // records can make the rows a hundred times larger
			if err := write(kept, b.data); err != nil {
				return err
			}
			kept, b.data = kept[:0], b.data[:size]
		}
	}
	return write(kept, b.data)
}

// inlineOverrides gives the overridden rows their records. Those that are only on disk are read together.
func (w *rewriter) inlineOverrides(b *batch) error {
	if len(w.overridden) == 0 {
		return nil
	}
	return w.view.together(&w.fetch, func(via *fetch) (lacking error) {
		waiting := w.overridden[:0]
		for _, r := range w.overridden {
			w.scratch = w.scratch[:0]
			l := r.override
			switch record, err := w.view.record(r.generation(), l, &w.scratch, &reader{fetch: via}); {
			case err == nil:
				b.setInline(r.row, &index.Context{Provider: l.provider, Class: l.class(), Sealed: l.sealed(record)})
			case errors.Is(err, store.ErrNotFetched):
				waiting, lacking = append(waiting, r), err
			default:
				return err
			}
		}
		w.overridden = waiting
		return lacking
	})
}

// setInline moves a row's value to the end of the data, and puts a copy of a record after it.
func (b *batch) setInline(r *row, record *index.Context) {
	at, alias := len(b.data), r.isAlias(b.data)
	b.data = appendInline(append(b.data, r.value(b.data)...), record, alias)
	r.at, r.tag = uint32(at), r.tag|inlineFlag
}
