package placement

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
)

// inZones returns a node for each letter, and one without a zone for each dash.
func inZones(prefix, zones string) (nodes []index.Node) {
	for i, zone := range zones {
		nodes = append(nodes, index.Node{Name: fmt.Sprint(prefix, i)})
		if zone != '-' {
			nodes[i].Zone = string(zone)
		}
	}
	return nodes
}

func sharesAZone(g index.Group) bool {
	a, b, c := g.Nodes[0].Zone, g.Nodes[1].Zone, g.Nodes[2].Zone
	return a != "" && (a == b || a == c) || b != "" && b == c
}

func TestCapacity(t *testing.T) {
	for zones, want := range map[string]int{"": 0, "aab": 0, "aaaaaa": 0, "---": 1, "a--": 1, "aa-": 0, "aabbcc": 2, "aaabbc": 1, "aaaaabcde": 2} {
		if got := Capacity(inZones("n", zones)); got != want {
			t.Errorf("%q make %d groups, want %d", zones, got, want)
		}
	}
}

func TestGroupsShareAZoneOnlyIfAskedAndOnlyIfTheyMust(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := inZones("n", rapid.StringMatching("[-a-d]{3,15}").Draw(t, "zones"))
		count, zoning := rapid.IntRange(1, len(nodes)/GroupSize).Draw(t, "count"), Zoning(rapid.Bool().Draw(t, "share"))
		old, _ := First(index.Compact, inZones("old", "abc"), 1, ZonesApart, nil)
		first, firstErr := First(index.Compact, nodes, count, zoning, nil)
		grown, grownErr := Grow(old, nodes, count, zoning, nil)
		possible := count <= Capacity(nodes)
		if formed := possible || zoning == ZonesMayShare; formed != (firstErr == nil) || formed != (grownErr == nil) {
			t.Fatalf("the errors are %v and %v", firstErr, grownErr)
		}
		for _, m := range []*index.Map{first, grown} {
			if m != nil && slices.ContainsFunc(m.Groups, sharesAZone) == possible {
				t.Fatalf("got %+v", m.Groups)
			}
		}
	})
}

func TestASubstituteKeepsZonesApart(t *testing.T) {
	for _, test := range []struct { // the first node of the group leaves
		group, spares string
		zoning        Zoning
		want          string
	}{
		{"bac", "abc", ZonesApart, "s1"},
		{"bac", "ac", ZonesApart, ""},
		{"bac", "-d", ZonesApart, "s1"},
		{"---", "-", ZonesApart, "s0"},
		{"-ab", "a", ZonesApart, ""},
		{"aab", "bac", ZonesApart, "s2"},
		{"aab", "b", ZonesApart, ""},
		{"aab", "ba", ZonesApart, "s1"},
		{"baa", "a", ZonesApart, ""},
		{"bac", "a", ZonesMayShare, "s0"},
		{"bac", "ab", ZonesMayShare, "s1"},
	} {
		got, err := Substitute(index.Group{ID: 1, Nodes: inZones("n", test.group)}, "n0", inZones("s", test.spares), test.zoning)
		if got.Name != test.want || (err == nil) != (test.want != "") {
			t.Errorf("%+v: got %v, %v", test, got, err)
		}
	}
}

func TestMendingReachesThreeZonesWheneverTheNodesAllow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := inZones("n", rapid.StringMatching("[a-d]{6,16}|[-a-c]{3,12}").Draw(t, "zones"))
		count := max(len(nodes)/GroupSize-rapid.IntRange(0, 1).Draw(t, "fewer"), 1)
		m, _ := First(index.Compact, nodes, count, ZonesMayShare, nil)
		for i := range m.Groups {
			m.Groups[i].Nodes = nodes[i*GroupSize : (i+1)*GroupSize]
		}
		for {
			spares := slices.DeleteFunc(slices.Clone(nodes), func(n index.Node) bool { return m.GroupOf(n.Name) != 0 })
			if len(spares) != len(nodes)-count*GroupSize {
				t.Fatalf("a node has two places: %+v", m.Groups)
			}
			shared := slices.ContainsFunc(m.Groups, sharesAZone)
			if next, err := Mend(m, spares, func(index.Group) bool { return false }, nil); next != nil || shared != errors.Is(err, ErrNotWhole) {
				t.Fatalf("with no group whole: %+v, %v", next, err)
			}
			next, err := Mend(m, spares, func(index.Group) bool { return true }, nil)
			if next == nil {
				if shared != (err != nil) || shared != (Capacity(nodes) < count) {
					t.Fatalf("it ended at %+v with %v", m.Groups, err)
				}
				return
			}
			for i, g := range next.Groups {
				stay := slices.DeleteFunc(slices.Clone(g.Nodes), func(n index.Node) bool { return m.GroupOf(n.Name) != g.ID })
				if len(stay) < 2 || sharesAZone(g) && !sharesAZone(m.Groups[i]) {
					t.Fatalf("group %+v became %+v", m.Groups[i], g)
				}
			}
			m = next
		}
	})
}

func TestAZoneIsOneHoweverItIsSpelled(t *testing.T) {
	for _, again := range []string{"A", " a", "a\r"} {
		nodes := []index.Node{{Name: "x", Zone: "a"}, {Name: "y", Zone: "B"}, {Name: "z", Zone: again}}
		if m, err := First(index.Compact, nodes, 1, ZonesApart, nil); err == nil {
			t.Errorf("%q: formed %v", again, m.Groups)
		}
		if zone := SharedZone(index.Group{Nodes: nodes}); zone != "a" {
			t.Errorf("%q: the shared zone is %q", again, zone)
		}
	}
}
