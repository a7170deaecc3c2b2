package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// ErrNotWhole refuses to mend groups that cannot do without a node now.
var ErrNotWhole = errors.New("a group gives up a node only while all three are up and complete; `hushdex status` says which are not")

// Mended reports whether no group shares a zone, and none shares a host that a step of Mend could move it from.
func Mended(m *index.Map, spares []index.Node) bool {
	return !slices.ContainsFunc(m.Groups, func(g index.Group) bool { return SharedZone(g) != "" || SharedHost(m, g, spares) != "" })
}

// SharedHost returns the host that has a majority of a group, if a spare or another group's node would spread it better. Otherwise it returns "".
func SharedHost(m *index.Map, g index.Group, spares []index.Node) string {
	place := lastSharing(g, sameHost)
	if place < 0 {
		return ""
	}
	step := newMending(slices.Clone(m.Groups), spares, nil)
	if step.improve(g, place); len(step.replacements) == 0 {
		return ""
	}
	return hostOf(g.Nodes[place])
}

// Mend takes groups that share a zone or a host a step toward three. It changes at most one node of each group, and
// only in groups that are whole, so that two replicas go on serving. It returns nil if the map is Mended.
func Mend(m *index.Map, spares []index.Node, whole func(index.Group) bool, capacities Capacities) (*index.Map, error) {
	if Mended(m, spares) {
		return nil, nil
	}
	if Moving(m) {
		return nil, ErrMoving
	}
	free := slices.DeleteFunc(slices.Clone(m.Groups), func(g index.Group) bool { return !whole(g) })
	if replacements := newMending(free, spares, capacities).plan(); len(replacements) > 0 {
		return Replace(m, replacements), nil
	} else if len(free) < len(m.Groups) {
		return nil, ErrNotWhole
	}
	all := slices.Clone(spares)
	for _, g := range m.Groups {
		all = append(all, g.Nodes...)
	}
	return nil, fmt.Errorf("the nodes (%s) cannot give each of %d groups %d zones: start spares in the zones that have fewer nodes than that, or drain a group",
		DescribeZones(all), len(m.Groups), GroupSize)
}

// A mending is one step being planned. Each change lowers the sum of all overlaps, so steps come to an end.
type mending struct {
	// free are the groups that may still change, and spares are by zone or host.
	free         []index.Group
	spares       [][]index.Node
	replacements map[string]index.Node
}

func newMending(free []index.Group, spares []index.Node, capacities Capacities) *mending {
	return &mending{free, partition(spares, DomainOf, capacities), map[string]index.Node{}}
}

func (m *mending) plan() map[string]index.Node {
	for _, g := range slices.Clone(m.free) {
		for _, place := range []int{lastSharing(g, sameZone), lastSharing(g, sameHost)} {
			if place >= 0 && slices.ContainsFunc(m.free, func(other index.Group) bool { return other.ID == g.ID }) {
				m.improve(g, place)
			}
		}
	}
	return m.replacements
}

// improve gives a place in g to a spare or to another group's node, if that lowers the overlap.
func (m *mending) improve(g index.Group, place int) {
	if spare, found := m.takeSpare(func(n index.Node) bool { return gain(g, place, n) > 0 }); found {
		m.replace(g, place, spare)
	} else {
		m.trade(g, place)
	}
}

// gain returns by how much the overlap falls if n takes a place in g.
func gain(g index.Group, place int, n index.Node) int {
	return overlap(g, place, g.Nodes[place]) - overlap(g, place, n)
}

// trade fills a place of g from another group, which gets the node that leaves g or else a spare, and is never worse off.
func (m *mending) trade(g index.Group, place int) {
	var partner index.Group
	best, bestPlace, leaving := 0, 0, g.Nodes[place]
	for _, h := range m.free {
		for i, n := range h.Nodes {
			if total := gain(g, place, n) + gain(h, i, leaving); h.ID != g.ID && total > best && gain(h, i, leaving) >= 0 {
				partner, bestPlace, best = h, i, total
			}
		}
	}
	if best > 0 {
		m.replace(g, place, partner.Nodes[bestPlace])
		m.replace(partner, bestPlace, leaving)
		return
	}
	for _, h := range m.free {
		for i, n := range h.Nodes {
			if h.ID == g.ID || gain(g, place, n) <= 0 {
				continue
			}
			if spare, found := m.takeSpare(func(s index.Node) bool { return gain(h, i, s) >= 0 }); found {
				m.replace(g, place, n)
				m.replace(h, i, spare)
				return
			}
		}
	}
}

func (m *mending) takeSpare(suits func(index.Node) bool) (spare index.Node, found bool) {
	for z, zone := range m.spares {
		if len(zone) > 0 && suits(zone[0]) {
			m.spares[z] = zone[1:]
			return zone[0], true
		}
	}
	return spare, false
}

func (m *mending) replace(g index.Group, place int, n index.Node) {
	m.replacements[g.Nodes[place].Name] = n
	m.free = slices.DeleteFunc(m.free, func(other index.Group) bool { return other.ID == g.ID })
}
