package check

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/platform/prefetch"
	"github.com/hushdex/hushdex/internal/synth"
)

// A model finds the advertisements that ever add a hash. It cuts the hashes into
// stretches at the ends of every advertised range, so that within a stretch all
// hashes have the same history.
//
// Its large tables hold no pointers, so the garbage collector skips them.
type model struct {
	world  *synth.World // which finds the uploads itself
	starts []synth.Hash // of the stretches, rising from 0
	// Base hash h is in a stretch from nearby[h>>nearbyShift] to the next such. A search of all starts would miss the cache ten times.
	nearby      []int32
	nearbyShift int
	// ads is the advertisements that add hashes, by provider, then context, then place in the chain.
	ads []*synth.Ad
	// adders[firsts[i]:firsts[i+1]] are the places in ads of those whose New covers stretch i, rising.
	firsts, adders []int32
	providers      map[peer.ID]knownProvider
}

type knownProvider struct {
	number   int
	contexts map[[synth.ContextIDSize]byte]int32 // to their numbers
}

func newModel(w *synth.World) model {
	m := model{world: w, starts: []synth.Hash{0}, providers: map[peer.ID]knownProvider{}}
	for _, p := range w.Providers {
		contexts := make(map[[synth.ContextIDSize]byte]int32, len(p.Contexts))
		for _, c := range p.Contexts {
			contexts[[synth.ContextIDSize]byte(c.ID)] = int32(c.Number)
		}
		m.providers[p.ID] = knownProvider{p.Number, contexts}
		first := len(m.ads)
		for _, ad := range p.Chain {
			for _, r := range ad.New {
				m.starts = append(m.starts, r.First, r.End)
			}
			if len(ad.New) > 0 {
				m.ads = append(m.ads, ad)
			}
		}
		slices.SortFunc(m.ads[first:], func(a, b *synth.Ad) int { return cmp.Or(a.Context.Number-b.Context.Number, a.Seq-b.Seq) })
	}
	m.ads = w.Pack(m.ads)
	slices.Sort(m.starts)
	m.starts = slices.Compact(m.starts)
	m.nearbyShift = bits.Len64(4 * w.Config.Hashes / uint64(len(m.starts))) // 4 to 8 stretches, which are a cache line
	nearby := make([]int32, w.Config.Hashes>>m.nearbyShift+1)
	for i := range nearby {
		nearby[i] = int32(m.stretch(synth.Hash(i) << m.nearbyShift))
	}
	m.nearby = nearby

	m.firsts = make([]int32, len(m.starts)+1)
	m.eachCover(func(stretch, _ int) { m.firsts[stretch+1]++ })
	for i := range m.starts {
		m.firsts[i+1] += m.firsts[i]
	}
	m.adders = make([]int32, m.firsts[len(m.starts)])
	next := slices.Clone(m.firsts)
	m.eachCover(func(stretch, ad int) {
		m.adders[next[stretch]] = int32(ad)
		next[stretch]++
	})
	return m
}

// eachCover visits every stretch that each of ads covers.
func (m *model) eachCover(visit func(stretch, ad int)) {
	for at, ad := range m.ads {
		for _, r := range ad.New {
			for i := m.stretch(r.First); m.starts[i] < r.End; i++ {
				visit(i, at)
			}
		}
	}
}

// appendAdders appends the advertisements that ever add h, in the order of ads.
func (m *model) appendAdders(dst []*synth.Ad, h synth.Hash) []*synth.Ad {
	if upload := m.world.Upload(h); upload != nil {
		return append(dst, upload)
	}
	i := m.stretch(h)
	for _, at := range m.adders[m.firsts[i]:m.firsts[i+1]] {
		dst = append(dst, m.ads[at])
		prefetch.Value(m.ads[at])
	}
	for _, ad := range dst { // so that their misses of the cache overlap too
		prefetch.Value(ad.Context)
		prefetch.Bytes(ad.Metadata)
	}
	return dst
}

// fewClaims are quicker to compare than the maps are to reach, which are in no cache of the processor.
const fewClaims = 16

// claimOf returns the place among claims of the context that a record names.
func (m *model) claimOf(claims []claim, record *Record) (at int, found bool) {
	if len(claims) <= fewClaims {
		at = slices.IndexFunc(claims, func(c claim) bool {
			context := c.adders[0].Context
			return bytes.Equal(context.ID, record.ContextID) && context.Provider.ID == record.Provider
		})
		return at, at >= 0
	}
	if len(record.ContextID) != synth.ContextIDSize {
		return 0, false
	}
	p := m.providers[record.Provider]
	number, known := p.contexts[[synth.ContextIDSize]byte(record.ContextID)]
	if !known {
		return 0, false
	}
	return slices.BinarySearchFunc(claims, int(number), func(c claim, number int) int {
		context := c.adders[0].Context
		return cmp.Or(context.Provider.Number-p.number, context.Number-number)
	})
}

func (m *model) stretch(h synth.Hash) int {
	first, end := 0, len(m.starts)
	if at := h >> m.nearbyShift; h >= m.starts[end-1] {
		return end - 1
	} else if at < synth.Hash(max(len(m.nearby)-1, 0)) {
		first, end = int(m.nearby[at]), int(m.nearby[at+1])+1
	}
	i, found := slices.BinarySearch(m.starts[first:end], h)
	if !found {
		i--
	}
	return first + i
}
