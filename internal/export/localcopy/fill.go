package localcopy

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
)

const (
	fillPoll = 200 * time.Millisecond
	// maxBackoff keeps a copy with a full disk from fetching the same pieces without a break.
	maxBackoff = 16 * time.Second
	// piecesAtOnce bounds the memory of a download, at a few parts each.
	piecesAtOnce = 12
	// A piece becomes one file of the store, unless it is larger than importSize.
	importSize = 2 << 30
	// liveTries is how often the exporter is asked for one part from the nodes.
	liveTries = 3
	// A repair asks for about liveBytes at once, in a number of requests between these bounds.
	liveBytes                       = 16 << 20
	leastLiveAtOnce, mostLiveAtOnce = 4, 128
	// liveRounds is how often it does so, before the copy looks for a newer base again.
	liveRounds = 16
	// spansPerPiece is the most requests that a repair makes in one piece. Past that, it makes one for them all.
	spansPerPiece = 64
	// storeEvery spaces the writes that take pieces, each of which is a flush.
	storeEvery = time.Second
)

// fill fetches the slots that the store lacks: at first from the newest base, and later through
// the exporter from the nodes. It returns errStartOver once a new base is the better way.
func (c *Copy) fill(ctx context.Context, d *data) error {
	for rest, backoff := time.Duration(0), retryPause; pause(ctx, rest); {
		s, h := d.state(), c.head.Load()
		rest = rand.N(2 * fillPoll) // So a repair's first request does not show how long the store took to find the loss.
		if h == nil || h.Series != s.Series {
			continue
		} else if err := checkBase(s, *d.allowed.Load(), h.Base); err != nil {
			return err
		}
		if len(s.missing()) == 0 || s.RecordFiles < s.Base.RecordFiles || s.At.Mark.Position < s.Base.ReadAt.Newest() {
			continue
		}
		f := filler{Copy: c, data: d, head: h, retrying: backoff > retryPause}
		pieces, atOnce := f.plan(s)
		fetchErr, err := f.run(ctx, pieces, atOnce)
		if err != nil {
			return err
		}
		if c.troubles.Note(ctx, filling, fetchErr); fetchErr != nil {
			rest, backoff = backoff, min(2*backoff, maxBackoff)
		} else if len(pieces) > 0 {
			rest, backoff = 0, retryPause
		}
	}
	return nil
}

// checkBase returns errStartOver if the base on offer, which may be nil, should replace a store.
func checkBase(s *state, allowed []index.ProviderNumber, base *export.Base) error {
	switch {
	case base == nil || len(s.Followed) > 0:
	case len(allowed) > 0 && !slices.ContainsFunc(allowed, func(n index.ProviderNumber) bool { return slices.Contains(base.Withholds, n) }):
		return fmt.Errorf("%w: it lacks the entries of a provider that is allowed again", errStartOver)
	case base.From.Mark.Position > s.Base.From.Mark.Position && tooMuchToRepair(s.missing(), base):
		return fmt.Errorf("%w: it lacks %d slots", errStartOver, s.missing().Len())
	}
	return nil
}

// A filler makes one attempt.
type filler struct {
	*Copy
	data *data
	head *head
	// retrying is set if the last attempt failed, as it does when the exporter is busy.
	retrying bool
	// live is set if the parts come from the nodes, which must have reached atLeast.
	live    bool
	atLeast index.Position
}

// plan chooses the source, and returns the spans to fetch.
func (f *filler) plan(s *state) (pieces []index.Span, atOnce int) {
	if base := f.head.Base; len(s.Followed) > 0 {
		if base == nil { // A first download is too much to ask of the nodes.
			return nil, 1
		}
		// The store may have dropped entries until its records were exact. Its own base was read after that, and another may not be.
		if slots := s.completedBy(base.From.Mark.Position); len(slots) > 0 && (base.ID == s.Base.ID || base.From.Mark.Position >= s.Base.ReadAt.Newest()) {
			return base.Pieces(slots), piecesAtOnce
		}
	}
	// The store's own position would do too, but lookups can slow the store, and the request would show that.
	f.live, f.atLeast = true, max(s.LostAt, s.Base.ReadAt.Newest())
	pieces = requestsFor(s.missing(), s.newestBase(f.head))
	if atOnce = leastLiveAtOnce; !f.retrying {
		atOnce = requestsAtOnce(pieces, s.newestBase(f.head))
	}
	return pieces[:min(len(pieces), liveRounds*atOnce)], atOnce
}

// run fetches and stores pieces until one fails, and returns why. Its second error is that of the store.
func (f *filler) run(ctx context.Context, spans []index.Span, atOnce int) (fetchErr, storeErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer f.unstored.Store(0)
	fetched := make(chan piece)
	go func() {
		defer close(fetched)
		fetching, ctx := errgroup.WithContext(ctx)
		fetching.SetLimit(atOnce)
		for i := 0; i < len(spans) && ctx.Err() == nil; i++ {
			fetching.Go(func() error {
				p, err := f.fetch(ctx, spans[i])
				fetched <- p // Only the store can dispose of its imports.
				return err
			})
		}
		fetchErr = fetching.Wait()
	}()
	var batch []piece
	for storeAt, more := time.Now().Add(storeEvery), true; more; {
		select {
		case p, open := <-fetched:
			if more = open; len(p.imports)+len(p.slots) > 0 {
				batch = append(batch, p)
			}
		case <-time.After(storeEvery):
		}
		if storeErr == nil && len(batch) > 0 && (!more || time.Now().After(storeAt)) {
			if storeErr = f.data.addPieces(batch); storeErr != nil {
				cancel()
			}
			for _, p := range batch {
				f.unstored.Add(-p.size)
			}
			batch, storeAt = nil, time.Now().Add(storeEvery)
		}
	}
	return fetchErr, storeErr
}

// fetch imports the parts of one piece. With an error, the piece has no slots.
func (f *filler) fetch(ctx context.Context, span index.Span) (p piece, err error) {
	p.oldest = math.MaxUint64
	base := f.data.state().newestBase(f.head)
	expected := min(base.EntryBytes/index.Slots*int64(span.Len())+base.EntryBytes%index.Slots, importSize)
	number, last := 0, export.Part{Next: index.Cursor{Key: span.Range().First}}
	pages := func(yield func([]byte) bool) {
		for before := p.size; !last.Done && p.size-before < importSize; number++ {
			var more [][]byte
			var size int
			if last, more, size, err = f.fetchPart(ctx, span, number, last); err != nil {
				return
			}
			p.oldest, p.withheld, p.size = min(p.oldest, last.Oldest), append(p.withheld, last.Withheld...), p.size+int64(size)
			f.unstored.Add(int64(size))
			for _, page := range more {
				if !yield(page) {
					return
				}
			}
		}
	}
	for !last.Done && err == nil {
		imported, importErr := filestore.ImportStream(f.data.store, span, expected, pages, func() error { return err })
		if err = importErr; imported != nil {
			p.imports = append(p.imports, imported)
		}
	}
	if err == nil {
		p.slots = index.Spans{span}
	}
	return p, err
}

// fetchPart returns the part that follows another, once the store has reached the position that it was read at.
func (f *filler) fetchPart(ctx context.Context, span index.Span, number int, last export.Part) (part export.Part, pages [][]byte, size int, err error) {
	for try := 1; ; try++ {
		if part = (export.Part{}); f.live {
			pages, size, err = f.source.slots(ctx, f.head.signer, export.SlotsRequest{Series: f.head.Series.ID, From: last.Next, Last: span.Last, AtLeast: f.atLeast}, &part)
		} else {
			pages, size, err = f.source.file(ctx, f.head.signer, f.head.Series.BaseFolder(f.head.Base.Number).Part(span.First, number), basePatience, &part)
		}
		if err == nil {
			break
		} else if ctx.Err() != nil {
			return last, nil, 0, err
		}
		// Giving up costs all the pieces that are under way, so a base is waited for as long as it is the one on offer.
		f.troubles.Note(ctx, filling, err)
		if offered := f.Copy.head.Load().Base; f.live && try >= liveTries || !f.live && (offered == nil || offered.ID != f.head.Base.ID) {
			return last, nil, 0, err
		}
		if !pause(ctx, min(time.Duration(try)*retryPause, maxBackoff/4)) {
			return last, nil, 0, ctx.Err()
		}
	}
	if !f.live && !part.Fits(cmp.Or(last.ID, f.head.Base.LastRecords), f.head.Base) {
		f.source.distrustCaches()
		return last, nil, 0, errMisfit
	}
	for f.data.state().At.Mark.Position < part.ReadAt.Newest() {
		if !pause(ctx, fillPoll/10) {
			return last, nil, 0, ctx.Err()
		}
	}
	return part, pages, size, nil
}
