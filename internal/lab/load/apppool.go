package load

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/lab/check"
)

// spareWorkers bounds the goroutines that wait for a lookup.
const spareWorkers = 256

// An appPool pairs lookups with idle apps, both in order. Only a lookup under way has a goroutine: with one for each
// app, every garbage collection would scan 10,000 stacks, and hold up each app's next lookup to help with it.
type appPool struct {
	running sync.WaitGroup
	jobs    chan appJob
	spare   atomic.Int32

	mu sync.Mutex
	// One of idle and waiting is empty.
	idle    []*app
	waiting []appLookup
	closed  bool
}

type appJob struct {
	app    *app
	lookup appLookup
}

// start gives a lookup to the app that has been idle longest, or else to the next that is.
func (pool *appPool) start(l appLookup) {
	pool.mu.Lock()
	if len(pool.idle) == 0 {
		pool.waiting = append(pool.waiting, l)
		pool.mu.Unlock()
		return
	}
	job := appJob{pool.idle[0], l}
	pool.idle = pool.idle[1:]
	pool.mu.Unlock()
	select {
	case pool.jobs <- job:
	default:
		pool.running.Go(func() { pool.work(job) })
	}
}

func (pool *appPool) work(job appJob) {
	for more := true; more; {
		job.app.serve(job.lookup)
		pool.join(job.app)
		more = pool.spare.Add(1) <= spareWorkers
		if more {
			job, more = <-pool.jobs
		}
		pool.spare.Add(-1)
	}
}

// join connects an app if need be, has it make the lookups that wait, and leaves it idle.
func (pool *appPool) join(p *app) {
	for p.stayConnected() {
		pool.mu.Lock()
		if pool.closed {
			pool.mu.Unlock()
			break
		}
		if len(pool.waiting) == 0 {
			pool.idle = append(pool.idle, p)
			pool.mu.Unlock()
			return
		}
		l := pool.waiting[0]
		pool.waiting = pool.waiting[1:]
		pool.mu.Unlock()
		p.serve(l)
	}
	p.disconnect()
}

// close waits for the lookups under way, and fails the rest. No lookup may start once it is called.
func (pool *appPool) close() {
	pool.mu.Lock()
	pool.closed = true
	pool.mu.Unlock()
	close(pool.jobs)
	pool.running.Wait()
	for _, p := range pool.idle {
		p.disconnect()
	}
	for _, l := range pool.waiting {
		l.done(check.Answer{}, net.ErrClosed)
	}
}
