package filestore

import (
	"errors"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A tree is entries in files and in memory.
type tree struct {
	*fileSet
	mem memtable
}

var errTooMany = errors.New("more rows than were asked for")

// An entryRange is the entries of some keys, without the generations before oldest of the first key and those past newest of the last.
type entryRange struct {
	keyRange
	oldest, newest index.Generation
}

func allOf(keys keyRange) entryRange { return entryRange{keys, 0, maxGeneration} }

// endsInsideKey reports whether the last key may have more entries.
func (r *entryRange) endsInsideKey() bool { return r.newest != maxGeneration }

// skip takes the start of r out of it, and reports whether anything is left.
func (r *entryRange) skip(start entryRange) (more bool) {
	if start.endsInsideKey() {
		r.first, r.oldest = start.last, start.newest+1
		return true
	}
	r.first, r.oldest = start.last.next(), 0
	return start.last != r.last
}

// gather fills b with the sorted rows, dead ones too, of the start of r, which it returns. It takes about budget bytes from each
// source. It ends inside a key only if inline records make that far larger: a million of them could take gigabytes.
func (t *tree) gather(b *batch, r entryRange, budget int) (_ entryRange, err error) {
	b.reset()
	stripe := &t.stripes[t.stripeOf(r.first.slot())]
	r.limit(rangeOf(stripe.Span).last)
	if r.oldest != 0 {
		r.last = r.first
	}
	if b.fetch != nil && len(b.fetch.pieces) == 0 && r.oldest == 0 && !b.inlineOnly && stripe.needsDisk(b, r.keyRange, budget) {
		return r, store.ErrNotFetched
	}
	b.extents = b.extents[:0]
	t.prefetchCells(stripe, r.first)
	for _, p := range stripe.parts {
		if p.lost {
			return r, p.explain(errDamaged, p.live)
		}
		var e extent
		if p.inlineBytes > 0 || !b.inlineOnly {
			e = p.find(r.keyRange)
		}
		b.extents = append(b.extents, e)
		p.prefetchRead(e, &b.reader)
	}
	if r.first != r.last {
		t.shorten(stripe, b.extents, &r.keyRange, budget)
	}
	if r.oldest != 0 || stripe.crowded(b.extents, budget) {
		t.shortenInsideKey(stripe, b.extents, &r, budget)
	}
	for i, p := range stripe.parts {
		if start := len(b.rows); b.extents[i].size() > 0 && (err == nil || p.inMemory() == nil) {
			if b.most > 0 && b.extents[i].size() > 2*blockBytes && start+p.rowsIn(b.extents[i]) > b.most {
				return r, errTooMany
			}
			switch failure := p.load(b, b.extents[i], r.keyRange); {
			case failure == nil:
				b.endSequence(start)
			case errors.Is(failure, store.ErrNotFetched): // the others that are lacking are noted too
				b.rows, err = b.rows[:start], failure
			default:
				return r, failure
			}
		}
	}
	if err != nil {
		return r, err
	}
	for _, s := range t.mem.segments {
		if s.bitsIn(&r.keyRange) == 0 {
			continue
		}
		start := len(b.rows)
		for _, found := range s.fromEntry(r.first, r.oldest) {
			if r.last.less(found.key()) || found.generation() > r.newest {
				break
			}
			if b.most > 0 && len(b.rows) > b.most {
				return r, errTooMany
			}
			at := uint32(len(b.data))
			b.data = append(b.data, found.value(t.mem.values)...)
			if found.hasInline() {
				b.data = append(b.data, t.mem.inlineOf(&found)...)
			}
			found.at = at
			b.rows = append(b.rows, found)
		}
		b.endSequence(start)
	}
	b.sort()
	if r.oldest != 0 || r.endsInsideKey() {
		oldest, newest := r.oldest, r.newest
		b.rows = slices.DeleteFunc(b.rows, func(found row) bool { return found.generation() < oldest || found.generation() > newest })
	}
	return r, b.checkRoom(0)
}

// needsDisk notes in b's fetch what a usual bucket lacks, and reports whether there is any. It looks only at the files
// that are not resident, since whatever it brought into the processor's cache would be gone when the reads are in.
func (s *stripe) needsDisk(b *batch, r keyRange, budget int) bool {
	b.extents = b.extents[:0]
	lacks := false
	for _, p := range s.parts {
		if p.lost {
			return false
		}
		var e extent
		if p.inMemory() == nil {
			e = p.find(r)
		}
		if e.size() > budget || b.most > 0 && p.rowsIn(e) > b.most {
			return false
		}
		b.extents = append(b.extents, e)
		lacks = lacks || e.size() > 0 && !p.memory.blocks.Peek(uint32(p.number), e.from, e.size())
	}
	for i, e := range b.extents {
		if lacks && e.size() > 0 {
			data, dst := extend(b.data, e.size())
			b.data = data[:len(b.data)]
			_ = s.parts[i].read(dst, e.from, &b.reader) // a fetch without pieces can only lack it
		}
	}
	return len(b.fetch.pieces) > 0
}

// shorten ends r, and the extents that hold it, where the first source exceeds the budget.
func (t *tree) shorten(stripe *stripe, extents []extent, r *keyRange, budget int) {
	whole := *r
	for i, p := range stripe.parts {
		if extents[i].size() > budget {
			r.limit(p.keyAt(extents[i].from + uint32(budget)))
		}
	}
	for _, s := range t.mem.segments {
		if n := budget / rowSize; s.bitsIn(r) != 0 && int(s.starts[s.cell(r.last.head)+1]-s.starts[s.cell(r.first.head)]) > n {
			if rows := s.from(r.first); len(rows) > n {
				r.limit(rows[n].key())
			}
		}
	}
	if *r != whole {
		for i, p := range stripe.parts {
			extents[i] = p.find(*r)
		}
	}
}

// crowded reports whether a file with inline records has far more than a budget in its extent.
func (s *stripe) crowded(extents []extent, budget int) bool {
	for i, e := range extents {
		if e.size() > budget+2*blockBytes && s.parts[i].inlineBytes > 0 {
			return true
		}
	}
	return false
}

// shortenInsideKey is shorten for when the last key alone exceeds the budget. It leaves that key for later, or else takes some of its generations.
func (t *tree) shortenInsideKey(stripe *stripe, extents []extent, r *entryRange, budget int) {
	if r.first != r.last {
		r.last = r.last.previous()
		for i, p := range stripe.parts {
			extents[i] = p.find(r.keyRange)
		}
		return
	}
	k := r.first
	for i, p := range stripe.parts {
		if p.inlineBytes == 0 { // its fences have no generations, so each piece reads all of the key there
			budget += extents[i].size()
		}
	}
	for i, p := range stripe.parts {
		if e := &extents[i]; p.inlineBytes > 0 {
			*e = p.narrowInsideKey(*e, k, r.oldest, r.newest)
			n := sort.Search(len(p.fences), func(n int) bool { return int(p.fences[n].offset) > int(e.from)+budget })
			if n < len(p.fences) && p.fences[n].first == k {
				r.newest = min(r.newest, max(p.fences[n].generation-1, r.oldest))
			}
		}
	}
	for _, s := range t.mem.segments {
		if rows, n := s.fromEntry(k, r.oldest), budget/rowSize; len(rows) > n && rows[n].key() == k {
			r.newest = min(r.newest, rows[n].generation())
		}
	}
	for i, p := range stripe.parts {
		extents[i] = p.narrowInsideKey(extents[i], k, r.oldest, r.newest)
	}
}

// chunkBytes is the budget for reading in bulk: a chunk's rows stay in the processor's cache.
const chunkBytes = 128 << 10

// walk calls visit with b holding each chunk of r in turn, until it returns false.
func (t *tree) walk(b *batch, r entryRange, budget int, visit func() (more bool, err error)) error {
	for {
		start, err := t.gather(b, r, budget)
		if err != nil {
			return err
		}
		if more, err := visit(); !more || err != nil || !r.skip(start) {
			return err
		}
	}
}

// With a budget of less than a block, shorten might not get past the block that a range starts in.
const _ uint = leastBudget - 2*blockBytes - index.MaxValueSize - index.MaxSmallRecordSize
