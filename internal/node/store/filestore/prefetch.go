package filestore

import (
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/prefetch"
)

// A lookup spends most of its time waiting for memory, once in a directory and once
// in a block. Asking for the bytes of many lookups before using
// any makes those waits overlap. The processor
// overlaps plain loads if they come in a loop that does little else. It looks a few hundred
// instructions ahead, so addresses are worked out in one loop and loaded in another.
const (
	// window is how many lookups are prefetched together.
	window = 64
	// prefetchBytes covers any usual bucket.
	prefetchBytes = 8 << 10
	// usualBucket is how much of each finished read is prefetched. The processor follows a longer one by itself.
	usualBucket = 1536
	cacheLine   = 64
)

// A prefetchRoom is too large for a stack, which would have to grow for it.
type prefetchRoom struct {
	keys    [window]keyRange
	stripes [window]int
	probes  [3 * window]probe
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
		keys := room.keys[:len(some)]
		for i := range some {
			keys[i] = keyRange{keyOf(some[i].First[:]), keyOf(some[i].Last[:])}
		}
		t.findStripes(room, keys)
		t.prefetchResident(room, t.prefetchBlocks(room, keys))
	}
}

// findStripes sets room.stripes for up to a window of ranges.
func (t *tree) findStripes(room *prefetchRoom, keys []keyRange) {
	for i := range keys {
		room.stripes[i] = t.stripeOf(keys[i].first.slot())
	}
	t.touchParts(room.stripes[:len(keys)])
}

// probes lists what the ranges would read of the files that are resident, or of the others. The caller clears the list, which would keep old files in memory.
func (t *tree) probes(room *prefetchRoom, keys []keyRange, resident bool) []probe {
	probes := room.probes[:0]
	for i, stripe := range room.stripes[:len(keys)] {
		for _, p := range t.stripes[stripe].parts {
			if n := len(probes); n < cap(probes) && !p.lost && (p.inMemory() != nil) == resident {
				probes = probes[:n+1]
				probes[n].part, probes[n].keyRange, probes[n].asker = p, keys[i], i
			}
		}
	}
	return probes
}

// prefetchBlocks starts to fetch what the block cache has of some ranges. It returns those that need no disk, and keeps room.stripes in step.
func (t *tree) prefetchBlocks(room *prefetchRoom, keys []keyRange) []keyRange {
	probes := t.probes(room, keys, false)
	defer clear(probes)
	var lacking uint64
	for some := range slices.Chunk(probes, window) {
		findExtents(some)
		for i := range some {
			some[i].part.memory.blocks.Prefetch(uint32(some[i].part.number), some[i].from)
		}
		for i := range some {
			if p := &some[i]; p.size() > 0 && !p.part.memory.blocks.Peek(uint32(p.part.number), p.from, p.size()) {
				lacking |= 1 << p.asker
			}
		}
	}
	if lacking == 0 {
		return keys
	}
	n := 0
	for i := range keys {
		if lacking>>i&1 == 0 {
			keys[n], room.stripes[n] = keys[i], room.stripes[i]
			n++
		}
	}
	return keys[:n]
}

// prefetchResident starts to fetch what resident files and the memtable have of some ranges.
func (t *tree) prefetchResident(room *prefetchRoom, keys []keyRange) {
	if len(keys) == 0 {
		return
	}
	for i, stripe := range room.stripes[:len(keys)] {
		t.prefetchCells(&t.stripes[stripe], keys[i].first)
	}
	probes := t.probes(room, keys, true)
	prefetchProbes(probes)
	clear(probes)
	for _, s := range t.mem.segments {
		s.prefetch(keys)
	}
	for _, s := range t.mem.segments {
		s.prefetchValues(keys, t.mem.values)
	}
}

// prefetchRetries starts to fetch all that the scans of some finished fetches will use.
// A millisecond has passed since their first tries, and the disk's bytes have never been in this core's cache.
func prefetchRetries(finished []*store.Fetch) {
	if len(finished) == 0 {
		return
	}
	room := prefetchRooms.Get().(*prefetchRoom)
	defer prefetchRooms.Put(room)
	for len(finished) > 0 {
		t, n := fetchOf(finished[0]).tree, 0
		for ; n < min(len(finished), window) && fetchOf(finished[n]).tree == t; n++ {
			room.keys[n] = fetchOf(finished[n]).scanned
		}
		if t != nil {
			t.findStripes(room, room.keys[:n])
			t.prefetchResident(room, room.keys[:n])
		}
		for _, f := range finished[:n] {
			prefetch.Start(fetchOf(f).pieces[0].Data, usualBucket)
		}
		finished = finished[n:]
	}
}

// A probe is a range that is about to be read from a part.
type probe struct {
	part *part
	keyRange
	extent
	// asker is the place of the range among those that are prefetched or searched for together.
	asker int
}

// touch loads what each pointer points at. Like that of the other functions here, its result only keeps the loads alive.
//
//go:noinline
func touch[T uint8 | uint16 | uint32 | uint64](places []*T) (sum T) {
	for _, p := range places {
		sum += *p
	}
	return sum
}

// touchParts loads what describes the parts of some stripes.
//
//go:noinline
func (s *fileSet) touchParts(stripes []int) (sum int) {
	for _, i := range stripes {
		for _, p := range s.stripes[i].parts {
			sum += int(p.body) + p.cells + len(p.fences) + int(p.inlineBytes) + len(p.inMemory())
		}
	}
	return sum
}

// prefetchProbes finds each probe's extent, and starts to bring it closer.
func prefetchProbes(probes []probe) {
	for some := range slices.Chunk(probes, window) {
		findExtents(some)
		prefetchExtents(some)
	}
}

// findExtents takes up to a window of probes.
func findExtents(probes []probe) {
	var starts [window]*uint32
	var occupied [window]*uint64
	light := 0
	for i := range probes {
		x := &probes[i].part.entryIndex
		cell := x.cell(probes[i].first.head)
		starts[i] = &x.starts[cell]
		if x.occupied != nil {
			occupied[light] = &x.occupied[cell]
			light++
		}
	}
	touch(starts[:len(probes)])
	touch(occupied[:light])
	for i := range probes {
		p := &probes[i]
		p.extent = p.part.find(p.keyRange)
	}
}

// prefetchExtents takes up to a window of probes.
//
//go:noinline
func prefetchExtents(probes []probe) (sum byte) {
	var firsts [window]*byte
	var extents [window][]byte
	n := 0
	for i := range probes {
		p := &probes[i]
		if p.size() == 0 || p.size() > prefetchBytes {
			continue
		}
		if body := p.part.inMemory(); body != nil {
			firsts[n], extents[n] = &body[p.from], body[p.from&^(cacheLine-1):p.to]
			n++
		}
	}
	touch(firsts[:n]) // which also walk the page tables
	for _, e := range extents[:n] {
		for at := cacheLine; at < len(e); at += cacheLine {
			sum += e[at]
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

// prefetchValues follows prefetch.
func (s *segment) prefetchValues(ranges []keyRange, values []byte) {
	for i := range ranges {
		if r := &ranges[i]; s.bitsIn(r) != 0 {
			if rows := s.from(r.first); len(rows) > 0 && !r.last.less(rows[0].key()) {
				prefetch.Bytes(rows[0].value(values))
			}
		}
	}
}

// prefetchCells starts to fetch what each source's directory says of a key.
func (t *tree) prefetchCells(in *stripe, k key) {
	for _, p := range in.parts {
		if !p.lost {
			p.prefetchCell(p.starts, k)
		}
	}
	for _, s := range t.mem.segments {
		s.prefetchCell(s.starts, k)
	}
}

func (g *grid) prefetchCell(starts []uint32, k key) {
	cell := g.cell(k.head)
	if prefetch.Value(&starts[cell]); g.occupied != nil {
		prefetch.Value(&g.occupied[cell])
	}
}

// prefetchRead starts to fetch the memory that a read of an extent will use.
func (f *file) prefetchRead(e extent, r *reader) {
	if e.size() == 0 || r.purpose != forLookup {
		return
	}
	if body := f.inMemory(); body != nil {
		prefetch.Bytes(body[e.from:e.to])
		return
	}
	if p := r.fetch.find(place{f, e}); p == nil {
		f.memory.blocks.Prefetch(uint32(f.number), e.from)
	} else if p.held {
		prefetch.Bytes(p.Data)
	}
}

// prefetchRecords starts to fetch some records, if they are in memory.
func (v *view) prefetchRecords(locators []locator) {
	for i := range locators {
		l := &locators[i]
		if l.place == unsaved {
			continue
		}
		if body := v.disk.records[l.place].inMemory(); body != nil {
			prefetch.Bytes(l.in(body))
		}
	}
}
