package filestore

import (
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

// Left to lookups, a block cache fills by one bucket a miss: in over an hour on a large node, and again after every sweep of
// merges. But most lookups are spread evenly, so any bucket of the slots that are asked for is worth nearly as much as another.
// Each file is therefore seeded once: its share of such buckets goes into whatever room is free. See journal/block-cache.md.

const (
	// regionSlots is how finely it is known which slots are asked for. Replicas are preferred in stripes of this size.
	regionSlots = 64
	// samplesPerRegion, on average, tell the regions that are asked for from the others.
	samplesPerRegion = 8
	// Seeding reads seedChoice times what it has room for, and keeps the smallest buckets. Each saves as many reads as a large one.
	seedChoice = 3
	// sizeStep is how finely those sizes are told apart.
	sizeStep = 16
)

// An interest counts the scans that missed, by where they were, and by how many of a key's last bits they spanned.
type interest struct {
	regions [index.Slots / regionSlots]atomic.Int64
	widths  [65]atomic.Int64
}

func (in *interest) note(r keyRange) {
	if in.regions[r.first.slot()/regionSlots].Add(1)%samplesPerRegion == 1 { // or all cores would write one width's count at every miss
		in.widths[bits.Len64(r.first.head^r.last.head)].Add(1)
	}
}

func (in *interest) halve() {
	for _, counts := range [][]atomic.Int64{in.regions[:], in.widths[:]} {
		for i := range counts {
			halve(&counts[i])
		}
	}
}

// asked returns the slots that lookups ask for, of a store that has so many, and their usual width. It returns none until it can tell.
func (in *interest) asked(slots int) (spans index.Spans, width int) {
	var samples int64
	for i := range in.regions {
		samples += in.regions[i].Load()
	}
	for i := range in.widths {
		if in.widths[i].Load() > in.widths[width].Load() {
			width = i
		}
	}
	mean := samples / int64(slots/regionSlots+1)
	if mean < samplesPerRegion {
		return nil, 0
	}
	var list []index.Span
	for i := range in.regions {
		if in.regions[i].Load() >= mean { // a third of the lookups may be for other slots, from apps and from askers that avoid a slow replica
			list = append(list, index.Span{First: index.Slot(i * regionSlots), Last: index.Slot(i*regionSlots + regionSlots - 1)})
		}
	}
	return spans.With(list...), width
}

// seedBlocks seeds one file, and reports whether any was due.
func (s *fileStore) seedBlocks(files *fileSet) (worked bool, err error) {
	var next *part
	for i := range files.parts {
		if p := &files.parts[i]; !p.lost && !p.seeded && p.inMemory() == nil {
			next = p
		}
	}
	if next == nil || s.memory.blocks.Size() == 0 {
		return false, nil
	}
	asked, width := s.interest.asked(files.slots)
	if len(asked) == 0 {
		return false, nil
	}
	wanted := 1.0
	for _, p := range files.parts {
		if !p.lost && p.inMemory() == nil {
			wanted += (&part{entryFile: p.entryFile, live: p.live.Within(asked)}).liveWeight()
		}
	}
	next.seeded = true
	share := min(float64(s.memory.blocks.Size())/wanted, 1)
	chunk := make([]byte, loadStep)
	for _, span := range next.live.Within(asked) {
		r := rangeOf(span)
		if read := share * seedChoice; read < 1 {
			r.last.head = r.first.head + (r.last.head-r.first.head)>>10*uint64(read*(1<<10))
		}
		if err := next.seed(r, width, int(share*next.weight(span)), chunk); err != nil {
			return false, next.explain(err, next.live)
		}
	}
	return true, nil
}

// buckets yields what lookups of a width would read in r, unless that is crowded.
func (f *entryFile) buckets(r keyRange, width int) iter.Seq[extent] {
	mask, largest := uint64(1)<<width-1, leastBudget
	if width < int(f.shift) { // They all read their cell, unless its fences let them read less.
		mask, largest = uint64(1)<<f.shift-1, wholeCellBytes
	}
	return func(yield func(extent) bool) {
		for head := r.first.head &^ mask; ; head += mask + 1 {
			e := f.cellsOf(keyRange{key{head: head}, key{head: head | mask}})
			if e.size() > 0 && e.size() <= largest && !yield(e) || head|mask >= r.last.head {
				return
			}
		}
	}
}

// largestWithin returns the size up to which the buckets come to so many bytes.
func largestWithin(buckets iter.Seq[extent], room int) (size int) {
	var bytes [leastBudget/sizeStep + 1]int
	for e := range buckets {
		bytes[(e.size()+sizeStep-1)/sizeStep] += e.size()
	}
	for ; size < leastBudget && room > 0; room -= bytes[size/sizeStep] {
		size += sizeStep
	}
	return size
}

// seed offers the block cache the smallest buckets of a width in r, up to about so many bytes. It reads into chunk.
func (f *entryFile) seed(r keyRange, width, room int, chunk []byte) error {
	var read extent
	largest, end := largestWithin(f.buckets(r, width), room), f.cellsOf(r).to
	for e := range f.buckets(r, width) {
		if e.size() > largest {
			continue
		}
		if e.to > read.to {
			yield.ToNetwork()
			read = extent{e.from, max(min(e.from+loadStep, end), e.to)}
			chunk, _ = extend(chunk[:0], read.size())
			if err := f.readDisk(chunk, read.from, &f.background); err != nil {
				return err
			}
		}
		f.memory.blocks.Seed(chunk[e.from-read.from:e.to-read.from], uint32(f.number), e.from)
	}
	return nil
}
