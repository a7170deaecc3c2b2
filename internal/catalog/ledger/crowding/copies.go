package crowding

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// The crowding quota counts entries, and one with a copy of its record may be nearly forty times as large. So a provider
// gets only about 2,000 such copies in a bucket. Any further context with an entry or its alias there is large, and
// nothing is refused. A finer sample than that of sample.go finds those buckets.

// crowdedPlaces is how many of them a provider's row lists. One that has dropped out is found again with its next sample.
const crowdedPlaces = 1024

// countNear counts the places within reach of one.
func countNear(places []uint64, place, reach uint64) (n uint64) {
	for _, other := range places {
		if max(place, other)-min(place, other) <= reach {
			n++
		}
	}
	return n
}

// CountCopies samples a run that a context gets, and reports whether the context must be large because of it.
// A large one counts too if a conversion could make it small, since that sees no keys.
func CountCopies(x *rows.Tx, p *rows.Provider, c *rows.Context, contextID []byte, run index.Run) (crowds bool) {
	r, u := x.Rules(), &p.Copies
	convertible := !c.Crowds && c.Distinct.Count <= wire.MaxSmallLimit
	if !c.WithinLimit && !convertible || r.DenseKeys == 0 {
		return false
	}
	s, reach := samplerFor(x, rows.CopySampleSpace, c, r.CopySampleBits), reachOf(r, u.Samples)
	if !c.WithinLimit && c.Distinct.Count > 1<<r.CopySampleBits { // Its samples would take over a row, so only the coarser sample has it.
		s.bits, reach = 0, reachOf(r, max(u.Samples, p.Sampled.Samples))
	}
	for i := range run.Len() {
		place := leading(run, i)
		if countNear(u.Crowded, place, reach) > 0 {
			c.Crowds = true
			return true
		}
		if !s.picks(run.Entry(i)) || !keepSample(x, rows.CopySampleSpace, p, c, contextID, run.Entry(i)) {
			continue
		}
		c.CopySamples++
		u.Samples++
		added := &rows.Local[findings](x.State).copySamples
		added.Set(p.Number, append((*added)[p.Number], place))
		if countNear((*added)[p.Number], place, reach)+uint64(len(samplesNear(x, rows.CopySampleSpace, p.Number, place, reach))) >= r.DenseKeys {
			noteCrowded(u, place)
		}
	}
	return false
}

func noteCrowded(u *rows.CopyUsage, place uint64) {
	u.Crowded = append(u.Crowded[max(len(u.Crowded)+1-crowdedPlaces, 0):], place)
}

// closeSamples of the coarser sample lie DenseFactor times closer than its reach by chance only once in 100 million.
const closeSamples = 4

// noteSample takes a new sample of sample.go, and the keys of all those within reach of it.
func noteSample(u *rows.CopyUsage, place uint64, near []uint64, reach uint64, r *wire.RuleSet) {
	places := make([]uint64, len(near))
	for i, k := range near {
		places[i] = k >> tailBits
	}
	reach /= r.DenseFactor
	if countNear(places, place, reach) >= closeSamples && countNear(u.Crowded, place, reach) == 0 {
		noteCrowded(u, place)
	}
}

// CountAlias is CountCopies for a context's alias, which is one more entry of a small context in format ipni.
// It is called with the context's first entries, or its first since they were counted afresh.
func CountAlias(x *rows.Tx, p *rows.Provider, c *rows.Context, ad *wire.Ad) (crowds bool) {
	alias := x.Sealer.Alias(ad.Provider, ad.ContextID)
	if alias == nil {
		return false
	}
	k := index.AliasKey(alias)
	return CountCopies(x, p, c, ad.ContextID, index.Run{Data: k[:]})
}

// CrowdedRegions returns those in which a provider may have more entries in one bucket than it gets copies.
// That also covers the contexts which came before a sample had found the bucket.
func CrowdedRegions(s *rows.State, p *rows.Provider) (crowded []uint8) {
	total := totalOf(&p.ProviderCrowding)
	for region, n := range p.Spread {
		if uint64(n) > 2*total/regions+s.Rules().DenseKeys<<s.Rules().CopySampleBits {
			crowded = append(crowded, uint8(region))
		}
	}
	return crowded
}

// MayCrowd reports whether a large context must stay so, given its provider's CrowdedRegions.
func MayCrowd(r *rows.Context, crowded []uint8) bool {
	unknown := len(r.Peaks) == 0 || r.Distinct.Count >= regions/2 // A single entry then makes no peak.
	return r.Crowds || len(crowded) > 0 && unknown || slices.ContainsFunc(r.Peaks, func(p rows.Peak) bool { return slices.Contains(crowded, p.Region) })
}
