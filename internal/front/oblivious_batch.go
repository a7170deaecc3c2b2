package front

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/route"
)

// holdFor is the longest that an opened lookup waits while others are being opened. It is the relay's own period.
const holdFor = 4 * time.Millisecond

// An encapsulatedBatch holds a front's opened lookups back while other encapsulated requests wait to be opened. Each of those takes a
// turn of its own, on any worker. The lookups then start together, so that they share their messages to the nodes.
//
// They leave for all nodes at the same moment. If each node had a beat of its own, as for the lookups of
// apps, the time of a response would tell the relay which node it came from.
type encapsulatedBatch struct {
	mu       sync.Mutex
	unopened int
	// The first of opened has waited since began.
	opened []*exchange
	began  time.Time
}

// expect notes a request, for which join must follow.
func (b *encapsulatedBatch) expect() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unopened++
}

// join takes a request's lookup, or nil, and returns those that are now to be started.
func (b *encapsulatedBatch) join(x *exchange, now time.Time) (due []*exchange) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.opened) == 0 {
		b.began = now
	}
	if x != nil {
		b.opened = append(b.opened, x)
	}
	if b.unopened--; b.unopened == 0 || len(b.opened) == route.MaxBatch || now.Sub(b.began) >= holdFor {
		due, b.opened = b.opened, nil
	}
	return due
}

// joinOpened ends an encapsulated request's turn. Its lookup may be nil.
func (s *Server) joinOpened(p *admission.Pass, x *exchange) {
	due := s.opened.join(x, p.Now)
	if len(due) > 0 {
		p.Now = time.Now()
	}
	for _, x := range due {
		x.prepare().Task.Run(p) // which costs little beside the opening
	}
}
