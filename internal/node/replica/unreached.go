package replica

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// suspects are the groups for which a front's lookups have failed, and since when, until one of their nodes answers a probe.
// A front cannot tell a group that is down from one that only it cannot reach, so it leaves that to the catalog.
type suspects struct {
	mu    sync.Mutex
	since map[index.GroupID]time.Duration
	// reachedUntil is a lease past the last reply of each group that the catalog doubts. It belongs to the loop.
	reachedUntil map[index.GroupID]time.Duration
}

var errOutdone = errors.New("this front cannot reach a group of nodes that other fronts can")

// Suspect has a front find out whether it reaches the group that owns a slot. Any goroutine may call it.
func (r *Replica) Suspect(slot index.Slot) {
	m, s := r.Map(), &r.front.suspects
	if m == nil || !r.cfg.Front {
		return
	}
	group := ownerOf(m, slot)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == nil {
		s.since = map[index.GroupID]time.Duration{}
	}
	if _, known := s.since[group]; !known {
		s.since[group] = r.env.Now()
	}
}

// suspectedFor returns the groups that have been suspects for at least so long. Any goroutine may call it.
func (r *Replica) suspectedFor(d time.Duration) []index.GroupID {
	s := &r.front.suspects
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.since)), func(g index.GroupID) bool { return r.env.Now()-s.since[g] < d })
}

func (r *Replica) probeSuspects(m *index.Map, probe replication.ReadyProbe) {
	groups := append(r.suspectedFor(0), r.doubted()...)
	slices.Sort(groups)
	for _, id := range slices.Compact(groups) {
		for _, n := range nodesOwning(m, id) {
			r.send(loop.Addr(n.Mesh), loop.Control, probe)
		}
	}
}

// doubted returns the groups that the catalog wants every front to probe.
func (r *Replica) doubted() []index.GroupID {
	if list := r.fronts.list.Load(); list != nil && r.cfg.Front {
		return list.Doubted
	}
	return nil
}

// reached returns those of them that have answered lately.
func (r *Replica) reached() []index.GroupID {
	return slices.DeleteFunc(slices.Clone(r.doubted()), func(g index.GroupID) bool { return r.env.Now() >= r.front.suspects.reachedUntil[g] })
}

// clearSuspects forgets the group of a node that has answered, and those that own nothing.
func (r *Replica) clearSuspects(m *index.Map, answered loop.Addr) {
	s := &r.front.suspects
	has := func(id index.GroupID) bool {
		return slices.ContainsFunc(nodesOwning(m, id), func(n index.Node) bool { return n.Mesh == string(answered) })
	}
	if i := slices.IndexFunc(r.doubted(), has); i >= 0 {
		if s.reachedUntil == nil {
			s.reachedUntil = map[index.GroupID]time.Duration{}
		}
		s.reachedUntil[r.doubted()[i]] = r.env.Now() + replication.Lease
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.since, func(id index.GroupID, _ time.Duration) bool { return has(id) || len(nodesOwning(m, id)) == 0 })
}

// nodesOwning returns the nodes of a group that has shards.
func nodesOwning(m *index.Map, id index.GroupID) []index.Node {
	if !slices.ContainsFunc(m.Shards, func(s index.Shard) bool { return s.Owner == id }) {
		return nil
	}
	return m.Group(id).Nodes
}

// unreached returns the groups that have not answered for a lease. Any goroutine may call it.
func (r *Replica) unreached() []index.GroupID { return r.suspectedFor(replication.Lease) }

// outdone reports whether the catalog has given this front's readers to fronts that reach more. Any goroutine may call it.
func (r *Replica) outdone(catalogHeardUntil time.Duration) bool {
	return r.env.Now() < catalogHeardUntil && len(r.unreached()) > 0 && len(r.Fronts()) > 0 && !r.Listed()
}

// Down reports whether the catalog is heard, and says that no node of a slot's group answers. Any goroutine may call it.
func (r *Replica) Down(slot index.Slot) bool {
	at, list := r.snapshot(), r.fronts.list.Load()
	return at.Map != nil && list != nil && r.env.Now() < at.heardUntil && slices.Contains(list.Down, ownerOf(at.Map, slot))
}

func ownerOf(m *index.Map, slot index.Slot) index.GroupID {
	return m.Overlapping(index.Span{First: slot, Last: slot})[0].Owner
}
