package probe

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Groups tracks those for which a front's lookups have failed, until one of their nodes answers a probe.
// A front cannot tell a group that is down from one that only it cannot reach, so it leaves that to the catalog.
type Groups struct {
	env loop.Env

	mu             sync.Mutex
	suspectedSince map[index.GroupID]time.Duration

	// watched are those that the catalog wants every front to probe, and reachedUntil is a lease past the last reply of each. Both belong to the loop.
	watched      []index.GroupID
	reachedUntil map[index.GroupID]time.Duration
}

// Suspect has a group probed until it answers. Any goroutine may call it.
func (g *Groups) Suspect(id index.GroupID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, known := g.suspectedSince[id]; !known {
		g.suspectedSince[id] = g.env.Now()
	}
}

// Watch takes the groups that the catalog wants every front to probe.
func (g *Groups) Watch(ids []index.GroupID) { g.watched = ids }

// Unreached returns the suspects that have not answered for a lease. Any goroutine may call it.
func (g *Groups) Unreached() []index.GroupID { return g.suspectedFor(replication.Lease) }

// Reached returns the watched groups that have answered lately.
func (g *Groups) Reached() []index.GroupID {
	return slices.DeleteFunc(slices.Clone(g.watched), func(id index.GroupID) bool { return g.env.Now() >= g.reachedUntil[id] })
}

func (g *Groups) suspectedFor(d time.Duration) []index.GroupID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.suspectedSince)), func(id index.GroupID) bool { return g.env.Now()-g.suspectedSince[id] < d })
}

// toProbe returns the nodes of the suspects and of the watched groups.
func (g *Groups) toProbe(m *index.Map) (nodes []index.Node) {
	ids := append(g.suspectedFor(0), g.watched...)
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		nodes = append(nodes, nodesOwning(m, id)...)
	}
	return nodes
}

// onReply clears the group of a node that has answered, and those that own nothing.
func (g *Groups) onReply(m *index.Map, from loop.Addr, group index.GroupID) {
	has := func(id index.GroupID) bool {
		return id == group && slices.ContainsFunc(nodesOwning(m, id), func(n index.Node) bool { return n.Mesh == string(from) })
	}
	if i := slices.IndexFunc(g.watched, has); i >= 0 {
		g.reachedUntil[g.watched[i]] = g.env.Now() + replication.Lease
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.suspectedSince, func(id index.GroupID, _ time.Duration) bool { return has(id) || len(nodesOwning(m, id)) == 0 })
}

// nodesOwning returns the nodes of a group that has shards.
func nodesOwning(m *index.Map, id index.GroupID) []index.Node {
	if !slices.ContainsFunc(m.Shards, func(s index.Shard) bool { return s.Owner == id }) {
		return nil
	}
	return m.Group(id).Nodes
}
