package serve

import (
	"errors"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// LargeAt is the budget, in entries, past which a lookup is large. It then costs as much as 60 usual ones.
	LargeAt = 2048
	// stride is how many lookups are prefetched together, and answered between two looks at the clock.
	stride = 32
)

// A Batch is lookups of one asker, which arrived before any of them is read. Only its replies'
// statuses say what became of them: lookup.Unavailable if this replica cannot answer, and perhaps forward.Large.
type Batch struct {
	Queries []forward.Query
	Held    *lookup.Held
	Arrived time.Time
	// Limit is how long the asker's lookups may wait while the server sheds load.
	Limit time.Duration
	Sink  Sink
}

// A Sink takes replies, whose IDs are places in Batch.Queries. Their buckets are only lent.
type Sink interface {
	// Now takes a reply during Read, and returns false if it has no room for another.
	Now(lookup.Reply) bool
	// Later takes replies that had to wait, on another goroutine and perhaps after Read has returned.
	// It must not block. More is set if further calls follow at once.
	Later(r lookup.Reply, more bool)
}

// A reader is the reusable memory of one pass over a reading.
type reader struct {
	scanner scan.Scanner
	writer  lookup.BucketWriter
	bucket  []byte
	ranges  [stride]index.Range
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// Read answers b.Queries from the one at from, up to the one before to or until the sink is full, and returns where
// it stopped. behind says that other replicas would serve the asker better.
func (s *Server) Read(b *Batch, from, to int) (next int, behind bool) {
	v, err := s.replica.Begin()
	if err != nil {
		for id := from; id < to; id++ {
			b.Sink.Now(lookup.Reply{ID: id, Status: lookup.Unavailable})
		}
		return to, true
	}
	defer v.Release()
	if warm := !v.Cold(); warm != s.warm.Load() {
		s.warm.Store(warm)
	}
	r := readers.Get().(*reader)
	defer readers.Put(r)
	var inDoubt []int
	var done yield.Counter
	answered, late := 0, false
	next = from
	for room := true; room && next < to; next++ {
		if (next-from)%stride == 0 && !late && to-from > 1 {
			// A slow disk makes a queue inside one batch.
			late = next > from && time.Since(b.Arrived) > 2*b.Limit && s.Gate.Shedding(time.Now())
			r.prefetch(v, b.Queries[next:min(next+stride, to)])
		}
		q, reply, doubt := &b.Queries[next], lookup.Reply{Status: lookup.Overloaded}, false
		if !late || !q.Sheddable() {
			reply, doubt = r.answer(v, q, b.Held, LargeAt)
			if cost := r.scanner.Cost(); cost > LargeAt/8 { // a batch of these would keep the core from leases too
				done.Add(cost)
			}
		}
		if doubt {
			inDoubt = append(inDoubt, next)
			continue
		}
		if reply.Status == lookup.OK {
			answered++
		}
		reply.ID = next
		room = b.Sink.Now(reply)
	}
	s.read.Add(float64(answered))
	s.answered(v, next-from-len(inDoubt), b.Arrived)
	if len(inDoubt) > 0 {
		s.readAgain(b, inDoubt)
	}
	return next, v.Sparse()
}

// answered tells v of some lookups. Only those that have queued ask the gate, which spares the others its lock.
func (s *Server) answered(v Reading, lookups int, arrived time.Time) {
	took := time.Since(arrived)
	v.Answered(lookups, took, took > admission.ShedAfter/2 && s.Gate.Shedding(arrived.Add(took)))
}

// readAgain answers lookups in doubt once the published position is known.
func (s *Server) readAgain(b *Batch, ids []int) {
	arrived := b.Arrived // b may be reused once its last reply is out
	s.readIndex(len(ids), func(v Reading) {
		r := readers.Get().(*reader)
		defer readers.Put(r)
		for i, id := range ids {
			reply := lookup.Reply{Status: lookup.Unavailable}
			if v != nil {
				reply, _ = r.answer(v, &b.Queries[id], b.Held, LargeAt)
			}
			if reply.Status == lookup.OK {
				s.read.Inc()
			}
			reply.ID = id
			b.Sink.Later(reply, i+1 < len(ids))
		}
		if v != nil {
			s.answered(v, len(ids), arrived)
		}
	})
}

// readIndex lends then a reading in which nothing is in doubt, or nil if there is none. Unless it is nil, then may block.
func (s *Server) readIndex(lookups int, then func(Reading)) {
	s.asked.Add(float64(lookups))
	asked := time.Now()
	s.replica.ReadIndex(func(v Reading, err error) {
		s.askingSeconds.Observe(time.Since(asked).Seconds())
		if err != nil {
			then(nil)
		} else if !s.workers.spawn(func() { defer v.Release(); then(v) }) {
			v.Release()
			then(nil)
		}
	})
}

func (r *reader) prefetch(v Reading, queries []forward.Query) {
	for i := range queries {
		r.ranges[i] = queries[i].Range()
	}
	v.Prefetch(r.ranges[:len(queries)])
}

// answer takes a budget as scan.Scanner.Append does. The reply's bucket lasts until the next call.
func (r *reader) answer(v Reading, q *forward.Query, held *lookup.Held, budget int) (reply lookup.Reply, inDoubt bool) {
	var err error
	if q.ByAlias {
		r.bucket, err = r.appendAlias(r.bucket[:0], v, q.Alias)
	} else {
		r.bucket, err = v.Append(r.bucket[:0], &r.scanner, q.Query, held, budget)
	}
	switch {
	case err == nil:
		return lookup.Reply{Bucket: r.bucket}, false
	case errors.Is(err, scan.ErrOverBudget):
		return lookup.Reply{Status: forward.Large}, false
	case errors.Is(err, scan.ErrTooLarge):
		return lookup.Reply{Status: lookup.TooLarge}, false
	}
	return lookup.Reply{Status: lookup.Unavailable}, errors.Is(err, replica.ErrInDoubt)
}

func (r *reader) appendAlias(dst []byte, v Reading, alias forward.Alias) ([]byte, error) {
	c, found, err := v.Alias(alias[:], nil)
	if found {
		r.writer.Begin(dst, 0)
		r.writer.Add(&lookup.Entry{Context: c.Sealed, Provider: []byte{}})
		dst = r.writer.End()
	}
	return dst, err
}
