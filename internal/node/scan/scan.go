// Package scan turns a query into its answer, from one reading of a replica.
package scan

import (
	"iter"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A Reading is a replica.Reading. Tests put in one that fails on demand.
type Reading interface {
	Find(r index.Range, maxKeys int, buf *store.Buffer) (more bool, err error)
	Provider(index.ProviderNumber) []byte
}

// A Scanner is the reusable memory of one pass over a reading.
type Scanner struct {
	// Entries holds the last answer, until the next call or the reading's release.
	Entries []lookup.Entry
	buf     store.Buffer
}

// Find leaves the answer to q in Entries. Its errors are the reading's.
func (s *Scanner) Find(v Reading, r index.Range, all bool) (lookup.Status, error) {
	s.Entries = s.Entries[:0]
	more, err := v.Find(r, lookup.MaxCandidates+1, &s.buf)
	if err != nil || more {
		return lookup.TooLarge, err
	}
	for matches := range byKey(s.buf.Matches) {
		if len(matches) > lookup.MaxContexts && !all {
			s.addNewest(v, matches)
			continue
		}
		for i := range matches {
			s.add(v, &matches[i], false)
		}
	}
	return lookup.OK, nil
}

// Read returns how many entries the last Find read, which is what it cost.
func (s *Scanner) Read() int { return len(s.buf.Matches) }

// byKey yields the matches of each key.
func byKey(matches []store.Match) iter.Seq[[]store.Match] {
	return func(yield func([]store.Match) bool) {
		for len(matches) > 0 {
			n := 1
			for n < len(matches) && matches[n].Key == matches[0].Key {
				n++
			}
			if !yield(matches[:n]) {
				return
			}
			matches = matches[n:]
		}
	}
}

func (s *Scanner) add(v Reading, m *store.Match, more bool) {
	s.Entries = append(s.Entries, lookup.Entry{
		Key: m.Key, Value: m.Value, Context: m.Context, Provider: v.Provider(m.Provider), More: more,
	})
}

// addNewest adds one key's matches, which are oldest first, up to lookup.MaxContexts for each provider.
func (s *Scanner) addNewest(v Reading, matches []store.Match) {
	type tally struct{ total, seen int }
	tallies := map[index.ProviderNumber]*tally{}
	for i := range matches {
		t := tallies[matches[i].Provider]
		if t == nil {
			t = new(tally)
			tallies[matches[i].Provider] = t
		}
		t.total++
	}
	s.Entries = slices.Grow(s.Entries, min(len(matches), len(tallies)*lookup.MaxContexts))
	for i := range matches {
		t := tallies[matches[i].Provider]
		t.seen++
		if t.total-t.seen < lookup.MaxContexts {
			s.add(v, &matches[i], t.total > lookup.MaxContexts)
		}
	}
}
