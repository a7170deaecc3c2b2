package crowding

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Keys are hashes, so only a provider that has searched for them has many close together.
// A lookup reads all the keys of its bucket, and such keys would burden every reader of it.

// leadingBits is how much of a key places it. Honest keys rarely share so many, and no bucket is narrower.
const leadingBits, tailBits = 48, 64 - leadingBits

func leading(run index.Run, i int) uint64 {
	return binary.BigEndian.Uint64(run.Entry(i)) >> tailBits
}

// crowdedBy reports whether run has keys that lie too close together, alone or with the keys before it.
func crowdedBy(u *rows.ProviderCrowding, run index.Run, r *wire.RuleSet) bool {
	size := int(r.DenseKeys)
	if size == 0 {
		return false
	}
	if run.Len() >= 2*size {
		return dense(run.Len(), func(i int) uint64 { return leading(run, i) }, r)
	}
	for i := range run.Len() {
		if key := leading(run, i); !slices.Contains(u.Recent, key) {
			u.Recent = append(u.Recent, key)
		}
	}
	u.Recent = u.Recent[max(len(u.Recent)-4*size, 0):]
	if !mayBeDense(u.Recent, r) {
		return false
	}
	sorted := slices.Clone(u.Recent)
	slices.Sort(sorted)
	return dense(len(sorted), func(i int) uint64 { return sorted[i] }, r)
}

// denseSpan returns the least that r.DenseKeys of so many keys may take.
func denseSpan(r *wire.RuleSet, keys int) uint64 {
	return math.MaxUint64 >> (64 - leadingBits) / uint64(max(keys, 1)) * r.DenseKeys / r.DenseFactor
}

// mayBeDense spares most advertisements a sort. Keys that span less than a region lie in two neighbouring ones.
func mayBeDense(keys []uint64, r *wire.RuleSet) bool {
	const regionBits = leadingBits - 8
	var counts [regions]uint16
	for _, key := range keys {
		region := uint8(key >> regionBits)
		counts[region]++
		if 2*uint64(counts[region]) >= r.DenseKeys {
			return true
		}
	}
	return denseSpan(r, len(keys)) > 1<<regionBits
}

// dense reports whether r.DenseKeys in a row, of n rising keys, lie r.DenseFactor times closer than they would on average.
func dense(n int, key func(int) uint64, r *wire.RuleSet) bool {
	size := int(r.DenseKeys)
	if n < size {
		return false
	}
	least := denseSpan(r, n)
	for last := size - 1; last < n; last += size / 2 {
		if key(last)-key(last-size+1) < least {
			return true
		}
	}
	return false
}
