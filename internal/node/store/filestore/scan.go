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

const (
	// leastBudget takes any usual bucket at once.
	leastBudget = 8 << 10
	// A budget that gives few rows grows to 1/budgetsInPiece of a piece. A long bucket with inline records would otherwise take hundreds of reads in turn.
	budgetsInPiece = 8
	// bytesPerRow is how much a scan that is AllOrNothing reads for each entry of its limit.
	bytesPerRow = 256
	// A scan keeps inline records until it holds keptPieces pieces of them. Later ones are read again if they are wanted.
	keptPieces = 2
)

// work is a store.Buffer's Work.
type work struct {
	batch
	// records holds what a long list of matches has read, since thousands of them may share one large record.
	records map[index.Generation][]byte
	// single is for reading one entry again, and values for moving those of a chunk.
	single batch
	values []byte
	// own is for a caller that has no fetch.
	own store.Fetch
	// These count calls, of which some are sampled.
	scans, lendings, joins uint
}

// sample counts a call, and reports whether it is one of those that tell the store what lookups read.
func (w *work) sample(calls *uint, t *traffic) bool {
	*calls++
	if *calls%sampleEvery != 1 {
		return false
	}
	t.hits.Add(w.hits)
	w.hits = 0
	return true
}

func workOf(buf *store.Buffer) *work {
	w, ok := buf.Work.(*work)
	if !ok {
		w = &work{batch: batch{keepData: true, reader: reader{purpose: forLookup}}, records: map[index.Generation][]byte{}}
		buf.Work = w
	}
	return w
}

func (v *view) Scan(r index.Range, limit store.Limit, buf *store.Buffer) (more bool, err error) {
	w := workOf(buf)
	if w.sample(&w.scans, &v.store.traffic) {
		v.store.scans.Add(1)
	}
	b := &w.batch
	buf.Matches, buf.Skipped, buf.Hidden, b.data = buf.Matches[:0], 0, buf.Hidden[:0], b.data[:0]
	buf.Passed.List, b.most, b.fetch = buf.Passed.List[:0], 0, fetchOf(buf.Fetch)
	defer func() { b.fetch.ended(err) }()
	if limit.AllOrNothing {
		b.most = limit.Matches + limit.Skipped
	}
	budget := max(min(limit.Matches, chunkBytes/32)*32, leastBudget)
	var done yield.Counter
	whole, mayPass := keyRange{keyOf(r.First[:]), keyOf(r.Last[:])}, limit.AllOrNothing && buf.Filter != nil && buf.Filter.End != 0
	for rest, read := allOf(whole), 0; ; {
		matches, data := len(buf.Matches), len(b.data)
		start, err := v.trees[entryTree].gather(b, rest, budget)
		if errors.Is(err, errTooMany) {
			return true, nil
		}
		if errors.Is(err, store.ErrNotFetched) {
			v.store.interest.note(whole)
			b.fetch.tree, b.fetch.scanned = &v.trees[entryTree], whole
		}
		if err != nil {
			return false, err
		}
		if mayPass && start == allOf(whole) && len(b.rows) <= min(limit.Matches, maxPassed) {
			v.pass(b, buf)
			v.match(b, limit.Matches, buf)
			buf.Through = r.Last
			return false, nil
		}
		if v.match(b, limit.Matches, buf) {
			buf.Through = buf.Matches[len(buf.Matches)-1].Key
			return true, nil
		}
		read += len(b.data) - data
		if len(buf.Matches) == matches { // what is skipped takes no memory, however much it is
			b.data = b.data[:data]
		} else if data > keptPieces*v.store.piece {
			w.keepOnlyValues(buf.Matches[matches:], data)
		}
		more = rest.skip(start)
		if !more || buf.Skipped > limit.Skipped && !start.endsInsideKey() || b.most > 0 && read/bytesPerRow > b.most {
			start.last.put(&buf.Through)
			return more, nil
		}
		if done.Add(len(b.rows)); b.most == 0 && len(b.rows) < min(limit.Matches, chunkBytes/32)/2 {
			budget = max(min(4*budget, v.store.piece/budgetsInPiece), budget)
		}
	}
}

// keepOnlyValues cuts the data from an offset on down to the values of some matches.
func (w *work) keepOnlyValues(matches []store.Match, from int) {
	w.values = w.values[:0]
	for i := range matches {
		w.values = append(w.values, matches[i].Value...)
	}
	w.data = append(w.data[:from], w.values...)
	for i := range matches {
		m, size := &matches[i], len(matches[i].Value)
		m.Value, m.Context, m.Inline, m.Lent = w.data[from:][:size:size], nil, false, false
		from += size
	}
}

// match adds b's visible rows to buf.Matches, and reports whether the limit made it leave some out.
func (v *view) match(b *batch, limit int, buf *store.Buffer) (more bool) {
	lender := v.lenderFor(buf, len(b.rows))
	for start := 0; start < len(b.rows) && !more; start += window {
		rows := b.rows[start:min(start+window, len(b.rows))]
		var generations [window]index.Generation
		var locators [window]locator
		for i := range rows {
			generations[i] = rows[i].generation()
		}
		passed, gone := v.locate(generations[:len(rows)], buf.Filter, &locators)
		n := len(buf.Matches)
		matches, _ := extend(buf.Matches, len(rows))
		for i := range rows {
			found, m := &rows[i], &matches[n]
			noRecord := gone>>i&1 != 0
			skip, hidden := noRecord, false
			if found.hasInline() {
				copied := found.inline(b.data)
				skip = copied.isAlias() || noRecord && !v.inlineIsLive(generations[i], copied.provider())
			}
			switch {
			case skip || (start+i > 0 && found.twin(&b.rows[start+i-1])):
				buf.Skipped++
				continue
			case passed>>i&1 != 0:
				undescribe(m)
			case noRecord:
				hidden = v.describeInline(m, found.inline(b.data))
			default:
				hidden = v.describe(m, &locators[i])
			}
			if hidden {
				buf.Skipped++
				if !slices.Contains(buf.Hidden, m.Provider) {
					buf.Hidden = append(buf.Hidden, m.Provider)
				}
				continue
			}
			if more = n >= max(limit, 1) && found.key() != keyOf(matches[n-1].Key[:]); more {
				break
			}
			found.key().put(&m.Key)
			m.Generation, m.Value, m.Context, m.Inline, m.Lent = generations[i], found.value(b.data), nil, noRecord, false
			if noRecord {
				m.Context = found.inline(b.data).sealed()
			} else if lender.reader != nil && passed>>i&1 == 0 {
				v.lend(m, &locators[i], lender)
			}
			n++
		}
		buf.Matches = matches[:n]
	}
	return more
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
