package scan

import (
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// Ingestion bounds what a provider adds to one key, but it cannot count a provider's keys in one bucket,
// since only nodes have them. So a provider that has searched for such keys is held to its share here.
// All sizes are those of whole records, so that holding records never changes an answer.

const (
	// A provider's share of a bucket is baseShare, and sharePerKey for each key that the prefix is meant for.
	// That is twice what the cut leaves of 16 popular keys, and five times what usual records need of a wide bucket.
	baseShare   = 1 << 20
	sharePerKey = 4 << 10
	// entrySize is what an entry takes in protocol 1 besides its value, with the length of its context's record.
	entrySize = 26
)

func shareOf(expectedKeys uint64) int {
	return baseShare + sharePerKey*int(min(expectedKeys, lookup.MaxCandidates))
}

// withheld reports whether m stands for all the entries of its key, which were left out.
func withheld(m *store.Match) bool { return m.Generation == 0 }

// holdToShares cuts each provider that is past its share to the newest context of each class. If the bucket
// still does not fit in a frame, it withholds the keys that only such providers have.
func (s *Scanner) holdToShares(v *replica.Reading, share int) {
	if s.sizeAtMost() <= share {
		return
	}
	sizes, _ := s.sizes(v.Records())
	maps.DeleteFunc(sizes, func(_ index.ProviderNumber, size int) bool { return size <= share })
	if len(sizes) == 0 {
		return
	}
	for _, n := range slices.Sorted(maps.Keys(sizes)) {
		v.NoteCrowding(n)
	}
	crowds := func(n index.ProviderNumber) bool { return sizes[n] > 0 }
	s.cutAgain(func(matches []store.Match) []store.Match { return s.cutKey(matches, crowds) })
	if _, total := s.sizes(v.Records()); total <= lookup.MaxBucketSize && len(s.buf.Matches) <= MaxBudget {
		return
	}
	s.cutAgain(func(matches []store.Match) []store.Match {
		s.tallies.reset()
		if slices.ContainsFunc(matches, func(m store.Match) bool { return !crowds(m.Provider) }) {
			return matches
		}
		matches[0] = store.Match{Key: matches[0].Key}
		return matches[:1]
	})
}

// sizeAtMost bounds the size of the matches without a look at those that passed the filter.
func (s *Scanner) sizeAtMost() (size int) {
	for i := range s.buf.Matches {
		m := &s.buf.Matches[i]
		size += entrySize + len(m.Value) + max(int(m.ContextSize), store.SmallRecord)
	}
	return size
}

// sizes returns what each provider's entries and records take, and the size of the whole bucket.
func (s *Scanner) sizes(records *replica.Records) (of map[index.ProviderNumber]int, total int) {
	of = map[index.ProviderNumber]int{}
	counted := map[index.Generation]bool{}
	var done yield.Counter
	for i := range s.buf.Matches {
		done.Add(1)
		m := &s.buf.Matches[i]
		size := entrySize + len(m.Value)
		if !withheld(m) {
			if m.Provider == 0 { // it passed the filter
				records.Describe(s.buf.Matches[i:i+1], nil)
			}
			if !counted[m.Generation] {
				counted[m.Generation], size = true, size+int(m.ContextSize)
			}
			if of[m.Provider] == 0 {
				size += entrySize + len(sealedProvider(records, m.Provider))
			}
			of[m.Provider] += size
		}
		total += size
	}
	return of, total
}

// cutAgain replaces each key's matches with what cut leaves of them, and keeps s.more in step. Cut must fill s.tallies.
func (s *Scanner) cutAgain(cut func([]store.Match) []store.Match) {
	all, allMore := s.buf.Matches, s.more
	s.buf.Matches, s.more = all[:0], allMore[:0]
	var cutBefore []index.ProviderNumber
	for len(all) > 0 {
		n := firstKeyLen(all)
		cutBefore = cutBefore[:0]
		for i, more := range allMore[:n] {
			if more && !slices.Contains(cutBefore, all[i].Provider) {
				cutBefore = append(cutBefore, all[i].Provider)
			}
		}
		for _, m := range cut(all[:n]) {
			s.buf.Matches = append(s.buf.Matches, m)
			s.more = append(s.more, s.tallies.of(m.Provider).cut || slices.Contains(cutBefore, m.Provider))
		}
		all, allMore = all[n:], allMore[n:]
	}
}
