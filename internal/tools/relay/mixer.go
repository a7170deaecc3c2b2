package relay

import (
	"math/rand/v2"
	"sync"
	"time"
)

// mixEvery is how long requests are gathered. The index learns of each only in which of those periods it came.
const mixEvery = 4 * time.Millisecond

// A mixer gathers all readers' requests, and passes them on in random order.
type mixer struct {
	// send may block, and has a goroutine of its own for each batch.
	send func([]*request)

	mu      sync.Mutex
	waiting []*request
}

func (m *mixer) add(q *request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waiting = append(m.waiting, q); len(m.waiting) == 1 {
		// Periods end by the clock. If they began with a request, a lone one would show its time exactly.
		time.AfterFunc(mixEvery-time.Duration(time.Now().UnixNano())%mixEvery, m.flush)
	}
}

func (m *mixer) flush() {
	m.mu.Lock()
	batch := m.waiting
	m.waiting = make([]*request, 0, len(batch))
	m.mu.Unlock()
	// The package's own generator is ChaCha8 under a key from the system, so earlier orders say nothing of this one.
	rand.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	m.send(batch)
}
