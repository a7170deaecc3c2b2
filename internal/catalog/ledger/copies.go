package ledger

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// The crowding quota counts entries, and one with a copy of its record may be nearly forty times as large. So a provider
// gets only about 2,000 such copies in a bucket. Any further context with an entry or its alias there is large, and
// nothing is refused. A finer sample than that of sample.go finds those buckets.

// crowdedPlaces is how many of them a provider's row lists. One that has dropped out is found again with its next sample.
const crowdedPlaces = 1024

// A copyUsage is what that sample has shown of one provider.
type copyUsage struct {
	// Samples counts those of its live contexts.
	Samples uint64
	// Crowded has a key's leading bits for each bucket that has all its copies, oldest first.
	Crowded []uint64
}

func (u *copyUsage) Code(c *coding.Coder) {
	coding.Number(c, &u.Samples)
	coding.List(c, &u.Crowded, coding.Number)
}

// countNear counts the places within reach of one.
func countNear(places []uint64, place, reach uint64) (n uint64) {
	for _, other := range places {
		if max(place, other)-min(place, other) <= reach {
			n++
		}
	}
	return n
}

// countCopies samples a run that a context gets, and reports whether the context must be large because of it.
// A large one counts too if a conversion could make it small, since that sees no keys.
func (x *tx) countCopies(p *provider, c *contextRecord, contextID []byte, run index.Run) (crowds bool) {
	r, u := x.rules(), &p.Copies
	convertible := !c.Crowds && c.Distinct.Count <= wire.MaxSmallLimit
	if !c.WithinLimit && !convertible || r.DenseKeys == 0 {
		return false
	}
	s, reach := x.sampler(copySampleSpace, c, r.CopySampleBits), reachOf(r, u.Samples)
	if !c.WithinLimit && c.Distinct.Count > 1<<r.CopySampleBits { // Its samples would take over a row, so only the coarser sample has it.
		s.bits, reach = 0, reachOf(r, max(u.Samples, p.Sampled.Samples))
	}
	for i := range run.Len() {
		place := leading(run, i)
		if countNear(u.Crowded, place, reach) > 0 {
			c.Crowds = true
			return true
		}
		if !s.picks(run.Entry(i)) || !x.keepSample(copySampleSpace, p, c, contextID, run.Entry(i)) {
			continue
		}
		c.CopySamples++
		u.Samples++
		added := &local[findings](x.state).copySamples
		added.Set(p.Number, append((*added)[p.Number], place))
		if countNear((*added)[p.Number], place, reach)+uint64(len(x.samplesNear(copySampleSpace, p.Number, place, reach))) >= r.DenseKeys {
			u.noteCrowded(place)
		}
	}
	return false
}

func (u *copyUsage) noteCrowded(place uint64) {
	u.Crowded = append(u.Crowded[max(len(u.Crowded)+1-crowdedPlaces, 0):], place)
}

// closeSamples of the coarser sample lie DenseFactor times closer than its reach by chance only once in 100 million.
const closeSamples = 4

// noteSample takes a new sample of sample.go, and the keys of all those within reach of it.
func (u *copyUsage) noteSample(place uint64, near []uint64, reach uint64, r *wire.RuleSet) {
	places := make([]uint64, len(near))
	for i, k := range near {
		places[i] = k >> tailBits
	}
	if reach /= r.DenseFactor; countNear(places, place, reach) >= closeSamples && countNear(u.Crowded, place, reach) == 0 {
		u.noteCrowded(place)
	}
}

// countAlias is countCopies for a context's alias, which is one more entry of a small context in format ipni.
// It is called with the context's first entries, or its first since they were counted afresh.
func (x *tx) countAlias(p *provider, c *contextRecord, ad *wire.Ad) (crowds bool) {
	alias := x.sealer.Alias(ad.Provider, ad.ContextID)
	if alias == nil {
		return false
	}
	k := index.AliasKey(alias)
	return x.countCopies(p, c, ad.ContextID, index.Run{Data: k[:]})
}

// crowdedRegions returns those in which a provider may have more entries in one bucket than it gets copies.
// That also covers the contexts which came before a sample had found the bucket.
func (s *state) crowdedRegions(p *provider) (crowded []uint8) {
	total := p.total()
	for region, n := range p.Spread {
		if uint64(n) > 2*total/regions+s.rules().DenseKeys<<s.rules().CopySampleBits {
			crowded = append(crowded, uint8(region))
		}
	}
	return crowded
}

// mayCrowd reports whether a large context must stay so, given its provider's crowdedRegions.
func (r *contextRecord) mayCrowd(crowded []uint8) bool {
	unknown := len(r.Peaks) == 0 || r.Distinct.Count >= regions/2 // A single entry then makes no peak.
	return r.Crowds || len(crowded) > 0 && unknown || slices.ContainsFunc(r.Peaks, func(p peak) bool { return slices.Contains(crowded, p.Region) })
}
