// Package ahead fetches a chain's advertisements before its walk needs them.
//
// Each advertisement names the one before it, so a walk by itself finds one for each round trip. A Reader
// fetches many stretches of the chain at once, each from a head that it has sampled or that was announced.
// From a publisher that offers batches, it fetches those.
//
// It decides nothing. The walk asks for each advertisement by the CID that the chain gives, and fetches for itself
// whatever the Reader lacks. So a wrong starting point, a wrong batch or a fork can only cost time.
package ahead

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// keptUnused is how long a Reader keeps what it has for a walk that gets nowhere, or that has not come to it.
const keptUnused = time.Minute

// A Link is an advertisement that has been fetched but not yet verified.
type Link struct {
	Previous cid.Cid
	// Size is that of its block.
	Size int
	// Unique is whether it has a nonce, so that a publisher which starts again cannot repeat it.
	Unique bool
	Verify func() wire.Ad
}

// Ad verifies the advertisement.
func (l Link) Ad() wire.Ad {
	ad := l.Verify()
	ad.Previous = l.Previous
	return ad
}

// A Publisher is asked from many goroutines, and only as a shortcut.
type Publisher interface {
	Pace() fetch.Pace
	SendsAdBatches() bool
	// PeekHead returns the signed head.
	PeekHead(ctx context.Context) (cid.Cid, error)
	// PeekLinks returns advertisement from and perhaps some before it: up to limit in all, and none from until on. Each matches its CID.
	// A limit of 1 is for a CID that anyone may have made up. It is asked for once, and its failure slows no other request.
	PeekLinks(ctx context.Context, from, until cid.Cid, limit int) ([]Link, error)
}

// Announces returns, oldest first, the advertisements that were announced since the call that returned bookmark, and are not applied.
// The first bookmark is empty. It may repeat some.
// It also stores some sampled heads, which a Reader that takes over the chain then gets with the announces.
type Announces func(ctx context.Context, bookmark string, sampled []cid.Cid) (ads []cid.Cid, next string, err error)

// A Reader reads ahead of one chain's rounds. A nil Reader does nothing.
// Take may be called from several goroutines between Begin and End.
type Reader struct {
	publisher Publisher
	announces Announces
	running   sync.WaitGroup

	mu     sync.Mutex
	memory allowance
	// credit is what announced stretches may still fetch on nobody's word.
	credit bucket
	*run   // nil from Stop until Begin
}

// A run is all that a Reader knows while its chain stays busy.
type run struct {
	ctx    context.Context
	cancel context.CancelFunc
	// slots holds each advertisement that a stretch has fetched or is about to, until the walk takes it.
	slots map[cid.Cid]slot
	// unconfirmed counts those of announced stretches.
	unconfirmed int
	// passed holds those that walks have lately passed, and ends those at which the present round's will end.
	passed recentSet
	ends   []cid.Cid
	queue  queue
	// missed holds announced ones that the publisher lacks. The catalog names the last few again and again.
	missed recentSet
	// lately are the last announces before this round, newest first.
	lately []cid.Cid
	// heads are the last that were sampled, oldest first.
	heads []cid.Cid
	// taken counts the calls of Take in this round. usedAt is the end of the last round that had several.
	taken  int
	usedAt time.Time
	// room is as last given to Take, and linkCost is the Cost of the last advertisement that has come.
	room     Room
	linkCost int
	watch    watch
	delay    delay
}

// A slot is one advertisement of a stretch. Its link is zero until it is fetched.
type slot struct {
	stretch *stretch
	link    Link
}

func (s slot) fetched() bool { return s.link.Verify != nil }

// New returns a Reader, which must be stopped. Without announces it looks for no newer heads, and only fetches batches.
func New(publisher Publisher, announces Announces, memory *Memory) *Reader {
	return &Reader{publisher: publisher, announces: announces, memory: allowance{shared: memory}, credit: newBucket(mostCredit, creditPerSecond)}
}

// Begin starts a round, before that asks for the head. Its walks will go back no further than ends, of which the newest comes first.
func (r *Reader) Begin(ends ...cid.Cid) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.run == nil {
		r.run = &run{slots: map[cid.Cid]slot{}, usedAt: time.Now(), watch: newWatch(), linkCost: usualCost}
		r.ctx, r.cancel = context.WithCancel(context.Background())
	}
	r.ends, r.taken = slices.DeleteFunc(slices.Clone(ends), func(id cid.Cid) bool { return !id.Defined() }), 0
	for _, id := range r.ends {
		r.passed.add(id, &r.memory)
	}
	r.lately, r.watch.unannounced, r.watch.inARow = nil, 0, 0
	r.queue.beginRound()
	r.delay.begin()
	r.schedule()
}

// Announced gives a round that has begun the last few announces, newest first. A walk that meets only those needs no other starting points.
func (r *Reader) Announced(ads []cid.Cid) {
	if r == nil || r.announces == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lately = ads
}

// Take returns an advertisement for a walk, and waits for it if it is on its way. If it reports false, the walk must fetch it.
func (r *Reader) Take(ctx context.Context, id cid.Cid, room Room) (Link, bool) {
	if r == nil {
		return Link{}, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.passed.add(id, &r.memory)
	r.room = room
	if r.taken++; r.taken >= 2 {
		r.lookAhead(id)
	}
	r.watch.samples.add(samplesPerAd)
	r.queue.halted = r.queue.halted && r.taken == 1 // a walk that goes on shows that the publisher answers
	defer r.schedule()
	if _, known := r.slots[id]; !known && r.taken > 1 && r.publisher.SendsAdBatches() {
		r.open(r.newStretch(id, walked))
	}
	for ctx.Err() == nil {
		s, known := r.slots[id]
		if !known {
			break
		}
		r.queue.reach(s.stretch)
		if r.confirm(s.stretch); s.fetched() {
			r.free(id)
			return s.link, true
		}
		r.await(ctx, s.stretch)
	}
	return Link{}, false
}

// await waits for a stretch's next fetch, which it starts out of turn if need be. It needs r.mu, and releases it meanwhile.
func (r *Reader) await(ctx context.Context, s *stretch) {
	if s.awaited = true; s.fetching == nil {
		r.queue.remove(s)
		r.start(s)
	}
	done := s.fetching
	r.mu.Unlock()
	defer r.mu.Lock()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// Idle is for a round that has long been waiting for memory. The Reader stops looking for newer heads, and keeps only the advertisements that it has.
func (r *Reader) Idle() {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopWatching()
	r.memory.add(-r.passed.cost())
	r.passed, r.slots = recentSet{}, maps.Collect(maps.All(r.slots)) // A map never shrinks.
	for _, id := range r.ends {
		r.passed.add(id, &r.memory)
	}
}

// Walked says that the round's walks are over. A stretch from before the round that they have not taken is off the
// chain, or else the round was served a stale head. So it is kept for a while, but counts for no more than an announce.
func (r *Reader) Walked() {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, s := range r.slots {
		switch {
		case s.stretch.number > r.queue.lastBefore:
		case s.stretch.origin == walked, time.Since(s.stretch.made) > keptUnused:
			r.free(id)
		case s.stretch.origin == sampled:
			s.stretch.origin = announced
			r.unconfirmed += s.stretch.slots
		}
	}
	r.queue.keep(r.isOpen)
	r.schedule()
}

// End ends a round, which has applied all under its head if it is complete. It reports whether a newer head was seen.
// Fetching goes on if the next round has a use for it.
func (r *Reader) End(complete bool) (newer bool) {
	if r == nil || r.run == nil {
		return false
	}
	r.mu.Lock()
	if r.taken > 1 {
		r.usedAt = time.Now()
	}
	newer = r.delay.end(complete)
	if !complete {
		r.stopWatching()
	}
	keeps := (newer || !complete) && time.Since(r.usedAt) < keptUnused
	r.mu.Unlock()
	if !keeps {
		r.Stop()
	}
	return newer
}

// Stop ends all fetching, and drops what was fetched.
func (r *Reader) Stop() {
	if r == nil || r.run == nil {
		return
	}
	r.cancel()
	r.running.Wait()
	r.memory.add(-r.memory.held)
	r.run = nil
}
