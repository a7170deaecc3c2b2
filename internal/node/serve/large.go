package serve

import (
	"errors"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// sharedFor is how long a reading of a long bucket is kept for the lookups that were still in the queue.
	sharedFor = 250 * time.Millisecond
	// maxShared bounds an answer that is kept with it.
	maxShared = 256 << 10
)

// A longBucket is read by one lookup at a time. What that found is remembered, so the same reading costs little for
// all others that were received before it began. However many ask, and however often it changes, each waits for two readings at most.
type longBucket struct {
	// turn is held by whoever reads, or uses last.
	turn chan struct{}
	last *sharedReading
	// users needs the mutex of longBuckets.
	users int
}

type sharedReading struct {
	*pinnedReading
	began time.Time
	// bucket, unless it is nil, is its answer to query for a reader that has held. It needs the turn, since the next reading takes its memory.
	query  lookup.Query
	held   lookup.Held
	bucket []byte
}

type longBuckets struct {
	mu sync.Mutex
	of map[index.Range]*longBucket
}

// use returns the longBucket of some keys, which lasts until done.
func (bs *longBuckets) use(keys index.Range) (_ *longBucket, done func()) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b := bs.of[keys]
	if b == nil {
		b = &longBucket{turn: make(chan struct{}, 1)}
		bs.of[keys] = b
	}
	b.users++
	return b, func() {
		bs.mu.Lock()
		defer bs.mu.Unlock()
		if b.users--; b.users == 0 {
			delete(bs.of, keys)
		}
	}
}

// A largeRead is one lookup's work.
type largeRead struct {
	*Scratch
	query *forward.Query
	held  *lookup.Held
	cost  time.Duration
}

func (r *largeRead) from(v *pinnedReading) error {
	err := r.answer(v, r.query, r.held, scan.MaxBudget)
	r.cost += Cost(r.Scanner.Cost(), len(r.bucket))
	return err
}

// ReadLarge answers a query that was received at some time, however much that takes. It needs a scratch
// for large work, which has the bucket until its next use. It waits for the disk and the catalog.
func (s *Server) ReadLarge(sc *Scratch, q *forward.Query, held *lookup.Held, received, deadline time.Time) (_ lookup.Reply, cost time.Duration) {
	s.large.Inc()
	r := &largeRead{Scratch: sc, query: q, held: held}
	var err error
	if q.All || q.ByAlias { // nothing of those is remembered
		err = s.readAnew(r, deadline, func(*pinnedReading) {})
	} else {
		err = s.readShared(r, received, deadline)
	}
	if err != nil {
		return lookup.Reply{Status: StatusOf(err)}, r.cost
	}
	s.read.Inc()
	return lookup.Reply{Bucket: sc.bucket}, r.cost
}

// readAnew lends then the reading that has given the answer, if one has.
func (s *Server) readAnew(r *largeRead, deadline time.Time, then func(*pinnedReading)) error {
	try := func(v *pinnedReading) error {
		defer v.Release()
		err := r.from(v)
		if err == nil {
			then(v)
		}
		return err
	}
	view, err := s.replica.Begin()
	if err == nil {
		err = try(s.pinned(view))
	}
	if errors.Is(err, replica.ErrInDoubt) { // as a key that keeps gaining contexts often is
		if v := s.awaitReadIndex(deadline); v != nil {
			err = try(v)
		}
	}
	return err
}

func (s *Server) readShared(r *largeRead, received, deadline time.Time) error {
	b, done := s.longBuckets.use(r.query.Range())
	defer done()
	b.turn <- struct{}{}
	last, began := b.last, time.Now()
	if last == nil || !received.Before(last.began) {
		defer func() { <-b.turn }()
		return s.readAnew(r, deadline, func(v *pinnedReading) { s.share(r, v, began) })
	}
	if last.bucket != nil && last.query == r.query.Query && last.held == *r.held && r.query.Published <= last.bound {
		r.bucket, r.cost = append(r.bucket[:0], last.bucket...), Cost(0, len(last.bucket))
		<-b.turn
		return nil
	}
	last.Retain()
	defer last.Release()
	<-b.turn
	return r.from(last.pinnedReading)
}

// share needs the bucket's turn.
func (s *Server) share(r *largeRead, v *pinnedReading, began time.Time) {
	b, done := s.longBuckets.use(r.query.Range())
	shared := &sharedReading{pinnedReading: v, began: began, query: r.query.Query, held: *r.held}
	var spare []byte
	if b.last != nil {
		spare, b.last.bucket = b.last.bucket[:0], nil
	}
	if len(r.bucket) <= maxShared {
		shared.bucket = append(spare, r.bucket...)
	}
	v.Retain()
	b.last = shared
	time.AfterFunc(sharedFor, func() {
		defer done()
		defer v.Release()
		if b.turn <- struct{}{}; b.last == shared {
			b.last = nil
		}
		<-b.turn
	})
}

// awaitReadIndex gives up at a deadline, since the replica of a process that is stopping may never reply.
func (s *Server) awaitReadIndex(deadline time.Time) *pinnedReading {
	certain := make(chan *pinnedReading, 1)
	s.readIndex(1, func(v *pinnedReading) { certain <- v })
	select {
	case v := <-certain:
		return v
	case <-time.After(time.Until(deadline)):
		go func() {
			if v := <-certain; v != nil {
				v.Release()
			}
		}()
		return nil
	}
}
