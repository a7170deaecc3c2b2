package filestore

import (
	"slices"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
)

// A filter is a Bloom filter of every entry of the generations from one on. A large
// advertisement arrives in many steps, each of which must be sifted against the
// earlier ones; the filter clears nearly all its entries with one access to memory.
// It is shared by views and only gains bits, so it errs only towards "maybe".
type filter struct {
	from  index.Generation
	words []atomic.Uint64
	added int // Apply's
}

// entriesPerWord is when a successor takes over the generations that are still to come.
// Those under way stay: at twice the load, 1.5% of new entries are a "maybe".
const entriesPerWord = 3

// place returns an entry's word and its four bits. It mixes the whole key, because
// a node's keys may all share their first bits.
func (f *filter) place(k key, g index.Generation) (*atomic.Uint64, uint64) {
	h := (k.head ^ uint64(k.tail)<<32 ^ uint64(g)) * 0x9e3779b97f4a7c15
	h ^= h >> 32
	return &f.words[(h>>32)*uint64(len(f.words))>>32], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63)
}

// maybe returns the indexes of the run's entries that may have been added.
func (f *filter) maybe(run index.Run) (indexes []int) {
	for i := range run.Len() {
		if word, bits := f.place(keyOf(run.Entry(i)), run.Generation); word.Load()&bits == bits {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (f *filter) add(run index.Run) {
	f.maybe(run) // plain loads overlap their misses, and the atomic writes would not
	for i := range run.Len() {
		word, bits := f.place(keyOf(run.Entry(i)), run.Generation)
		word.Or(bits)
	}
	f.added += run.Len()
}

// filters are the newest filter and the one before it, either of which may be nil.
type filters [2]*filter

// of returns the filter that holds a generation, or nil.
func (fs *filters) of(g index.Generation) *filter {
	if i := slices.IndexFunc(fs[:], func(f *filter) bool { return f != nil && f.from <= g }); i >= 0 {
		return fs[i]
	}
	return nil
}

// renew starts a filter, if the newest is full, for the generations of which t holds nothing.
func (fs *filters) renew(t *tree, words int) {
	if fs[0] != nil && fs[0].added < entriesPerWord*words {
		return
	}
	next := &filter{words: make([]atomic.Uint64, words)}
	for _, p := range t.parts {
		if next.from = max(next.from, p.newest+1); p.lost {
			return
		}
	}
	for _, s := range t.mem.segments {
		next.from = max(next.from, s.newest+1)
	}
	*fs = filters{next, fs[0]}
}
