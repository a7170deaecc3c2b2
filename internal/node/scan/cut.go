package scan

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A tally is what the cut has seen of one provider's contexts for one key, from the newest back.
type tally struct {
	contexts, size int
	classes        uint32 // a bit for each
	cut            bool
}

type tallies struct {
	places map[index.ProviderNumber]int
	list   []tally
}

func (t *tallies) reset() {
	if t.places == nil {
		t.places = map[index.ProviderNumber]int{}
	}
	clear(t.places)
	t.list = t.list[:0]
}

func (t *tallies) of(n index.ProviderNumber) *tally {
	place, found := t.places[n]
	if !found {
		place = len(t.list)
		t.places[n], t.list = place, append(t.list, tally{})
	}
	return &t.list[place]
}

// mayNeedCut is false for matches that would be within the limits even if they all had one key and provider.
func mayNeedCut(matches []store.Match) bool {
	if len(matches) > lookup.MaxContexts {
		return true
	}
	for i := range matches {
		if matches[i].ContextSize > store.SmallRecord {
			return true
		}
	}
	return false
}

// A scan passes no key that the cut would shorten.
const _ uint = lookup.MaxContexts - store.MaxPassedPerKey

// So many small records are within the limit of size.
const _ uint = lookup.MaxContextsSize - lookup.MaxContexts*store.SmallRecord

// cut leaves out, for each key and provider, the contexts that are past the limits
// and have a newer one of their class. It appends to s.more. Naming has no part in it.
func (s *Scanner) cut(records *replica.Records) {
	all, kept := s.buf.Matches, s.buf.Matches[:0]
	for len(all) > 0 {
		n := firstKeyLen(all)
		matches := all[:n]
		tallied := n > 1 && mayNeedCut(matches)
		if tallied {
			records.Describe(matches, nil) // for those that passed the filter
			matches = s.cutKey(matches, nil)
		}
		for i := range matches {
			s.more = append(s.more, tallied && s.tallies.of(matches[i].Provider).cut)
		}
		kept, all = append(kept, matches...), all[n:]
	}
	s.buf.Matches = kept
}

// firstKeyLen counts the matches that have the first one's key.
func firstKeyLen(matches []store.Match) int {
	n := 1
	for n < len(matches) && matches[n].Key == matches[0].Key {
		n++
	}
	return n
}

// cutKey takes one key's matches, which are oldest first, and returns those that stay, in the same memory.
// The providers that crowds picks, unless it is nil, keep only the newest of each class.
func (s *Scanner) cutKey(matches []store.Match, crowds func(index.ProviderNumber) bool) []store.Match {
	s.tallies.reset()
	first := len(matches)
	for i := len(matches) - 1; i >= 0; i-- {
		m := &matches[i]
		t, class := s.tallies.of(m.Provider), uint32(1)<<m.Class
		t.contexts, t.size = t.contexts+1, t.size+int(m.ContextSize)
		within := t.contexts <= lookup.MaxContexts && t.size <= lookup.MaxContextsSize && (crowds == nil || !crowds(m.Provider))
		if within || m.Class == index.Unclassed || t.classes&class == 0 {
			first--
			matches[first] = *m
		} else {
			t.cut = true
		}
		t.classes |= class
	}
	return matches[first:]
}
