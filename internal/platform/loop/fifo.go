package loop

import (
	"context"
	"sync"
)

// A fifo runs functions in order. Those who push to it bound its length.
type fifo struct {
	mu      sync.Mutex
	waiting []func()
	// busy is set while some goroutine has the turn to run functions, or serve is about to get it from wake.
	busy bool
	wake chan struct{}

	// batch holds the functions that have been taken and not yet begun, and spare their room. Both go with the turn.
	batch, spare []func()
}

// newFifo keeps the first turn for serve.
func newFifo() *fifo {
	q := &fifo{busy: true, wake: make(chan struct{}, 1)}
	q.wake <- struct{}{}
	return q
}

func (q *fifo) push(f func()) {
	q.mu.Lock()
	q.waiting = append(q.waiting, f)
	idle := !q.busy
	q.busy = true
	q.mu.Unlock()
	if idle {
		q.wake <- struct{}{}
	}
}

// claim takes the turn if nothing is running or waiting.
func (q *fifo) claim() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	idle := !q.busy
	q.busy = true
	return idle
}

// release ends a turn. If functions are waiting, serve gets the next.
func (q *fifo) release() {
	q.mu.Lock()
	more := len(q.waiting) > 0
	q.busy = more
	q.mu.Unlock()
	if more {
		q.wake <- struct{}{}
	}
}

// lastJob tells the function that is running whether none waits behind it.
func (q *fifo) lastJob() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.batch)+len(q.waiting) == 0
}

// runBatch runs the functions that are waiting now. It needs the turn.
func (q *fifo) runBatch(ctx context.Context) {
	q.mu.Lock()
	q.spare, q.waiting = q.waiting, q.spare[:0]
	q.mu.Unlock()
	for q.batch = q.spare; len(q.batch) > 0 && ctx.Err() == nil; {
		f := q.batch[0]
		q.batch[0], q.batch = nil, q.batch[1:]
		f()
	}
}

func (q *fifo) serve(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-q.wake:
			q.runBatch(ctx)
			q.release()
		}
	}
}
