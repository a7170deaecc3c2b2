package replica

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// These methods tell a server about the rest of the cluster. Any goroutine may call them.

// IsFront reports whether this is a front's replica, which holds every record and no shard.
func (r *Replica) IsFront() bool { return r.front != nil }

// Fronts returns the fronts that are serving, by name, as of the last word from the catalog.
// Calls return the same slice, which is never changed, until the list does.
func (r *Replica) Fronts() []index.Node { return r.fronts.list.Load().Fronts }

// KnownURLs is Fronts for the find URLs that the shard map lacks: of fronts, spares and replaced nodes, also of those that have stopped.
func (r *Replica) KnownURLs() []string { return r.fronts.list.Load().Known }

// Listed reports whether this replica is among Fronts.
func (r *Replica) Listed() bool { return r.front != nil && slices.Contains(r.Fronts(), r.front.self) }

// Suspect has a front find out whether it reaches the group that owns a slot.
func (r *Replica) Suspect(slot index.Slot) {
	if m := r.Map(); m != nil && r.front != nil {
		r.prober.Groups.Suspect(ownerOf(m, slot))
	}
}

// Down reports whether the catalog is heard, and says that no node of a slot's group answers.
func (r *Replica) Down(slot index.Slot) bool {
	at := r.lookups.snapshot()
	return at.Map != nil && r.env.Now() < at.heardUntil && slices.Contains(r.fronts.list.Load().Down, ownerOf(at.Map, slot))
}

// ReachesAllGroups reports whether a ready node of every group that owns shards has just answered this server.
func (r *Replica) ReachesAllGroups() bool { return r.coverage.Complete() }

// AwaitAllGroups probes them until that is so, or gives up. done runs on the loop.
func (r *Replica) AwaitAllGroups(done func(reached bool)) { r.coverage.Await(done) }

// WorkerUp reports whether the catalog has just said that a worker is up.
func (r *Replica) WorkerUp() bool { return r.workers.Up() }

// AwaitWorker asks until the catalog says that a worker is up, itself or through a node, or gives up. done runs on the loop.
func (r *Replica) AwaitWorker(done func(up bool)) { r.workers.Await(done) }

func ownerOf(m *index.Map, slot index.Slot) index.GroupID {
	return m.Overlapping(index.Span{First: slot, Last: slot})[0].Owner
}
