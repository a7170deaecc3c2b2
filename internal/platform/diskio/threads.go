// Package diskio reads files for callers that must not wait for the disk.
package diskio

import "sync"

// maxThreads bounds the calls that wait for the disk at once. Each holds a thread of the kernel.
const maxThreads = 32

// Threads runs calls that may wait for the disk, in order, on a bounded number of goroutines. The zero value is ready.
type Threads struct {
	mu      sync.Mutex
	waiting []func()
	running int
	all     sync.WaitGroup
}

// Go runs call soon, and does not wait.
func (t *Threads) Go(call func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = append(t.waiting, call)
	if t.running < maxThreads {
		t.running++
		t.all.Go(t.run)
	}
}

func (t *Threads) run() {
	for call := t.next(); call != nil; call = t.next() {
		call()
	}
}

func (t *Threads) next() (call func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.running--
		return nil
	}
	call, t.waiting[0] = t.waiting[0], nil
	t.waiting = t.waiting[1:]
	return call
}

// Wait returns once every call has.
func (t *Threads) Wait() { t.all.Wait() }
