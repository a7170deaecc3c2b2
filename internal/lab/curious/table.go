package curious

import (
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

	// These are by hash. A hash that is not stored has no context, and a popularity of 0.
	buckets    []bucket
	popularity []float32
	// The contexts of hash h are members[starts[h]:starts[h+1]].
	starts, members []uint32
}

func newTable(progress *synth.Progress, bits uint8) *table {
	world := progress.World()
	n := world.Config.Hashes
	t := &table{buckets: make([]bucket, n), popularity: make([]float32, n), starts: make([]uint32, n+2)}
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
		multihash = world.AppendMultihash(multihash[:0], h)
		t.buckets[h] = bucketOf(multihash.Second().Key(), bits)
		if t.has(h) {
			t.popularity[h] = 1
			t.stored++
		}
	}
	watched := synth.NewMix(progress, 0, synth.MixOptions{})
	for range drawsPerHash * n {
		if h := watched.Next(0); t.has(h) {
			t.popularity[h]++
		}
	}
	return t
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
	exchanges []exchange
}

func (s *session) seen(sees func(exchange) int) (seen []int) {
	for _, x := range s.exchanges {
		seen = append(seen, sees(x))
	}
	return seen
}

// drawSessions returns the sessions of each length, from other draws than those that the adversaries watched.
func (t *table) drawSessions(progress *synth.Progress, singles int) [][]*session {
	mix, rng := synth.NewMix(progress, 1, synth.MixOptions{}), rand.New(rand.NewPCG(progress.World().Config.Seed, 0))
	sessions := make([][]*session, len(lengths))
	for i, length := range lengths {
		count := singles
		if length > 1 {
			count = max(singles/5, 1)
		}
		for len(sessions[i]) < count {
			first := mix.Next(0)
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
