package fetch

import (
	"context"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// maxQueuedAnnounces is about ten times the publishers of the public network.
const maxQueuedAnnounces = 4096

// An announceQueue keeps only the newest announce of each publisher and set of addresses. So a busy publisher takes one place, and keeps no other out.
type announceQueue struct {
	// order has a publisher once for each of its announces.
	order chan peer.ID

	mu     sync.Mutex
	newest map[peer.ID][]Announce // oldest first
}

func newAnnounceQueue() *announceQueue {
	return &announceQueue{order: make(chan peer.ID, maxQueuedAnnounces), newest: map[peer.ID][]Announce{}}
}

// add never waits, and reports whether there was room.
func (q *announceQueue) add(a Announce) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	queued := q.newest[a.Publisher]
	kept := slices.DeleteFunc(queued, func(old Announce) bool { return slices.EqualFunc(old.Addrs, a.Addrs, multiaddr.Multiaddr.Equal) })
	if len(kept) == len(queued) {
		select {
		case q.order <- a.Publisher:
		default:
			return false
		}
	}
	q.newest[a.Publisher] = append(kept, a)
	return true
}

// run delivers announces one at a time, until ctx ends.
func (q *announceQueue) run(ctx context.Context, deliver func(Announce)) {
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-q.order:
			q.mu.Lock()
			a := q.newest[id][0]
			if q.newest[id] = q.newest[id][1:]; len(q.newest[id]) == 0 {
				delete(q.newest, id)
			}
			q.mu.Unlock()
			deliver(a)
		}
	}
}
