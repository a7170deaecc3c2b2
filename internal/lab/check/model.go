package check

import (
	"cmp"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/synth"
)

// A model finds the advertisements that ever add a hash. It cuts the hashes into
// stretches at the ends of every advertised range, so that within a stretch all
// hashes have the same history.
type model struct {
	starts []synth.Hash // of the stretches, rising from 0
	// adders lists for each stretch the advertisements whose New covers it, by
	// provider, then context, then place in the chain.
	adders    [][]*synth.Ad
	providers map[peer.ID]map[string]*synth.Context
}

func newModel(w *synth.World) model {
	m := model{starts: []synth.Hash{0}, providers: map[peer.ID]map[string]*synth.Context{}}
	var ads []*synth.Ad
	for _, p := range w.Providers {
		contexts := make(map[string]*synth.Context, len(p.Contexts))
		for _, c := range p.Contexts {
			contexts[string(c.ID)] = c
		}
		m.providers[p.ID] = contexts
		for _, ad := range p.Chain {
			for _, r := range ad.New {
				m.starts = append(m.starts, r.First, r.End)
			}
			if len(ad.New) > 0 {
				ads = append(ads, ad)
			}
		}
	}
	slices.Sort(m.starts)
	m.starts = slices.Compact(m.starts)
	slices.SortStableFunc(ads, func(a, b *synth.Ad) int { return compareContexts(a.Context, b.Context) })
	m.adders = make([][]*synth.Ad, len(m.starts))
	for _, ad := range ads {
		for _, r := range ad.New {
			for i := m.stretch(r.First); m.starts[i] < r.End; i++ {
				m.adders[i] = append(m.adders[i], ad)
			}
		}
	}
	return m
}

func (m *model) stretch(h synth.Hash) int {
	i, found := slices.BinarySearch(m.starts, h)
	if !found {
		i--
	}
	return i
}

func compareContexts(a, b *synth.Context) int {
	return cmp.Or(a.Provider.Number-b.Provider.Number, a.Number-b.Number)
}
