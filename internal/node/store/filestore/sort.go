package filestore

import (
	"math"
	"slices"
)

const (
	// sortFanOut is how many cells one pass deals rows into. The processor's cache holds the end of each.
	sortFanOut   = 1 << 11
	fewSequences = 16
	// fewRows are left to the insertion sort.
	fewRows = 16
)

// sortRows returns the rows in order, in their own memory or in new. It merges a few sorted sequences.
// Many, as small advertisements give, are dealt into cells instead, which is quick because keys are uniform.
func sortRows(rows []row) []row {
	var starts []int
	for i := 1; i < len(rows) && len(starts) <= fewSequences; i++ {
		if rows[i].less(&rows[i-1]) {
			starts = append(starts, i)
		}
	}
	if len(starts) > fewSequences {
		sorted := make([]row, len(rows))
		deal(sorted, rows)
		return sorted
	}
	var b batch
	start := 0
	for _, end := range append(starts, len(rows)) {
		b.rows = rows[:end]
		b.endSequence(start)
		start = end
	}
	b.sort()
	return rows
}

func compareRows(a, b row) int {
	switch {
	case a.less(&b):
		return -1
	case b.less(&a):
		return 1
	}
	return 0
}

// deal sorts the rows of src into dst, and overwrites src.
func deal(dst, src []row) {
	r := keyRange{first: key{head: math.MaxUint64}}
	for i := range src {
		r.first.head, r.last.head = min(r.first.head, src[i].head), max(r.last.head, src[i].head)
	}
	if r.first.head == r.last.head { // one key in many contexts
		copy(dst, src)
		slices.SortFunc(dst, compareRows)
		return
	}
	g := newGrid(r, min(2*len(src), sortFanOut))
	var all [sortFanOut + 1]uint32
	next := all[:g.cells+1]
	for i := range src {
		next[g.cell(src[i].head)+1]++
	}
	for cell := range g.cells {
		next[cell+1] += next[cell]
	}
	for i := range src {
		at := &next[g.cell(src[i].head)]
		dst[*at] = src[i]
		*at++
	}
	start := uint32(0)
	for _, end := range next[:g.cells] {
		if end-start > fewRows {
			copy(src[start:end], dst[start:end])
			deal(dst[start:end], src[start:end])
		} else {
			insertionSort(dst[start:end])
		}
		start = end
	}
}

func insertionSort(rows []row) {
	for i := 1; i < len(rows); i++ {
		for j := i; j > 0 && rows[j].less(&rows[j-1]); j-- {
			rows[j], rows[j-1] = rows[j-1], rows[j]
		}
	}
}
