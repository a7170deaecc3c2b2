package rows

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// ProviderCrowding is how evenly a provider's entries are spread over the keys.
type ProviderCrowding struct {
	// Crowding is how far the fullest region is past twice the even share.
	Crowding uint64
	// Spread counts recent entries by region, or is empty.
	Spread []uint32
	// Levelled counts the entries that removals have taken off Spread, or that Shared has kept out of it. They still count toward the even share.
	Levelled uint64
	// Shared is by region.
	Shared  []SharedKeys
	Recent  recentKeys
	Sampled SampleUsage
	Copies  CopyUsage
}

// SharedKeys are the last keys of a crowded region, oldest first and in the form of peak.Keys.
type SharedKeys struct {
	Region uint8
	Keys   []uint16
}

func (s *SharedKeys) Code(c *coding.Coder) {
	coding.Number(c, &s.Region)
	coding.Numbers(c, &s.Keys)
}

// recentKeys holds the leading bits of a provider's last few distinct keys, oldest
// first. With them, close keys also show if they come in many small advertisements.
type recentKeys []uint64

// A SampleUsage is what the secret sample of keys has shown of one provider.
type SampleUsage struct {
	// Samples counts those of its live contexts.
	Samples uint64
	// Densest estimates the most entries that it has ever had in one narrow span of keys. It
	// never falls, or the provider could find the sampled entries by trial and remove them.
	Densest uint64
}

func (u *SampleUsage) Code(c *coding.Coder) {
	coding.Number(c, &u.Samples)
	coding.Number(c, &u.Densest)
}

// A CopyUsage is what the sample of small contexts' entries has shown of one provider.
type CopyUsage struct {
	// Samples counts those of its live contexts.
	Samples uint64
	// Crowded has a key's leading bits for each bucket that has all its copies, oldest first.
	Crowded []uint64
}

func (u *CopyUsage) Code(c *coding.Coder) {
	coding.Number(c, &u.Samples)
	coding.Numbers(c, &u.Crowded)
}

// ContextCrowding is what a context has added to its provider's measures of crowding.
type ContextCrowding struct {
	// Samples counts its entries in SampleSpace, and CopySamples those in CopySampleSpace.
	Samples, CopySamples uint64
	Peaks                []Peak
	// Crowds means that it is never within the limit, since it has an entry where its provider gets no more copies.
	Crowds bool
	// Recounted means that it may have samples which those counts leave out.
	Recounted bool
}

// A Peak is by how many entries a context's runs have passed twice the even share in one region.
type Peak struct {
	Region  uint8
	Entries uint64
	// Keys holds two secret bytes for each of the last peakKeys that were counted, so that their repeats are not.
	Keys string
}

func (p *Peak) Code(c *coding.Coder) {
	coding.Number(c, &p.Region)
	coding.Number(c, &p.Entries)
	if c.Has(coding.Sixth) {
		coding.Text(c, &p.Keys)
	}
}

// codeKeysOfPeaks codes peaks that each have a key for every entry, as a small context's do: just those keys, each after its region.
func codeKeysOfPeaks(c *coding.Coder, peaks *[]Peak) {
	const size = 3
	packed := make([]byte, 0, 16*size)
	for _, p := range *peaks {
		for i := 0; i < len(p.Keys); i += 2 {
			packed = append(packed, p.Region, p.Keys[i], p.Keys[i+1])
		}
	}
	n := c.Count(len(packed) / size)
	if !c.Reading() {
		c.Fixed(packed)
		return
	}
	packed = slices.Grow(packed, n*size)[:n*size]
	c.Fixed(packed)
	*peaks = slices.Grow(*peaks, n)
	for key := range slices.Chunk(packed, size) {
		if len(*peaks) == 0 || (*peaks)[len(*peaks)-1].Region != key[0] {
			*peaks = append(*peaks, Peak{Region: key[0]})
		}
		last := &(*peaks)[len(*peaks)-1]
		last.Entries, last.Keys = last.Entries+1, last.Keys+string(key[1:])
	}
}
