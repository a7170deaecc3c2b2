package ahead

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/batch"
)

const (
	// A stretch's batches grow by batchGrowth, since a walk may end long before any advertisement that the Reader knows.
	firstBatch  = 64
	batchGrowth = 8
	// batchesAtOnce is enough to keep a link busy.
	batchesAtOnce = 2

	// Anyone can announce anything. So an announced stretch pays a credit for each fetch, and gets those back once a signed head
	// leads to it, or it leads to the chain. That bounds what strangers can make a worker ask of a publisher.
	mostCredit      = 4096
	creditPerSecond = 4
	// missCost is what it pays for a CID that the publisher does not serve.
	missCost = 64
)

// An origin is where a stretch's first CID came from.
type origin uint8

const (
	announced origin = iota
	// sampled is a signed head, or an announce that one has since led to.
	sampled
	// walked is where a walk has come to.
	walked
)

// A stretch is consecutive advertisements that are fetched in turn, newest first. It ends where it meets another, or what a walk has passed.
// Reader.mu covers it.
type stretch struct {
	origin origin
	// number rises with made.
	number uint64
	made   time.Time
	// next is the advertisement to fetch. The stretch is over once that has no slot of this stretch.
	next cid.Cid
	// until is a guess at its end, and limit is the size of its next batch.
	until cid.Cid
	limit int
	// slots counts those that it has, and owed the credits that it has paid.
	slots, owed int
	// older is the stretch that it has met, and newer the last that has met it. They are kept only for announced ones.
	older, newer *stretch
	// extends is whether it is known to add to the chain that is followed.
	extends bool
	// failed is whether its last fetch did.
	failed bool
	// fetching is closed when the present fetch ends, and is nil if there is none. awaited is whether a walk waits for that.
	fetching chan struct{}
	awaited  bool
}

// The methods below need r.mu.

func (r *Reader) newStretch(from cid.Cid, origin origin) *stretch {
	s := &stretch{origin: origin, extends: origin != announced, made: time.Now(), next: from, limit: firstBatch}
	if origin != walked {
		s.number = r.queue.nextNumber()
	}
	r.heads = slices.DeleteFunc(r.heads, r.passed.has)
	if n := len(r.heads); n > 0 {
		s.until = r.heads[n-1]
	} else if len(r.ends) > 0 {
		s.until = r.ends[0]
	}
	return s
}

// offer adds a stretch that starts at id, and reports whether that was new.
func (r *Reader) offer(id cid.Cid, origin origin) bool {
	s, known := r.slots[id]
	if known && origin == sampled && s.stretch.origin == announced {
		r.confirm(s.stretch)
		return true
	}
	if known || !id.Defined() || r.passed.has(id) || origin == announced && r.missed.has(id) {
		return false
	}
	if r.queue.admits() {
		stretch := r.newStretch(id, origin)
		r.open(stretch)
		r.queue.put(stretch)
		for _, dropped := range r.queue.thin() {
			r.free(dropped.next)
		}
	}
	return true
}

// confirm is for a stretch that a signed head leads to.
func (r *Reader) confirm(s *stretch) {
	for s != nil && s.origin == announced {
		r.refund(s)
		r.unconfirmed -= s.slots
		s.origin, s.older, s = sampled, nil, s.older
	}
}

// refund is for a stretch that adds to the chain, as do those that have met it.
func (r *Reader) refund(s *stretch) {
	for s != nil {
		r.credit.add(float64(s.owed))
		s.extends, s.owed, s.newer, s = true, 0, nil, s.newer
	}
}

// open gives a stretch the slot for its next advertisement.
func (r *Reader) open(s *stretch) {
	r.slots[s.next] = slot{stretch: s}
	r.count(s, 1)
}

// free drops a slot.
func (r *Reader) free(id cid.Cid) {
	s := r.slots[id]
	if s.fetched() {
		r.memory.add(-s.link.Cost())
	}
	r.count(s.stretch, -1)
	delete(r.slots, id)
}

func (r *Reader) count(s *stretch, slots int) {
	if s.slots += slots; s.origin == announced {
		r.unconfirmed += slots
	}
}

func (r *Reader) isOpen(s *stretch) bool {
	slot := r.slots[s.next]
	return slot.stretch == s && !slot.fetched()
}

// schedule starts fetches for the stretches that are needed first. A quarter of the requests that the publisher takes are left for entries.
//
// Fewer run at once as the memory or the credit runs low. Otherwise each of many would get a little, and the walk would have to finish them one by one.
func (r *Reader) schedule() {
	if r.queue.isEmpty() || r.queue.halted || r.ctx.Err() != nil {
		return
	}
	most := min(r.publisher.Pace().Allowed*3/4, r.memory.shared.fetchesEach())
	if r.publisher.SendsAdBatches() {
		most = min(most, batchesAtOnce)
	}
	allows := func(shareLeft float64) bool { return float64(r.queue.running) < float64(most)*min(2*shareLeft, 1) }
	for memory := r.memory.shareLeft(); allows(memory); {
		hasCredit := allows(math.Floor(r.credit.level()) / mostCredit)
		s := r.queue.first(func(s *stretch) bool { return hasCredit || s.origin != announced })
		// Half of the memory is kept for those that are due. The others free nothing until the next round.
		if s == nil || !r.queue.isDue(s) && memory < 0.5 {
			return
		}
		r.start(s)
	}
}

// start begins a stretch's next fetch.
func (r *Reader) start(s *stretch) {
	from, until, limit := s.next, s.until, s.limit
	if s.origin == announced {
		r.credit.add(-1)
		limit, s.owed = 1, s.owed+1
	} else {
		limit = min(limit, r.fitting(s))
	}
	expected := r.linkCost
	if limit > 1 && r.publisher.SendsAdBatches() {
		expected = min(limit*r.linkCost, limit*LinkOverhead+2*batch.MaxSize)
	}
	r.memory.add(expected)
	s.fetching = make(chan struct{})
	r.queue.remove(s)
	if r.queue.running++; r.queue.running == 1 {
		r.memory.shared.fetching.Add(1)
	}
	r.running.Go(func() {
		links, err := r.publisher.PeekLinks(r.ctx, from, until, limit)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.memory.add(-expected)
		r.receive(s, links, err)
	})
}

// fitting returns how many advertisements a stretch has room for. It is over 1, which would mean a CID that anyone may have made up.
func (r *Reader) fitting(s *stretch) int {
	n := r.memory.left() / r.linkCost
	if s.awaited {
		n = max(n, min(r.room.Ads, r.room.Bytes/r.linkCost+1))
	}
	return max(n, 2)
}

func (r *Reader) receive(s *stretch, links []Link, err error) {
	if r.isOpen(s) && err != nil {
		r.fail(s, err)
	} else if r.isOpen(s) {
		r.extend(s, links)
	}
	close(s.fetching)
	if s.fetching, s.awaited = nil, false; r.isOpen(s) {
		r.queue.put(s)
	}
	if r.queue.running--; r.queue.running == 0 {
		r.memory.shared.fetching.Add(-1)
	}
	r.schedule()
}

// fail ends a stretch, unless the publisher is just away. All then wait for a walk to get through, or an outage would use up every starting point.
// An announced one that fails again after that is wrong: some servers fail in that way for whatever they lack.
func (r *Reader) fail(s *stretch, err error) {
	away := errors.Is(err, fetch.ErrUnreachable) && (s.origin != announced || !s.failed || fetch.MayCome(err))
	s.failed = true
	if s.origin == announced && !away {
		r.credit.add(-missCost)
		r.missed.add(s.next, &r.memory)
	}
	if r.queue.halted = r.queue.halted || away; !away || s.awaited {
		r.free(s.next)
	}
}

// extend keeps what a stretch has fetched, up to where that ends, or the memory does.
func (r *Reader) extend(s *stretch, links []Link) {
	s.limit, s.failed = min(batchGrowth*s.limit, batch.MaxAds), false
	kept := 0
	for _, link := range links {
		if kept > 0 && r.memory.limit() < link.Cost() && (!s.awaited || kept >= r.room.Bytes) {
			return
		}
		r.slots[s.next], r.linkCost, kept = slot{s, link}, link.Cost(), kept+link.Cost()
		r.memory.add(link.Cost())
		r.watch.samples.add(samplesPerAd)
		s.next = link.Previous
		met, known := r.slots[s.next]
		// A walk may go where an earlier one has been.
		if known || !s.next.Defined() || slices.Contains(r.ends, s.next) || s.origin != walked && r.passed.has(s.next) {
			r.finish(s, met.stretch)
			return
		}
		r.open(s)
	}
}

// finish is for a stretch that has come to its end, where it has met another or nil.
func (r *Reader) finish(s, met *stretch) {
	switch {
	case s.origin != announced:
		r.confirm(met)
	case met == nil && r.passed.has(s.next):
		r.refund(s)
	case met != nil:
		if s.older, met.newer = met, s; met.extends {
			r.refund(met)
		}
	}
}
