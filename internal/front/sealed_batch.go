package front

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/node/serve"
)

// A sealedBatch holds a front's opened lookups back while other sealed requests wait to be opened. Each of those takes a
// turn of its own, on any worker. The lookups then start together, so that they share their messages to the nodes.
type sealedBatch struct {
	mu       sync.Mutex
	unopened int
	// opened has nil for a request that held no lookup.
	opened [serve.Stride]*exchange
	count  int
}

// expect notes a request, for which join must follow.
func (b *sealedBatch) expect() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unopened++
}

// join takes a request's lookup, or nil. It starts all that wait if that was the last request, or there are enough.
func (b *sealedBatch) join(p *admission.Pass, x *exchange) {
	var due [serve.Stride]*exchange
	b.mu.Lock()
	b.opened[b.count] = x
	if b.count, b.unopened = b.count+1, b.unopened-1; b.unopened == 0 || b.count == len(due) {
		due, b.opened, b.count = b.opened, due, 0
		p.Now = time.Now()
	}
	b.mu.Unlock()
	for _, x := range due {
		if x != nil {
			x.prepare().Task.Run(p) // which costs little beside the opening
		}
	}
}
