package publish

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	// LagLimit is how long a round waits for a node that its group can do without.
	LagLimit = 2 * time.Second
	// NeededLagLimit is how long it waits for one whose loss leaves its group degraded or unserved.
	NeededLagLimit = 10 * time.Second
)

// reachedTarget reports whether s has the target on disk and, if it has been asked to, has prepared for it.
func (r *Rounds) reachedTarget(s *session.Session) bool {
	return s != nil && !s.Contradicted && s.Durable.Position >= r.target && (s.Prepare == r.prepare.id || !r.prepare.asks(s.Node.Name))
}

func (r *Rounds) leased(s *session.Session) bool {
	until, _ := r.cfg.Leases.Expiry(s)
	return r.log.Now() < until
}

// awaits reports whether the round's next step has to wait for s, or for its lease to run out.
func (r *Rounds) awaits(s *session.Session) bool {
	if r.reachedTarget(s) {
		return false
	}
	until, graceUntil := r.cfg.Leases.Expiry(s)
	doubts := !s.Contradicted && s.Durable.Position >= r.target && r.log.Now() >= graceUntil
	return r.log.Now() < until && !doubts
}

// obstacle returns why the round cannot take its next step, or nil. The reason is built only when asked for.
func (r *Rounds) obstacle() func() string {
	if r.cfg.Rollback.Disputed() {
		return r.cfg.Rollback.DescribeDispute
	}
	if r.target < r.cancelledAt && r.targetMap != r.publishedMap {
		return func() string { return "waiting for the map that cancels a move" }
	}
	for _, group := range r.targetMap.Groups {
		if !r.groupHasTarget(group) && r.targetMap.Owns(group.ID) {
			return func() string { return r.describeGroup(group) }
		}
	}
	if !r.enoughGroups() {
		return r.describeGroups
	}
	if reason := r.cfg.Panels.Obstacle(r.target, r.mustClear); reason != nil {
		return reason
	}
	for _, s := range r.nodes.All() {
		if !s.Contradicted && s.Durable.Position > r.log.Applied {
			return func() string {
				return fmt.Sprintf("waiting for the catalog's leader to apply what node %q holds", s.Node.Name)
			}
		}
		if r.awaits(s) {
			return func() string { return lease.DescribeWait(s.Node.Name) }
		}
	}
	return r.cfg.Leases.InheritedObstacle()
}

// DescribeStall tells operators what the open round has long been waiting for, or returns "".
func (r *Rounds) DescribeStall() string {
	if r.Waited() >= StallAfter {
		if reason := r.obstacle(); reason != nil {
			return reason()
		}
	}
	return ""
}

// enoughGroups reports whether so many nodes have the target that a later leader would hear of it, even if its log had been rolled back.
func (r *Rounds) enoughGroups() bool {
	reached := func(name string) bool { return r.reachedTarget(r.nodes.Latest(name)) }
	if len(r.growing) > 0 && r.publishedMap != nil && !rollback.EnoughToPublish(r.publishedMap, reached) {
		return false
	}
	// One group of two may be as far in the past as this log.
	return rollback.MostGroups(r.targetMap, reached) || r.cfg.Rollback.Verified() && rollback.EnoughToPublish(r.targetMap, reached)
}

func (r *Rounds) describeGroups() string {
	for _, m := range []*index.Map{r.targetMap, cmp.Or(r.publishedMap, r.targetMap)} {
		for _, group := range m.Groups {
			if !r.groupKnowsTarget(group) && m.Owns(group.ID) {
				return r.describeGroup(group) + "; too few other groups have a majority to go on without it: start its nodes, if need be with empty folders, or replace them"
			}
		}
	}
	return ""
}

// groupHasTarget reports whether enough of a group has its shards on disk through the target. No answer's truth depends on it.
// Even a degraded group gains slots only with a majority, and a group that is served must keep a complete node.
func (r *Rounds) groupHasTarget(group index.Group) bool {
	complete, joining := 0, 0
	for _, node := range group.Nodes {
		switch s := r.nodes.Latest(node.Name); {
		case !r.reachedTarget(s):
		case r.nodes.Complete(s, r.targetMap):
			complete++
		case r.publishedMap == nil || r.publishedMap.GroupOf(node.Name) != group.ID:
			// A node starts to copy only once its place in the group is published.
			joining++
		}
	}
	needed := r.needed(group)
	if r.growing[group.ID] {
		needed = group.Majority()
	}
	return complete >= min(needed, 1) && complete+joining >= needed
}

// groupKnowsTarget reports whether a majority of a group has followed the log to the target.
func (r *Rounds) groupKnowsTarget(group index.Group) bool {
	reached := 0
	for _, node := range group.Nodes {
		if r.reachedTarget(r.nodes.Latest(node.Name)) {
			reached++
		}
	}
	return reached >= group.Majority()
}

func (r *Rounds) describeGroup(group index.Group) string {
	return fmt.Sprintf("waiting for a majority of group %d%s", group.ID, r.nodes.DescribeTroubles(group))
}

// Behind reports whether s lacks something that may be published without its word. It must have no lease then.
func (r *Rounds) Behind(s *session.Session) bool {
	return s.Durable.Position < r.proposed || s.Durable.Position < r.cfg.Rollback.PossiblyPublished()
}

// keptWaiting returns how long the open round has been waiting for s, or 0.
// A paced node does not count: left behind, it would have no lease for as long as the flood lasts.
func (r *Rounds) keptWaiting(s *session.Session) (waited time.Duration) {
	if !s.Paced && s.Durable.Position < r.target {
		waited = r.Waited()
	}
	if timing := r.timings[s]; timing.asked != 0 && r.open() {
		waited = max(waited, r.log.Now()-timing.awaitedSince)
	}
	return waited
}

// Lagging reports whether s has kept the round waiting for so long that it should hand back its lease.
func (r *Rounds) Lagging(s *session.Session) bool {
	waited := r.keptWaiting(s)
	if waited < LagLimit {
		return false
	}
	group := r.targetMap.Group(r.targetMap.GroupOf(s.Node.Name))
	serving := 0
	for _, node := range group.Nodes {
		if other := r.nodes.Latest(node.Name); other != s && r.reachedTarget(other) && r.nodes.Complete(other, r.targetMap) && r.nodes.Up(other) && r.leased(other) {
			serving++
		}
	}
	// A node that joins cannot answer yet. But one whose disk fails must not keep the group from being mended.
	mending := s.Durable.Position < r.target && s.Trouble != "" && serving > 0 && r.groupHasTarget(group)
	// In the end even a group's last node gives way, if that lets removals show in the other groups.
	givesWay := waited >= NeededLagLimit && !r.growing[group.ID] && r.enoughGroups()
	return serving >= group.Majority() || mending || givesWay || !r.targetMap.Owns(group.ID)
}
