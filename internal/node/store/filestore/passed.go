package filestore

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// maxPassed bounds the rows that a scan tries to return as Buffer.Passed. It is eight usual buckets.
const maxPassed = 256

// pass moves the rows that pass the filter from b into buf.Passed, unless a key has too many. It leaves those that need their locator or have an inline record.
func (v *view) pass(b *batch, buf *store.Buffer) {
	rows, f := b.rows, buf.Filter
	for i := store.MaxPassedPerKey; i < len(rows); i++ {
		if rows[i].key() == rows[i-store.MaxPassedPerKey].key() {
			return
		}
	}
	// The bits say nothing of providers that have changed, so while the filter stops one, every row needs its tag.
	var usual [maxPassed]uint8
	if f.Providers == v.tags.hidden {
		for i := range rows { // in a loop of their own, the misses overlap
			usual[i%maxPassed] = v.tags.isUsual(rows[i].generation())
		}
	} else {
		for i := range rows {
			usual[i%maxPassed] = uint8(v.tags.get(rows[i].generation()))
		}
		for i, tag := range usual[:len(rows)] {
			if !f.Passes(rows[i].generation(), store.Tag(tag)) {
				usual[i] = 0
			}
		}
	}
	if v.tags.incomplete {
		v.passUntagged(rows, f, &usual)
	}
	list, _ := extend(buf.Passed.List[:0], len(rows))
	n, left, previous := 0, 0, &row{}
	for i := range rows {
		r := &rows[i]
		g := r.generation()
		twin := r.twin(previous)
		previous = r
		if usual[i%maxPassed] == 0 || !f.Allows(g) || twin || r.hasInline() {
			if !twin {
				rows[left] = *r
				left++
			}
			continue
		}
		// A literal would be built on the stack and copied, and the copy would wait for those stores.
		passed := &list[n]
		passed.Head, passed.Tail, passed.ValueAt, passed.Generation, passed.ValueSize = r.head, r.tail, r.at, g, r.size()
		n++
	}
	buf.Passed, buf.Skipped, b.rows = index.Rows{List: list[:n], Data: b.data}, len(rows)-n-left, rows[:left]
}

// passUntagged marks as usual the rows that have no tag, and whose locators say that they pass.
func (v *view) passUntagged(rows []row, f *store.Filter, usual *[maxPassed]uint8) {
	var generations [window]index.Generation
	var places [window]int
	for i := 0; i < len(rows); {
		n := 0
		for ; i < len(rows) && n < window; i++ {
			if g := rows[i].generation(); usual[i] == 0 && g >= maxTagged {
				generations[n], places[n] = g, i
				n++
			}
		}
		if n == 0 {
			return
		}
		var locators [window]locator
		missing := v.contexts.getAll(generations[:n], &locators)
		for j, g := range generations[:n] {
			if missing>>j&1 == 0 && f.Passes(g, locators[j].tag()) {
				usual[places[j]] = 1
			}
		}
	}
}
