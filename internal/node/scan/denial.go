package scan

import (
	"slices"

	"github.com/hushdex/hushdex/internal/node/store"
)

// mask takes the keys that have an entry without a value out of the last scan, and appends them to s.denied.
func (s *Scanner) mask() {
	all, before := s.buf.Matches, len(s.denied)
	for i := range all {
		if len(all[i].Value) == 0 { // a key has one at most, since its slot has one live generation of them
			s.denied = append(s.denied, all[i].Key)
		}
	}
	if denied := s.denied[before:]; len(denied) > 0 {
		s.buf.Matches = slices.DeleteFunc(all, func(m store.Match) bool {
			if len(denied) > 1 && denied[1] == m.Key {
				denied = denied[1:]
			}
			return m.Key == denied[0]
		})
	}
}
