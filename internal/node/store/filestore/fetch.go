package filestore

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/prefetch"
)

// A place names bytes of a file.
type place struct {
	file *file
	extent
}

// A piece is bytes that a fetch needs from the disk. It is the Owner of its Read.
type piece struct {
	place
	diskio.Read
	fetch   *fetch
	purpose purpose
	// held is set once the piece is submitted, and so is in by the time that its fetch is used again.
	held bool
	// wanted is set while it is to be offered to the block cache.
	wanted bool
	// survey, if set, is the file whose damage around the place is wanted instead, and lost is the result.
	survey *entryFile
	lost   index.Spans
}

// A fetch is a store.Fetch's Work.
type fetch struct {
	owner *store.Fetch
	// pieces up to held have been submitted, and the rest are lacking.
	pieces []*piece
	held   int
	// places has the pieces past fewPieces, which are too many to search.
	places map[place]*piece

	waiting atomic.Int32
	call    *fetchCall
	// tree, unless it is nil, is where a scan lacked some of these keys. It is a hint for prefetchRetries.
	tree    *tree
	scanned keyRange

	// first spares the usual lookup's one piece a pool, and lies beside the rest in the processor's cache.
	first     piece
	firstRoom [1]*piece
}

// A fetchCall is one call of Fetch.
type fetchCall struct {
	done  func([]*store.Fetch)
	began time.Time
}

const fewPieces = 64

var (
	pieces    = sync.Pool{New: func() any { return new(piece) }}
	readLists = sync.Pool{New: func() any { return new([]*diskio.Read) }}
	doneLists = sync.Pool{New: func() any { return new([]*store.Fetch) }}
)

func fetchOf(f *store.Fetch) *fetch {
	if f == nil {
		return nil
	}
	if f.Work == nil {
		work := &fetch{owner: f}
		f.Work, work.pieces = work, work.firstRoom[:0]
	}
	return f.Work.(*fetch)
}

func (f *fetch) Lacks() (reads, bytes int) {
	for _, p := range f.pieces[f.held:] {
		bytes += p.File.Transfer(p.Offset, p.Size)
	}
	return len(f.pieces) - f.held, bytes
}

func (f *fetch) Prefetch() { prefetch.Value(f) }

func (f *fetch) Release() {
	f.keep(0)
	f.held, f.places, f.call, f.tree = 0, nil, nil, nil
}

// keep drops all but the first n pieces.
func (f *fetch) keep(n int) {
	for _, p := range f.pieces[n:] {
		if f.places != nil {
			delete(f.places, p.place)
		}
		p.Release()
		if *p = (piece{}); p != &f.first {
			pieces.Put(p)
		}
	}
	clear(f.pieces[n:])
	f.pieces = f.pieces[:n]
}

// ended takes a call's error, and forgets what the call lacked unless that tells the caller to fetch it.
// Otherwise the next lookup would submit those reads, when their files' descriptors may be another's.
func (f *fetch) ended(err error) {
	if f != nil && len(f.pieces) > f.held && !errors.Is(err, store.ErrNotFetched) {
		f.keep(f.held)
	}
}

// find returns the piece at a place, or nil. So does a nil fetch.
func (f *fetch) find(at place) *piece {
	if f == nil {
		return nil
	}
	for _, p := range f.pieces[:min(len(f.pieces), fewPieces)] {
		if p.place == at {
			return p
		}
	}
	return f.places[at]
}

// lack adds a piece that find does not have.
func (f *fetch) lack(at place) *piece {
	p := &f.first
	if len(f.pieces) > 0 {
		p = pieces.Get().(*piece)
	}
	p.place, p.fetch = at, f
	p.File, p.Offset, p.Size, p.Owner = at.file.handle, int64(at.from), at.size(), p
	prefetch.Value(p.File)
	if len(f.pieces) == fewPieces {
		f.places = map[place]*piece{}
	}
	if len(f.pieces) >= fewPieces {
		f.places[at] = p
	}
	f.pieces = append(f.pieces, p)
	return p
}

func (v *view) Fetch(fetches []*store.Fetch, done func([]*store.Fetch)) {
	call, list := &fetchCall{done, time.Now()}, readLists.Get().(*[]*diskio.Read)
	reads, poller := *list, pollerOf(fetches)
	for _, owner := range fetches {
		f := fetchOf(owner)
		lacking := f.pieces[f.held:]
		f.held, f.call = len(f.pieces), call
		f.waiting.Store(int32(len(lacking)))
		if len(lacking) == 0 {
			v.store.queue.Go(func() { done([]*store.Fetch{owner}) })
		}
		for _, p := range lacking {
			p.held = true
			if p.survey == nil {
				reads = append(reads, &p.Read)
				continue
			}
			p.file.queue.Go(func() {
				p.lost = p.survey.damageAround(p.from)
				if f.waiting.Add(-1) == 0 {
					done([]*store.Fetch{owner})
				}
			})
		}
	}
	submit(reads, poller)
	clear(reads)
	*list = reads[:0]
	readLists.Put(list)
}

// submit gives each run of one store's reads to its queue. A node has two stores while it replaces its data.
func submit(reads []*diskio.Read, poller *diskio.Poller) {
	for len(reads) > 0 {
		from, n := reads[0].Owner.(*piece).file.folder, 1
		for n < len(reads) && reads[n].Owner.(*piece).file.folder == from {
			n++
		}
		from.waiting.Add(int64(n))
		from.queue.Submit(reads[:n], poller)
		reads = reads[n:]
	}
}

// finishReads takes reads from the queue, and passes on the fetches that they complete.
func finishReads(reads []*diskio.Read) {
	countReads(reads)
	list := doneLists.Get().(*[]*store.Fetch)
	var call *fetchCall
	pass := func() {
		if len(*list) > 0 {
			call.done(*list)
			clear(*list)
			*list = (*list)[:0]
		}
	}
	for _, r := range reads {
		f := completedBy(r)
		if f == nil {
			continue
		}
		if f.call != call {
			pass()
			call = f.call
		}
		*list = append(*list, f.owner)
	}
	pass()
	doneLists.Put(list)
}

// countReads adds finished reads to their stores' counts. All cores share those, so each run of like reads is added at once.
func countReads(reads []*diskio.Read) {
	for len(reads) > 0 {
		first, now := reads[0].Owner.(*piece), time.Now()
		var n, bytes int
		var took time.Duration
		for ; n < len(reads); n++ {
			p := reads[n].Owner.(*piece)
			if p.file.folder != first.file.folder || p.purpose != first.purpose {
				break
			}
			bytes, took = bytes+p.File.Transfer(p.Offset, p.Size), took+now.Sub(p.fetch.call.began)
		}
		first.file.waiting.Add(int64(-n))
		first.file.meterFor(first.purpose).add(n, bytes, took)
		reads = reads[n:]
	}
}

// completedBy returns a finished read's fetch, if that waits for no other.
func completedBy(r *diskio.Read) *fetch {
	f := r.Owner.(*piece).fetch
	if f.waiting.Add(-1) > 0 {
		return nil
	}
	return f
}

// A collector is a store.Collector's Work.
type collector struct {
	diskio.Poller
	reads []*diskio.Read
}

// pollerOf returns nil for fetches without a collector.
func pollerOf(fetches []*store.Fetch) *diskio.Poller {
	if len(fetches) == 0 || fetches[0].Collector == nil {
		return nil
	}
	c := fetches[0].Collector
	if c.Work == nil {
		c.Work = new(collector)
	}
	return &c.Work.(*collector).Poller
}

func (c *collector) Collect(finished []*store.Fetch) []*store.Fetch {
	c.reads = c.Poll(c.reads[:0])
	countReads(c.reads)
	before := len(finished)
	for _, r := range c.reads {
		if f := completedBy(r); f != nil {
			finished = append(finished, f.owner)
		}
	}
	clear(c.reads)
	prefetchRetries(finished[before:])
	return finished
}

// together repeats a call until it has what it needs, and waits for the disk meanwhile. So the call's reads overlap.
func (v *view) together(f *store.Fetch, call func(*fetch) error) error {
	defer f.Release()
	for {
		if err := call(fetchOf(f)); !errors.Is(err, store.ErrNotFetched) {
			return err
		}
		done := make(chan struct{})
		v.Fetch([]*store.Fetch{f}, func([]*store.Fetch) { close(done) })
		<-done
	}
}
