package steps

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
)

// A sorter is the room to sort in.
type sorter struct {
	joined        []byte
	starts, order []uint32
}

// sorters saves allocating and clearing several megabytes a step.
var sorters = sync.Pool{New: func() any { return new(sorter) }}

// sortRuns returns the runs, each sorted and without twins.
func sortRuns(unsorted []Run) (runs []index.Run) {
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	for _, run := range unsorted {
		s.joined = s.joined[:0]
		for _, part := range run.Parts {
			s.joined = append(s.joined, part...)
		}
		runs = append(runs, s.sort(index.Run{ValueSize: run.ValueSize, Data: s.joined}))
	}
	return runs
}

// sort returns a sorted copy of loose without twins. Second hashes are uniform, so
// dealing them into buckets by their first bits leaves few to compare. Keys that
// were aimed at one bucket cost an ordinary sort.
func (s *sorter) sort(loose index.Run) index.Run {
	n, stride := loose.Len(), loose.Stride()
	width := bits.Len(uint(n)) + 1
	key := func(i uint32) index.Key { return index.Key(loose.Data[int(i)*stride:]) }
	bucket := func(i uint32) uint64 { return key(i).Head() >> (64 - width) }

	starts, order := slices.Grow(s.starts[:0], 1<<width)[:1<<width], slices.Grow(s.order[:0], n)[:n]
	s.starts, s.order = starts, order
	clear(starts)
	for i := range uint32(n) {
		starts[bucket(i)]++
	}
	for b := 1; b < len(starts); b++ {
		starts[b] += starts[b-1]
	}
	for i := range uint32(n) {
		b := bucket(i)
		starts[b]--
		order[starts[b]] = i
	}

	sorted := make([]byte, 0, len(loose.Data))
	for len(order) > 0 {
		tied := order[:1]
		for b := bucket(order[0]); len(tied) < len(order) && bucket(order[len(tied)]) == b; {
			tied = order[:len(tied)+1]
		}
		order = order[len(tied):]
		if len(tied) > 1 {
			slices.SortFunc(tied, func(a, b uint32) int { return key(a).Compare(key(b)) })
			tied = slices.CompactFunc(tied, func(a, b uint32) bool { return key(a) == key(b) })
		}
		for _, i := range tied {
			sorted = append(sorted, loose.Entry(int(i))...)
		}
	}
	return index.Run{ValueSize: loose.ValueSize, Data: sorted}
}
