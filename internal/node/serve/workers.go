package serve

import (
	"sync"
	"sync/atomic"
)

const maxIdle = 64

// workers runs tasks on goroutines, and keeps a few between tasks: a new one spends as long on growing its stack as on two lookups.
type workers struct {
	// handoff reaches a goroutine that has no task, of which there are idle.
	handoff chan func()
	idle    atomic.Int64

	mu      sync.Mutex
	closed  bool
	running sync.WaitGroup
}

// spawn runs task at once on another goroutine, or returns false after close.
func (w *workers) spawn(task func()) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return false
	}
	select {
	case w.handoff <- task:
	default:
		w.running.Go(func() { w.work(task) })
	}
	return true
}

// run runs task on the caller's goroutine, and has close wait for it. After close it does nothing.
func (w *workers) run(task func()) {
	w.mu.Lock()
	if w.closed {
		w.mu.Unlock()
		return
	}
	w.running.Add(1)
	w.mu.Unlock()
	defer w.running.Done()
	task()
}

func (w *workers) work(task func()) {
	for task != nil {
		task()
		task = nil
		if w.idle.Add(1) <= maxIdle {
			task = <-w.handoff
		}
		w.idle.Add(-1)
	}
}

// close waits for the tasks under way.
func (w *workers) close() {
	w.mu.Lock()
	if !w.closed {
		close(w.handoff)
	}
	w.closed = true
	w.mu.Unlock()
	w.running.Wait()
}
