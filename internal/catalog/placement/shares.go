package placement

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// Capacities says how many bytes each node may store, by name. It has 0 for one that cannot tell, and lacks one that has not reported.
type Capacities map[string]uint64

// Of returns a group's capacity, which is the least among its nodes that have reported. It is 0 if one of them cannot tell, or none has reported.
func (c Capacities) Of(g index.Group) (least uint64, reported bool) {
	for _, node := range g.Nodes {
		if capacity, found := c[node.Name]; found && (!reported || capacity < least) {
			least, reported = capacity, true
		}
	}
	return least, reported
}

// shares returns how many slots each group should own: at least one, and otherwise in proportion to its capacity.
// They are equal while some node cannot tell its capacity, as in release ab2859b0.
func (c Capacities) shares(groups []index.Group) ([]int, error) {
	weights := make([]uint64, len(groups))
	var unheard index.GroupID
	equal := false
	for i, g := range groups {
		capacity, reported := c.Of(g)
		if !reported {
			unheard = g.ID
		}
		weights[i], equal = capacity>>20+1, equal || reported && capacity == 0 // in MiB, so that the products below fit
	}
	if equal || len(c) == 0 {
		weights = slices.Repeat([]uint64{1}, len(groups))
	} else if unheard != 0 {
		return nil, fmt.Errorf("no node of group %d has reported its capacity: start one first", unheard)
	}
	var total, sum uint64
	for _, weight := range weights {
		total += weight
	}
	shares, given := make([]int, len(groups)), 0
	for i, weight := range weights {
		sum += weight
		shares[i] = i + 1 + int(uint64(index.Slots-len(groups))*sum/total) - given
		given += shares[i]
	}
	return shares, nil
}

// shareTolerance is the part of its share by which a group may be off and count as balanced. Some file systems' sizes change with use.
const shareTolerance = 100

// Balanced reports whether no shard is moving, and every group has about its share.
func Balanced(m *index.Map, capacities Capacities) bool {
	shares, err := capacities.shares(m.Groups)
	if err != nil || Moving(m) {
		return false
	}
	owned := map[index.GroupID]int{}
	for _, s := range m.Shards {
		owned[s.Owner] += s.Len()
	}
	for i, g := range m.Groups {
		if off := owned[g.ID] - shares[i]; max(off, -off) > shares[i]/shareTolerance {
			return false
		}
	}
	return true
}
