package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// An honest provider may have one block, such as an empty file, in a million contexts. That adds only one key to
// a bucket, and a default answer keeps few of its entries. So both measures of crowding count such entries for less.

// sharedKeys are the last keys of a crowded region, oldest first and in the form of peak.Keys.
type sharedKeys struct {
	Region uint8
	Keys   []uint16
}

// sharedPerRegion is enough, since more popular blocks than that fill the regions evenly.
const sharedPerRegion = 64

func (s *sharedKeys) Code(c *coding.Coder) {
	coding.Number(c, &s.Region)
	coding.List(c, &s.Keys, coding.Number)
}

// countUnshared returns by how much some keys raise the count of a crowded region. A key counts only
// when it drops out of the last ones, which a popular block never does. So one passes even if the quota is used up.
func (u *ProviderCrowding) countUnshared(region uint8, keys []byte) (counted uint64) {
	i, found := slices.BinarySearchFunc(u.Shared, region, func(s sharedKeys, region uint8) int { return cmp.Compare(s.Region, region) })
	if !found {
		u.Shared = slices.Insert(u.Shared, i, sharedKeys{Region: region})
	}
	s := &u.Shared[i]
	for short := range slices.Chunk(keys, 2) {
		k := binary.BigEndian.Uint16(short)
		if s.Keys = append(slices.DeleteFunc(s.Keys, func(other uint16) bool { return other == k }), k); len(s.Keys) > sharedPerRegion {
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
		if samples[k]++; samples[k] <= wholeSamples {
			whole++
		}
	}
	return whole + (uint64(len(keys))-whole)/max(r.SharedWeight, 1)
}

// fullCheckEvery spaces the calls of bucketIsFull among a provider's samples, since each reads every provider's.
const fullCheckEvery = 16

// bucketIsFull reports whether all providers together have as many entries around a place as weigh lets one have. A node must read them all.
// A step looks at only one bucket.
func (x *tx) bucketIsFull(place uint64) bool {
	const reach = 1 << (leadingBits - 20)
	found := local[findings](x.state)
	if found.checkedBucket {
		return false
	}
	found.checkedBucket = true
	left := int(x.rules().DenseKeys * x.rules().SharedWeight)
	for number := x.nextSampled(0); number != 0 && left >= 0; number = x.nextSampled(number) {
		left -= len(x.samplesNear(sampleSpace, number, place, reach))
	}
	return left < 0
}

// nextSampled returns the first provider after one that has any sample, or 0.
func (s *state) nextSampled(after index.ProviderNumber) (next index.ProviderNumber) {
	s.scanFrom(key(sampleSpace), ordered(after+1), func(rest string, _ []byte) bool {
		next = index.ProviderNumber(binary.BigEndian.Uint64([]byte(rest)))
		return false
	})
	return next
}
