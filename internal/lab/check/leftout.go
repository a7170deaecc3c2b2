package check

import (
	"slices"

	"github.com/hushdex/hushdex/internal/synth"
)

// excuseOlder lets one provider's claims leave out older generations, if the answer says that it did. One that is left out must be
// older than the run of newest ones, and behind at least so many that are listed, one of which offers the same.
func excuseOlder(claims []claim, fewest int) {
	var listed []*synth.Ad
	for _, c := range claims {
		if c.record == nil {
			continue
		}
		if !c.record.More {
			return
		}
		if versions := c.versions(); len(versions) > 0 {
			listed = append(listed, versions[0])
		}
	}
	if len(listed) < fewest {
		return
	}
	slices.SortFunc(listed, func(a, b *synth.Ad) int { return b.Generation.Seq - a.Generation.Seq })
	newestOf, runFrom := map[string]int{}, listed[fewest-1].Generation.Seq
	for _, ad := range listed {
		if _, found := newestOf[string(ad.Offer())]; found { // so it is not listed for its offer's sake
			runFrom = min(runFrom, ad.Generation.Seq)
		} else {
			newestOf[string(ad.Offer())] = ad.Generation.Seq
		}
	}
	excused := func(adder *synth.Ad) bool {
		generation := adder.Generation
		return generation.Seq < runFrom && slices.ContainsFunc(adder.Context.Versions, func(v *synth.Ad) bool {
			return v.Generation == generation && !v.Removes() && newestOf[string(v.Offer())] > generation.Seq
		})
	}
	for i := range claims {
		for c := &claims[i]; c.record == nil && len(c.adders) > 0 && excused(c.adders[0]); {
			c.adders = c.adders[1:]
		}
	}
}
