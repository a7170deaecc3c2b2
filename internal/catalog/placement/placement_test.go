package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
)

func nodesFrom(first, count int) []index.Node {
	nodes := make([]index.Node, count)
	for i := range nodes {
		nodes[i] = index.Node{Name: fmt.Sprint("node-", first+i), Zone: string(rune('a' + i*3/count))}
	}
	return nodes
}

type failer interface{ Fatalf(string, ...any) }

// checkEven fails unless m is whole and settled, with equal shares and three zones in each group.
func checkEven(t failer, m *index.Map, groups int) {
	if !m.Valid() || Moving(m) || len(m.Groups) != groups {
		t.Fatalf("want a settled map of %d groups, got %+v", groups, m)
	}
	for _, g := range m.Groups {
		if owned, _ := m.Duties(g.ID); owned.Len() < index.Slots/groups || owned.Len() > index.Slots/groups+1 {
			t.Fatalf("group %d of %d has %d slots", g.ID, groups, owned.Len())
		}
		if a, b, c := g.Nodes[0].Zone, g.Nodes[1].Zone, g.Nodes[2].Zone; a == b || b == c || a == c {
			t.Fatalf("group %d is in zones %s, %s and %s", g.ID, a, b, c)
		}
	}
}

func TestAThousandNodesFormEvenGroups(t *testing.T) {
	m, err := First(index.Compact, nodesFrom(0, 1000), 333, ZonesApart, nil)
	if err != nil {
		t.Fatal(err)
	}
	checkEven(t, m, 333)
}

func TestGrowingAndDrainingKeepSharesEvenAndMoveLittle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, _ := First(index.Compact, nodesFrom(0, 3), 1, ZonesApart, nil)
		for step := 1; step <= 8; step++ {
			groups := len(m.Groups)
			var share int
			var next *index.Map
			var err error
			if groups > 1 && rapid.Bool().Draw(t, "drain") {
				next, err = Drain(m, nil, rapid.SampledFrom(m.Groups).Draw(t, "group").ID)
				groups, share = groups-1, index.Slots/groups
			} else {
				count := rapid.IntRange(1, 4).Draw(t, "count")
				next, err = Grow(m, nodesFrom(100*step, 3*count), count, ZonesApart, nil)
				groups, share = groups+count, index.Slots*count/(groups+count)
			}
			if err != nil || !next.Valid() || next.Version != m.Version+1 {
				t.Fatalf("got %+v, %v", next, err)
			}
			moving := 0
			for _, s := range next.Shards {
				if s.Owner != m.Overlapping(s.Span)[0].Owner {
					t.Fatalf("shard %v changed hands before it was copied", s)
				}
				if s.MoveTarget != 0 {
					moving += s.Len()
				}
			}
			if moving > share+2*groups {
				t.Fatalf("%d slots move where %d would do", moving, share)
			}
			if _, err := Grow(next, nodesFrom(0, 3), 1, ZonesApart, nil); !errors.Is(err, ErrMoving) {
				t.Fatalf("a second move during the first gave %v", err)
			}
			for _, late := range []*index.Map{next, HandOver(next, func(index.Group) bool { return true })} {
				if back := Cancel(late, func(index.Shard) bool { return true }); !slices.Equal(back.Shards, m.Shards) || len(back.Groups) != len(m.Groups) {
					t.Fatalf("cancelling gave %+v, want %+v", back, m)
				}
			}
			for m = next; Moving(m); {
				lucky := rapid.SampledFrom(m.Shards).Draw(t, "shard").MoveTarget
				next = HandOver(m, func(g index.Group) bool { return lucky == 0 || g.ID == lucky })
				m = cmp.Or(next, Release(m), m)
			}
			checkEven(t, m, groups)
		}
	})
}
