package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
)

func TestNewNodesCopyRecordsFromManySources(t *testing.T) {
	const oldGroups, newGroups = 83, 220
	m, old := &index.Map{}, map[string]bool{}
	for id := range index.GroupID(oldGroups + newGroups) {
		g := index.Group{ID: id + 1}
		for zone := range 3 {
			name := fmt.Sprintf("node-%d-%d", id, zone)
			g.Nodes, old[name] = append(g.Nodes, index.Node{Name: name}), id < oldGroups
		}
		m.Groups = append(m.Groups, g)
	}
	asked := map[string]int{}
	for _, g := range m.Groups[oldGroups:] {
		for _, n := range g.Nodes {
			sources := recordSources(m, n.Name)
			if len(sources) != len(old)+3 || !slices.Equal(sources[:3], g.Nodes) {
				t.Fatalf("%s has %d sources, beginning with %v", n.Name, len(sources), sources[:3])
			}
			asked[sources[slices.IndexFunc(sources, func(s index.Node) bool { return old[s.Name] })].Name]++
		}
	}
	for name, n := range asked {
		if n > 2*maxServing {
			t.Errorf("%d new nodes first ask %s", n, name)
		}
	}
}
