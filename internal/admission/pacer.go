package admission

import (
	"runtime"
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
	// rounds runs while waiting is not empty.
	waiting Queue[chan struct{}]
}

// Enter returns nil if some work may begin now, and otherwise a channel that is closed when it may.
func (p *Pacer) Enter(r Rank, work Cost, now time.Time) <-chan struct{} {
	if r.heavy == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting.Empty() {
		if p.begun < roundWork {
			p.begun += work
			return nil
		}
		go p.rounds()
	}
	ready := make(chan struct{})
	p.waiting.Push(r, work, now, ready)
	return ready
}

func (p *Pacer) rounds() {
	for more := true; more; {
		p.Yield()
		most := roundWork * Cost(runtime.GOMAXPROCS(0))
		p.mu.Lock()
		for p.begun = 0; p.begun < most && !p.waiting.Empty(); {
			ready, work := p.waiting.Pop()
			close(ready)
			p.begun += work
		}
		more = !p.waiting.Empty()
		p.mu.Unlock()
	}
}
