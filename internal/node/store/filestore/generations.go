package filestore

import (
	"math"
	"math/bits"

	"github.com/hushdex/hushdex/internal/index"
)

// A generationBlock has a bit for each of blockGenerations, and fills a cache line.
type generationBlock [8]uint64

const blockGenerations = 512

// A generationBitmap takes about a bit for each generation, and nothing for a block that has none. Like a radix, a copy is a snapshot.
type generationBitmap struct {
	blocks radix[index.Generation, generationBlock] // by generation / blockGenerations
}

func (m *generationBitmap) has(g index.Generation) bool {
	b := m.blocks.get(g / blockGenerations)
	return b != nil && b[g%blockGenerations/64]>>(g%64)&1 != 0
}

// put sets or clears the bits of some generations.
func (m *generationBitmap) put(e *edit, set index.GenerationSet, on bool) {
	const none = math.MaxUint64
	var b generationBlock
	number := index.Generation(none)
	moveTo := func(next index.Generation) {
		if number != none {
			m.putBlock(e, number, b)
		}
		number, b = next, generationBlock{}
		if old := m.blocks.get(number); old != nil {
			b = *old
		}
	}
	for _, r := range set {
		for g := r.First; g <= r.Last; g = (g | 63) + 1 {
			if g/blockGenerations != number {
				moveTo(g / blockGenerations)
			}
			word, mask := &b[g%blockGenerations/64], uint64(2)<<(min(g|63, r.Last)%64)-uint64(1)<<(g%64)
			if *word &^= mask; on {
				*word |= mask
			}
		}
	}
	moveTo(none)
}

func (m *generationBitmap) putBlock(e *edit, number index.Generation, b generationBlock) {
	if b == (generationBlock{}) {
		m.blocks.delete(e, number)
	} else {
		m.blocks.set(e, number, b)
	}
}

func (s *summary) Small(after index.Generation, maxRanges int) (set index.GenerationSet) {
	for number, b := range s.small.blocks.from(after / blockGenerations) {
		for i, word := range b {
			for word != 0 {
				zeros := bits.TrailingZeros64(word)
				first := number*blockGenerations + index.Generation(64*i+zeros)
				r := index.GenerationRange{First: max(first, after+1), Last: first + index.Generation(bits.TrailingZeros64(^(word >> zeros))) - 1}
				word &= word + 1<<zeros // the carry clears that run of ones
				if r.Last <= after {
					continue
				}
				if len(set) >= maxRanges && (len(set) == 0 || set.Last()+1 != r.First) {
					return set
				}
				set.AddRange(r)
			}
		}
	}
	return set
}
