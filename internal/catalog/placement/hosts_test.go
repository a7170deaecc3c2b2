package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
)

// onHosts is inZones, with a letter for each node's host too.
func onHosts(zones, hosts string) []index.Node {
	nodes := inZones("n", zones)
	for i := range nodes {
		nodes[i].Mesh = fmt.Sprintf("%c:%d", hosts[i], 7000+i)
	}
	return nodes
}

func withoutZones(hosts string) []index.Node { return onHosts(strings.Repeat("-", len(hosts)), hosts) }

// fewestHosts returns the least number of hosts that any group is on.
func fewestHosts(m *index.Map) int {
	fewest := GroupSize
	for _, g := range m.Groups {
		hosts := map[byte]bool{}
		for _, n := range g.Nodes {
			hosts[n.Mesh[0]] = true
		}
		fewest = min(fewest, len(hosts))
	}
	return fewest
}

func TestNodesWithoutZonesAreSpreadOverTheirHosts(t *testing.T) {
	for hosts, want := range map[string]int{"xxxyyyzzz": 3, "xxyyzz": 3, "xxxyyy": 2, "xxxxyy": 2, "xxxxxx": 1} {
		m, err := First(index.Compact, withoutZones(hosts), len(hosts)/GroupSize, ZonesApart, nil)
		if err != nil || fewestHosts(m) != want {
			t.Errorf("%s: the map is %+v, %v", hosts, m, err)
		}
	}
	nodes := withoutZones("xyzxw")
	if spare, err := Substitute(index.Group{Nodes: nodes[:3]}, "n2", nodes[3:], ZonesApart); err != nil || spare != nodes[4] {
		t.Errorf("the successor is %+v, %v", spare, err)
	}
}

// inOrder puts the first nodes in groups as they come, and returns the rest as spares.
func inOrder(nodes []index.Node, groups int) (*index.Map, []index.Node) {
	m := &index.Map{}
	for i := range groups {
		m.Groups = append(m.Groups, index.Group{ID: index.GroupID(i + 1), Nodes: nodes[i*GroupSize:][:GroupSize]})
	}
	return m, nodes[groups*GroupSize:]
}

func mendFully(t rapid.TB, m *index.Map, nodes []index.Node) *index.Map {
	for range 50 {
		spares := slices.DeleteFunc(slices.Clone(nodes), func(n index.Node) bool { return m.GroupOf(n.Name) != 0 })
		next, err := Mend(m, spares, func(index.Group) bool { return true }, nil)
		if err != nil {
			t.Fatal(err)
		} else if next == nil {
			return m
		}
		if m = next; slices.ContainsFunc(m.Groups, sharesAZone) {
			t.Fatalf("a step has led to %+v", m.Groups)
		}
	}
	t.Fatal("the steps do not end")
	return nil
}

func TestAGroupOnOneHostIsNamedAndMendedOnlyIfAnotherIsFree(t *testing.T) {
	for hosts, test := range map[string]struct {
		named string
		want  int
	}{"xxxyyyzzz": {"x", 3}, "xxxyz": {"x", 3}, "xxxyyy": {"x", 2}, "xxyxyy": {"", 2}, "xxxxxxx": {"", 1}} {
		nodes := withoutZones(hosts)
		m, spares := inOrder(nodes, len(nodes)/GroupSize)
		if named := SharedHost(m, m.Groups[0], spares); named != test.named {
			t.Errorf("%s: the shared host is %q", hosts, named)
		}
		if m = mendFully(t, m, nodes); fewestHosts(m) != test.want {
			t.Errorf("%s: the groups end as %+v", hosts, m.Groups)
		}
	}
}

func TestHostsNeverMakeAGroupShareAZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := onHosts(rapid.StringMatching("(-|[a-c]){3,15}").Draw(t, "zones"), rapid.StringMatching("[w-z]{15}").Draw(t, "hosts"))
		if Capacity(nodes) == 0 {
			return
		}
		m, err := First(index.Compact, nodes, Capacity(nodes), ZonesApart, nil)
		if err != nil || slices.ContainsFunc(m.Groups, sharesAZone) {
			t.Fatalf("the map is %+v, %v", m, err)
		}
		mendFully(t, m, nodes)
	})
}

func TestANewClusterWithoutZonesNeedsNoMending(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := withoutZones(rapid.StringMatching("w{0,7}x{0,7}y{0,7}z{3,9}").Draw(t, "hosts"))
		m, _ := First(index.Compact, nodes, Capacity(nodes), ZonesApart, nil)
		if mended := mendFully(t, m, nodes); mended != m {
			t.Fatalf("%+v is mended to %+v", m.Groups, mended.Groups)
		}
	})
}
