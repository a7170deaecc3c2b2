package serve

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/prefetch"
)

// readTime is what one read from the disk counts for in a reader's share of it.
const readTime = 100 * time.Microsecond

// A Retrier is work that has found something missing from memory.
type Retrier interface {
	// Retry repeats the work, on the same source and with the pass's scratch.
	Retry(*admission.Pass, *Scratch)
	// Refuse says that the disk is overloaded.
	Refuse(*admission.Pass)
}

// A diskWait is one lookup's wait for the disk: first in the queue, and then for its reads.
type diskWait struct {
	job   admission.Job
	fetch store.Fetch
	pin   *Pin
	again Retrier
	began time.Time
	// missed spares the usual Retrier an allocation.
	missed missed
}

var diskWaits = sync.Pool{New: func() any { return new(diskWait) }}

// spareWaits are a scratch's own. Knowing which is next, it can have that in the processor's cache by the time that a lookup misses.
type spareWaits []*diskWait

// maxSpareWaits is about as many as one busy core has at the disk.
const maxSpareWaits = 256

func (s *spareWaits) take() *diskWait {
	n := len(*s) - 1
	if n < 0 {
		return diskWaits.Get().(*diskWait)
	}
	w := (*s)[n]
	(*s)[n], *s = nil, (*s)[:n]
	if w.fetch.Prefetch(); n > 0 {
		prefetch.Value((*s)[n-1])
	}
	return w
}

func (s *spareWaits) put(w *diskWait) {
	if len(*s) < maxSpareWaits {
		*s = append(*s, w)
	} else {
		diskWaits.Put(w)
	}
}

// passReads are a pass's dealings with the disk. At its end they take one turn at the queue's lock, and one system call.
type passReads struct {
	// jobs are yet to be queued, and fetches to be submitted. from is the source of any one of those.
	jobs    []*admission.Job
	fetches []*store.Fetch
	from    Source
	// freed is set if the pass has given slots back, which others may be waiting for.
	freed bool
	began []time.Time
}

// Await reads what the Scanner has just found missing from a source, and then has the work retried.
func (sc *Scratch) Await(t admission.Ticket, from *Pin, again Retrier) {
	w := sc.next
	sc.use(sc.spare.take())
	from.Retain()
	reads, _ := w.fetch.Lacks()
	w.job, w.pin, w.again = admission.Job{Ticket: t, Task: w, Cost: time.Duration(max(reads, 1)) * readTime}, from, again
	sc.reads.jobs = append(sc.reads.jobs, &w.job)
}

// Run implements admission.Task.
func (w *diskWait) Run(p *admission.Pass) time.Duration {
	r := &w.pin.server.Scratch(p).reads
	w.began, r.from, r.fetches = p.Now, w.pin.source, append(r.fetches, &w.fetch)
	w.fetch.Collector = collectorOf(p)
	return 0
}

// Refuse implements admission.Task.
func (w *diskWait) Refuse(p *admission.Pass, _ admission.Resource, _ admission.Verdict) {
	w.again.Refuse(p)
	w.pin.Release()
	w.reset()
	diskWaits.Put(w)
}

func (w *diskWait) reset() {
	w.fetch.Release()
	w.job, w.pin, w.again, w.missed = admission.Job{}, nil, nil, missed{}
}

func (r *passReads) submit(p *admission.Pass, queue *admission.Scheduler) {
	if len(r.jobs) == 0 && !r.freed {
		return
	}
	if queue.Read(p, r.jobs...); len(r.fetches) > 0 {
		r.from.Fetch(r.fetches, fetched)
	}
	clear(r.jobs)
	clear(r.fetches)
	r.jobs, r.fetches, r.from, r.freed = r.jobs[:0], r.fetches[:0], nil, false
}

// ownReads are those that a goroutine takes in its next rounds. It is their admission.Awaited.
type ownReads struct {
	store.Collector
	finished []*store.Fetch
}

// collectorOf returns nil unless p's goroutine will soon be back.
func collectorOf(p *admission.Pass) *store.Collector {
	if p.Rounds == nil {
		return nil
	}
	if p.Rounds.Awaited == nil {
		p.Rounds.Awaited = new(ownReads)
	}
	return &p.Rounds.Awaited.(*ownReads).Collector
}

func (o *ownReads) Resume(p *admission.Pass) {
	if o.finished = o.Collect(o.finished[:0]); len(o.finished) > 0 {
		retry(p, o.finished)
		clear(o.finished)
	}
}

// fetched takes the reads of a process that is not busy.
func fetched(fetches []*store.Fetch) {
	p := admission.Begin(time.Now())
	defer p.End()
	retry(p, fetches)
}

// retry finishes lookups on the goroutine that learnt of their reads. They have had their turn, and the disk's slots bound them.
func retry(p *admission.Pass, fetches []*store.Fetch) {
	s := fetches[0].Owner.(*diskWait).pin.server
	sc := s.Scratch(p)
	r := &sc.reads
	r.freed, r.began = true, r.began[:0]
	for _, f := range fetches {
		w := f.Owner.(*diskWait)
		prefetch.Value(w)
		r.began = append(r.began, w.began)
	}
	s.queue.Fetched(p, r.began...)
	for _, f := range fetches {
		w := f.Owner.(*diskWait)
		pin := w.pin
		sc.spare.put(sc.next)
		sc.use(w)
		w.again.Retry(p, sc)
		if sc.next == w { // or it has missed again
			w.reset()
		}
		pin.Release()
	}
}
