// Package fullscale plays an operator behind a relay in an index of 69 billion hashes, by simulation. How well it can
// join lookups by their content depends on how rarely two share a file by chance, which no small index can show.
//
// No hash is stored: keyed permutations give each its bucket and its rank. Popularity is the lab's, a download
// stays within one file of 32 blocks, and the operator knows all of this. Its guesses are good but not the best.
package fullscale

import (
	"math"
	"math/rand/v2"
	"sync"
)

const (
	halfBits = 18
	hashes   = 1 << (2 * halfBits)
	// hot hashes draw hotShare of the downloads, by Zipf's law.
	hot, hotShare = hashes / 100, 0.4
	candidates    = 16
	fileBlocks    = 32

	bucketKey, rankKey = 10, 20
)

type (
	hash   uint64
	bucket uint64
	file   uint64
)

// permute is a Feistel network of four rounds.
func permute(x, key uint64) uint64 {
	left, right := x>>halfBits, x&(1<<halfBits-1)
	for i := range uint64(4) {
		left, right = right, left^scramble(right, key+i)
	}
	return left<<halfBits | right
}

func unpermute(x, key uint64) uint64 {
	left, right := x>>halfBits, x&(1<<halfBits-1)
	for i := range uint64(4) {
		left, right = right^scramble(left, key+3-i), left
	}
	return left<<halfBits | right
}

func scramble(x, key uint64) uint64 {
	x = (x + key<<20) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
	return (x ^ x>>32) & (1<<halfBits - 1)
}

func (h hash) bucket() bucket { return bucket(permute(uint64(h), bucketKey) / candidates) }
func (h hash) file() file     { return file(h / fileBlocks) }
func ranked(rank uint64) hash { return hash(unpermute(rank, rankKey)) }

func (b bucket) hashes() (all [candidates]hash) {
	for i := range all {
		all[i] = hash(unpermute(uint64(b)*candidates+uint64(i), bucketKey))
	}
	return all
}

var logHot = math.Log(hot + 1)

// popularity is the chance that a download begins with h.
func (h hash) popularity() float64 {
	if rank := permute(uint64(h), rankKey); rank < hot {
		return hotShare * math.Log1p(1/float64(rank+1)) / logHot
	}
	return (1 - hotShare) / (hashes - hot)
}

// hotFiles has the chance that a download is of each file with one of the million hottest hashes, and the chance that is left for all.
var hotFiles = sync.OnceValues(func() (map[file]float32, float64) {
	chances, left := map[file]float32{}, 1.0
	for rank := range uint64(1 << 20) {
		h := ranked(rank)
		chances[h.file()] += float32(h.popularity())
		left -= h.popularity()
	}
	return chances, left
})

// following is the chance that a later lookup of some download is for h.
func (h hash) following() float64 {
	chances, left := hotFiles()
	return float64(chances[h.file()])/fileBlocks + left/hashes
}

// lengths are those of other readers' downloads, which are all as likely. meanLength is their mean.
var lengths = [...]int{1, 2, 3, 5, 10}

const meanLength = 4.2

// readers draws lookups.
type readers struct{ *rand.Rand }

func (r readers) download(length int) []hash {
	first := ranked(hot + r.Uint64N(hashes-hot))
	if r.Float64() < hotShare {
		first = ranked(uint64(math.Exp(r.Float64()*logHot)) - 1)
	}
	d := []hash{first}
	for len(d) < length {
		d = append(d, hash(uint64(first.file())*fileBlocks+r.Uint64N(fileBlocks)))
	}
	return d
}

// absent returns the bucket of a lookup that finds nothing, as half of all do.
func (r readers) absent() bucket { return bucket(r.Uint64N(hashes / candidates)) }
