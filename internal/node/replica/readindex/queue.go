// Package readindex holds lookups in doubt until their node has learnt the published position, and has stored it.
package readindex

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// timeout outlasts an election, and the new leader's wait for the lease of a node that was lost with the old one.
	// A wait ends sooner if the catalog is away, and storeTimeout after only the store is behind, since another node may do better.
	timeout      = 4500 * time.Millisecond
	storeTimeout = 1500 * time.Millisecond
	// repeatAfter is the wait for a known leader's reply. A request is seldom lost, and repeating it slows a busy leader.
	repeatAfter = 400 * time.Millisecond
	maxWaiters  = 16 << 10

	unbounded = index.Position(math.MaxUint64)
)

// An Outcome says what a lookup that has waited may read.
type Outcome uint8

const (
	// Failed means nothing.
	Failed Outcome = iota
	// Stored means anything: the store is at a position that was the published one at some instant of the wait.
	Stored
	// Leased means what is not in doubt under the node's lease. The catalog is away.
	Leased
)

// A Lease is the part of a lease.Holder that can spare a lookup the catalog.
type Lease interface {
	Held() bool
	Bound() index.Position
}

// A Queue is the lookups that wait. A reply serves only those that were waiting
// when its request was first sent. Its methods run on the loop unless they say otherwise.
type Queue struct {
	env      loop.Env
	catalog  *contact.Catalog
	lease    Lease
	stored   func() index.Position
	requests prometheus.Counter

	count atomic.Int64
	// Waiters move from unasked to asked to told, and keep their order.
	unasked, asked, told []waiter
	request              replication.ReadIndexRequest
	askedAt              time.Duration
}

type waiter struct {
	done     func(Outcome)
	deadline time.Duration
	// bound is at or past the published position of some instant of the wait. It is unbounded until a lease or the leader gives one.
	bound index.Position
}

// New takes a function that returns the store's position, and a counter of the requests to the leader.
func New(env loop.Env, catalog *contact.Catalog, lease Lease, stored func() index.Position, requests prometheus.Counter) *Queue {
	return &Queue{env: env, catalog: catalog, lease: lease, stored: stored, requests: requests}
}

// Wait calls done once, on the loop. Any goroutine may call it.
func (q *Queue) Wait(done func(Outcome)) {
	admitted := q.count.Add(1) <= maxWaiters
	q.env.Post(func() {
		if w := (waiter{done: done, deadline: q.env.Now() + timeout, bound: unbounded}); admitted {
			q.dispatch(w)
		} else {
			q.finish(w, Failed)
		}
	})
}

// Empty reports whether no lookup waits. Any goroutine may call it.
func (q *Queue) Empty() bool { return q.count.Load() == 0 }

// OnReply takes the leader's reply.
func (q *Queue) OnReply(m replication.ReadIndexReply) {
	if m.ID != q.request.ID || !q.catalog.OnReadIndex(m) {
		return
	}
	for _, w := range q.asked {
		w.bound = min(w.bound, m.Published)
		q.awaitStore(w)
	}
	q.asked = nil
	q.OnStored()
}

// OnStored serves the lookups whose bound the store has reached. A distant leader's notice of a publication often comes before its reply.
func (q *Queue) OnStored() {
	for _, waiters := range q.lists() {
		*waiters = slices.DeleteFunc(*waiters, q.serveStored)
	}
	q.ask()
}

func (q *Queue) lists() [3]*[]waiter { return [...]*[]waiter{&q.told, &q.asked, &q.unasked} }

// Tick ends the waits that have lasted too long, and repeats a request that seems lost.
func (q *Queue) Tick() {
	now := q.env.Now()
	for _, waiters := range q.lists() {
		for len(*waiters) > 0 && (*waiters)[0].deadline <= now {
			q.finish((*waiters)[0], Failed)
			*waiters = (*waiters)[1:]
		}
	}
	if q.catalog.Away() {
		waiting := slices.Concat(q.asked, q.unasked)
		q.asked, q.unasked = nil, nil
		for _, w := range waiting {
			q.dispatch(w)
		}
	}
	if len(q.asked) > 0 && (!q.catalog.HasLeader() || now-q.askedAt >= repeatAfter) {
		q.askedAt = now
		q.catalog.SendToAll(q.request)
	}
	q.ask()
}

// dispatch picks the quickest way to an outcome for w.
func (q *Queue) dispatch(w waiter) {
	leased := q.lease.Held()
	if leased {
		w.bound = min(w.bound, max(q.lease.Bound(), q.catalog.Published()))
	}
	switch {
	case q.catalog.Published() >= w.bound: // only the store is behind
		if !q.serveStored(w) {
			q.awaitStore(w)
		}
	case !q.catalog.Away():
		q.unasked = append(q.unasked, w)
		q.ask()
	case leased:
		q.finish(w, Leased)
	default:
		q.finish(w, Failed)
	}
}

func (q *Queue) awaitStore(w waiter) {
	w.deadline = q.env.Now() + storeTimeout
	q.told = append(q.told, w)
}

func (q *Queue) ask() {
	if len(q.asked) > 0 || len(q.unasked) == 0 {
		return
	}
	q.asked, q.unasked = q.unasked, nil
	q.request, q.askedAt = replication.ReadIndexRequest{ID: q.env.Rand().Uint64()}, q.env.Now()
	q.requests.Inc()
	q.catalog.SendToLeader(q.request)
}

// serveStored serves w if the store has reached its bound. If the store has
// gone further, that position too was published while w waited.
func (q *Queue) serveStored(w waiter) bool {
	if w.bound > q.stored() {
		return false
	}
	q.finish(w, Stored)
	return true
}

func (q *Queue) finish(w waiter, o Outcome) {
	q.count.Add(-1)
	w.done(o)
}
