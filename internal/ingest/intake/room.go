package intake

import (
	"context"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"
)

// A room shares out bytes by fair queueing, so an announce waits for about its own size from each other flow.
type room struct {
	mu   sync.Mutex
	free int
	// claimed has the bytes that each flow holds or waits for.
	claimed map[flow]int
	// clock counts the bytes that a flow would have got by now, had it always been waiting.
	clock float64
	// waiting is sorted by turn.
	waiting []*claim
}

// A flow is a publisher's announces of about one size. Anyone can announce in its name, and larger ones must not hold up its own.
type flow struct {
	publisher peer.ID
	sizeBits  int
}

type claim struct {
	flow    flow
	size    int
	turn    float64
	granted chan struct{}
}

func newRoom(size int) *room { return &room{free: size, claimed: map[flow]int{}} }

// take waits for some bytes, which are no more than the whole room.
func (r *room) take(ctx context.Context, publisher peer.ID, size int) (release func(), _ error) {
	c := &claim{flow: flow{publisher, bits.Len(uint(size))}, size: size, granted: make(chan struct{})}
	r.mu.Lock()
	r.claimed[c.flow] += size
	c.turn = r.clock + float64(r.claimed[c.flow])
	r.waiting = slices.Insert(r.waiting, sort.Search(len(r.waiting), func(i int) bool { return r.waiting[i].turn > c.turn }), c)
	r.grant()
	r.mu.Unlock()
	select {
	case <-c.granted:
		return func() { r.end(c) }, nil
	case <-ctx.Done():
		r.end(c)
		return nil, context.Cause(ctx)
	}
}

// end withdraws a claim, or frees its bytes if it was granted.
func (r *room) end(c *claim) {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-c.granted:
		r.free += c.size
	default:
		i := slices.Index(r.waiting, c)
		r.waiting = slices.Delete(r.waiting, i, i+1)
	}
	if r.claimed[c.flow] -= c.size; r.claimed[c.flow] == 0 {
		delete(r.claimed, c.flow)
	}
	r.grant()
}

// grant needs r.mu.
func (r *room) grant() {
	for len(r.waiting) > 0 && r.waiting[0].size <= r.free {
		c := r.waiting[0]
		r.waiting = slices.Delete(r.waiting, 0, 1)
		r.free -= c.size
		r.clock += float64(c.size) / float64(len(r.claimed))
		close(c.granted)
	}
}
