package placement

import (
	"fmt"
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
)

func settle(m *index.Map) *index.Map {
	if !Moving(m) {
		return m
	}
	return Release(HandOver(m, func(index.Group) bool { return true }))
}

func TestSharesFollowTheSmallestNodeOfEachGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacities := Capacities{}
		sized := func(nodes []index.Node) []index.Node {
			for _, n := range nodes {
				capacities[n.Name] = rapid.Uint64Range(1<<30, 1<<50).Draw(t, n.Name)
			}
			return nodes
		}
		m, err := First(index.Compact, sized(nodesFrom(0, 9)), 3, ZonesApart, capacities)
		for step := 1; step <= 6; step++ {
			if err != nil || !m.Valid() {
				t.Fatalf("got %+v, %v", m, err)
			}
			m = settle(m)
			least, total := map[index.GroupID]float64{}, 0.0
			for _, g := range m.Groups {
				least[g.ID] = float64(min(capacities[g.Nodes[0].Name], capacities[g.Nodes[1].Name], capacities[g.Nodes[2].Name]))
				total += least[g.ID]
			}
			for id, capacity := range least {
				owned, _ := m.Duties(id)
				if want := index.Slots * capacity / total; owned.Len() == 0 || math.Abs(float64(owned.Len())-want) > want/500+float64(len(least)+1) {
					t.Fatalf("group %d has %d slots, want %.1f", id, owned.Len(), want)
				}
			}
			if next, err := Balance(m, capacities); next != nil || err != nil {
				t.Fatalf("a balanced map becomes %+v, %v", next, err)
			}
			if groups := len(m.Groups); groups > 2 && rapid.Bool().Draw(t, "drain") {
				if m, err = Drain(m, capacities, m.Groups[0].ID, m.Groups[groups-1].ID); err == nil && len(settle(m).Groups) != groups-2 {
					t.Fatalf("two of %d groups were drained, which leaves %+v", groups, settle(m).Groups)
				}
			} else {
				m, err = Grow(m, sized(nodesFrom(100*step, 6)), 2, ZonesApart, capacities)
			}
		}
	})
}

func TestSharesAreEqualWhileANodeCannotTellAndNeverGuessed(t *testing.T) {
	capacities := Capacities{"node-0": 4 << 30, "node-1": 1 << 30, "node-2": 0}
	m, err := First(index.Compact, nodesFrom(0, 6), 2, ZonesApart, capacities)
	if err != nil {
		t.Fatal(err)
	}
	checkEven(t, m, 2)
	if _, err := Balance(m, Capacities{m.Groups[0].Nodes[0].Name: 1 << 30}); err == nil {
		t.Error("a group that has not reported gets a share")
	}
}

func TestANewGroupTakesTheLargestSparesThatAreApart(t *testing.T) {
	m, _ := First(index.Compact, nodesFrom(100, 3), 1, ZonesApart, nil)
	capacities := Capacities{"node-100": 1 << 30}
	var spares []index.Node
	for i, zone := range "aaabbbccdef" {
		spare := index.Node{Name: fmt.Sprint(i), Zone: string(zone)}
		if spares, capacities[spare.Name] = append(spares, spare), 1<<30; i == 1 || i == 2 || i >= 9 {
			capacities[spare.Name] = 8 << 30
		}
	}
	next, err := Grow(m, spares, 1, ZonesApart, capacities)
	if err != nil {
		t.Fatal(err)
	}
	if capacity, _ := capacities.Of(next.Groups[1]); capacity != 8<<30 || SharedZone(next.Groups[1]) != "" {
		t.Errorf("the new group is %+v", next.Groups[1])
	}
}
