package catalog

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// A node reports what it holds by the map that it has, which may be from before it got its place or its slots:
// a spare holds all of nothing. So every judgement of a node's data goes through holds, which names a map.

// holds reports whether s has every entry of some slots, and still will once it has followed the log to m.
func (l *leader) holds(s *session, m *index.Map, slots index.Spans) bool {
	if s == nil || s.contradicted {
		return false
	}
	var held index.Spans
	for _, known := range l.knownMaps() {
		if known.Version < s.MapVersion || known.Version > max(m.Version, s.MapVersion) {
			continue
		}
		switch owned, wanted := known.DutiesOf(s.Node.Name); {
		case known.Version > s.MapVersion:
			held = held.Within(wanted)
		case s.HoldsAll:
			held = wanted
		case s.HoldsOwned:
			held = owned
		}
	}
	return held.Includes(slots)
}

// knownMaps returns the published map and the later ones, in order.
func (c *Catalog) knownMaps() (maps []*index.Map) {
	for _, old := range c.superseded {
		maps = append(maps, old.Map)
	}
	return slices.DeleteFunc(append(maps, c.shards), func(m *index.Map) bool { return m == nil })
}

// complete reports whether s holds all that its group owns in m.
func (l *leader) complete(s *session, m *index.Map) bool {
	if s == nil || s.contradicted || m == nil {
		return false
	}
	if s.MapVersion == m.Version { // the usual case, which a round meets for every node
		return s.HoldsOwned
	}
	owned, _ := m.DutiesOf(s.Node.Name)
	return l.holds(s, m, owned)
}

// entrusted returns the slots that rest on a group: those that it owns, and those whose hand-over is not published.
func (l *leader) entrusted(id index.GroupID) index.Spans {
	owned, wanted := l.shards.Duties(id)
	if published := l.mapAt(l.state.Published); published != nil {
		before, _ := published.Duties(id)
		return owned.With(before.Within(wanted)...)
	}
	return owned
}

// copies returns the names of the nodes of g that are up and hold some slots by the newest map.
func (l *leader) copies(g index.Group, slots index.Spans) (names []string) {
	for _, node := range g.Nodes {
		if s := l.latest[node.Name]; l.up(s) && l.holds(s, l.shards, slots) {
			names = append(names, node.Name)
		}
	}
	return names
}

// relieved reports whether a node that is leaving g may delete its shards.
func (l *leader) relieved(g index.Group, leaver index.Leaver) bool {
	successor := l.latest[g.Nodes[leaver.Place].Name]
	return l.up(successor) && l.holds(successor, l.shards, l.entrusted(g.ID))
}
