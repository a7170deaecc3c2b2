package rollback

import "github.com/hushdex/hushdex/internal/index"

// A log that was rolled back does not know which groups were degraded later. So the nodes that a publication
// needs, and those that a new leader must hear, are both fixed by the shard map alone.

// MostGroups reports whether some nodes are a majority in most of the groups that own slots. Any two such sets have a node in common.
func MostGroups(m *index.Map, counts func(node string) bool) bool {
	groups, majorities := tally(m, counts)
	return 2*majorities > groups
}

// EnoughToPublish reports whether some nodes are enough for a publication: MostGroups, or a majority in one group of two.
func EnoughToPublish(m *index.Map, counts func(node string) bool) bool {
	groups, majorities := tally(m, counts)
	return 2*majorities > groups || groups == 2 && majorities == 1
}

// enoughToVerify reports whether some nodes include one that has had each publication.
func enoughToVerify(m *index.Map, counts func(node string) bool) bool {
	return !EnoughToPublish(m, func(node string) bool { return !counts(node) })
}

// tally returns how many groups own slots, and in how many of those a majority counts.
func tally(m *index.Map, counts func(node string) bool) (groups, majorities int) {
	owners := map[index.GroupID]bool{}
	for _, shard := range m.Shards {
		owners[shard.Owner] = true
	}
	for _, g := range m.Groups {
		if !owners[g.ID] {
			continue
		}
		counted := 0
		for _, node := range g.Nodes {
			if counts(node.Name) {
				counted++
			}
		}
		if groups++; counted >= g.Majority() {
			majorities++
		}
	}
	return groups, majorities
}
