package fetch

import (
	"container/heap"
	"context"
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/ingest/delay"
)

// A pool shares places among clients. One gets no more once it holds as many as are free, so some are left for the next.
// Of those that wait, the one that holds fewest goes first.
type pool struct {
	mu      sync.Mutex
	free    int
	holders map[*Client]*holder
	waiting byHeld
	claims  uint64
}

// A holder is a client that has places, or waits for some.
type holder struct {
	held   int
	claims []*claim // oldest first
	// index is that in pool.waiting, or -1.
	index int
}

type claim struct {
	number  uint64
	granted chan struct{}
}

// take waits for a place, which release gives back.
func (p *pool) take(ctx context.Context, by *Client) (release func(), err error) {
	mine := &claim{granted: make(chan struct{})}
	p.change(by, func(h *holder) {
		p.claims++
		mine.number, h.claims = p.claims, append(h.claims, mine)
	})
	release = sync.OnceFunc(func() {
		p.change(by, func(h *holder) {
			if i := slices.Index(h.claims, mine); i >= 0 {
				h.claims = slices.Delete(h.claims, i, i+1)
			} else {
				p.free, h.held = p.free+1, h.held-1
			}
		})
	})
	select {
	case <-mine.granted:
		return release, nil
	default:
	}
	defer delay.OnIndex(ctx)()
	select {
	case <-mine.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, failure(errNoRoom, ctx.Err())
	}
}

// change runs f on a client's holder, and then grants what can be.
func (p *pool) change(by *Client, f func(*holder)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holders == nil {
		p.holders = map[*Client]*holder{}
	}
	h := p.holders[by]
	if h == nil {
		h = &holder{index: -1}
		p.holders[by] = h
	}
	f(h)
	if p.requeue(h); h.held == 0 && len(h.claims) == 0 {
		delete(p.holders, by)
	}
	for len(p.waiting) > 0 && p.waiting[0].held < p.free {
		next := p.waiting[0]
		close(next.claims[0].granted)
		p.free, next.held, next.claims = p.free-1, next.held+1, slices.Delete(next.claims, 0, 1)
		p.requeue(next)
	}
}

// requeue is for a holder that has changed. It needs p.mu.
func (p *pool) requeue(h *holder) {
	if h.index >= 0 {
		heap.Remove(&p.waiting, h.index)
	}
	if len(h.claims) > 0 {
		heap.Push(&p.waiting, h)
	}
}

// byHeld is a heap with the holder on top that goes next. Thousands may wait.
type byHeld []*holder

func (q byHeld) Len() int { return len(q) }

func (q byHeld) Less(i, j int) bool {
	return q[i].held < q[j].held || q[i].held == q[j].held && q[i].claims[0].number < q[j].claims[0].number
}

func (q byHeld) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *byHeld) Push(x any) {
	h := x.(*holder)
	h.index, *q = len(*q), append(*q, h)
}

func (q *byHeld) Pop() any {
	last := len(*q) - 1
	h := (*q)[last]
	h.index, (*q)[last], *q = -1, nil, (*q)[:last]
	return h
}
