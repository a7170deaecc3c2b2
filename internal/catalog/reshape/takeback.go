package reshape

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/index"
)

// takeBackAfter is how long a map may wait for nodes that the published map does not need. It outlasts a restart.
const takeBackAfter = 10 * time.Second

// TakeBack undoes a hand-over or a replacement that cannot be published, since nodes have failed after it was planned.
// Every later change would wait behind it. It reports whether it has proposed a map. proposed is as for Plan, and target is the open round's.
func (p *Planner) TakeBack(proposed, target index.Position) bool {
	var back *index.Map
	if published := p.log.MapFor(proposed); published != nil && published != p.log.Shards && !p.cfg.Disputed() {
		back = p.planTakeBack(published, target)
	}
	if back == nil {
		p.viableAt = p.log.Now()
		return false
	}
	if p.log.Now()-p.viableAt < takeBackAfter || p.changedAt > p.log.Committed || !p.Propose(back, "took back a change whose nodes have failed") {
		return false
	}
	p.takenBackAt = p.changedAt
	return true
}

func (p *Planner) planTakeBack(published *index.Map, target index.Position) *index.Map {
	// The former owner's state does not matter: the shard goes on moving, so both groups keep what they have of it.
	if back := placement.HandBack(p.log.Shards, func(s index.Shard) bool {
		return published.Overlapping(s.Span)[0].Owner != s.Owner && !p.canTakeOver(s, target)
	}); back != nil && rollback.EnoughToPublish(published, func(name string) bool { return p.nodes.Up(p.nodes.Latest(name)) }) {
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

// canTakeOver reports whether most nodes of a shard's new owner are sound copies that have followed the log to target.
func (p *Planner) canTakeOver(s index.Shard, target index.Position) bool {
	g := p.log.Shards.Group(s.Owner)
	behind := func(name string) bool { return p.nodes.Latest(name).Durable.Position < target }
	return len(slices.DeleteFunc(p.nodes.Copies(g, index.Spans{s.Span}), behind)) >= g.Majority()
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
