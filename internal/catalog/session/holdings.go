package session

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A node reports what it holds by the map that it has, which may be from before it got its place or its slots:
// a spare holds all of nothing. So every judgement of a node's data goes through Holds, which names a map.

// Holds reports whether s has every entry of some slots, and still will once it has followed the log to m.
func (t *Table) Holds(s *Session, m *index.Map, slots index.Spans) bool {
	if s == nil || s.Contradicted {
		return false
	}
	var held index.Spans
	for _, known := range t.log.KnownMaps() {
		if known.Version < s.MapVersion || known.Version > max(m.Version, s.MapVersion) {
			continue
		}
		if known.Version == s.MapVersion {
			held = t.reported(s, known)
		} else {
			_, wanted := known.DutiesOf(s.Node.Name)
			held = held.Within(wanted)
		}
	}
	return held.Includes(slots)
}

// reported returns the slots that s holds by its own map. It also holds those that only an unpublished map has taken away, since it drops none of them.
func (t *Table) reported(s *Session, own *index.Map) (held index.Spans) {
	if owned, wanted := own.DutiesOf(s.Node.Name); s.HoldsAll {
		held = wanted
	} else if s.HoldsOwned {
		held = owned
	}
	if published := t.log.PublishedMap(); published != nil && published != own {
		_, wanted := published.DutiesOf(s.Node.Name)
		held = held.With(s.Whole.Within(wanted)...)
	}
	return held
}

// Complete reports whether s holds all that its group owns in m.
func (t *Table) Complete(s *Session, m *index.Map) bool {
	if s == nil || s.Contradicted || m == nil {
		return false
	}
	if s.MapVersion == m.Version { // the usual case, which a round meets for every node
		return s.HoldsOwned
	}
	owned, _ := m.DutiesOf(s.Node.Name)
	return t.Holds(s, m, owned)
}

// Copies returns the names of the sound copies of some slots in g: its nodes that are Working, and hold them by the newest map.
// A node with a full disk counts too, since its reserve takes it to the map that relieves it.
func (t *Table) Copies(g index.Group, slots index.Spans) (names []string) {
	for _, node := range g.Nodes {
		if s := t.latest[node.Name]; (t.Working(s) || t.Up(s) && s.NoRoom) && t.Holds(s, t.log.Shards, slots) {
			names = append(names, node.Name)
		}
	}
	return names
}

// GroupDown reports whether g owns slots in the newest map, and has no node that is up and complete.
func (t *Table) GroupDown(g index.Group) bool {
	whole := func(n index.Node) bool { return t.Up(t.latest[n.Name]) && t.Complete(t.latest[n.Name], t.log.Shards) }
	return !slices.ContainsFunc(g.Nodes, whole) && t.log.Shards.Owns(g.ID)
}

// OutsideCopies returns the nodes that have slots which s lacks, if those are of a degraded group that they are not in.
// A move's target, or a node that has left that group, may have the last copy.
func (t *Table) OutsideCopies(s *Session) (copies []replication.OutsideCopy) {
	published := t.log.PublishedMap()
	if published == nil || len(t.log.Degraded) == 0 {
		return nil
	}
	_, wanted := published.DutiesOf(s.Node.Name)
	for _, g := range t.log.Degraded {
		owned, _ := published.Duties(g.ID)
		lacked := owned.Within(wanted).Without(s.Whole)
		if len(lacked) == 0 {
			continue
		}
		for _, other := range t.all {
			if slots := other.Whole.Within(lacked); len(slots) > 0 && t.Up(other) && published.GroupOf(other.Node.Name) != g.ID {
				copies = append(copies, replication.OutsideCopy{Mesh: loop.Addr(other.Node.Mesh), Slots: slots})
			}
		}
	}
	return copies
}
