package filestore

import (
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
)

// A filter is a Bloom filter of every entry of the generations from one on. A large
// advertisement arrives in many steps, each of which must be deduped against the
// earlier ones; the filter clears nearly all its entries with one access to memory.
// It is shared by views and only gains bits, so it errs only towards "maybe".
type filter struct {
	from  index.Generation
	added int // Apply's

	mu    sync.RWMutex
	words []uint64
}

const (
	// entriesPerWord is when a successor takes over the generations that are still to come.
	entriesPerWord = 3
	// regionShare gives each generation a quarter of the words, which a processor can
	// cache while the generation arrives. Past about 3 million entries, most are a "maybe".
	regionShare = 4
)

// region returns the words of a generation. Those of different ones overlap.
func (f *filter) region(g index.Generation) []uint64 {
	size := len(f.words) / regionShare
	return f.words[uint64(g)*golden>>32%uint64(len(f.words)-size):][:size]
}

// spot returns an entry's word and its four bits. It mixes the whole key, because
// a node's keys may all share their first bits.
func spot(region []uint64, entry []byte, g index.Generation) (*uint64, uint64) {
	k := keyOf(entry)
	h := (k.head ^ uint64(k.tail)<<32 ^ uint64(g)) * golden
	h ^= h >> 32
	return &region[(h>>32)*uint64(len(region))>>32], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63)
}

// maybe returns the indexes of the run's entries that may have been added.
func (f *filter) maybe(run index.Run) (indexes []int) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	region, stride := f.region(run.Generation), run.Stride()
	for at := 0; at < len(run.Data); at += stride {
		if word, bits := spot(region, run.Data[at:], run.Generation); *word&bits == bits {
			indexes = append(indexes, at/stride)
		}
	}
	return indexes
}

func (f *filter) add(run index.Run) {
	f.mu.Lock()
	defer f.mu.Unlock()
	region, stride := f.region(run.Generation), run.Stride()
	for at := 0; at < len(run.Data); at += stride {
		word, bits := spot(region, run.Data[at:], run.Generation)
		*word |= bits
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
	next := &filter{words: make([]uint64, words)}
	for _, p := range t.parts {
		next.from = max(next.from, p.newest+1)
		if p.lost {
			return
		}
	}
	for _, s := range t.mem.segments {
		next.from = max(next.from, s.newest+1)
	}
	*fs = filters{next, fs[0]}
}
