package replica

import (
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// workerWordLasts is how long the leader's word that a worker is up is believed, and how often it is asked for.
	workerWordLasts = 100 * time.Millisecond
	// workerWait outlasts an election, and the workers' finding the new leader.
	workerWait = 2500 * time.Millisecond
)

// workerWatch finds out whether an ingest URL could describe a provider now. That takes a worker, and a leader with a majority.
type workerWatch struct {
	upUntil atomic.Int64
	waiting []workerWaiter
	request replication.ReadIndexRequest
	// askedAt is when request was first sent, and repeating is set while askForWorker is due.
	askedAt   time.Duration
	repeating bool
}

type workerWaiter struct {
	done     func(up bool)
	deadline time.Duration
}

// WorkerUp reports whether the catalog has just said that a worker is up. Any goroutine may call it.
func (r *Replica) WorkerUp() bool { return r.env.Now() < time.Duration(r.workers.upUntil.Load()) }

// AwaitWorker asks the catalog until it says that a worker is up, or gives up. Any goroutine may call it. done runs on the loop.
func (r *Replica) AwaitWorker(done func(up bool)) {
	r.env.Post(func() {
		w, now := &r.workers, r.env.Now()
		if w.waiting = append(w.waiting, workerWaiter{done, now + workerWait}); len(w.waiting) == 1 {
			w.request, w.askedAt = replication.ReadIndexRequest{ID: r.env.Rand().Uint64()}, now
			r.sendToLeader(w.request)
			r.repeatForWorker()
		}
	})
}

func (r *Replica) repeatForWorker() {
	w := &r.workers
	if w.repeating {
		return
	}
	w.repeating = true
	r.env.After(workerWordLasts, func() {
		for w.repeating = false; len(w.waiting) > 0 && w.waiting[0].deadline <= r.env.Now(); w.waiting = w.waiting[1:] {
			w.waiting[0].done(false)
		}
		if len(w.waiting) > 0 {
			r.sendToLeader(w.request)
			r.repeatForWorker()
		}
	})
}

func (r *Replica) noteWorkers(m replication.ReadIndexReply) {
	w := &r.workers
	if m.ID != w.request.ID || m.Cluster != r.cluster || !m.WorkerUp {
		return
	}
	w.upUntil.Store(int64(w.askedAt + workerWordLasts))
	for _, waiter := range w.waiting {
		waiter.done(true)
	}
	w.waiting = nil
}
