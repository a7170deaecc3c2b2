package placement

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// Replace puts each of the given nodes in the place of the node whose name is its key. One that loses its place and gets no
// other becomes a leaver, unless the place still has one: it is then the earlier leaver that has the data.
func Replace(m *index.Map, replacements map[string]index.Node) *index.Map {
	next := successor(m)
	incoming := map[string]bool{}
	for _, node := range replacements {
		incoming[node.Name] = true
	}
	for i, g := range m.Groups {
		nodes, leavers := slices.Clone(g.Nodes), slices.Clone(g.Leavers)
		for place, old := range g.Nodes {
			node, changed := replacements[old.Name]
			if !changed {
				continue
			}
			nodes[place] = node
			if !incoming[old.Name] && !slices.ContainsFunc(leavers, func(l index.Leaver) bool { return l.Place == place }) {
				leavers = append(leavers, index.Leaver{Node: old, Place: place})
			}
		}
		next.Groups[i].Nodes, next.Groups[i].Leavers = nodes, without(leavers, func(l index.Leaver) bool { return incoming[l.Name] })
	}
	return next
}

// Relieve lets the chosen leavers delete their shards and become spares. It returns nil if there are none.
func Relieve(m *index.Map, chosen func(index.Group, index.Leaver) bool) *index.Map {
	next, changed := successor(m), false
	for i, g := range m.Groups {
		next.Groups[i].Leavers = without(g.Leavers, func(l index.Leaver) bool { return chosen(g, l) })
		changed = changed || len(next.Groups[i].Leavers) != len(g.Leavers)
	}
	if !changed {
		return nil
	}
	return next
}

// without returns a new list, which is nil if it is empty.
func without(leavers []index.Leaver, gone func(index.Leaver) bool) []index.Leaver {
	return append([]index.Leaver(nil), slices.DeleteFunc(slices.Clone(leavers), gone)...)
}

// UndoReplacements gives every group of m the nodes that it had in an earlier map. It returns nil if all have them.
// Groups that were formed since must be dissolved first, since they may have taken those nodes.
func UndoReplacements(m, earlier *index.Map) *index.Map {
	next, changed := successor(m), false
	for i, g := range m.Groups {
		if before := earlier.Group(g.ID); before.ID != 0 {
			changed = changed || !slices.EqualFunc(g.Nodes, before.Nodes, func(a, b index.Node) bool { return a.Name == b.Name })
			next.Groups[i] = before
		}
	}
	if !changed {
		return nil
	}
	return next
}
