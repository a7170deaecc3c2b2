package fetch

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
)

// maxQueuedAnnounces is about ten times the publishers of the public network.
const maxQueuedAnnounces = 4096

// An announceQueue keeps only the newest announce of each publisher and set of addresses. So a busy publisher takes one place, and keeps no other out.
type announceQueue struct {
	order chan [sha256.Size]byte

	mu     sync.Mutex
	newest map[[sha256.Size]byte]Announce
}

func newAnnounceQueue() *announceQueue {
	return &announceQueue{order: make(chan [sha256.Size]byte, maxQueuedAnnounces), newest: map[[sha256.Size]byte]Announce{}}
}

// add never waits, and reports whether there was room.
func (q *announceQueue) add(a Announce) bool {
	key := sha256.Sum256(fmt.Append(nil, a.Publisher, a.Addrs))
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, queued := q.newest[key]; !queued {
		select {
		case q.order <- key:
		default:
			return false
		}
	}
	q.newest[key] = a
	return true
}

// run delivers announces one at a time, until ctx ends.
func (q *announceQueue) run(ctx context.Context, deliver func(Announce)) {
	for {
		select {
		case <-ctx.Done():
			return
		case key := <-q.order:
			q.mu.Lock()
			a := q.newest[key]
			delete(q.newest, key)
			q.mu.Unlock()
			deliver(a)
		}
	}
}
