package filestore

import (
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/index"
)

const (
	// A table is cut into pages of pageGenerations, which is what a radix node above the leaves covers.
	pageBits        = 2 * radixBits
	pageGenerations = 1 << pageBits
	// A page becomes dense at over mostSparse records, and sparse again at about a quarter of that.
	mostSparse = 512
	// Pages before alwaysDense are never sparse, which spares a small index the search.
	alwaysDense = 16 * pageGenerations
)

// A contextTable holds the locator of each generation that has a record. Like a radix, a copy is a snapshot.
//
// Small contexts have none, so only one generation in a hundred may. A radix would then have a leaf for nearly
// every record, and take three times the memory. So each page is either dense, and in a radix, or a sorted list.
type contextTable struct {
	dense  radix[index.Generation, locator]
	sparse radix[index.Generation, sparsePage] // by generation / pageGenerations
	// len counts all records, and overrides those of small contexts.
	len, overrides int
}

// A sparsePage is never empty.
type sparsePage struct {
	offsets  []uint16 // of the generations in the page, in order
	locators []locator
	owner    *edit
}

// search returns g's place, or the place for it. It has no branch on what it loads, which would mispredict.
func (p *sparsePage) search(g index.Generation) (at int, found bool) {
	offset := int(g % pageGenerations)
	for n := len(p.offsets) + 1; n > 1; n -= n / 2 {
		at += n / 2 & ((int(p.offsets[at+n/2-1]) - offset) >> 31)
	}
	return at, at < len(p.offsets) && int(p.offsets[at]) == offset
}

// owned returns a page that e may change, with room for some more records.
func (p sparsePage) owned(e *edit, more int) sparsePage {
	n := len(p.offsets) + more
	if p.owner == e && n <= cap(p.offsets) {
		return p
	}
	if p.owner == e {
		n += len(p.offsets) / 4
	}
	return sparsePage{append(make([]uint16, 0, n), p.offsets...), append(make([]locator, 0, n), p.locators...), e}
}

// get returns g's locator, which must not be changed, or nil.
func (t *contextTable) get(g index.Generation) *locator {
	if l := t.dense.get(g); l != nil {
		return l
	}
	if p := t.sparse.get(g >> pageBits); p != nil {
		if at, found := p.search(g); found {
			return &p.locators[at]
		}
	}
	return nil
}

// getAll is radix.getAll.
func (t *contextTable) getAll(generations []index.Generation, locators *[window]locator) (missing uint64) {
	missing = t.dense.getAll(generations, locators)
	if missing == 0 || t.sparse.len == 0 {
		return missing
	}
	return t.getSparse(generations, missing, locators)
}

// getSparse looks for the generations that have a bit in wanted. Each step has a loop of its own, so that its misses in the processor's cache overlap.
func (t *contextTable) getSparse(generations []index.Generation, wanted uint64, locators *[window]locator) (missing uint64) {
	var pages [window]*sparsePage
	var places [window]uint8
	n := 0
	for rest := wanted; rest != 0; rest &= rest - 1 {
		i := bits.TrailingZeros64(rest)
		if p := t.sparse.get(generations[i] >> pageBits); p != nil {
			pages[n], places[n] = p, uint8(i)
			n++
		}
	}
	var middles [window]*uint16
	for j, p := range pages[:n] {
		middles[j] = &p.offsets[len(p.offsets)/2]
	}
	touch(middles[:n])
	var found [window]*locator
	for j, p := range pages[:n] {
		if at, ok := p.search(generations[places[j]]); ok {
			found[j] = &p.locators[at]
		}
	}
	for j, l := range found[:n] {
		if l != nil {
			locators[places[j]], wanted = *l, wanted&^(1<<places[j])
		}
	}
	return wanted
}

func (t *contextTable) isDense(g index.Generation) bool {
	return g < alwaysDense || t.dense.nodeOf(g, radixBits) != nil
}

// ownSparse returns g's page, which is not dense, for e to change and to add so many records to.
func (t *contextTable) ownSparse(e *edit, g index.Generation, more int) sparsePage {
	if p := t.sparse.get(g >> pageBits); p != nil {
		return p.owned(e, more)
	}
	return sparsePage{}.owned(e, more)
}

func (t *contextTable) count(l *locator, by int) {
	if l == nil {
		return
	}
	if t.len += by; l.isOverride() {
		t.overrides += by
	}
}

func (t *contextTable) set(e *edit, g index.Generation, l locator) {
	t.setAll(e, []listing{{g, l}})
}

// setAll takes records in order of generation.
func (t *contextTable) setAll(e *edit, list []listing) {
	for len(list) > 0 {
		first := list[0].generation
		n := sort.Search(min(len(list), pageGenerations), func(i int) bool { return list[i].generation>>pageBits != first>>pageBits })
		if t.isDense(first) {
			for i, l := range list[:n] {
				t.count(t.dense.get(l.generation), -1)
				t.count(&list[i].locator, 1)
				t.dense.set(e, l.generation, l.locator)
			}
		} else {
			t.setSparse(e, list[:n])
		}
		list = list[n:]
	}
}

// setSparse takes records of one page.
func (t *contextTable) setSparse(e *edit, list []listing) {
	number := list[0].generation >> pageBits
	more := len(list)
	if old := t.sparse.get(number); old != nil {
		for _, l := range list {
			if _, found := old.search(l.generation); found {
				more--
			}
		}
	}
	p := t.ownSparse(e, list[0].generation, more)
	for _, l := range list {
		at, found := p.search(l.generation)
		if found {
			t.count(&p.locators[at], -1)
			p.locators[at] = l.locator
		} else {
			p.offsets, p.locators = slices.Insert(p.offsets, at, uint16(l.generation%pageGenerations)), slices.Insert(p.locators, at, l.locator)
		}
		t.count(&p.locators[at], 1)
	}
	if len(p.offsets) <= mostSparse {
		t.sparse.set(e, number, p)
		return
	}
	t.sparse.delete(e, number)
	for i, offset := range p.offsets {
		t.dense.set(e, number<<pageBits|index.Generation(offset), p.locators[i])
	}
}

func (t *contextTable) delete(e *edit, g index.Generation) {
	l := t.get(g)
	if l == nil {
		return
	}
	t.count(l, -1)
	if t.dense.delete(e, g) {
		t.thin(e, g)
		return
	}
	p := t.ownSparse(e, g, 0)
	at, _ := p.search(g)
	p.offsets, p.locators = slices.Delete(p.offsets, at, at+1), slices.Delete(p.locators, at, at+1)
	if len(p.offsets) == 0 {
		t.sparse.delete(e, g>>pageBits)
		return
	}
	if 3*len(p.offsets) < 2*cap(p.offsets) {
		p.owner = nil // so that it is copied, to memory of the right size
	}
	t.sparse.set(e, g>>pageBits, p.owned(e, 0))
}

// thin makes g's page sparse if few records are left in it.
func (t *contextTable) thin(e *edit, g index.Generation) {
	const few = mostSparse / 4
	node, leaf := t.dense.nodeOf(g, radixBits), t.dense.nodeOf(g, 0)
	if g < alwaysDense || node == nil || leaf != nil && len(leaf.values) > few>>radixBits {
		return
	}
	left := 0
	for i := range node.children {
		left += len(node.children[i].values)
	}
	if left > few {
		return
	}
	list := make([]listing, 0, left)
	for g, l := range t.dense.from(g &^ (pageGenerations - 1)) {
		if list = append(list, listing{g, *l}); len(list) == left {
			break
		}
	}
	for i, l := range list {
		t.dense.delete(e, l.generation)
		t.count(&list[i].locator, -1)
	}
	t.setSparse(e, list)
}

// from yields the generations from first on, in order.
func (t *contextTable) from(first index.Generation) iter.Seq2[index.Generation, *locator] {
	return func(yield func(index.Generation, *locator) bool) {
		next := first
		denseUpTo := func(end index.Generation) bool {
			if next >= end {
				return true
			}
			for g, l := range t.dense.from(next) {
				if g >= end {
					break
				}
				if !yield(g, l) {
					return false
				}
			}
			return true
		}
		for number, p := range t.sparse.from(first >> pageBits) {
			if !denseUpTo(number << pageBits) {
				return
			}
			for i, offset := range p.offsets {
				if g := number<<pageBits | index.Generation(offset); g >= first && !yield(g, &p.locators[i]) {
					return
				}
			}
			next = (number + 1) << pageBits
		}
		denseUpTo(maxGeneration + 1)
	}
}
