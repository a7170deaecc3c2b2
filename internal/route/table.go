package route

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A Table says which targets to ask for which slots. It never changes once a router has it.
type Table[Q comparable] struct {
	Shards []lookup.Shard
	Groups [][]*Target[Q]
	// Forwarders are the targets that take lookups of any group. It is empty if only a group's own do.
	Forwarders []*Target[Q]
	// Balanced says that a target may be a load balancer, so that asking it again may reach another server.
	Balanced bool
}

// A reach is how far to look for a target.
type reach uint8

const (
	soundReplica reach = iota // a replica that is not suspect
	soundNode                 // or a neighbour, which can forward
	anyReplica                // or a suspect replica
	anyNode                   // or any target that can forward
)

func (t *Table[Q]) group(slot index.Slot) int {
	return t.Shards[sort.Search(len(t.Shards), func(i int) bool { return t.Shards[i].Last >= slot })].Group
}

// Replicas returns the targets of a slot's own group.
func (t *Table[Q]) Replicas(slot index.Slot) []*Target[Q] { return t.Groups[t.group(slot)] }

// neighbours returns the targets that forward for a slot's group: the next group, if there is one.
// If any did, a cluster in which many are slow would connect each to every other, and be slower still.
func (t *Table[Q]) neighbours(slot index.Slot) []*Target[Q] {
	if len(t.Groups) == 1 || len(t.Forwarders) == 0 {
		return t.Forwarders
	}
	next := t.Groups[(t.group(slot)+1)%len(t.Groups)]
	if slices.Equal(next, t.Replicas(slot)) { // as when a layout names only one front
		return t.Forwarders
	}
	return next
}

// tolerance returns how much slower than another replica the preferred one may be, from 1 to 5 ms.
// It depends on the slot, so that a slow machine loses load by degrees, and all routers move the same slots.
func tolerance(slot index.Slot) time.Duration {
	return time.Millisecond + time.Duration(slot%64)*60*time.Microsecond
}

// pick returns the best target for a slot, or nil, and whether a replica was left out for being throttled.
func (t *Table[Q]) pick(slot index.Slot, tried []*Target[Q], within reach) (best *Target[Q], full bool) {
	replicas := t.Replicas(slot)
	if len(replicas) == 0 {
		return nil, false
	}
	var suspect *Target[Q]
	first := lookup.Preferred(slot, len(replicas))
	for i := range replicas {
		switch r := replicas[(first+i)%len(replicas)]; {
		case slices.Contains(tried, r):
		case !r.sound():
			r.probe()
			if suspect == nil || !suspect.hopeful() && r.hopeful() || suspect.down.Load() && !r.down.Load() {
				suspect = r
			}
		case r.throttle.full(r.Load()):
			full = true
		// Leaving the preferred replica costs cache, so it takes a clear difference, such as a hot key makes.
		case best == nil || best.Load() > 2*r.Load()+MaxBatch/4 && !r.farSlowerThan(best):
			best = r
		case best.Delay() > r.Delay()+tolerance(slot):
			if best.Load() == 0 {
				best.probe() // or it would never be seen to recover
			}
			best = r
		}
	}
	if best != nil && suspect != nil && len(tried) == 0 && suspect.hopeful() && best.farSlowerThan(suspect) {
		return suspect, full
	}
	if best != nil || full {
		return best, full
	}
	return t.fallback(slot, tried, within, suspect), false
}

// fallback chooses among the rest once no sound replica is left. suspect is the best untried replica, or nil.
func (t *Table[Q]) fallback(slot index.Slot, tried []*Target[Q], within reach, suspect *Target[Q]) *Target[Q] {
	replicas := t.Replicas(slot)
	switch {
	case t.Balanced && suspect == nil:
		again := replicas[(lookup.Preferred(slot, len(replicas))+len(tried))%len(replicas)]
		if again.stalled() {
			return nil
		}
		return again
	case within == soundReplica:
		return nil
	case within >= anyReplica && suspect != nil && suspect.hopeful():
		return suspect // a neighbour would wait for the same replicas
	}
	if n := outsider(t.neighbours(slot), replicas, tried); n != nil {
		return n
	}
	switch {
	case within == soundNode:
		return nil
	case suspect != nil || within == anyReplica:
		return suspect
	}
	return outsider(t.Forwarders, replicas, tried)
}

// outsider returns a sound one of nodes that is not a replica, unless one such has been tried. It may know a newer map.
func outsider[Q comparable](nodes, replicas, tried []*Target[Q]) *Target[Q] {
	if len(nodes) == 0 || slices.ContainsFunc(tried, func(t *Target[Q]) bool { return !slices.Contains(replicas, t) }) {
		return nil
	}
	first := rand.IntN(len(nodes))
	for i := range nodes {
		switch n := nodes[(first+i)%len(nodes)]; {
		case slices.Contains(replicas, n):
		case n.sound():
			return n
		default:
			n.probe() // it may be no slot's replica, and then nothing else would see it recover
		}
	}
	return nil
}
