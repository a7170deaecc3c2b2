package front

import (
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// baselineTicks is a baseline's age, in ticks of upkeepEvery. A gateway's copy is about a second old.
	baselineTicks = 25
	// longestTicks is that for gateways behind a relay, whose lookups fail if their copy is older. It is 10 s.
	longestTicks = 103
	// While those gateways ask, so does the front with a version that is spareTicks older than theirs. A lookup that waits so long still finds it no newer.
	spareTicks = 2
)

// A baseline is what a front tells nodes that it holds: its records as they were a little while ago.
//
// A record that a node names has not changed from then to the answer, so it is the same in every version between.
// The front's own version is one of those, and so is nearly every gateway's. Such a gateway gets the node's bucket unread.
type baseline struct {
	old atomic.Pointer[lookup.Held]
	// longest is nil until it is as old as old should be.
	longest atomic.Pointer[lookup.Held]
	// relayed is set by each lookup that uses longest, until the next tick.
	relayed atomic.Bool
	// startedAt is when it last began afresh, in Unix nanoseconds.
	startedAt atomic.Int64
	recent    []*lookup.Held // only for advance
}

// advance takes the front's present version once a tick. One from before it had caught up would have nodes send whole records for seconds more.
func (b *baseline) advance(present lookup.Held, catchingUp bool) {
	if catchingUp || len(b.recent) == 0 || b.recent[0].Mark.Cluster != present.Mark.Cluster && present.Mark.Cluster != 0 {
		b.recent = nil
		b.startedAt.Store(time.Now().UnixNano())
	}
	b.recent = append(b.recent[max(len(b.recent)-longestTicks-spareTicks, 0):], &present)
	if older := len(b.recent) - 1 - baselineTicks; older >= 0 {
		if b.relayed.Swap(false) {
			older = 0
		}
		b.old.Store(b.recent[older])
		b.longest.Store(b.recent[max(len(b.recent)-1-longestTicks, 0)])
	} else {
		b.old.Store(b.recent[0])
		b.longest.Store(nil)
	}
}

// noteRelayed makes the baseline old enough that gateways behind a relay get the nodes' buckets unread, too.
func (b *baseline) noteRelayed() {
	if !b.relayed.Load() {
		b.relayed.Store(true)
	}
}

// of returns what to ask with while own is pinned: the baseline, if own follows from it.
func (b *baseline) of(own *replica.Records) lookup.Held {
	present := own.Held()
	if old := b.old.Load(); old != nil && present.Includes(old) && own.Knows(old.Mark) {
		return *old
	}
	return present
}

// serves reports whether a bucket that was asked for under p is right as it is for a reader that has held.
func (p *pin) serves(held *lookup.Held) bool {
	return p.asked == lookup.Held{} || held.Includes(&p.asked) && p.records.Knows(held.Mark)
}
