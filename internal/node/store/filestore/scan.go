package filestore

import (
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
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
				if at, listed := slices.BinarySearch(buf.Hidden, m.Provider); !listed {
					buf.Hidden = slices.Insert(buf.Hidden, at, m.Provider)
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
