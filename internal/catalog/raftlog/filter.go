package raftlog

import (
	"hash/maphash"
	"sync/atomic"
)

// keysPerWord lets about one absent key in eighty through a full filter.
const keysPerWord = 5

// A keyFilter is one Bloom filter for a whole table. Most rows that the ledger reads do not exist yet. Pebble finds that out
// by a search of each memtable and a filter in each level, and this by one word of memory. It forgets no deleted key.
//
// One goroutine may add while others ask. A nil keyFilter holds everything.
type keyFilter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	// kinds has a bit for each rowKind.
	kinds [1 << 16 / 64]atomic.Uint64
	// keys is about how many distinct ones it has.
	keys atomic.Int64
}

func newKeyFilter(words int64) *keyFilter {
	return &keyFilter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, words)}
}

func (f *keyFilter) full() bool { return f.keys.Load() > keysPerWord*int64(len(f.words)) }

func (f *keyFilter) bitsOf(key []byte) (word *atomic.Uint64, bits uint64) {
	h := maphash.Bytes(f.seed, key)
	for range 5 {
		bits, h = bits|1<<(h%64), h/64
	}
	return &f.words[h%uint64(len(f.words))], bits
}

func (f *keyFilter) bitOf(kind rowKind) (word *atomic.Uint64, bit uint64) {
	return &f.kinds[int(kind[0])*4+int(kind[1])/64], 1 << (kind[1] % 64)
}

func hasBits(word *atomic.Uint64, bits uint64) bool { return word.Load()&bits == bits }

// setBits reports whether any was clear.
func setBits(word *atomic.Uint64, bits uint64) bool {
	changes := !hasBits(word, bits)
	if changes {
		word.Or(bits)
	}
	return changes
}

func (f *keyFilter) add(key []byte) {
	if f == nil {
		return
	}
	if setBits(f.bitOf(kindOf(key))); setBits(f.bitsOf(key)) {
		f.keys.Add(1)
	}
}

func (f *keyFilter) lacks(key []byte) bool { return f != nil && !hasBits(f.bitsOf(key)) }

// lacksRange knows only whether there is any row of a kind.
func (f *keyFilter) lacksRange(first, end []byte) bool {
	kind, last := kindOf(first), kindOf(end)
	if len(end) == len(last) && last[1] > 0 {
		last[1]--
	}
	return f != nil && end != nil && kind == last && !hasBits(f.bitOf(kind))
}
