package publish

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
)

// A round does without a group's majority only after the leader has logged the group as degraded, and without all its nodes only after
// logging it as unserved. So no member has the publication without the record that keeps the log, and that holds back acknowledgements.

// reviewGroups logs the degraded groups if they have changed.
func (r *Rounds) reviewGroups() {
	m := r.log.MapFor(r.proposed)
	if m == nil || r.degradedAt > r.log.Committed || r.cfg.Rollback.Disputed() {
		return
	}
	var next logstate.Degraded
	for _, group := range m.Groups {
		needed := r.nextNeeded(group, m)
		g, listed := r.degraded.Group(group.ID)
		if g.Returned = needed > 0 && r.returnIsUnarchived(g); needed >= group.Majority() && !g.Returned || !m.Owns(group.ID) {
			continue
		}
		if !listed {
			g = logstate.DegradedGroup{ID: group.ID, Replicated: r.proposed, Oldest: r.oldestRetained(m)}
		}
		switch {
		case g.Returned:
			g.Unserved = false
		case needed > 0:
			g.Unserved, g.Acknowledged = false, 0
		default: // What waits is acknowledged all at once, when every group is served.
			g.Unserved, g.Acknowledged = true, r.degraded.Acknowledged(max(r.proposed, r.cfg.RestoredHead))
		}
		next = append(next, g)
	}
	if slices.Equal(next, r.degraded) {
		return
	}
	if at, ok := r.log.Propose(next.Encode()); ok {
		r.degraded, r.degradedAt = next, at
		r.log.Log.Info("the degraded groups have changed", "groups", next)
	}
}

// returnIsUnarchived reports whether an attached archive lacks the record that a group is served again, which may be the next one.
func (r *Rounds) returnIsUnarchived(g logstate.DegradedGroup) bool {
	return g.Unserved && r.cfg.Unarchived(r.log.Committed+1) || g.Returned && r.cfg.Unarchived(r.degradedAt)
}

// needed returns how many complete nodes of a group a publication needs.
func (r *Rounds) needed(group index.Group) int {
	switch g, listed := r.degraded.Group(group.ID); {
	case !listed:
		return group.Majority()
	case g.Unserved:
		return 0
	}
	return 1
}

// nextNeeded returns what needed should become. It falls to the number of nodes that are worth waiting for,
// and rises to the number that serve all that is published. m is the map at the proposed position: a later one may yet be taken back.
func (r *Rounds) nextNeeded(group index.Group, m *index.Map) int {
	awaited, serving := 0, 0
	for _, node := range group.Nodes {
		switch s := r.nodes.Latest(node.Name); {
		case s == nil && r.log.Age() < session.SilentAfter:
			awaited++
		case r.nodes.Up(s) && r.nodes.Complete(s, m) && (r.leased(s) || r.nodes.Working(s) && r.keptWaiting(s) < LagLimit):
			awaited++
			if !r.Behind(s) && (r.leased(s) || !r.cfg.Answering()) {
				serving++
			}
		}
	}
	return max(min(r.needed(group), awaited), serving)
}
