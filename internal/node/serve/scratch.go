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
	reads     passReads
	answers   answerCount
	spare     spareWaits
}

// Scratches for large work grow to megabytes, which the usual ones would then all do in turn.
var (
	scratches      = sync.Pool{New: func() any { return new(Scratch) }}
	largeScratches = sync.Pool{New: scratches.New}
)

// Scratch returns p's scratch.
func (s *Server) Scratch(p *admission.Pass) *Scratch {
	if sc, ok := p.Scratch.(*Scratch); ok {
		return sc
	}
	sc := scratches.Get().(*Scratch)
	sc.server, p.Scratch = s, sc
	if sc.next == nil {
		sc.use(sc.spare.take())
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
	sc.reads.submit(p, sc.server.queue)
	sc.answers.flush(p.Now)
	if sc.reading != nil {
		sc.reading.Release()
	}
	clear(sc.Entries)
	sc.reading, p.Scratch = nil, nil
	scratches.Put(sc)
}
