package placement

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/index"
)

// Zoning says whether a group may get two nodes in one zone. A node without a zone shares one with no other.
type Zoning bool

const (
	// ZonesApart is the rule.
	ZonesApart Zoning = false
	// ZonesMayShare is the operator's exception, which counts only where the rule cannot be kept.
	ZonesMayShare Zoning = true
)

// zoneOf disregards case and the space around a name, such as the carriage return that a file of flags may leave.
func zoneOf(n index.Node) string { return strings.ToLower(strings.TrimSpace(n.Zone)) }

func sameZone(a, b index.Node) bool { return zoneOf(a) != "" && zoneOf(a) == zoneOf(b) }

// zoneMates counts the nodes of g that are in the zone of n, apart from the one in the given place.
func zoneMates(g index.Group, place int, n index.Node) (mates int) {
	for i, other := range g.Nodes {
		if i != place && sameZone(n, other) {
			mates++
		}
	}
	return mates
}

// SharedZone returns the zone that holds a majority of a group, or "".
func SharedZone(g index.Group) string {
	if place := surplus(g); place >= 0 {
		return zoneOf(g.Nodes[place])
	}
	return ""
}

// surplus returns the place of the last node of g that shares its zone with another, or -1.
func surplus(g index.Group) int {
	for place, n := range slices.Backward(g.Nodes) {
		if zoneMates(g, place, n) > 0 {
			return place
		}
	}
	return -1
}

// byZone sorts nodes into zones, in an order that follows from their names. Each node without a zone is alone in one.
func byZone(nodes []index.Node) (zones [][]index.Node) {
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b index.Node) int {
		return cmp.Or(cmp.Compare(zoneOf(a), zoneOf(b)), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	for i, n := range nodes {
		if i == 0 || !sameZone(n, nodes[i-1]) {
			zones = append(zones, nil)
		}
		zones[len(zones)-1] = append(zones[len(zones)-1], n)
	}
	return zones
}

// Capacity returns how many groups the nodes make with their zones apart. Of n groups, a zone can serve n.
func Capacity(nodes []index.Node) int {
	zones := byZone(nodes)
	for count := len(nodes) / GroupSize; ; count-- {
		usable := 0
		for _, zone := range zones {
			usable += min(len(zone), count)
		}
		if usable >= count*GroupSize {
			return count
		}
	}
}

// DescribeZones says how many of the nodes each zone has.
func DescribeZones(nodes []index.Node) string {
	counts := map[string]int{}
	for _, n := range nodes {
		counts[zoneOf(n)]++
	}
	var parts []string
	for _, zone := range slices.Sorted(maps.Keys(counts)) {
		if zone == "" {
			parts = append(parts, fmt.Sprintf("%d without a zone", counts[zone]))
		} else {
			parts = append(parts, fmt.Sprintf("%d in zone %q", counts[zone], zone))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// formGroups makes count groups. Each takes a node from each of the three zones that have most left, which leaves the most for the next.
func formGroups(nodes []index.Node, count int, firstID index.GroupID, zoning Zoning) ([]index.Group, error) {
	if count < 1 || count > len(nodes)/GroupSize {
		return nil, fmt.Errorf("each new group needs %d spare nodes, and %d are up", GroupSize, len(nodes))
	}
	if capacity := Capacity(nodes); count > capacity && zoning == ZonesApart {
		return nil, fmt.Errorf("a group needs %d zones, so the spares (%s) make %d groups and not %d: start nodes in other zones, "+
			"or accept with --share-zones that the loss of one zone stops all acknowledgements", GroupSize, DescribeZones(nodes), capacity, count)
	}
	zones, groups := byZone(nodes), make([]index.Group, count)
	for i := range groups {
		slices.SortStableFunc(zones, func(a, b []index.Node) int { return len(b) - len(a) })
		groups[i].ID = firstID + index.GroupID(i)
		for z := 0; len(groups[i].Nodes) < GroupSize; z = (z + 1) % len(zones) {
			if len(zones[z]) > 0 {
				groups[i].Nodes, zones[z] = append(groups[i].Nodes, zones[z][0]), zones[z][1:]
			}
		}
	}
	return groups, nil
}

// Substitute picks the spare to take a node's place in a group: one in a zone that the other two nodes are not in.
// Failing that, one in the zone of the node that leaves gives the group its third replica, and leaves its zones as they were.
func Substitute(g index.Group, leaving string, spares []index.Node, zoning Zoning) (index.Node, error) {
	place := slices.IndexFunc(g.Nodes, func(n index.Node) bool { return n.Name == leaving })
	eligible := slices.DeleteFunc(slices.Clone(spares), func(n index.Node) bool {
		return zoning == ZonesApart && zoneMates(g, place, n) > 0 && !sameZone(n, g.Nodes[place])
	})
	if len(eligible) == 0 {
		return index.Node{}, fmt.Errorf("no spare node is up in a zone that group %d lacks; start one first, or put two of its nodes in one zone with --share-zones", g.ID)
	}
	// A spare without a zone may in truth be anywhere, so one with a zone goes first.
	return slices.MinFunc(eligible, func(a, b index.Node) int {
		return cmp.Or(zoneMates(g, place, a)-zoneMates(g, place, b), min(len(zoneOf(b)), 1)-min(len(zoneOf(a)), 1))
	}), nil
}

// ErrNotWhole refuses to mend groups that cannot do without a node now.
var ErrNotWhole = errors.New("a group gives up a node only while all three are up and complete; `hushdex status` says which are not")

// Mend takes groups that share a zone a step toward three zones. It changes at most one node of each group, and
// only in groups that are whole, so that two replicas go on serving. It returns nil if no group shares a zone.
func Mend(m *index.Map, spares []index.Node, whole func(index.Group) bool) (*index.Map, error) {
	if !slices.ContainsFunc(m.Groups, func(g index.Group) bool { return surplus(g) >= 0 }) {
		return nil, nil
	}
	if Moving(m) {
		return nil, ErrMoving
	}
	free := slices.DeleteFunc(slices.Clone(m.Groups), func(g index.Group) bool { return !whole(g) })
	if replacements := (&mending{free, byZone(spares), map[string]index.Node{}}).plan(); len(replacements) > 0 {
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

// A mending is one step being planned. Each change lowers the number of pairs of nodes that share a group and a zone, so steps come to an end.
type mending struct {
	// free are the groups that may still change, and spares are by zone.
	free         []index.Group
	spares       [][]index.Node
	replacements map[string]index.Node
}

func (m *mending) plan() map[string]index.Node {
	for _, g := range slices.Clone(m.free) {
		place := surplus(g)
		if place < 0 || !slices.ContainsFunc(m.free, func(other index.Group) bool { return other.ID == g.ID }) {
			continue
		}
		if spare, found := m.takeSpare(func(n index.Node) bool { return gain(g, place, n) > 0 }); found {
			m.replace(g, place, spare)
		} else {
			m.trade(g, place)
		}
	}
	return m.replacements
}

// gain returns by how many the pairs that share a zone fall if n takes a place in g.
func gain(g index.Group, place int, n index.Node) int {
	return zoneMates(g, place, g.Nodes[place]) - zoneMates(g, place, n)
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
