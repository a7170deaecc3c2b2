package ahead

import (
	"context"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

const (
	// The head is sampled as often as leaves a stretch of stretchTime between two samples, if busiestRate advertisements come each second.
	stretchTime = 2 * time.Second
	busiestRate = 1000
	// The pause between samples stays within these, and doubles while the head stands still.
	shortestPause = 25 * time.Millisecond
	longestPause  = 2 * time.Second
	// Samples must not crowd out blocks at a publisher that limits its rate. So past a burst they are earned: samplesPerAd for
	// each advertisement that is fetched ahead, and as much for each that is walked. One comes free each longestPause.
	sampleBurst  = 16
	samplesPerAd = 1.0 / 16
	// mostSamples may be saved up. A walk earns its share all at once, and that must last until the next round's.
	mostSamples = 128
	// announcesPause is the least time between two questions to the catalog.
	announcesPause = 250 * time.Millisecond
	// A publisher that has announced denseRun advertisements in a row is taken to announce each, so samples would add nothing.
	denseRun = 2
	// Up to lateAnnounces of its newest may have announces that are still on their way.
	lateAnnounces = 6
	// A publisher that answers within nearby is walked as quickly one by one.
	nearby = 10 * time.Millisecond
	// Announces are not asked for while so many chains prefetch that each may have fewer than worthListing fetches.
	worthListing = 16
	// headsKept is how many sampled heads are remembered as ends for batches.
	headsKept = 4
)

// A watch looks for starting points, from when a walk has gone past its head until the chain is idle or stuck.
type watch struct {
	// stop is nil unless it is running.
	stop    context.CancelFunc
	samples bucket
	// These count the present round's advertisements that are not among Reader.lately, and the last ones in a row that are.
	unannounced, inARow int
	// dense is whether the publisher is taken to announce each.
	dense bool
	// unchanged counts the samples since the last new head.
	unchanged int
	// bookmark is that of the announces.
	bookmark string
	// unstored are the last heads that were sampled since the announces were asked for, oldest first.
	unstored []cid.Cid
}

func newWatch() watch {
	samples := newBucket(mostSamples, 1/longestPause.Seconds())
	samples.tokens = sampleBurst
	return watch{samples: samples}
}

// lookAhead is for a walk that has gone past its head, and come to id. Thousands of chains may each have a few
// announced advertisements in a round. To watch them all would cost more than to ingest them.
func (r *Reader) lookAhead(id cid.Cid) {
	w := &r.watch
	if !slices.Contains(r.lately, id) {
		w.inARow = 0
		if w.unannounced++; w.unannounced == min(max(len(r.lately), 1), lateAnnounces) {
			w.dense = w.dense && r.taken-w.unannounced > denseRun
			r.startWatching()
		}
		return
	}
	if w.inARow++; w.inARow != denseRun {
		return
	}
	if w.dense = true; len(r.lately) >= wire.MaxAnnounced { // The catalog has older ones too, and stretches must be made oldest first.
		r.startWatching()
	} else if r.isFar() {
		for _, ad := range slices.Backward(r.lately) {
			r.offer(ad, announced)
		}
	}
}

func (r *Reader) isFar() bool {
	return r.publisher.Pace().RoundTrip >= nearby && !r.publisher.SendsAdBatches()
}

// lookAhead, startWatching, stopWatching and the pauses need r.mu.
func (r *Reader) startWatching() {
	if r.announces == nil || r.watch.stop != nil {
		return
	}
	ctx, stop := context.WithCancel(r.ctx)
	r.watch.stop = stop
	first := r.firstPause()
	r.running.Go(func() { r.sampleHeads(ctx, first) })
	wait := first
	if r.watch.dense && r.isFar() {
		wait = 0
	}
	r.running.Go(func() { r.collectAnnounces(ctx, wait) })
}

func (r *Reader) stopWatching() {
	if r.watch.stop != nil {
		r.watch.stop()
		r.watch.stop = nil
	}
}

// pause returns the time between two samples of a head that keeps moving.
func (r *Reader) pause() time.Duration {
	walkPerSecond := max(busiestRate*r.publisher.Pace().RoundTrip.Seconds(), 1)
	if r.publisher.SendsAdBatches() || r.watch.dense {
		return longestPause
	}
	return min(max(time.Duration(float64(stretchTime)/walkPerSecond), shortestPause), longestPause)
}

// firstPause allows for the round's own head, which is two round trips old by the time that the first sample is served.
func (r *Reader) firstPause() time.Duration { return r.pause() - 2*r.publisher.Pace().RoundTrip }

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// sampleHeads does not wait for one answer before it asks again: the pause may be shorter than a round trip.
func (r *Reader) sampleHeads(ctx context.Context, pause time.Duration) {
	for sleep(ctx, pause) {
		r.mu.Lock()
		if r.watch.samples.take() {
			r.running.Go(func() { r.sampleHead(ctx) })
		}
		pause = min(r.pause()<<min(r.watch.unchanged/2, 8), longestPause)
		r.mu.Unlock()
	}
}

func (r *Reader) sampleHead(ctx context.Context) {
	head, err := r.publisher.PeekHead(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil || !r.offer(head, sampled) {
		r.watch.unchanged++
		return
	}
	r.watch.unchanged, r.heads = 0, append(r.heads[max(len(r.heads)-headsKept, 0):], head)
	if w := &r.watch; r.pause() < longestPause { // A near publisher is quickly walked without them.
		w.unstored = append(w.unstored[max(len(w.unstored)-int(announcesPause/shortestPause), 0):], head)
	}
	r.delay.noteHead()
	r.schedule()
}

// takeUnstored returns two that are evenly spaced. More would soon push out the older ones that the catalog keeps.
func (w *watch) takeUnstored() (heads []cid.Cid) {
	if n := len(w.unstored); n > 0 {
		heads = slices.Compact([]cid.Cid{w.unstored[(n-1)/2], w.unstored[n-1]})
	}
	w.unstored = nil
	return heads
}

func (r *Reader) collectAnnounces(ctx context.Context, pause time.Duration) {
	for sleep(ctx, pause) {
		r.mu.Lock()
		pause = max(r.pause(), announcesPause)
		bookmark, wanted := r.watch.bookmark, r.credit.level() >= 1 && r.unconfirmed < maxWaiting/4 && !r.publisher.SendsAdBatches()
		wanted = wanted && r.memory.shared.fetchesEach() >= worthListing
		sampled := r.watch.takeUnstored()
		r.mu.Unlock()
		if !wanted {
			continue
		}
		ads, bookmark, err := r.announces(ctx, bookmark, sampled)
		if err != nil {
			continue // the round meets a catalog that is down too
		}
		r.mu.Lock()
		for _, id := range ads {
			r.offer(id, announced)
		}
		r.watch.bookmark = bookmark
		r.schedule()
		r.mu.Unlock()
	}
}
