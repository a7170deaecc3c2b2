package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// readIndexTimeout outlasts an election.
	readIndexTimeout = 1500 * time.Millisecond
	// repeatAfter is the wait for a known leader's reply. A request is seldom lost, and repeating it slows a busy leader.
	repeatAfter         = 400 * time.Millisecond
	maxReadIndexWaiters = 16 << 10
)

// readIndexQueue is the lookups that wait to learn the published position. A reply
// serves only those that were waiting when its request was first sent.
type readIndexQueue struct {
	count atomic.Int64
	// Waiters move from unasked to asked to told, and keep their order.
	unasked, asked, told []waiter
	request              replication.ReadIndexRequest
	askedAt              time.Duration
}

type waiter struct {
	done      func(*Reading, error)
	deadline  time.Duration
	published index.Position
}

// ReadIndex gives done a reading in which nothing is in doubt, at a position that
// was the published one at some instant after the call, or ErrUnavailable. It
// needs no lease. Any goroutine may call it. done runs on the loop.
func (r *Replica) ReadIndex(done func(*Reading, error)) {
	admitted := r.readIndex.count.Add(1) <= maxReadIndexWaiters
	r.env.Post(func() {
		w := waiter{done: done, deadline: r.env.Now() + readIndexTimeout}
		if !admitted {
			r.finish(w, nil)
			return
		}
		r.readIndex.unasked = append(r.readIndex.unasked, w)
		r.ask()
	})
}

func (r *Replica) ask() {
	s := &r.readIndex
	if len(s.asked) > 0 || len(s.unasked) == 0 {
		return
	}
	s.asked, s.unasked = s.unasked, nil
	s.request, s.askedAt = replication.ReadIndexRequest{ID: r.env.Rand().Uint64()}, r.env.Now()
	r.metrics.readIndexRequests.Inc()
	r.sendToLeader(s.request)
}

func (r *Replica) onReadIndexReply(m replication.ReadIndexReply) {
	s := &r.readIndex
	if m.ID != s.request.ID || m.Cluster != r.cluster || r.contact.contradicted {
		return
	}
	r.published = max(r.published, m.Published)
	r.aimAt(m.Published, m.Digest)
	for _, w := range s.asked {
		w.published = m.Published
		s.told = append(s.told, w)
	}
	s.asked = nil
	r.serveTold()
	r.ask()
}

// serveTold serves the waiters whose position the store has reached. If it has
// gone further, that position too was published while they waited.
func (r *Replica) serveTold() {
	r.readIndex.told = slices.DeleteFunc(r.readIndex.told, func(w waiter) bool {
		if w.published > r.disk.position() {
			return false
		}
		reading := r.reading()
		reading.at.pending = nil
		r.finish(w, reading)
		return true
	})
}

func (r *Replica) tickReadIndex() {
	s, now := &r.readIndex, r.env.Now()
	for _, waiters := range [...]*[]waiter{&s.told, &s.asked, &s.unasked} {
		for len(*waiters) > 0 && (*waiters)[0].deadline <= now {
			r.finish((*waiters)[0], nil)
			*waiters = (*waiters)[1:]
		}
	}
	if len(s.asked) > 0 && (r.contact.leader == "" || now-s.askedAt >= repeatAfter) {
		s.askedAt = now
		r.sendToLeader(s.request)
	}
	r.ask()
}

// finish gives w the reading or, if that is nil, an error.
func (r *Replica) finish(w waiter, reading *Reading) {
	r.readIndex.count.Add(-1)
	if reading == nil {
		w.done(nil, ErrUnavailable)
	} else {
		w.done(reading, nil)
	}
}
