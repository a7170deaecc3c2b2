package filestore

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/prefetch"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

func (v *view) Describe(matches []store.Match, buf *store.Buffer) (allLive bool) {
	var f *store.Filter
	if buf != nil {
		f = buf.Filter
	}
	lender := v.lenderFor(buf, len(matches))
	for some := range slices.Chunk(matches, window) {
		var generations [window]index.Generation
		var locators [window]locator
		for i := range some {
			generations[i] = some[i].Generation
		}
		passed, gone := v.locate(generations[:len(some)], f, &locators)
		for i := range some {
			switch {
			case some[i].Small:
			case gone>>i&1 != 0:
				return false
			case passed>>i&1 != 0:
				undescribe(&some[i])
			default:
				if v.describe(&some[i], &locators[i]); lender.reader != nil {
					v.lend(&some[i], &locators[i], lender)
				}
			}
		}
	}
	return true
}

// locate returns a bit for each of up to a window of generations that passes f,
// and one for each that has no record. It sets the locators of the others.
func (v *view) locate(generations []index.Generation, f *store.Filter, locators *[window]locator) (passed, gone uint64) {
	if f == nil || f.End == 0 {
		return 0, v.contexts.getAll(generations, locators)
	}
	var tags [window]store.Tag
	for i, g := range generations { // in a loop of their own, the misses overlap
		tags[i%window] = v.tags.get(g)
	}
	var rest [window]index.Generation
	var places [window]uint8
	n := 0
	for i, g := range generations {
		switch tag := tags[i%window]; {
		case f.Passes(g, tag):
			passed |= 1 << i
		case dead(g, tag):
			gone |= 1 << i
		case g >= maxTagged && v.tags.isUsual(g) != 0 && f.Providers == v.tags.hidden && f.Allows(g):
			passed |= 1 << i
		default:
			rest[n], places[n] = g, uint8(i)
			n++
		}
	}
	if n == 0 {
		return passed, gone
	}
	missing := v.contexts.getAll(rest[:n], locators)
	for j, i := range slices.Backward(places[:n]) { // backward, since each moves to a later place
		locators[i], gone = locators[j], gone|(missing>>j&1)<<i
	}
	return passed, gone
}

func undescribe(m *store.Match) {
	m.Provider, m.Class, m.ContextSize, m.ContextChanged, m.ProviderChanged, m.Small = 0, 0, 0, 0, 0, false
}

func (v *view) describe(m *store.Match, l *locator) (hidden bool) {
	p := v.providers.get(l.provider)
	m.Provider, m.Class, m.ContextSize = l.provider, l.class(), l.sealedSize()
	m.ContextChanged, m.ProviderChanged = l.changed, p.changed
	if m.Small = l.isOverride(); m.Small {
		m.ContextChanged = store.NeverHeld
	}
	return p.Hidden
}

func (v *view) describeInline(m *store.Match, c inline) (hidden bool) {
	p := v.providers.get(c.provider())
	m.Provider, m.Class, m.ContextSize = c.provider(), c.class(), uint32(len(c.sealed()))
	m.ContextChanged, m.ProviderChanged, m.Small = store.NeverHeld, p.changed, true
	return p.Hidden
}

// A lender gives matches the records that are in memory. The zero value gives none.
type lender struct {
	*reader
	sampled bool
}

// lenderFor lends only to a usual bucket. Most of a long one's records are never wanted.
func (v *view) lenderFor(buf *store.Buffer, matches int) lender {
	if buf == nil || !buf.WantsContexts || matches == 0 || matches > maxPassed {
		return lender{}
	}
	w := workOf(buf)
	return lender{&w.reader, w.sample(&w.lendings, &v.store.traffic)}
}

// lend gives a match its record and starts to fetch that, unless it is long or not in memory.
func (v *view) lend(m *store.Match, l *locator, to lender) {
	if l.sealedSize() > store.SmallRecord { // ReadContexts counts one that many entries share only once
		return
	}
	body := v.records
	if l.place != unsaved {
		if body = v.disk.records[l.place].inMemory(); body == nil {
			return
		}
		to.hits++
	}
	if to.sampled {
		v.noteRead(l)
	}
	m.Context, m.Lent = l.sealed(l.in(body)), true
	prefetch.Bytes(m.Context)
}

func (v *view) ReadContexts(matches []store.Match, wanted func(*store.Match) bool, limit int, buf *store.Buffer) (size int, err error) {
	w := workOf(buf)
	sampled := w.sample(&w.joins, &v.store.traffic)
	read := func(via *fetch) (err error) {
		w.fetch = via
		size, err = v.readContexts(matches, wanted, limit, buf, sampled)
		via.ended(err)
		return err
	}
	if buf.Fetch == nil {
		err = v.together(&w.own, read)
	} else {
		err = read(fetchOf(buf.Fetch))
	}
	return size, err
}

func (v *view) readContexts(matches []store.Match, wanted func(*store.Match) bool, limit int, buf *store.Buffer, sampled bool) (size int, err error) {
	w := workOf(buf)
	buf.Scratch = buf.Scratch[:0]
	var read map[index.Generation][]byte
	if len(matches) > 2*window {
		read = w.records
		defer clear(read)
	}
	var done yield.Counter
	var lacking error
	for some := range slices.Chunk(matches, window) {
		done.Add(len(some))
		var picked [window]*store.Match
		var generations [window]index.Generation
		var locators [window]locator
		n := 0
		for i := range some {
			if m := &some[i]; !wanted(m) {
				continue
			} else if read == nil && !m.Inline {
				picked[n], generations[n] = m, m.Generation
				n++
			} else if record, found := read[m.Generation]; m.Inline {
				if !found {
					size += len(m.Context)
				}
				if !found && read != nil {
					read[m.Generation] = m.Context
				}
			} else if found {
				m.Context = record
			} else {
				picked[n], generations[n] = m, m.Generation
				n++
			}
		}
		if n == 0 {
			continue
		}
		inline := v.contexts.getAll(generations[:n], &locators)
		for rest := inline; rest != 0; rest &= rest - 1 {
			i := bits.TrailingZeros64(rest)
			locators[i] = locator{size: checksumSize + picked[i].ContextSize}
		}
		v.prefetchRecords(locators[:n])
		for i := range n {
			l := &locators[i]
			if sampled {
				v.noteRead(l)
			}
			size += int(l.sealedSize())
			if size > limit {
				return size, nil
			}
			var record []byte
			if inline>>i&1 != 0 {
				record, err = v.readInline(picked[i], &buf.Scratch, w)
			} else if record, err = v.record(generations[i], l, &buf.Scratch, &w.reader); err == nil {
				record = l.sealed(record)
			}
			switch {
			case err == nil:
				picked[i].Context = record
			case errors.Is(err, store.ErrNotFetched): // the others that are lacking are noted too
				lacking = err
			default:
				return size, err
			}
			if read != nil {
				read[generations[i]] = picked[i].Context
			}
		}
	}
	return size, lacking
}

// readInline appends a match's inline record to scratch. The scan did not keep it, or found an override that has since been dropped.
func (v *view) readInline(m *store.Match, scratch *[]byte, w *work) ([]byte, error) {
	b, k := &w.single, keyOf(m.Key[:])
	b.reader, b.inlineOnly = w.reader, true
	if _, err := v.trees[entryTree].gather(b, entryRange{keyRange{k, k}, m.Generation, m.Generation}, 0); err != nil {
		return nil, err
	}
	i := slices.IndexFunc(b.rows, func(r row) bool { return r.hasInline() })
	if i < 0 || !v.small.has(m.Generation) {
		return nil, errors.New("a generation whose record is wanted is not live")
	}
	start := len(*scratch)
	*scratch = append(*scratch, b.rows[i].inline(b.data)...)
	return inlineAt((*scratch)[start:]).sealed(), nil
}
