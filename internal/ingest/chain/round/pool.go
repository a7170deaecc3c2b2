package round

import (
	"context"
	"sync"
)

// poolSize is how many goroutines a Pool keeps.
const poolSize = 256

// A Pool is Goroutines that reuses some. A fetch needs a deep stack, and growing a new one for each took a twentieth of a worker's time.
type Pool struct {
	Goroutines
	tasks chan func()
}

// NewPool returns a Pool, which keeps goroutines only while it runs.
func NewPool() *Pool { return &Pool{tasks: make(chan func())} }

// Run returns once ctx has ended, and the tasks that its goroutines have begun.
func (p *Pool) Run(ctx context.Context) {
	var all sync.WaitGroup
	for range poolSize {
		all.Go(func() {
			for {
				select {
				case task := <-p.tasks:
					task()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	all.Wait()
}

// Start implements Runtime. If no goroutine is free, the task gets a new one.
func (p *Pool) Start(task func()) (wait func()) {
	var done sync.WaitGroup
	done.Add(1)
	run := func() { defer done.Done(); task() }
	select {
	case p.tasks <- run:
	default:
		go run()
	}
	return done.Wait
}
