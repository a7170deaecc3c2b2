// Package fullscale plays an operator behind a relay in an index of 69 billion hashes, by simulation. How well it can
// join lookups by their content depends on how rarely two share a file by chance, which no small index can show.
//
// No hash is stored: keyed permutations give each its bucket and its rank. Popularity is the lab's, a download
// stays within one file, and the operator knows all of this. Its guesses are good but not the best.
package fullscale

import (
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
)

const (
	hashes = 1 << 36
	// One start in hotOneIn is hot. Those draw hotShare of the downloads, by Zipf's law.
	hotOneIn, hotShare = 100, 0.4

	bucketKey, rankKey = 10, 20
)

// A Model says how content is laid out and asked for. Its numbers are powers of two.
type Model struct {
	// Roots means that a download starts at its file's root, as most clients' do, and that the operator knows the roots.
	// Otherwise it may start at any block.
	Roots      bool   `json:"roots"`
	FileBlocks uint64 `json:"file_blocks"`
	Candidates uint64 `json:"candidates"`
}

// Usual has the clients' default for the candidates.
var Usual = Model{Roots: true, FileBlocks: 32, Candidates: 16}

type (
	hash   uint64
	bucket uint64
	file   uint64
)

// permute shuffles the numbers below n. It is a Feistel network of four rounds, repeated until the result is in range.
func permute(x, n, key uint64) uint64 {
	for half := bits.Len64(n) / 2; ; {
		left, right := x>>half, x&(1<<half-1)
		for i := range uint64(4) {
			left, right = right, left^scramble(right, key+i)&(1<<half-1)
		}
		if x = left<<half | right; x < n {
			return x
		}
	}
}

func unpermute(x, n, key uint64) uint64 {
	for half := bits.Len64(n) / 2; ; {
		left, right := x>>half, x&(1<<half-1)
		for i := range uint64(4) {
			left, right = right^scramble(left, key+3-i)&(1<<half-1), left
		}
		if x = left<<half | right; x < n {
			return x
		}
	}
}

func scramble(x, key uint64) uint64 {
	x = (x + key<<20) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
	return x ^ x>>32
}

// A world is an index and its readers.
type world struct {
	Model
	*rand.Rand
	// A download can start at each multiple of stride. Starts counts those, and hot the hot ones.
	stride, starts, hot uint64
	logHot              float64
}

func newWorld(m Model, seed uint64) *world {
	w := &world{Model: m, Rand: rand.New(rand.NewPCG(seed, 0)), stride: 1}
	if m.Roots {
		w.stride = m.FileBlocks
	}
	w.starts = hashes / w.stride
	w.hot = w.starts / hotOneIn
	w.logHot = math.Log(float64(w.hot + 1))
	return w
}

func (w *world) bucketOf(h hash) bucket {
	return bucket(permute(uint64(h), hashes, bucketKey) / w.Candidates)
}
func (w *world) fileOf(h hash) file          { return file(uint64(h) / w.FileBlocks) }
func (w *world) block(f file, i uint64) hash { return hash(uint64(f)*w.FileBlocks + i) }
func (w *world) rankOf(start hash) uint64    { return permute(uint64(start)/w.stride, w.starts, rankKey) }
func (w *world) ranked(rank uint64) hash     { return hash(unpermute(rank, w.starts, rankKey) * w.stride) }

func (w *world) candidatesOf(b bucket) iter.Seq[hash] {
	return func(yield func(hash) bool) {
		for i := range w.Candidates {
			if !yield(hash(unpermute(uint64(b)*w.Candidates+i, hashes, bucketKey))) {
				return
			}
		}
	}
}

// popularity is the chance that a download begins with h.
func (w *world) popularity(h hash) float64 {
	if uint64(h)%w.stride != 0 {
		return 0
	} else if rank := w.rankOf(h); rank < w.hot {
		return hotShare * math.Log1p(1/float64(rank+1)) / w.logHot
	}
	return (1 - hotShare) / float64(w.starts-w.hot)
}

// following returns the chance that a later lookup of some download is for a hash. It is exact for the files of the million hottest starts.
func (w *world) following() func(hash) float64 {
	chances, left := map[file]float32{}, 1.0
	for rank := range uint64(1 << 20) {
		h := w.ranked(rank)
		chances[w.fileOf(h)] += float32(w.popularity(h))
		left -= w.popularity(h)
	}
	return func(h hash) float64 { return float64(chances[w.fileOf(h)])/float64(w.FileBlocks) + left/hashes }
}

// lengths are those of other readers' downloads, which are all as likely. meanLength is their mean.
var lengths = [...]int{1, 2, 3, 5, 10}

const meanLength = 4.2

func (w *world) download(length int) []hash {
	first := w.ranked(w.hot + w.Uint64N(w.starts-w.hot))
	if w.Float64() < hotShare {
		first = w.ranked(uint64(math.Exp(w.Float64()*w.logHot)) - 1)
	}
	d := []hash{first}
	for len(d) < length {
		d = append(d, w.block(w.fileOf(first), w.Uint64N(w.FileBlocks)))
	}
	return d
}

// absent returns the bucket of a lookup that finds nothing, as half of all do.
func (w *world) absent() bucket { return bucket(w.Uint64N(hashes / w.Candidates)) }
