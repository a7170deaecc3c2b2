package reshape

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
)

// takeBackAfter is how long a map may wait for nodes that the published map does not need. It outlasts a restart.
const takeBackAfter = 10 * time.Second

// TakeBack undoes a hand-over or a replacement that cannot be published, since nodes have failed after it was planned.
// Every later change would wait behind it. It reports whether it has proposed a map. proposed is as for Plan.
func (p *Planner) TakeBack(proposed index.Position) bool {
	var back *index.Map
	if published := p.log.MapFor(proposed); published != nil && published != p.log.Shards && !p.cfg.Disputed() {
		back = p.planTakeBack(published)
	}
	if back == nil {
		p.viableAt = p.log.Now()
		return false
	}
	return p.log.Now()-p.viableAt >= takeBackAfter && p.changedAt <= p.log.Committed && p.Propose(back, "took back a change whose nodes have failed")
}

func (p *Planner) planTakeBack(published *index.Map) *index.Map {
	if back := placement.HandBack(p.log.Shards, func(s index.Shard) bool {
		return published.Overlapping(s.Span)[0].Owner != s.Owner && !p.majorityHas(s.Owner, s.Span) && p.majorityHas(s.FormerOwner, s.Span)
	}); back != nil {
		return back
	}
	if !slices.ContainsFunc(published.Groups, p.weakened) {
		return nil
	}
	if slices.ContainsFunc(p.log.Shards.Groups, func(g index.Group) bool { return published.Group(g.ID).ID == 0 }) {
		// A group formed since may have taken a replaced node, so it is dissolved too.
		if back, _, err := p.planCancel(published); err == nil {
			return back
		}
		return nil
	}
	return placement.UndoReplacements(p.log.Shards, published)
}

// weakened reports whether a group of the published map could finish a round with the nodes that it has there, but not with its newest ones.
func (p *Planner) weakened(before index.Group) bool {
	after, slots := p.log.Shards.Group(before.ID), p.log.SlotsOf(before.ID)
	had, has, joining := len(p.nodes.Copies(before, slots)), len(p.nodes.Copies(after, slots)), 0
	for _, node := range after.Nodes {
		if !slices.ContainsFunc(before.Nodes, func(n index.Node) bool { return n.Name == node.Name }) && p.nodes.Working(p.nodes.Latest(node.Name)) {
			joining++
		}
	}
	return len(slots) > 0 && (has < min(had, 1) || has+joining < min(had, before.Majority()))
}
