package serve

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/disk"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// LargeAt is the budget, in entries, past which a lookup is large. It then costs as much as 60 usual ones.
	LargeAt = 2048
	// Stride is the most lookups for one Read. Their waits for memory overlap.
	Stride = 64
	// retryCost is the time of a core that a lookup's reads and its second try take. It counts when the lookup
	// begins, or a core would begin three for each that it can finish, and their reader would not pay for them.
	retryCost = 15 * time.Microsecond
	// allSteps ends a reader's request before a client's default timeout does.
	allSteps = 4500 * time.Millisecond
)

// Cost returns about the time of a core that an answer takes, with its sending.
func Cost(entries, bytes int) time.Duration { return time.Duration(1000 + 50*entries + 2*bytes) }

// A Batch is lookups of one asker.
type Batch struct {
	admission.Ticket
	// Received is some time after the request had been read. A reading that begins later may answer it.
	Received time.Time
	// Renewed, unless it is 0, is the time that each step of the work has, in place of the ticket's deadline.
	Renewed time.Duration
	// extension is what Allow and Extend have added to the time for all steps together.
	extension atomic.Int64
	// doubted is set once a lookup has been in doubt. That may use the time for all steps, whatever the ticket says.
	doubted atomic.Bool
	Queries []forward.Query
	Held    lookup.Held
	// Asker is the connection to end if the work on a lookup panics. That work also runs among other requests', after a wait.
	Asker interface{ Abort() }
}

// TicketAt returns the ticket for a step of the work that begins now. Each resource answers only for its own queue.
func (b *Batch) TicketAt(now time.Time) admission.Ticket {
	t := b.Ticket
	if t.Arrived = now; b.Renewed > 0 {
		t.Deadline = now.Add(min(b.Renewed, b.LastDeadline().Sub(now)))
	} else if b.doubted.Load() && t.Deadline.Before(b.LastDeadline()) {
		t.Deadline = b.LastDeadline()
	}
	return t
}

// LastDeadline returns when the time for all steps is up.
func (b *Batch) LastDeadline() time.Time {
	return b.Arrived.Add(allSteps + time.Duration(b.extension.Load()))
}

// Allow adds to the time for all steps.
func (b *Batch) Allow(more time.Duration) { b.extension.Add(int64(more)) }

// Extend counts the time for all steps from some instant, unless it is counted from a later one.
func (b *Batch) Extend(from time.Time) {
	for was := b.extension.Load(); was < int64(from.Sub(b.Arrived)); was = b.extension.Load() {
		b.extension.CompareAndSwap(was, int64(from.Sub(b.Arrived)))
	}
}

// A Sink takes replies, whose IDs are places in Batch.Queries. Each lookup gets one, perhaps after a lookup.Later.
// lookup.Unavailable means that this replica cannot answer, and lookup.OverBudget that only ReadLarge can.
type Sink interface {
	// Take may be called on any goroutine, and must not block. The bucket is only lent.
	Take(*admission.Pass, lookup.Reply)
	// Waits says that a lookup is about to wait for the disk. It returns who takes its replies from now on, or nil if it is to be dropped.
	Waits(p *admission.Pass, id int) Sink
}

type pinnedReading struct {
	Pin
	view Reading
	// bound is the view's. An asker that knows of a later publication is refused: this machine may have been paused with its clocks.
	bound index.Position
}

func (s *Server) pinned(v Reading) *pinnedReading {
	r := &pinnedReading{view: v, bound: v.Bound()}
	s.Pin(&r.Pin, v)
	return r
}

// readingFor returns nil if the replica cannot answer. A pass's requests share a reading, and so one submission of reads.
func (sc *Scratch) readingFor(b *Batch) *pinnedReading {
	if sc.reading != nil && b.Received.Before(sc.readingAt) {
		return sc.reading
	}
	if sc.reading != nil {
		sc.reading.Release()
	}
	sc.reading, sc.readingAt = nil, time.Now()
	if v, err := sc.server.replica.Begin(); err == nil {
		sc.reading = sc.server.pinned(v)
	}
	return sc.reading
}

// Behind reports whether other replicas would serve b's asker better.
func (s *Server) Behind(p *admission.Pass, b *Batch) bool {
	v := s.Scratch(p).readingFor(b)
	return v == nil || v.view.Sparse()
}

// Read sets up to a Stride of b.Queries going, from one place up to another or until they have taken a stint.
// It returns where it stopped, and what that cost.
func (s *Server) Read(p *admission.Pass, b *Batch, sink Sink, from, to int) (next int, cost time.Duration) {
	sc := s.Scratch(p)
	v := sc.readingFor(b)
	if v == nil {
		for id := from; id < to; id++ {
			sink.Take(p, lookup.Reply{ID: id, Status: lookup.Unavailable})
		}
		return to, 0
	}
	if to-from > 1 {
		for i := range to - from {
			sc.ranges[i] = b.Queries[from+i].Range()
		}
		v.view.Prefetch(sc.ranges[:to-from])
	}
	r := newAttempt(b, sink, v)
	for next = from; next < to && r.cost < admission.Stint; next++ {
		r.try(p, sc, next)
	}
	r.end(p)
	return next, r.cost
}

// An attempt is one try at some of a batch's lookups, on one reading.
type attempt struct {
	batch    *Batch
	sink     Sink
	reading  *pinnedReading
	answered int
	inDoubt  []int
	cost     time.Duration
	// arrived is the batch's, which may be in other use once its last lookup has its reply.
	arrived time.Time
}

func newAttempt(b *Batch, sink Sink, v *pinnedReading) attempt {
	return attempt{batch: b, sink: sink, reading: v, arrived: b.Arrived}
}

func (r *attempt) try(p *admission.Pass, sc *Scratch, id int) {
	b := r.batch
	defer contain.Abort(b.Asker)
	err := sc.answer(r.reading, &b.Queries[id], &b.Held, LargeAt)
	r.cost += Cost(sc.Scanner.Cost(), len(sc.bucket))
	switch {
	case err == nil:
		r.answered++
		r.sink.Take(p, lookup.Reply{ID: id, Bucket: sc.bucket})
	case errors.Is(err, store.ErrNotFetched):
		if sink := r.sink.Waits(p, id); sink != nil {
			sc.next.missed = missed{b, sink, r.reading, id}
			sc.Await(b.TicketAt(p.Now), &r.reading.Pin, &sc.next.missed)
			r.cost += retryCost
		} else {
			sc.next.fetch.Release()
		}
	case errors.Is(err, replica.ErrInDoubt):
		r.inDoubt = append(r.inDoubt, id)
		r.sink.Take(p, lookup.Reply{ID: id, Status: lookup.Later})
	default:
		r.sink.Take(p, lookup.Reply{ID: id, Status: StatusOf(err)})
	}
}

func (r *attempt) end(p *admission.Pass) {
	s := r.reading.server
	if r.answered > 0 {
		s.Scratch(p).answers.add(r.reading, r.answered, p.Now.Sub(r.arrived), p.Now)
	}
	if len(r.inDoubt) > 0 {
		r.batch.doubted.Store(true)
		d := &doubted{batch: r.batch, sink: r.sink, ids: r.inDoubt}
		s.readIndex(len(d.ids), func(v *pinnedReading) {
			d.reading, d.resolved = v, time.Now()
			d.job = admission.Job{Ticket: d.batch.TicketAt(d.resolved), Task: d}
			d.job.Patient = true // it has been admitted once
			s.queue.Add(admission.CPU, &d.job, nil)
		})
	}
}

// An answerCount gathers a pass's answers that took about as long as each other. All cores share the counts that they go to.
type answerCount struct {
	// of is the first one's reading, or nil if there is none.
	of      *pinnedReading
	lookups int
	took    time.Duration
}

func (c *answerCount) add(of *pinnedReading, lookups int, took time.Duration, now time.Time) {
	if c.of == nil || took/time.Millisecond != c.took/time.Millisecond {
		c.flush(now)
		of.Retain()
		c.of, c.took = of, took
	}
	c.lookups += lookups
}

func (c *answerCount) flush(now time.Time) {
	if c.of == nil {
		return
	}
	c.of.server.read.Add(float64(c.lookups))
	c.of.view.Answered(c.lookups, c.took, c.of.server.queue.Shedding(now))
	c.of.Release()
	*c = answerCount{}
}

// StatusOf returns the status for a scan's error.
func StatusOf(err error) lookup.Status {
	switch {
	case err == nil:
		return lookup.OK
	case errors.Is(err, scan.ErrOverBudget), errors.Is(err, disk.ErrMustWait):
		return lookup.OverBudget
	case errors.Is(err, scan.ErrTooLarge):
		return lookup.TooLarge
	}
	return lookup.Unavailable
}

// A missed lookup waits for the disk.
type missed struct {
	batch   *Batch
	sink    Sink
	reading *pinnedReading
	id      int
}

func (m *missed) Retry(p *admission.Pass, sc *Scratch) {
	r := newAttempt(m.batch, m.sink, m.reading)
	r.try(p, sc, m.id)
	r.end(p)
}

func (m *missed) Refuse(p *admission.Pass) {
	m.sink.Take(p, lookup.Reply{ID: m.id, Status: lookup.Overloaded})
}

// doubted lookups wait until the published position is known. The reading is nil if it cannot be.
type doubted struct {
	job     admission.Job
	batch   *Batch
	sink    Sink
	ids     []int
	reading *pinnedReading
	// resolved is when the reading came.
	resolved time.Time
}

func (d *doubted) Run(p *admission.Pass) time.Duration {
	if d.reading == nil {
		d.refuse(p, lookup.Unavailable)
		return 0
	}
	defer d.reading.Release()
	r := newAttempt(d.batch, d.sink, d.reading)
	r.arrived = d.resolved // The wait for a distant leader is no sign of load, and must not slow ingestion or repair.
	for _, id := range d.ids {
		r.try(p, d.reading.server.Scratch(p), id)
	}
	r.end(p)
	return r.cost
}

func (d *doubted) Refuse(p *admission.Pass, _ admission.Resource, _ admission.Verdict) {
	if d.reading != nil {
		d.reading.Release()
	}
	d.refuse(p, lookup.Unavailable)
}

func (d *doubted) refuse(p *admission.Pass, why lookup.Status) {
	for _, id := range d.ids {
		d.sink.Take(p, lookup.Reply{ID: id, Status: why})
	}
}

// readIndex gives then a reading in which nothing is in doubt, or nil if there is none. then must not block.
func (s *Server) readIndex(lookups int, then func(*pinnedReading)) {
	s.asked.Add(float64(lookups))
	asked := time.Now()
	s.replica.ReadIndex(func(v Reading, err error) {
		s.askingSeconds.Observe(time.Since(asked).Seconds())
		if err != nil {
			then(nil)
		} else {
			then(s.pinned(v))
		}
	})
}

// answer puts a query's bucket into sc.bucket. It takes a budget as scan.Scanner.Append does.
func (sc *Scratch) answer(from *pinnedReading, q *forward.Query, held *lookup.Held, budget int) (err error) {
	defer contain.Panic(&err)
	if q.Published > from.bound {
		return replica.ErrUnavailable
	}
	v := from.view
	if !q.ByAlias {
		sc.bucket, err = v.Append(sc.bucket[:0], &sc.Scanner, q.Query, held, budget)
		return err
	}
	var fetch *store.Fetch
	if sc.next != nil {
		fetch = &sc.next.fetch
	}
	c, found, err := v.Alias(q.Alias[:], fetch)
	sc.writer.Begin(sc.bucket[:0], 0)
	if found {
		sc.writer.Add(&lookup.Entry{Context: c.Sealed, Provider: []byte{}})
	}
	sc.bucket = sc.writer.End()
	return err
}
