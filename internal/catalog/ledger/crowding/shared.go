package crowding

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// An honest provider may have one block, such as an empty file, in a million contexts. That adds only one key to
// a bucket, and a default answer keeps few of its entries. So both measures of crowding count such entries for less.

// sharedPerRegion is enough, since more popular blocks than that fill the regions evenly.
const sharedPerRegion = 64

// countUnshared returns by how much some keys raise the count of a crowded region. A key counts only
// when it drops out of the last ones, which a popular block never does. So one passes even if the quota is used up.
func countUnshared(u *rows.ProviderCrowding, region uint8, keys []byte) (counted uint64) {
	i, found := slices.BinarySearchFunc(u.Shared, region, func(s rows.SharedKeys, region uint8) int { return cmp.Compare(s.Region, region) })
	if !found {
		u.Shared = slices.Insert(u.Shared, i, rows.SharedKeys{Region: region})
	}
	s := &u.Shared[i]
	for short := range slices.Chunk(keys, 2) {
		k := binary.BigEndian.Uint16(short)
		s.Keys = append(slices.DeleteFunc(s.Keys, func(other uint16) bool { return other == k }), k)
		if len(s.Keys) > sharedPerRegion {
			s.Keys = s.Keys[1:]
			counted++
		}
	}
	u.Levelled += uint64(len(keys)/2) - counted
	return counted
}

// wholeSamples of each key count in full, so that a provider cannot search for many keys and make them all popular.
const wholeSamples = 3

// weigh returns what the samples of some keys count for.
func weigh(r *wire.RuleSet, keys []uint64) uint64 {
	var whole uint64
	samples := map[uint64]int{}
	for _, k := range keys {
		samples[k]++
		if samples[k] <= wholeSamples {
			whole++
		}
	}
	return whole + (uint64(len(keys))-whole)/max(r.SharedWeight, 1)
}

// fullCheckEvery spaces the calls of bucketIsFull among a provider's samples, since each reads every provider's.
const fullCheckEvery = 16

// bucketIsFull reports whether all providers together have as many entries around a place as weigh lets one have. A node must read them all.
// A step looks at only one bucket.
func bucketIsFull(x *rows.Tx, place uint64) bool {
	const reach = 1 << (leadingBits - 20)
	found := rows.Local[findings](x.State)
	if found.checkedBucket {
		return false
	}
	found.checkedBucket = true
	left := int(x.Rules().DenseKeys * x.Rules().SharedWeight)
	for number := nextSampled(x.State, 0); number != 0 && left >= 0; number = nextSampled(x.State, number) {
		left -= len(samplesNear(x, rows.SampleSpace, number, place, reach))
	}
	return left < 0
}

// nextSampled returns the first provider after one that has any sample, or 0.
func nextSampled(s *rows.State, after index.ProviderNumber) (next index.ProviderNumber) {
	s.ScanFrom(rows.Key(rows.SampleSpace), rows.Ordered(after+1), func(rest string, _ []byte) bool {
		next = index.ProviderNumber(binary.BigEndian.Uint64([]byte(rest)))
		return false
	})
	return next
}
