package filestore

import (
	"math"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
)

// A lookup spends most of its time waiting: for memory, once in a directory and once
// in a block, or for the disk. Asking for the bytes of many lookups before using
// any makes those waits overlap. Go has no prefetch instruction, but the processor
// overlaps plain loads if they come in a loop that does little else.
const (
	// window is how many lookups are prefetched together.
	window = 64
	// prefetchBytes covers any usual bucket.
	prefetchBytes = 8 << 10
	cacheLine     = 64
)

// A prefetchRoom is too large for a stack, which would have to grow for it.
type prefetchRoom struct {
	keys   [window]keyRange
	probes [3 * window]probe
}

var prefetchRooms = sync.Pool{New: func() any { return new(prefetchRoom) }}

func (v *view) Prefetch(ranges []index.Range) {
	if len(ranges) < 2 {
		return
	}
	t := &v.trees[entryTree]
	room := prefetchRooms.Get().(*prefetchRoom)
	defer prefetchRooms.Put(room)
	for some := range slices.Chunk(ranges, window) {
		keys, probes := room.keys[:0], room.probes[:0]
		for i := range some {
			r := keyRange{keyOf(some[i].First[:]), keyOf(some[i].Last[:])}
			keys = append(keys, r)
			for _, p := range t.stripes[t.stripeOf(r.first.slot())].parts {
				if !p.lost && len(probes) < cap(probes) {
					probes = append(probes, probe{part: p, keyRange: r})
				}
			}
		}
		prefetch(probes)
		clear(probes) // or they would keep old files' directories in memory
		for _, s := range t.mem.segments {
			s.prefetch(keys)
		}
	}
}

// A probe is a range that is about to be read from a part.
type probe struct {
	part *part
	keyRange
	extent
}

// prefetch finds each probe's extent, and starts to bring it closer. Its result only keeps the loads alive.
//
//go:noinline
func prefetch(probes []probe) (sum byte) {
	for i := range probes {
		p := &probes[i]
		p.extent = p.part.cellsOf(p.keyRange)
	}
	for i := range probes {
		p := &probes[i]
		p.extent = p.part.narrow(p.extent, p.keyRange)
	}
	// The read that follows meets any fault again, and reports it.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	for i := range probes {
		p := &probes[i]
		if p.size() == 0 || p.size() > prefetchBytes {
			continue
		}
		if f := &p.part.file; f.useMapping(p.from) {
			for at := p.from &^ (cacheLine - 1); at < p.to; at += cacheLine {
				sum += f.mapped[at]
			}
		} else {
			_ = f.handle.Prefetch(int64(p.from), int64(p.size()))
		}
	}
	return sum
}

// prefetch takes up to a window of ranges.
//
//go:noinline
func (s *segment) prefetch(ranges []keyRange) (sum uint64) {
	var found [window]uint64
	for i := range ranges {
		found[i] = s.bitsIn(&ranges[i])
	}
	var room [window]int
	cells := room[:0]
	for i := range ranges {
		if found[i] != 0 {
			cells = append(cells, s.cell(ranges[i].first.head))
		}
	}
	for _, cell := range cells {
		from, to, last := s.starts[cell], s.starts[cell+1], uint32(len(s.rows)-1)
		sum += s.rows[min(from, last)].head + s.rows[min((from+to)/2, last)].head + s.rows[min(to, last)].head
	}
	return sum
}

// prefetchRecords starts to fetch up to a window of records, and counts those that are not kept in memory.
//
//go:noinline
func (v *view) prefetchRecords(locators []locator) (sum byte) {
	var records [window][]byte
	for i := range locators {
		l := &locators[i]
		if l.place == unsaved {
			continue
		}
		f := v.disk.records[l.place].recordFile
		if body := f.cached(); body != nil {
			records[i] = l.in(body)
			continue
		}
		if f.reads.Load() < math.MaxUint16 { // enough to be cached; more would only make cores contend
			f.reads.Add(1)
		}
		if f.useMapping(l.offset) {
			records[i] = l.in(f.mapped)
		} else {
			_ = f.handle.Prefetch(int64(l.offset), int64(l.size))
		}
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	for _, record := range records[:len(locators)] {
		if n := len(record); n > 0 {
			sum += record[0] + record[n/3] + record[2*n/3] + record[n-1]
		}
	}
	return sum
}
