package admission

import (
	"cmp"
	"container/heap"
	"runtime"
	"slices"
	"sync"
	"time"
)

// roundWork is how much work a Pacer lets begin on each core between two looks at the network.
const roundWork Cost = 1000

// A Pacer keeps heavy readers' requests out of Go's run queue, which is first come, first served. Otherwise one
// reader with 300 requests under way would put all 300 before each of another's, even if all 300 were refused.
// It refuses nothing and leaves no core idle. It only decides what goes first.
type Pacer struct {
	// Yield returns once the requests that have arrived have had their turn.
	Yield func()

	mu sync.Mutex
	// begun is the work that has been let go in this round.
	begun Cost
	// queues has one for each address that waits, which few can, since each has had much work. rounds runs while there is any.
	queues []*queue
	// fair is what the queue that was served last had been served before. A new queue starts there.
	fair Cost
}

type queue struct {
	address *Account
	served  Cost
	waiting waiters
}

type waiter struct {
	work  Cost
	place time.Time
	ready chan struct{}
}

// Enter returns nil if some work may begin now, and otherwise a channel that is closed when it may.
// Addresses get equal amounts of work. Within one, a request moves forward by its reader's limit.
func (p *Pacer) Enter(r Rank, work Cost, now time.Time) <-chan struct{} {
	if r.heavy == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queues) == 0 {
		if p.begun < roundWork {
			p.begun += work
			return nil
		}
		go p.rounds()
	}
	at := slices.IndexFunc(p.queues, func(q *queue) bool { return q.address == r.heavy })
	if at < 0 {
		at, p.queues = len(p.queues), append(p.queues, &queue{address: r.heavy, served: p.fair})
	}
	w := waiter{work, now.Add(-r.Limit), make(chan struct{})}
	heap.Push(&p.queues[at].waiting, w)
	return w.ready
}

func (p *Pacer) rounds() {
	for more := true; more; {
		p.Yield()
		most := roundWork * Cost(runtime.GOMAXPROCS(0))
		p.mu.Lock()
		for p.begun = 0; p.begun < most && len(p.queues) > 0; {
			p.beginNext()
		}
		more = len(p.queues) > 0
		p.mu.Unlock()
	}
}

// beginNext needs mu.
func (p *Pacer) beginNext() {
	q := slices.MinFunc(p.queues, func(a, b *queue) int { return cmp.Compare(a.served, b.served) })
	w := heap.Pop(&q.waiting).(waiter)
	close(w.ready)
	p.fair = q.served
	p.begun += w.work
	q.served += w.work
	if len(q.waiting) == 0 {
		p.queues = slices.DeleteFunc(p.queues, func(other *queue) bool { return other == q })
	}
}

// waiters implements heap.Interface.
type waiters []waiter

func (h waiters) Len() int           { return len(h) }
func (h waiters) Less(i, j int) bool { return h[i].place.Before(h[j].place) }
func (h waiters) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *waiters) Push(w any)        { *h = append(*h, w.(waiter)) }

func (h *waiters) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = waiter{}, (*h)[:last]
	return w
}
