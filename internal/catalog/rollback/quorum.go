package rollback

import "github.com/hushdex/hushdex/internal/index"

// A log that was rolled back does not know which groups were degraded later. So the nodes that a publication
// needs, and those that a new leader must hear, are both fixed by the shard map alone.

// EnoughToPublish reports whether some nodes are enough for a publication: a majority in most of the groups that own slots.
// A cluster of one or two groups could then spare none, so one group may always fall short, as long as some node is left.
func EnoughToPublish(m *index.Map, counts func(node string) bool) bool {
	groups, majorities, nodes := tally(m, counts)
	return 2*majorities > groups || majorities == groups-1 && nodes > 0
}

// enoughToVerify reports whether some nodes are a majority in half of the groups that own slots. With three groups or more, one of
// them has had each publication. With fewer, that would take every group, and a dead one would stop all lookups after a power cut.
func enoughToVerify(m *index.Map, counts func(node string) bool) bool {
	groups, majorities, _ := tally(m, counts)
	return 2*majorities >= groups
}

// QuorumsMeet reports whether the nodes that verify a log always include one that has had each publication.
func QuorumsMeet(m *index.Map) bool {
	groups, _, _ := tally(m, func(string) bool { return false })
	return groups >= 3
}

// tally returns how many groups own slots, in how many of those a majority counts, and how many of their nodes do.
func tally(m *index.Map, counts func(node string) bool) (groups, majorities, nodes int) {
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
		if groups, nodes = groups+1, nodes+counted; counted >= g.Majority() {
			majorities++
		}
	}
	return groups, majorities, nodes
}
