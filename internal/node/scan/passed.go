package scan

import (
	"cmp"
	"slices"

	"github.com/hushdex/hushdex/internal/node/store"
)

// gatherIfUnusual moves the entries that passed the filter among the other matches, if a denial or a cut may concern them.
func (s *Scanner) gatherIfUnusual() {
	rows := &s.buf.Passed
	if len(rows.List) == 0 || s.isUsual() {
		return
	}
	for _, r := range rows.List {
		s.buf.Matches = append(s.buf.Matches, store.Match{Key: r.Key(), Generation: r.Generation, Value: rows.Data[r.ValueAt:][:r.ValueSize]})
	}
	rows.List = rows.List[:0]
	slices.SortFunc(s.buf.Matches, func(a, b store.Match) int {
		return cmp.Or(a.Key.Compare(b.Key), cmp.Compare(a.Generation, b.Generation))
	})
}

// isUsual reports whether the last scan has neither a denial nor a long record.
func (s *Scanner) isUsual() bool {
	for i := range s.buf.Passed.List {
		if s.buf.Passed.List[i].ValueSize == 0 {
			return false
		}
	}
	for i := range s.buf.Matches {
		if m := &s.buf.Matches[i]; len(m.Value) == 0 || m.ContextSize > store.SmallRecord {
			return false
		}
	}
	return true
}
