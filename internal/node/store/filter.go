package store

import "github.com/hushdex/hushdex/internal/index"

// A Tag is one byte that a store keeps for each generation, and that says enough of it for most lookups.
type Tag uint8

const (
	// NoTag is for generations that have no record, or that a store has no tag for.
	NoTag Tag = iota
	// StoppedTag is for records that pass no filter: overrides, and those of over SmallRecord bytes.
	StoppedTag
	firstProviderTag
)

// SmallRecord is the size of the largest sealed record that can pass a filter.
const SmallRecord = 512

// TagOf returns the tag of a provider's other records. Providers share the 254 tags.
func TagOf(n index.ProviderNumber) Tag { return firstProviderTag + Tag(n%254) }

// A TagSet has a bit for each tag.
type TagSet [4]uint64

// Add puts a tag into s.
func (s *TagSet) Add(tag Tag) { s[tag/64] |= 1 << (tag % 64) }

// Has reports whether a tag is in s.
func (s *TagSet) Has(tag Tag) bool { return s[tag/64]>>(tag%64)&1 != 0 }

// A Filter picks out the entries whose records a caller need not hear about, since
// it has them and nothing has happened to them. It errs only by not passing one.
type Filter struct {
	// Only generations from First up to End can pass.
	First, End index.Generation
	// These hold the generations, modulo 4,096, and the providers' tags that do not pass.
	generations [64]uint64
	Providers   TagSet
}

// Reset makes f pass all small, live records in a range.
func (f *Filter) Reset(first, end index.Generation) {
	*f = Filter{First: first, End: end}
}

// StopGeneration keeps a generation from passing.
func (f *Filter) StopGeneration(g index.Generation) { f.generations[g/64%64] |= 1 << (g % 64) }

// StopProvider keeps a provider's generations from passing.
func (f *Filter) StopProvider(n index.ProviderNumber) { f.Providers.Add(TagOf(n)) }

// Passes reports whether a generation with this tag passes.
func (f *Filter) Passes(g index.Generation, tag Tag) bool {
	return tag >= firstProviderTag && !f.Providers.Has(tag) && f.Allows(g)
}

// Allows reports whether a generation passes if its tag does.
func (f *Filter) Allows(g index.Generation) bool {
	return f.generations[g/64%64]>>(g%64)&1 == 0 && g-f.First < f.End-f.First
}

// MaxStopped is how many changes are worth adding to a filter. Past that, it should pass nothing.
const MaxStopped = 1024
