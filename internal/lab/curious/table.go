package curious

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/rand/v2"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/synth"
)

// drawsPerHash is how many lookups an adversary has watched, for each hash, to learn what is popular.
const drawsPerHash = 16

// A bucket is a prefix, as a number.
type bucket uint32

func bucketOf(key index.Key, bits uint8) bucket {
	return bucket(binary.BigEndian.Uint64(key[:]) >> (64 - bits))
}

// A table is what anyone can work out from the public advertisements, with the popularity of each hash.
type table struct {
	// contexts holds the live ones, and entries their hashes.
	contexts []*synth.Context
	entries  []synth.Entries
	stored   int
	// The hashes of uploads lie far apart. Here they are numbered on from the base's: uploads has the world's number of each, and places the reverse.
	base    synth.Hash
	uploads []synth.Hash
	places  map[synth.Hash]synth.Hash

	// These are by hash. A hash that is not stored has no context, and a popularity of 0.
	buckets    []bucket
	popularity []float32
	// The contexts of hash h are members[starts[h]:starts[h+1]].
	starts, members []uint32
}

func newTable(progress *synth.Progress, bits uint8) *table {
	world := progress.World()
	t := &table{base: synth.Hash(world.Config.Hashes), places: map[synth.Hash]synth.Hash{}}
	live := map[*synth.Context]synth.Entries{}
	for _, ad := range world.Base {
		if ad.Removes() {
			delete(live, ad.Context)
		} else if len(ad.New) > 0 {
			live[ad.Context] = append(live[ad.Context], ad.New...)
		}
	}
	for _, provider := range world.Providers {
		for _, c := range provider.Contexts {
			if entries := live[c]; entries != nil {
				t.contexts, t.entries = append(t.contexts, c), append(t.entries, entries)
			}
		}
	}
	t.addUploads(world)
	n := uint64(t.base) + uint64(len(t.uploads))
	t.buckets, t.popularity, t.starts = make([]bucket, n), make([]float32, n), make([]uint32, n+2)
	// A counting sort, in which starts[h+1] moves from the start of h's contexts to their end.
	t.eachEntry(func(h synth.Hash, _ uint32) { t.starts[h+2]++ })
	for i := range t.starts[1:] {
		t.starts[i+1] += t.starts[i]
	}
	t.members = make([]uint32, t.starts[n+1])
	t.eachEntry(func(h synth.Hash, context uint32) {
		t.members[t.starts[h+1]] = context
		t.starts[h+1]++
	})

	var multihash seal.ContentHash
	for h := range synth.Hash(n) {
		multihash = world.AppendMultihash(multihash[:0], t.inWorld(h))
		t.buckets[h] = bucketOf(multihash.Second().Key(), bits)
		if t.has(h) {
			t.popularity[h] = 1
			t.stored++
		}
	}
	watched := t.lookups(progress, 0)
	for range drawsPerHash * n {
		if h := watched(); t.has(h) {
			t.popularity[h]++
		}
	}
	return t
}

// addUploads adds those that are never removed.
func (t *table) addUploads(world *synth.World) {
	for _, p := range world.Uploaders {
		for seq := range p.Len() {
			ad := p.Ad(seq)
			if len(ad.New) == 0 || ad.Removal != nil {
				continue
			}
			first := t.base + synth.Hash(len(t.uploads))
			for h := range each(ad.New) {
				t.places[h], t.uploads = t.base+synth.Hash(len(t.uploads)), append(t.uploads, h)
			}
			t.contexts, t.entries = append(t.contexts, ad.Context), append(t.entries, synth.Entries{{First: first, End: first + synth.Hash(ad.New.Len())}})
		}
	}
}

// lookups returns a stream of them, in which the uploads have as large a share of those that find something as they have of the hashes.
func (t *table) lookups(progress *synth.Progress, stream uint64) func() synth.Hash {
	uploads := float64(len(t.uploads))
	mix := synth.NewMix(progress, stream, synth.MixOptions{Uploads: uploads / (2*float64(t.base) + uploads)})
	return func() synth.Hash {
		h := mix.Next(0)
		if h < t.base {
			return h
		}
		return cmp.Or(t.places[h], synth.Absent)
	}
}

func (t *table) inWorld(h synth.Hash) synth.Hash {
	if h < t.base {
		return h
	}
	return t.uploads[h-t.base]
}

func (t *table) eachEntry(visit func(h synth.Hash, context uint32)) {
	for context, entries := range t.entries {
		for h := range each(entries) {
			visit(h, uint32(context))
		}
	}
}

func each(entries synth.Entries) iter.Seq[synth.Hash] {
	return func(yield func(synth.Hash) bool) {
		for _, r := range entries {
			for h := r.First; h < r.End; h++ {
				if !yield(h) {
					return
				}
			}
		}
	}
}

func (t *table) has(h synth.Hash) bool {
	return h < synth.Hash(len(t.buckets)) && len(t.contextsOf(h)) > 0
}

func (t *table) contextsOf(h synth.Hash) []uint32 { return t.members[t.starts[h]:t.starts[h+1]] }

// A session is one reader's lookups, all in one context, and the record of each.
type session struct {
	context   *synth.Context
	hashes    []synth.Hash
	exchanges []exchange // of the kind of reader that was recorded last
}

func (s *session) seen(sees func(exchange) int) (seen []int) {
	for _, x := range s.exchanges {
		seen = append(seen, sees(x))
	}
	return seen
}

// drawSessions returns the sessions of each length, from other draws than those that the adversaries watched.
func (t *table) drawSessions(progress *synth.Progress, singles int) [][]*session {
	next, rng := t.lookups(progress, 1), rand.New(rand.NewPCG(progress.World().Config.Seed, 0))
	sessions := make([][]*session, len(lengths))
	for i, length := range lengths {
		count := singles
		if length > 1 {
			count = max(singles/5, 1)
		}
		for len(sessions[i]) < count {
			first := next()
			if !t.has(first) {
				continue
			}
			context := t.contextsOf(first)[rng.IntN(len(t.contextsOf(first)))]
			s, entries := &session{context: t.contexts[context], hashes: []synth.Hash{first}}, t.entries[context]
			for len(s.hashes) < length {
				s.hashes = append(s.hashes, entries.At(rng.Uint64N(entries.Len())))
			}
			sessions[i] = append(sessions[i], s)
		}
	}
	return sessions
}
