package route

import (
	"errors"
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
	// Forwarders, unless it is empty, says that every target takes lookups of any group. These are asked when the next group is no help.
	Forwarders []*Target[Q]
	// Fresh, if set, takes any lookup by a connection that is not kept. It is asked when all
	// other targets are silent, as they are once a middlebox has forgotten their connections.
	Fresh *Target[Q]

	// inZone, unless it is nil, counts the targets at the start of each group that are in the asker's zone.
	inZone []int
}

// PreferZone keeps lookups to the targets in the asker's own zone, while those are well. Each then caches all of its group's slots.
func (t *Table[Q]) PreferZone(inZone func(*Target[Q]) bool) {
	t.inZone = make([]int, len(t.Groups))
	for i, group := range t.Groups {
		outside := slices.DeleteFunc(slices.Clone(group), inZone)
		inside := slices.DeleteFunc(slices.Clone(group), func(t *Target[Q]) bool { return !inZone(t) })
		t.Groups[i], t.inZone[i] = append(inside, outside...), len(inside)
	}
}

func (t *Table[Q]) group(slot index.Slot) int {
	return t.Shards[sort.Search(len(t.Shards), func(i int) bool { return t.Shards[i].Last >= slot })].Group
}

// Replicas returns the targets of a slot's own group.
func (t *Table[Q]) Replicas(slot index.Slot) []*Target[Q] { return t.Groups[t.group(slot)] }

// Joining returns the targets of the groups that own no shard. Most such groups are copying their first.
func (t *Table[Q]) Joining() []*Target[Q] {
	groups := slices.Clone(t.Groups)
	for _, s := range t.Shards {
		groups[s.Group] = nil
	}
	return slices.Concat(groups...)
}

// clearlyBetter reports whether a slot's lookups should leave a target for another, which costs cache. The margin
// depends on the slot, so that a slow machine loses load by degrees, and all askers move the same slots.
func clearlyBetter(other, preferred time.Duration, slot index.Slot) bool {
	return preferred > 2*other+time.Millisecond+time.Duration(slot%64)*60*time.Microsecond
}

// choose returns the target for c's next try, or nil. It needs mu.
func (r *Router[Q]) choose(c *Call[Q], now time.Duration) (best *Target[Q]) {
	fresh, tries := r.table.Fresh, maxTries
	if fresh != nil && c.tryAt(fresh) != nil {
		fresh, tries = nil, maxTries+1
	}
	if int(c.tried) < tries {
		best = r.chooseKept(c, now)
	}
	if fresh != nil && c.tried <= maxTries && now-r.heardAt > lostAfter && (c.open > 0 && c.tries[0].target.lost(now) || best != nil && best.lost(now)) {
		return fresh
	}
	return best
}

func (r *Router[Q]) chooseKept(c *Call[Q], now time.Duration) (best *Target[Q]) {
	group := r.table.group(c.Slot)
	replicas := r.table.Groups[group]
	var expected time.Duration
	shed := c.err != nil && errors.Is(c.err, ErrOverloaded)
	var penalty time.Duration
	consider := func(t *Target[Q]) {
		// What one replica has shed goes only to another that is shedding nothing. So retries never add to an overload.
		if c.tryAt(t) != nil || shed && now-t.shedAt < lostAfter {
			return
		}
		if own := t.expected(now) + penalty; best == nil || clearlyBetter(own, expected, c.Slot) {
			best, expected = t, own
		}
	}
	if c.Own != nil {
		consider(c.Own)
	}
	if len(replicas) == 0 {
		return best
	}
	near, nearest := len(replicas), leastDistance(replicas)
	if r.table.inZone != nil {
		near = r.table.inZone[group]
	}
	shift, away := r.hot.of(c.Query, now)
	for _, some := range [...][]*Target[Q]{replicas[:near], replicas[near:]} {
		if len(some) > 0 {
			// The slots of a replica that is left go to the others in equal parts.
			first, step := lookup.Preferred(c.Slot, len(some), len(r.table.Groups))+shift, 1+int(c.Slot%2)*(len(some)-2)
			for i := range some {
				if t := some[(first+i*step)%len(some)]; !t.wellBeyond(nearest, now) {
					consider(t)
					penalty = max(penalty, away)
				}
			}
		}
		if r.table.inZone != nil {
			penalty = max(penalty, otherZoneDelay)
		}
	}
	for _, t := range replicas { // No gain in cache is worth a trip to another region, so no slot prefers one.
		if t.wellBeyond(nearest, now) {
			consider(t)
		}
	}
	inReach := func(t *Target[Q]) bool { return !t.lost(now) && now >= t.shunnedUntil }
	// A target that says it is behind may be a front that is cut off, which speaks only for itself.
	sound := func(t try[Q]) bool { return now >= t.target.shunnedUntil }
	if c.refused && (shed || len(r.table.Forwarders) == 0 || slices.ContainsFunc(c.tries[:c.tried], sound)) ||
		(best != nil || c.open > 0) && slices.ContainsFunc(replicas, inReach) {
		return best
	}
	next := r.table.Groups[(group+1)%len(r.table.Groups)]
	// Neighbours often fail together, and fronts are in several groups. If the next has had a failure too, the last try is a forwarder's.
	if c.tried >= maxTries-1 && slices.ContainsFunc(next, func(t *Target[Q]) bool { return t.failedLast() || c.tryAt(t) != nil }) {
		kept := best
		best = nil
		for _, t := range r.table.Forwarders {
			if !t.failedLast() && !t.lost(now) {
				consider(t)
			}
		}
		if best != nil {
			return best
		}
		best = kept
	}
	// This asker may be cut off from the group, or have an old table. If any target were asked
	// to forward, a cluster in which many are slow would connect each to every other.
	if len(r.table.Forwarders) > 0 {
		for _, t := range slices.Concat(next, r.table.Forwarders) {
			consider(t)
		}
	}
	if best == nil && c.open == 0 && !c.refused {
		return replicas[lookup.Preferred(c.Slot, len(replicas), len(r.table.Groups))] // by a new connection, which a load balancer may give to another server
	}
	return best
}
