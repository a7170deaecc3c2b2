package sim

import (
	"fmt"
	"slices"
	"strings"
)

// fitsRereading reports whether a provider that was reset at stage reached may show lines at a stage of its chain. A
// context that is never removed must be exactly as at that stage, and one whose removal had been applied must be
// absent. One whose removal came later may lack some advertisements, since a worker that sees it coming leaves them out.
func (p *provider) fitsRereading(stage, reached int, lines []string) bool {
	want := strings.SplitAfter(p.stages[stage], "; ")
	got := slices.Clone(lines)
	for id, h := range p.holdings[stage] {
		if h.removedAt == 0 {
			continue
		}
		ofThisLife := func(line string) bool {
			return slices.ContainsFunc(h.versions, func(metadata string) bool {
				return strings.Contains(line, fmt.Sprintf(" in %s with %s at ", id, metadata))
			})
		}
		want = slices.DeleteFunc(want, ofThisLife)
		if h.removedAt > reached {
			got = slices.DeleteFunc(got, ofThisLife)
		}
	}
	return listing(got) == listing(want)
}
