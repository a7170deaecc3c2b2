package front

import (
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// baselineTicks is a baseline's age, in ticks of upkeepEvery. A gateway's copy is about a second old.
const baselineTicks = 25

// A baseline is what a front tells nodes that it holds: its records as they were a little while ago.
//
// A record that a node names has not changed from then to the answer, so it is the same in every version between.
// The front's own version is one of those, and so is nearly every gateway's. Such a gateway gets the node's bucket unread.
type baseline struct {
	old    atomic.Pointer[lookup.Held]
	recent []*lookup.Held // only for advance
}

// advance takes the front's present version once a tick. One from before it had caught up would have nodes send whole records for seconds more.
func (b *baseline) advance(present lookup.Held, catchingUp bool) {
	if catchingUp {
		b.recent = nil
	}
	b.recent = append(b.recent[max(len(b.recent)-baselineTicks, 0):], &present)
	b.old.Store(b.recent[0])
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
