package filestore

import (
	"testing"

	"github.com/hushdex/hushdex/internal/index"
)

func TestOnlyOrdinaryMergesBesideLookupsRestAsTheyGo(t *testing.T) {
	for _, c := range []struct {
		name                 string
		each                 int
		lookups, idle, rests bool
	}{
		{"an ordinary merge beside lookups", 100, true, false, true},
		{"without lookups", 100, false, false, false},
		{"of an idle store", 100, true, true, false},
		{"of a bulk load", inflowCap, true, false, false},
	} {
		z := defaultSizes
		z.HasLookups = func() bool { return c.lookups }
		s, _ := metered(t, z)
		for g := range index.Generation(inflowWindow / 2) {
			if must(t, s.Apply(uniform(g+1, c.each))); g%8 == 7 {
				must(t, s.Flush())
			}
		}
		files := func() int { return len(s.(*fileStore).layout().fileSets[entryTree].parts) }
		before := files()
		for more := true; more; {
			var err error
			more, err = s.Maintain(c.idle)
			must(t, err)
		}
		if after := files(); after >= before {
			t.Fatalf("%s: %d files of %d are left", c.name, after, before)
		}
		if rested := s.Activity().MergesRested; rested > 0 != c.rests {
			t.Errorf("%s: it rested for %v", c.name, rested)
		}
	}
}
