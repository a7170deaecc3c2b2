package crowding

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Crowding is judged from a provider's entries by region. A few hashes are never even, so those that are removed and sent
// again would add up without end. So a context remembers by how much its runs have passed twice the even share, and its
// removal takes that off. What it leaves behind is within that share, and crowds nothing.

// regions is how finely crowding is measured: by a key's first byte.
const regions = 256

// peakKeys is more than a run that workers do not filter is likely to have in one region.
const peakKeys = 8

// spread counts a run's entries.
func spread(u *rows.ProviderCrowding, run index.Run, c *rows.Context, r *wire.RuleSet, secret sampler) {
	if len(u.Spread) != regions {
		u.Spread = make([]uint32, regions)
	}
	var counts [regions]uint32
	for i, stride := 0, run.Stride(); i < len(run.Data); i += stride {
		counts[run.Data[i]]++
	}
	var room [2 * peakKeys]byte
	share := 2 * uint64(run.Len()) / regions
	end, crowded := 0, r.SharedFrom+2*totalOf(u)/regions
	if c.Peaks == nil && share == 0 { // Each of its regions is then a peak.
		c.Peaks = slices.Grow(c.Peaks, run.Len())
	}
	for region := range counts {
		n := uint64(counts[region])
		if n == 0 {
			continue
		}
		end += int(n)
		isCrowded := r.SharedFrom > 0 && uint64(u.Spread[region]) >= crowded
		var keys []byte
		if isCrowded || n > share {
			keys = secret.appendShortKeys(room[:0], run, end-int(n), end)
		}
		var p *rows.Peak
		if n > share {
			p = peakIn(c, uint8(region))
			keys = newKeys(p, keys)
			n = uint64(len(keys) / 2)
		}
		if isCrowded {
			n = countUnshared(u, uint8(region), keys)
		}
		if p != nil {
			p.Entries += n - min(n, share)
		}
		u.Spread[region] += uint32(n)
	}
	if measureCrowding(u) > r.SpreadWindow {
		u.Levelled /= 2
		for i := range u.Spread {
			u.Spread[i] /= 2
		}
	}
}

// peakIn returns the context's peak in a region, which it adds if need be.
func peakIn(r *rows.Context, region uint8) *rows.Peak {
	i, found := slices.BinarySearchFunc(r.Peaks, region, func(p rows.Peak, region uint8) int { return cmp.Compare(p.Region, region) })
	if !found {
		r.Peaks = slices.Insert(r.Peaks, i, rows.Peak{Region: region})
	}
	return &r.Peaks[i]
}

// appendShortKeys appends the keys of some entries of a run, in the form of peak.Keys.
func (s sampler) appendShortKeys(keys []byte, run index.Run, first, end int) []byte {
	for i := first; i < end; i++ {
		keys = binary.BigEndian.AppendUint16(keys, uint16(s.scramble(run.Entry(i))>>48))
	}
	return keys
}

// newKeys returns those of some short keys that the peak has not counted before, and remembers them.
func newKeys(p *rows.Peak, keys []byte) []byte {
	if p.Keys == "" {
		p.Keys = string(keys[max(len(keys)-2*peakKeys, 0):])
		return keys
	}
	known := []byte(p.Keys)
	before := slices.Collect(slices.Chunk(known, 2))
	for short := range slices.Chunk(keys, 2) {
		if !slices.ContainsFunc(before, func(k []byte) bool { return bytes.Equal(k, short) }) {
			known = append(known, short...)
		}
	}
	p.Keys = string(known[max(len(known)-2*peakKeys, 0):])
	return known[2*len(before):]
}

// level takes off the peaks of a context that is removed.
func level(u *rows.ProviderCrowding, c *rows.Context) {
	if len(u.Spread) != regions {
		return
	}
	for _, p := range c.Peaks {
		n := min(p.Entries, uint64(u.Spread[p.Region])) // counts may have been halved
		u.Spread[p.Region] -= uint32(n)
		u.Levelled += n
	}
	measureCrowding(u)
}

func measureCrowding(u *rows.ProviderCrowding) (total uint64) {
	total = u.Levelled
	var fullest uint64
	for _, n := range u.Spread {
		total, fullest = total+uint64(n), max(fullest, uint64(n))
	}
	u.Crowding = fullest - min(fullest, 2*total/regions)
	return total
}

// totalOf counts the entries that make up the even share.
func totalOf(u *rows.ProviderCrowding) uint64 {
	total := u.Levelled
	for _, n := range u.Spread {
		total += uint64(n)
	}
	return total
}
