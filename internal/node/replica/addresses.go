package replica

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// An addressBook gives a shard map the nodes' newest addresses. Those need not be published first, since
// whoever is asked answers only under a lease of its own. Any goroutine may use it.
type addressBook struct{ last atomic.Pointer[addressedMap] }

type addressedMap struct {
	stored, result *index.Map
	list           *replication.FrontList
}

// apply returns the same map until its arguments change. stored may be nil.
func (b *addressBook) apply(stored *index.Map, list *replication.FrontList) *index.Map {
	if stored == nil || len(list.Moved) == 0 {
		return stored
	}
	if last := b.last.Load(); last != nil && last.stored == stored && last.list == list {
		return last.result
	}
	moved, result := map[string]index.Node{}, *stored
	for _, node := range list.Moved {
		moved[node.Name] = node
	}
	result.Groups = slices.Clone(stored.Groups)
	for i, g := range stored.Groups {
		result.Groups[i].Nodes = nil
		for _, node := range g.Nodes {
			result.Groups[i].Nodes = append(result.Groups[i].Nodes, cmp.Or(moved[node.Name], node))
		}
	}
	b.last.Store(&addressedMap{stored, &result, list})
	return &result
}
