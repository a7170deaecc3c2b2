package ahead

import (
	"hash/maphash"

	"github.com/ipfs/go-cid"
)

// recentSize is how many CIDs a recentSet surely remembers.
const recentSize = 16384

var recentSeed = maphash.MakeSeed()

// A recentSet remembers the last CIDs that were added, by a hash. The zero value is empty.
type recentSet struct{ newer, older map[uint64]struct{} }

func (s *recentSet) add(id cid.Cid) {
	if s.newer == nil || len(s.newer) == recentSize {
		s.newer, s.older = map[uint64]struct{}{}, s.newer
	}
	s.newer[maphash.Comparable(recentSeed, id)] = struct{}{}
}

func (s *recentSet) has(id cid.Cid) bool {
	hash := maphash.Comparable(recentSeed, id)
	_, inNewer := s.newer[hash]
	_, inOlder := s.older[hash]
	return inNewer || inOlder
}
