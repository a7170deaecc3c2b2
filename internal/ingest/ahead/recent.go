package ahead

import (
	"hash/maphash"

	"github.com/ipfs/go-cid"
)

const (
	// recentSize is how many CIDs a recentSet surely remembers, or fewestRecent while memory is short.
	recentSize, fewestRecent = 16384, 256
	// recentCost is the memory for one.
	recentCost = 24
)

var recentSeed = maphash.MakeSeed()

// A recentSet remembers the last CIDs that were added, by a hash. The zero value is empty.
type recentSet struct{ newer, older map[uint64]struct{} }

// add charges an allowance for what the set holds.
func (s *recentSet) add(id cid.Cid, memory *allowance) {
	before := s.cost()
	if s.newer == nil || len(s.newer) == recentSize || len(s.newer) >= fewestRecent && memory.limit() <= 0 {
		s.newer, s.older = map[uint64]struct{}{}, s.newer
	}
	s.newer[maphash.Comparable(recentSeed, id)] = struct{}{}
	memory.add(s.cost() - before)
}

func (s *recentSet) cost() int { return recentCost * (len(s.newer) + len(s.older)) }

func (s *recentSet) has(id cid.Cid) bool {
	hash := maphash.Comparable(recentSeed, id)
	_, inNewer := s.newer[hash]
	_, inOlder := s.older[hash]
	return inNewer || inOlder
}
