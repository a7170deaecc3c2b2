package scan

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A tally is what an answer keeps of one provider's contexts for one key.
type tally struct {
	seen    int
	classes uint32 // a bit for each class that is kept
	cut     bool
}

// cut leaves out, for each key and provider, the contexts that are neither among
// the newest lookup.MaxContexts nor the newest of their class. It fills s.more.
func (s *Scanner) cut() {
	all, kept := s.buf.Matches, s.buf.Matches[:0]
	for len(all) > 0 {
		n := 1
		for n < len(all) && all[n].Key == all[0].Key {
			n++
		}
		matches, crowded := all[:n], n > lookup.MaxContexts
		if crowded {
			matches = s.cutKey(matches)
		}
		for i := range matches {
			s.more = append(s.more, crowded && s.tallies[matches[i].Provider].cut)
		}
		kept, all = append(kept, matches...), all[n:]
	}
	s.buf.Matches = kept
}

// cutKey takes one key's matches, which are oldest first, and returns those that stay, in the same memory.
func (s *Scanner) cutKey(matches []store.Match) []store.Match {
	if s.tallies == nil {
		s.tallies = map[index.ProviderNumber]tally{}
	}
	clear(s.tallies)
	first := len(matches)
	for i := range slices.Backward(matches) {
		m := &matches[i]
		t, class := s.tallies[m.Provider], uint32(1)<<m.Class
		t.seen++
		if t.seen <= lookup.MaxContexts || m.Class == index.Unclassed || t.classes&class == 0 {
			first--
			matches[first] = *m
		} else {
			t.cut = true
		}
		t.classes |= class
		s.tallies[m.Provider] = t
	}
	return matches[first:]
}
