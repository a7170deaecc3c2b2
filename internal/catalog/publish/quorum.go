package publish

import (
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
)

// LagLimit is how long a round waits for a node that its group can do without.
const LagLimit = 2 * time.Second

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
	for _, group := range r.dissolved {
		if !r.groupKnowsTarget(group) {
			return func() string {
				return r.describeGroup(group) + "; the group has been drained, and must learn of that: if its nodes are lost, start two with their names and empty folders"
			}
		}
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

// groupHasTarget reports whether a majority of a group has its shards on disk through the target. That makes it durable. No answer's truth depends on it.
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
	if r.targetMap == r.publishedMap {
		joining = 0
	}
	return complete > 0 && complete+joining >= group.Majority()
}

// groupKnowsTarget reports whether a majority of a group has followed the log to the target. A group that
// loses its last slots must have: it would otherwise agree with a catalog that was rolled back to when it had them.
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
	text := fmt.Sprintf("waiting for a majority of group %d", group.ID)
	for _, node := range group.Nodes {
		if s := r.nodes.Latest(node.Name); !r.nodes.Up(s) {
			text += fmt.Sprintf("; node %q is down", node.Name)
		} else if s.Trouble != "" {
			text += fmt.Sprintf("; node %q: %s", node.Name, s.Trouble)
		}
	}
	return text
}

// Behind reports whether s lacks something that may be published without its word. It must have no lease then.
func (r *Rounds) Behind(s *session.Session) bool {
	return s.Durable.Position < r.proposed || s.Durable.Position < r.cfg.Rollback.PossiblyPublished()
}

// Lagging reports whether s has kept the round waiting, while a majority of its group is there and answering.
// A paced node is waited for: left behind, it would have no lease for as long as the flood lasts.
func (r *Rounds) Lagging(s *session.Session) bool {
	timing := r.timings[s]
	unlogged := !s.Paced && s.Durable.Position < r.target && r.Waited() >= LagLimit
	unprepared := timing.asked != 0 && r.log.Now()-timing.awaitedSince >= LagLimit
	if !r.open() || !unlogged && !unprepared {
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
	mending := unlogged && s.Trouble != "" && serving > 0 && r.groupHasTarget(group)
	return serving >= group.Majority() || mending || !r.targetMap.Owns(group.ID)
}
