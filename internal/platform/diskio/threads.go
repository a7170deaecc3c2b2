package diskio

import "sync"

// maxThreads bounds the calls that wait for the disk at once. Each holds a thread of the kernel.
const maxThreads = 32

// threads runs calls that may wait for the disk, in order, on a bounded number of goroutines. The zero value is ready.
type threads struct {
	mu      sync.Mutex
	waiting []func()
	running int
	all     sync.WaitGroup
}

// Go runs call soon, and does not wait.
func (t *threads) Go(call func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = append(t.waiting, call)
	if t.running < maxThreads {
		t.running++
		t.all.Go(t.run)
	}
}

func (t *threads) run() {
	for call := t.next(); call != nil; call = t.next() {
		call()
	}
}

func (t *threads) next() (call func()) {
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
func (t *threads) Wait() { t.all.Wait() }
