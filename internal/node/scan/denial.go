package scan

import (
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// mask takes the keys that have an entry without a value out of the last scan, and appends them to s.denied.
func (s *Scanner) mask() {
	if rows := &s.buf.Passed; slices.ContainsFunc(rows.List, func(r index.Row) bool { return r.ValueSize == 0 }) {
		for _, r := range rows.List {
			m := store.Match{Generation: r.Generation, Value: rows.Data[r.ValueAt:][:r.ValueSize]}
			binary.BigEndian.PutUint64(m.Key[:], r.Head)
			binary.BigEndian.PutUint32(m.Key[8:], r.Tail)
			s.buf.Matches = append(s.buf.Matches, m)
		}
		rows.List = rows.List[:0]
	}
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
