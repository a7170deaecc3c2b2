package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"sort"
	"strings"

	"github.com/hushdex/hushdex/internal/index"
)

// Zoning says whether a group may get two nodes in one zone. A node without a zone shares one with no other.
// It is kept apart from the other nodes of its host where that is possible, which no Zoning changes.
type Zoning bool

const (
	// ZonesApart is the rule.
	ZonesApart Zoning = false
	// ZonesMayShare is the operator's exception, which counts only where the rule cannot be kept.
	ZonesMayShare Zoning = true
)

// ZoneName disregards case and the space around a name, such as the carriage return that a file of flags may leave.
func ZoneName(given string) string { return strings.ToLower(strings.TrimSpace(given)) }

func zoneOf(n index.Node) string { return ZoneName(n.Zone) }

func sameZone(a, b index.Node) bool { return zoneOf(a) != "" && zoneOf(a) == zoneOf(b) }

// hostOf returns the host of a node's mesh address, or "".
func hostOf(n index.Node) string {
	host, _, _ := net.SplitHostPort(n.Mesh)
	return strings.ToLower(host)
}

// sameHost is false for two nodes that both have a zone: the operator has then said whether they fail together.
func sameHost(a, b index.Node) bool {
	return (zoneOf(a) == "" || zoneOf(b) == "") && hostOf(a) != "" && hostOf(a) == hostOf(b)
}

// mates counts the nodes of g that are together with n, apart from the one in the given place.
func mates(g index.Group, place int, n index.Node, together func(a, b index.Node) bool) (count int) {
	for i, other := range g.Nodes {
		if i != place && together(n, other) {
			count++
		}
	}
	return count
}

// zoneWeight makes one shared zone worse than all the hosts that two nodes can share with their groups.
const zoneWeight = 2 * GroupSize

// overlap says how bad it is to have n in a place of g. It is 0 if n shares no zone or host with the others.
func overlap(g index.Group, place int, n index.Node) int {
	return zoneWeight*mates(g, place, n, sameZone) + mates(g, place, n, sameHost)
}

// SharedZone returns the zone that holds a majority of a group, or "".
func SharedZone(g index.Group) string {
	if place := lastSharing(g, sameZone); place >= 0 {
		return zoneOf(g.Nodes[place])
	}
	return ""
}

// lastSharing returns the place of the last node of g that is together with another, or -1.
func lastSharing(g index.Group, together func(a, b index.Node) bool) int {
	for place, n := range slices.Backward(g.Nodes) {
		if mates(g, place, n, together) > 0 {
			return place
		}
	}
	return -1
}

// DomainOf names what fails with a node: its zone or, without one, its host. It is "" if neither is known.
func DomainOf(n index.Node) string {
	if zoneOf(n) == "" && hostOf(n) != "" {
		return " " + hostOf(n) // No zone starts with a space.
	}
	return zoneOf(n)
}

// partition sorts nodes into sets of the same key, by zone, then the largest first, and then by name. Each node whose key is "" is alone in one.
func partition(nodes []index.Node, keyOf func(index.Node) string, capacities Capacities) (sets [][]index.Node) {
	places := map[string]int{}
	for _, n := range slices.SortedFunc(slices.Values(nodes), func(a, b index.Node) int {
		return cmp.Or(
			cmp.Compare(zoneOf(a), zoneOf(b)), cmp.Compare(capacities[b.Name], capacities[a.Name]), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name),
		)
	}) {
		key := keyOf(n)
		if _, known := places[key]; !known || key == "" {
			places[key], sets = len(sets), append(sets, nil)
		}
		sets[places[key]] = append(sets[places[key]], n)
	}
	return sets
}

// Capacity returns how many groups the nodes make with their zones apart. Of n groups, a zone can serve n.
func Capacity(nodes []index.Node) int { return groupsApart(nodes, zoneOf) }

func groupsApart(nodes []index.Node, keyOf func(index.Node) string) int {
	zones := partition(nodes, keyOf, nil)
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

// formGroups makes count groups. Each takes a node from each of the three zones or hosts that have most left, which leaves the most for the next.
func formGroups(nodes []index.Node, count int, firstID index.GroupID, zoning Zoning, capacities Capacities) ([]index.Group, error) {
	if count < 1 || count > len(nodes)/GroupSize {
		return nil, fmt.Errorf("each new group needs %d spare nodes, and %d are up", GroupSize, len(nodes))
	}
	if capacity := Capacity(nodes); count > capacity && zoning == ZonesApart {
		return nil, fmt.Errorf("a group needs %d zones, so the spares (%s) make %d groups and not %d: start nodes in other zones, "+
			"or accept with --share-zones that the loss of one zone stops all acknowledgements", GroupSize, DescribeZones(nodes), capacity, count)
	}
	domains, groups := partition(largest(nodes, count, capacities), DomainOf, capacities), make([]index.Group, count)
	for i := range groups {
		domains = slices.DeleteFunc(domains, func(d []index.Node) bool { return len(d) == 0 })
		slices.SortStableFunc(domains, func(a, b []index.Node) int {
			return cmp.Or(len(b)-len(a), cmp.Compare(capacities[b[0].Name], capacities[a[0].Name]))
		})
		g := index.Group{ID: firstID + index.GroupID(i)}
		for range GroupSize {
			best := bestDomain(g, domains)
			g.Nodes, domains[best] = append(g.Nodes, domains[best][0]), domains[best][1:]
		}
		groups[i] = g
	}
	return groups, nil
}

// largest leaves out the smallest nodes, as far as the rest still make count groups with no zone or host shared.
func largest(nodes []index.Node, count int, capacities Capacities) []index.Node {
	var sizes []uint64
	for _, n := range nodes {
		sizes = append(sizes, capacities[n.Name])
	}
	slices.Sort(sizes)
	from := func(i int) []index.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n index.Node) bool { return capacities[n.Name] < sizes[i] })
	}
	tooFew := sort.Search(len(sizes), func(i int) bool { return groupsApart(from(i), DomainOf) < count })
	return from(max(tooFew-1, 0))
}

// bestDomain returns the index of the first zone or host that has a node left, and none in g. Failing that, a host gives a second node before a zone does.
func bestDomain(g index.Group, domains [][]index.Node) (best int) {
	sameDomain := func(a, b index.Node) bool { return DomainOf(a) != "" && DomainOf(a) == DomainOf(b) }
	least := math.MaxInt
	for d := 0; d < len(domains) && least > 0; d++ {
		if len(domains[d]) == 0 {
			continue
		}
		if cost := zoneWeight*mates(g, -1, domains[d][0], sameZone) + mates(g, -1, domains[d][0], sameDomain); cost < least {
			best, least = d, cost
		}
	}
	return best
}

// Substitute picks the spare to take a node's place in a group: one in a zone, and if possible on a host, that the other two nodes are not in.
// Failing that, one in the zone of the node that leaves gives the group its third replica, and leaves its zones as they were.
func Substitute(g index.Group, leaving string, spares []index.Node, zoning Zoning) (index.Node, error) {
	place := slices.IndexFunc(g.Nodes, func(n index.Node) bool { return n.Name == leaving })
	eligible := slices.DeleteFunc(slices.Clone(spares), func(n index.Node) bool {
		return zoning == ZonesApart && mates(g, place, n, sameZone) > 0 && !sameZone(n, g.Nodes[place])
	})
	if len(eligible) == 0 {
		return index.Node{}, fmt.Errorf("no spare node is up in a zone that group %d lacks; start one first, or put two of its nodes in one zone with --share-zones", g.ID)
	}
	// A spare without a zone may in truth be anywhere, so one with a zone goes first.
	return slices.MinFunc(eligible, func(a, b index.Node) int {
		return cmp.Or(overlap(g, place, a)-overlap(g, place, b), min(len(zoneOf(b)), 1)-min(len(zoneOf(a)), 1))
	}), nil
}
