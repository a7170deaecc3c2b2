package store

import "github.com/hushdex/hushdex/internal/index"

// A Tag is one byte that a store keeps for each generation, so that the tags of a million
// stay in the processor's cache. It is 0 unless the generation is live and its record is small.
type Tag uint8

// SmallRecord is the size of the largest sealed record that has a tag.
const SmallRecord = 512

// TagOf returns the tag of a provider's small contexts. Providers share the 255 tags.
func TagOf(n index.ProviderNumber) Tag { return Tag(1 + n%255) }

// A Filter picks out the entries whose records a caller need not hear about, since
// it has them and nothing has happened to them. It errs only by not passing one.
type Filter struct {
	// Only generations from First up to End can pass.
	First, End index.Generation
	// These hold the generations, modulo 4,096, and the tags that do not pass.
	generations [64]uint64
	tags        [4]uint64
}

// Reset makes f pass all small, live records in a range.
func (f *Filter) Reset(first, end index.Generation) {
	*f = Filter{First: first, End: end, tags: [4]uint64{1}}
}

// StopGeneration keeps a generation from passing.
func (f *Filter) StopGeneration(g index.Generation) { f.generations[g/64%64] |= 1 << (g % 64) }

// StopProvider keeps a provider's generations from passing.
func (f *Filter) StopProvider(n index.ProviderNumber) {
	tag := TagOf(n)
	f.tags[tag/64] |= 1 << (tag % 64)
}

// Passes reports whether a generation with this tag passes.
func (f *Filter) Passes(g index.Generation, tag Tag) bool {
	return (f.generations[g/64%64]>>(g%64)|f.tags[tag/64]>>(tag%64))&1 == 0 && g-f.First < f.End-f.First
}

// MaxStopped is how many changes are worth adding to a filter. Past that, it should pass nothing.
const MaxStopped = 1024
