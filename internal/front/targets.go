package front

import (
	"cmp"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

// maxLateTargets keeps a front's series few, however many nodes there are.
const maxLateTargets = 5

// countLate counts each node at which a lookup would now be late, although it would not be at the quickest. The map may be nil.
func (f *forwarder) countLate(counts map[string]int) map[string]int {
	place, table := f.server.placement.Load(), f.usual.router.Table()
	if place == nil || table == nil {
		return counts
	}
	targets := slices.Concat(table.Groups...)
	if len(targets) == 0 {
		return counts
	}
	expected := make([]time.Duration, len(targets))
	for i, t := range targets {
		expected[i] = t.Expected()
	}
	late, timely := map[string]bool{}, slices.Min(expected)+admission.Timely
	for i, t := range targets {
		if expected[i] > timely {
			late[t.Addr[len(meshScheme):]] = true
		}
	}
	for _, g := range place.Groups {
		for _, n := range g.Nodes {
			if late[n.Mesh] {
				if counts == nil {
					counts = map[string]int{}
				}
				counts[n.Name]++
			}
		}
	}
	return counts
}

// A lateTarget is a node that was late for a share of the time, in so many periods.
type lateTarget struct {
	name    string
	share   float64
	periods int
}

// slowestTargets returns the nodes that were late most often, the worst first.
func slowestTargets(periods []period) (targets []lateTarget) {
	counts, lateIn, looks := map[string]int{}, map[string]int{}, 0
	for _, p := range periods {
		looks += p.ticks.All - p.ticks.Late
		for name, n := range p.lateTargets {
			counts[name] += n
			lateIn[name]++
		}
	}
	for name, n := range counts {
		if share := lateShare(admission.Tally{All: looks, Late: n}); share > 0 {
			targets = append(targets, lateTarget{name, share, lateIn[name]})
		}
	}
	slices.SortFunc(targets, func(a, b lateTarget) int { return cmp.Or(cmp.Compare(b.share, a.share), cmp.Compare(a.name, b.name)) })
	return targets[:min(len(targets), maxLateTargets)]
}
