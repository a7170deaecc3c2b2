package raftlog

import (
	"encoding/binary"
	"runtime"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/hushdex/hushdex/internal/platform/offheap"
	"github.com/hushdex/hushdex/internal/platform/prefetch"
)

const (
	// keysPerWord lets about one absent key in eighty through a full filter.
	keysPerWord = 5
	// kindWords have a bit for each rowKind.
	kindWords = 1 << 16 / 64
	// newsBytes is the size of one key in a filter's news: its kind and its hash.
	newsBytes = len(rowKind{}) + 8
	// maxNews bounds the news that wait for the disk.
	maxNews = 128 << 20
)

// A keyFilter is one Bloom filter for a whole table. Most rows that the ledger reads do not exist yet. Pebble finds that out
// by a search of each memtable and a filter in each level, and this by one word of memory. It forgets no deleted key.
//
// Any goroutines may add and ask at once. A nil keyFilter holds everything.
type keyFilter struct {
	seed uint64
	// bits starts with kindWords. It is off the heap, and lasts only as long as the keyFilter is reachable.
	bits []uint64
	// keys is about how many distinct ones it has.
	keys atomic.Int64
	// news lists the keys that have changed bits since it was last taken. It is nil unless the filter
	// is being saved and no key was left out. While it is not nil, adding needs filters.writing.
	news []byte
}

// newKeyFilter returns nil if the system refuses the memory.
func newKeyFilter(seed uint64, words int64) *keyFilter {
	f := &keyFilter{seed: seed, bits: offheap.Make[uint64](kindWords + int(words))}
	if f.bits == nil {
		return nil
	}
	runtime.AddCleanup(f, offheap.Free, f.bits)
	return f
}

func (f *keyFilter) words() int64 { return int64(len(f.bits) - kindWords) }
func (f *keyFilter) size() int64  { return int64(offheap.Size(f.bits)) }
func (f *keyFilter) full() bool   { return f.keys.Load() > keysPerWord*f.words() }

func (f *keyFilter) hash(key []byte) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(f.seed)
	_, _ = d.Write(key) // It never fails.
	return d.Sum64()
}

func (f *keyFilter) bitsOf(hash uint64) (word int, bits uint64) {
	for range 5 {
		bits, hash = bits|1<<(hash%64), hash/64
	}
	return kindWords + int(hash%uint64(f.words())), bits
}

func bitOf(kind rowKind) (word int, bit uint64) {
	return int(kind[0])*4 + int(kind[1])/64, 1 << (kind[1] % 64)
}

func (f *keyFilter) word(i int) uint64 {
	word := atomic.LoadUint64(&f.bits[i])
	runtime.KeepAlive(f)
	return word
}

func (f *keyFilter) has(word int, bits uint64) bool { return f.word(word)&bits == bits }

// set reports whether any of the bits was clear.
func (f *keyFilter) set(word int, bits uint64) bool {
	changes := !f.has(word, bits)
	if changes {
		atomic.OrUint64(&f.bits[word], bits)
		runtime.KeepAlive(f)
	}
	return changes
}

func (f *keyFilter) add(key []byte) {
	if f != nil {
		f.addHashed(kindOf(key), f.hash(key))
	}
}

func (f *keyFilter) addHashed(kind rowKind, hash uint64) {
	newKind, newKey := f.set(bitOf(kind)), f.set(f.bitsOf(hash))
	if newKey {
		f.keys.Add(1)
	}
	switch {
	case f.news == nil || !newKind && !newKey:
	case len(f.news)+newsBytes > maxNews:
		f.news = nil
	default:
		f.news = binary.LittleEndian.AppendUint64(append(f.news, kind[:]...), hash)
	}
}

// A keyBatch adds many keys to a filter that keeps no news. A large filter's words each miss the processor's caches, so it asks for many at once.
type keyBatch struct {
	filter *keyFilter
	n      int
	words  [64]struct {
		at   int
		bits uint64
	}
}

func (b *keyBatch) add(key []byte) {
	f, word := b.filter, &b.words[b.n]
	f.set(bitOf(kindOf(key)))
	word.at, word.bits = f.bitsOf(f.hash(key))
	prefetch.Value(&f.bits[word.at])
	if b.n++; b.n == len(b.words) {
		b.flush()
	}
}

func (b *keyBatch) flush() {
	added := int64(0)
	for _, word := range b.words[:b.n] {
		if b.filter.set(word.at, word.bits) {
			added++
		}
	}
	b.filter.keys.Add(added)
	b.n = 0
}

// addNews adds the keys that another filter with the same seed has listed.
func (f *keyFilter) addNews(news []byte) {
	for ; len(news) >= newsBytes; news = news[newsBytes:] {
		f.addHashed(kindOf(news), binary.LittleEndian.Uint64(news[len(rowKind{}):]))
	}
}

func (f *keyFilter) lacks(key []byte) bool { return f != nil && !f.has(f.bitsOf(f.hash(key))) }

// lacksRange knows only whether there is any row of a kind.
func (f *keyFilter) lacksRange(first, end []byte) bool {
	kind, last := kindOf(first), kindOf(end)
	if len(end) == len(last) && last[1] > 0 {
		last[1]--
	}
	return f != nil && end != nil && kind == last && !f.has(bitOf(kind))
}
