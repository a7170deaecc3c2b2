// Package changeset tells quickly whether some changes to the index touch an answer. That decides
// which answers are in doubt, and for how long a remembered answer holds.
package changeset

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A Set indexes everything that some changes touch. An answer that they do not
// touch is the same at every position from before the changes to after them.
type Set struct {
	added headSet
	// Generations and Providers have had their record replaced or removed. Both are sorted.
	Generations []index.Generation
	Providers   []index.ProviderNumber
	// rewrites has an item for each of Generations.
	rewrites []rewrite
	// maybeGenerations and maybeProviders spare most entries a search of those lists.
	maybeGenerations, maybeProviders residues
	aliases                          map[string]bool
	// Remapped puts everything in doubt: past a shard map that changes the node's group or its
	// slots, the node may not get all entries of those that it holds, and its peers may be others.
	Remapped bool
}

// New indexes some changes.
func New(changes []index.Change) *Set {
	s := &Set{aliases: map[string]bool{}}
	var runs []index.Run
	for _, c := range changes {
		runs = append(runs, c.Runs...)
		for _, context := range c.Contexts {
			s.rewrites = append(s.rewrites, rewriteOf(context))
			if len(context.Alias) > 0 {
				s.aliases[string(context.Alias)] = true
			}
		}
		// A small context that is born has no entries yet, and any other in c.Small is in c.Contexts too.
		for _, context := range c.Inline {
			if len(context.Alias) > 0 {
				s.aliases[string(context.Alias)] = true
			}
		}
		for _, p := range c.Providers {
			s.Providers = append(s.Providers, p.Number)
		}
		for _, g := range c.Removed {
			s.rewrites = append(s.rewrites, rewrite{generation: g})
		}
		s.Providers = append(s.Providers, c.RemovedProviders...)
	}
	s.added = newHeadSet(runs)
	s.sortRewrites()
	slices.Sort(s.Providers)
	for _, g := range s.Generations {
		s.maybeGenerations.add(uint64(g))
	}
	for _, p := range s.Providers {
		s.maybeProviders.add(uint64(p))
	}
	return s
}

// TouchesAnswer reports whether the changes add to r or alter any of its matches.
func (s *Set) TouchesAnswer(r index.Range, matches []store.Match) bool {
	if s.Remapped || s.added.meets(r.First.Head(), r.Last.Head()) {
		return true
	}
	if len(s.Generations)+len(s.Providers) == 0 {
		return false
	}
	for i := range matches {
		g, p := matches[i].Generation, matches[i].Provider
		if (s.maybeGenerations.has(uint64(g)) || s.maybeProviders.has(uint64(p))) && s.TouchesRecords(g, p) {
			return true
		}
	}
	return false
}

// TouchesAlias reports whether the changes may write a context that has an alias. A small one's reaches only the nodes that follow its slot.
func (s *Set) TouchesAlias(alias []byte) bool { return s.Remapped || s.aliases[string(alias)] }

// TouchesProviders reports whether they replace or remove the record of any of some providers.
func (s *Set) TouchesProviders(list []index.ProviderNumber) bool {
	return slices.ContainsFunc(list, func(p index.ProviderNumber) bool { return s.TouchesRecords(0, p) })
}

// TouchesRecords reports whether they replace or remove either of an entry's records.
func (s *Set) TouchesRecords(g index.Generation, p index.ProviderNumber) bool {
	_, context := slices.BinarySearch(s.Generations, g)
	_, provider := slices.BinarySearch(s.Providers, p)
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
