package serve

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// readTime is what one read from the disk counts for in a reader's share of it.
const readTime = 100 * time.Microsecond

// A Source is a view of the replica, or of a front's records.
type Source interface {
	Fetch(fetches []*store.Fetch, done func([]*store.Fetch))
	Release()
}

// A Pin keeps a Source until all who use it are done.
type Pin struct {
	source Source
	server *Server
	refs   atomic.Int32
}

// Pin makes p hold a source, with one Release owed.
func (s *Server) Pin(p *Pin, source Source) {
	s.pins.Add(1)
	p.source, p.server = source, s
	p.refs.Store(1)
}

// Retain makes one more Release owed.
func (p *Pin) Retain() { p.refs.Add(1) }

// Release ends one use.
func (p *Pin) Release() {
	if p.refs.Add(-1) == 0 {
		p.source.Release()
		p.server.pins.Add(-1)
	}
}

// A Scratch is the memory with which a pass works on lookups, one at a time, and the reads that it will submit together.
type Scratch struct {
	// Scanner fails with store.ErrNotFetched where it would wait for the disk, unless the scratch is for large work. Await must follow.
	Scanner scan.Scanner
	// Bucket and Entries are for whoever takes an answer.
	Bucket  []byte
	Entries []lookup.Entry

	server *Server
	// next has the Scanner's fetch. It is nil for large work.
	next *diskWait
	// reading, if set, serves the lookups that were received before readingAt.
	reading   *pinnedReading
	readingAt time.Time
	writer    lookup.BucketWriter
	bucket    []byte
	ranges    [Stride]index.Range
	// fetches are all from one source.
	fetches []*store.Fetch
	from    *Pin
}

// Scratches for large work grow to megabytes, which the usual ones would then all do in turn.
var (
	scratches      = sync.Pool{New: func() any { return new(Scratch) }}
	largeScratches = sync.Pool{New: scratches.New}
	diskWaits      = sync.Pool{New: func() any { return new(diskWait) }}
)

// Scratch returns p's scratch.
func (s *Server) Scratch(p *admission.Pass) *Scratch {
	if sc, ok := p.Scratch.(*Scratch); ok {
		return sc
	}
	sc := scratches.Get().(*Scratch)
	sc.server, p.Scratch = s, sc
	if sc.next == nil {
		sc.use(diskWaits.Get().(*diskWait))
	}
	p.Finally(sc)
	return sc
}

// WithLargeScratch lends f a scratch whose Scanner waits for the disk.
func WithLargeScratch(f func(*Scratch)) {
	sc := largeScratches.Get().(*Scratch)
	f(sc)
	clear(sc.Entries)
	largeScratches.Put(sc)
}

func (sc *Scratch) use(w *diskWait) {
	sc.next, w.fetch.Owner = w, w
	sc.Scanner.Use(&w.fetch)
}

// Finish implements admission.Finisher.
func (sc *Scratch) Finish(p *admission.Pass) {
	sc.submit(p)
	if sc.reading != nil {
		sc.reading.Release()
	}
	clear(sc.Entries)
	sc.reading, p.Scratch = nil, nil
	scratches.Put(sc)
}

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
}

// Await reads what the Scanner has just found missing from a source, and then has the work retried.
func (sc *Scratch) Await(p *admission.Pass, t admission.Ticket, from *Pin, again Retrier) {
	w := sc.next
	sc.use(diskWaits.Get().(*diskWait))
	from.Retain()
	reads, _ := w.fetch.Lacks()
	w.job, w.pin, w.again = admission.Job{Ticket: t, Task: w, Cost: time.Duration(max(reads, 1)) * readTime}, from, again
	sc.server.queue.Add(admission.Disk, &w.job, p)
}

// Run implements admission.Task.
func (w *diskWait) Run(p *admission.Pass) time.Duration {
	sc := w.pin.server.Scratch(p)
	if sc.from != w.pin {
		sc.submit(p)
	}
	w.began, sc.from, sc.fetches = p.Now, w.pin, append(sc.fetches, &w.fetch)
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
	w.job, w.pin, w.again = admission.Job{}, nil, nil
}

func (sc *Scratch) submit(p *admission.Pass) {
	if len(sc.fetches) > 0 {
		collector := collectorOf(p)
		for _, f := range sc.fetches {
			f.Collector = collector
		}
		sc.from.source.Fetch(sc.fetches, fetched)
	}
	clear(sc.fetches)
	sc.fetches, sc.from = sc.fetches[:0], nil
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
	o.finished = o.Collect(o.finished[:0])
	retry(p, o.finished)
	clear(o.finished)
}

func fetched(fetches []*store.Fetch) {
	p := admission.Begin(time.Now())
	defer p.End()
	retry(p, fetches)
}

// retry finishes lookups on the goroutine that learnt of their reads. They have had their turn, and the disk's slots bound them.
func retry(p *admission.Pass, fetches []*store.Fetch) {
	for _, f := range fetches {
		w := f.Owner.(*diskWait)
		pin, s := w.pin, w.pin.server
		s.queue.Fetched(w.began, p)
		sc := s.Scratch(p)
		diskWaits.Put(sc.next)
		sc.use(w)
		w.again.Retry(p, sc)
		if sc.next == w { // or it has missed again
			w.reset()
		}
		pin.Release()
	}
}
