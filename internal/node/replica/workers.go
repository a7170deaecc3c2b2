package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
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
	// relayed is set if it waits for another server. That is never passed on, or the asking would not end.
	relayed bool
}

// WorkerUp reports whether the catalog has just said that a worker is up. Any goroutine may call it.
func (r *Replica) WorkerUp() bool { return r.env.Now() < time.Duration(r.workers.upUntil.Load()) }

// AwaitWorker asks until the catalog says that a worker is up, itself or through a node, or gives up. Any goroutine may call it. done runs on the loop.
func (r *Replica) AwaitWorker(done func(up bool)) {
	r.env.Post(func() { r.awaitWorker(done, false) })
}

func (r *Replica) awaitWorker(done func(up bool), relayed bool) {
	w, now := &r.workers, r.env.Now()
	if w.waiting = append(w.waiting, workerWaiter{done, now + workerWait, relayed}); len(w.waiting) == 1 {
		w.request, w.askedAt = replication.ReadIndexRequest{ID: r.env.Rand().Uint64()}, now
		r.sendToLeader(w.request)
		if now >= r.contact.heardUntil {
			r.askNodeForWorker()
		}
		r.repeatForWorker()
	}
}

// askNodeForWorker is for a server that has lost only its own way to the leader.
func (r *Replica) askNodeForWorker() {
	m := r.Map()
	if m == nil || !slices.ContainsFunc(r.workers.waiting, func(w workerWaiter) bool { return !w.relayed }) {
		return
	}
	nodes := m.Groups[r.env.Rand().IntN(len(m.Groups))].Nodes
	r.send(loop.Addr(nodes[r.env.Rand().IntN(len(nodes))].Mesh), loop.Control, r.workers.request)
}

// relayWorkerWord answers another server's request, with only the WorkerUp of a reply.
func (r *Replica) relayWorkerWord(from loop.Addr, m replication.ReadIndexRequest) {
	r.awaitWorker(func(up bool) {
		if up {
			r.send(from, loop.Control, replication.ReadIndexReply{ID: m.ID, Cluster: r.cluster, WorkerUp: true})
		}
	}, true)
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
			r.askNodeForWorker()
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
