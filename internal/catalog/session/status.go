package session

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// Statuses describes the nodes of each group, then the spares, then those that cannot even be spares.
func (t *Table) Statuses(leased func(*Session) bool) (statuses []control.NodeStatus) {
	for _, g := range t.log.Groups() {
		for _, node := range g.Nodes {
			statuses = append(statuses, t.status(node, g.ID, leased))
		}
		for _, leaver := range g.Leavers {
			if s := t.latest[leaver.Name]; t.Up(s) {
				status := t.status(s.Node, 0, leased)
				status.Leaving, status.Complete = g.ID, t.Holds(s, t.log.Shards, t.log.SlotsOf(g.ID))
				statuses = append(statuses, status)
			}
		}
	}
	for _, node := range t.Spares() {
		statuses = append(statuses, t.status(node, 0, leased))
	}
	for _, s := range t.all {
		if s.Contradicted && t.latest[s.Node.Name] == s && !t.log.InMap(s.Node.Name) {
			statuses = append(statuses, t.status(s.Node, 0, leased))
		}
	}
	return statuses
}

func (t *Table) status(node index.Node, group index.GroupID, leased func(*Session) bool) control.NodeStatus {
	status := control.NodeStatus{Node: node, Group: group, Silent: t.Silence(node.Name)}
	status.Refusing = status.Silent < SilentAfter // It may have yet to find a new leader.
	if s := t.latest[node.Name]; s != nil {
		status.Up, status.Leased, status.Complete = t.Up(s), leased(s), t.Complete(s, t.log.Shards)
		status.Position, status.Entries, status.DiskBytes, status.Trouble = s.Durable.Position, s.Entries, s.DiskBytes, s.DescribeTrouble()
		status.WriteTime, status.Vitals, status.CannotWrite = s.WriteTime, s.Vitals, s.NoRoom || s.WritesFail
		status.Space, status.DaysLeft = s.Space, s.Space.DaysLeft()
		for _, g := range t.log.Degraded {
			if g.ID != group && len(s.Whole.Within(t.log.SlotsOf(g.ID))) > 0 {
				status.Backs = append(status.Backs, g.ID)
			}
		}
		status.Refusing = status.Up && s.refusing(status.Leased)
		status.Foreign = s.Contradicted && status.Silent < SilentAfter
		if status.Trouble == "" && s.slowDisk {
			status.Trouble = t.describeSlow(s)
		}
		if status.Trouble == "" && status.Up && t.relocating(s) {
			status.Trouble = "its new address has not taken effect yet"
		}
	}
	return status
}

// DescribeTroubles returns a clause for each node of a group that is down or in trouble. Each starts with a semicolon.
func (t *Table) DescribeTroubles(group index.Group) (text string) {
	for _, node := range group.Nodes {
		if s := t.latest[node.Name]; !t.Up(s) {
			text += fmt.Sprintf("; node %q is down", node.Name)
		} else if s.Trouble != "" {
			text += fmt.Sprintf("; node %q: %s", node.Name, s.Trouble)
		}
	}
	return text
}

// relocating reports whether the published map has s's name at another address. Until that ends, its group cannot spare another node.
func (t *Table) relocating(s *Session) bool {
	published := t.log.PublishedMap()
	return published != nil && slices.ContainsFunc(published.Group(published.GroupOf(s.Node.Name)).Nodes, func(n index.Node) bool {
		return n.Name == s.Node.Name && n.Mesh != s.Node.Mesh
	})
}
