package replica

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// pendingChanges indexes everything that some changes touch. An answer that they do not
// touch is the same at every position from before the changes to after them.
type pendingChanges struct {
	added headSet
	// generations and providers have had their record replaced or removed. Both are sorted.
	generations []index.Generation
	providers   []index.ProviderNumber
	// maybeGenerations and maybeProviders spare most entries a search of those lists.
	maybeGenerations, maybeProviders residues
	aliases                          map[string]bool
	// remapped puts everything in doubt: past a shard map that changes the node's group or its
	// slots, the node may not get all entries of those that it holds, and its peers may be others.
	remapped bool
}

func newPendingChanges(changes []index.Change) *pendingChanges {
	pc := &pendingChanges{aliases: map[string]bool{}}
	var runs []index.Run
	for _, c := range changes {
		runs = append(runs, c.Runs...)
		for _, context := range c.Contexts {
			pc.generations = append(pc.generations, context.Generation)
			if len(context.Alias) > 0 {
				pc.aliases[string(context.Alias)] = true
			}
		}
		for _, p := range c.Providers {
			pc.providers = append(pc.providers, p.Number)
		}
		pc.generations = append(pc.generations, c.Removed...)
		pc.providers = append(pc.providers, c.RemovedProviders...)
	}
	pc.added = newHeadSet(runs)
	slices.Sort(pc.generations)
	slices.Sort(pc.providers)
	for _, g := range pc.generations {
		pc.maybeGenerations.add(uint64(g))
	}
	for _, p := range pc.providers {
		pc.maybeProviders.add(uint64(p))
	}
	return pc
}

// touchAnswer reports whether the changes add to r or alter any of its matches.
func (pc *pendingChanges) touchAnswer(r index.Range, matches []store.Match) bool {
	if pc.remapped || pc.added.meets(r.First.Head(), r.Last.Head()) {
		return true
	}
	if len(pc.generations)+len(pc.providers) == 0 {
		return false
	}
	for i := range matches {
		g, p := matches[i].Generation, matches[i].Provider
		if (pc.maybeGenerations.has(uint64(g)) || pc.maybeProviders.has(uint64(p))) && pc.touchRecords(g, p) {
			return true
		}
	}
	return false
}

func (pc *pendingChanges) touchProviders(list []index.ProviderNumber) bool {
	return slices.ContainsFunc(list, func(p index.ProviderNumber) bool { return pc.touchRecords(0, p) })
}

func (pc *pendingChanges) touchRecords(g index.Generation, p index.ProviderNumber) bool {
	_, context := slices.BinarySearch(pc.generations, g)
	_, provider := slices.BinarySearch(pc.providers, p)
	return context || provider
}

// residues is a set of numbers modulo 1,024.
type residues [16]uint64

func (s *residues) add(n uint64)      { s[n/64%16] |= 1 << (n % 64) }
func (s *residues) has(n uint64) bool { return s[n/64%16]>>(n%64)&1 != 0 }

// A headSet holds the first 64 bits of some keys, dealt into equal cells. Keys are uniform,
// so that takes the place of sorting them, and a lookup reads one short cell.
type headSet struct {
	least, most uint64
	shift       int
	// starts has each cell's place in heads, and then the end.
	starts []uint32
	heads  []uint64
}

const (
	// headsPerCell fills a cache line.
	headsPerCell = 8
	// A cell of over largeCell heads is sorted.
	largeCell = 64
)

func newHeadSet(runs []index.Run) headSet {
	s, n := headSet{least: math.MaxUint64}, 0
	for _, run := range runs {
		if size := run.Len(); size > 0 {
			s.least, s.most, n = min(s.least, run.Key(0).Head()), max(s.most, run.Key(size-1).Head()), n+size
		}
	}
	if n == 0 {
		return s
	}
	s.shift = max(bits.Len64(s.most-s.least)-bits.Len(uint(n/headsPerCell)), 0)
	s.starts, s.heads = make([]uint32, s.cell(s.most)+2), make([]uint64, n)
	each := func(visit func(head uint64)) {
		for _, run := range runs {
			for at, stride := 0, run.Stride(); at < len(run.Data); at += stride {
				visit(binary.BigEndian.Uint64(run.Data[at:]))
			}
		}
	}
	each(func(head uint64) { s.starts[s.cell(head)]++ })
	for i := range s.starts[1:] {
		s.starts[i+1] += s.starts[i]
	}
	each(func(head uint64) { // fills each cell from its end
		start := &s.starts[s.cell(head)]
		*start--
		s.heads[*start] = head
	})
	for i := range s.starts[1:] {
		if cell := s.heads[s.starts[i]:s.starts[i+1]]; len(cell) > largeCell {
			slices.Sort(cell)
		}
	}
	return s
}

// cell returns a head's cell, or the nearest one.
func (s *headSet) cell(head uint64) uint64 {
	return (min(max(head, s.least), s.most) - s.least) >> s.shift
}

// meets reports whether a head lies from first to last.
func (s *headSet) meets(first, last uint64) bool {
	if len(s.heads) == 0 {
		return false
	}
	for i, end := s.cell(first), s.cell(last); i <= end; i++ {
		cell := s.heads[s.starts[i]:s.starts[i+1]]
		if len(cell) > largeCell {
			at, _ := slices.BinarySearch(cell, first)
			cell = cell[at:min(at+1, len(cell))]
		}
		if slices.ContainsFunc(cell, func(head uint64) bool { return first <= head && head <= last }) {
			return true
		}
	}
	return false
}
