package localcopy

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	fillPoll = 200 * time.Millisecond
	// maxBackoff keeps a copy with a full disk from fetching the same pieces without a break.
	maxBackoff = 16 * time.Second
	// The pieces that are fetched at once, one for each core within these bounds, and importSize limit the memory of a download.
	// A piece that is smaller than importSize becomes one file of the store.
	minPiecesAtOnce, maxPiecesAtOnce = 6, 12
	importSize                       = 64 << 20
	// livePieces is how many the exporter is asked to read from the nodes, before the copy looks for a newer base again.
	livePieces, livePiecesAtOnce = 64, 2
	// storeEvery spaces the writes that take pieces, each of which is a flush.
	storeEvery = time.Second
)

// fill fetches the slots that the store lacks: from the newest base if that is recent enough, and otherwise through the exporter from the nodes.
func (c *Copy) fill(ctx context.Context, d *data) error {
	for rest, backoff := time.Duration(0), retryPause; pause(ctx, rest); {
		s, h := d.state(), c.head.Load()
		rest = fillPoll
		if len(s.missing()) == 0 || h == nil || h.Series != s.Series || s.RecordFiles < s.Base.RecordFiles || s.At.Mark.Position < s.Base.ReadAt.Newest() {
			continue
		}
		f := filler{Copy: c, data: d, head: h}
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

// A filler makes one attempt.
type filler struct {
	*Copy
	data *data
	head *head
	// live is set if the parts come from the nodes, which must have reached atLeast.
	live    bool
	atLeast index.Position
}

// plan chooses the source, and returns the spans to fetch.
func (f *filler) plan(s *state) (pieces []index.Span, atOnce int) {
	base := f.head.Base
	if base != nil {
		if slots := s.completedBy(base.From.Mark.Position); len(slots) > 0 {
			return base.Pieces(slots), min(max(runtime.GOMAXPROCS(0), minPiecesAtOnce), maxPiecesAtOnce)
		}
	} else if len(s.Followed) > 0 { // A first download is too much to ask of the nodes.
		return nil, 1
	}
	f.live, f.atLeast = true, s.At.Mark.Position
	missing := s.missing()
	for _, piece := range s.Base.Pieces(missing) {
		if part := missing.Within(index.Spans{piece}); len(part) > livePieces { // Many small requests would take longer.
			pieces = append(pieces, index.Span{First: part[0].First, Last: part[len(part)-1].Last})
		} else {
			pieces = append(pieces, part...)
		}
		if len(pieces) >= livePieces {
			break
		}
	}
	return pieces, livePiecesAtOnce
}

// run fetches and stores pieces until one fails, and returns why. Its second error is that of the store.
func (f *filler) run(ctx context.Context, spans []index.Span, atOnce int) (fetchErr, storeErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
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
		var p piece
		if p, more = <-fetched; len(p.imports)+len(p.slots) > 0 {
			batch = append(batch, p)
		}
		if storeErr == nil && len(batch) > 0 && (!more || time.Now().After(storeAt)) {
			if storeErr = f.data.addPieces(batch); storeErr != nil {
				cancel()
			}
			batch, storeAt = nil, time.Now().Add(storeEvery)
		}
	}
	return fetchErr, storeErr
}

// fetch imports the parts of one piece. With an error, the piece has no slots.
func (f *filler) fetch(ctx context.Context, span index.Span) (p piece, _ error) {
	var pages [][]byte
	var pending int
	var newest index.Position
	p.oldest = math.MaxUint64
	for number, last := 0, (export.Part{Next: index.Cursor{Key: span.Range().First}}); !last.Done; number++ {
		part, more, size, err := f.fetchPart(ctx, span, number, &last)
		if err != nil {
			return p, err
		}
		last, pages, pending = part, append(pages, more...), pending+size
		p.oldest, newest, p.withheld = min(p.oldest, part.Oldest), max(newest, part.ReadAt.Newest()), append(p.withheld, part.Withheld...)
		if pending < importSize && !last.Done {
			continue
		}
		for f.data.state().At.Mark.Position < newest { // The store takes no page from beyond its position.
			if !pause(ctx, fillPoll/10) {
				return p, ctx.Err()
			}
		}
		imported, err := f.data.store.Import(span, pages)
		if err != nil {
			return p, err
		} else if imported != nil {
			p.imports = append(p.imports, imported)
		}
		pages, pending = nil, 0
	}
	p.slots = index.Spans{span}
	return p, nil
}

func (f *filler) fetchPart(ctx context.Context, span index.Span, number int, last *export.Part) (part export.Part, pages [][]byte, size int, err error) {
	const tries = 3 // A failure costs all the pieces that are under way.
	for try := 0; try == 0 || err != nil && try < tries && pause(ctx, retryPause); try++ {
		if part = (export.Part{}); f.live {
			pages, size, err = f.source.slots(ctx, f.head.signer, export.SlotsRequest{Series: f.head.Series.ID, From: last.Next, Last: span.Last, AtLeast: f.atLeast}, &part)
		} else {
			pages, size, err = f.source.file(ctx, f.head.signer, f.head.Series.BaseFolder(f.head.Base.Number).Part(span.First, number), &part)
		}
	}
	if err == nil && !f.live && !part.Fits(cmp.Or(last.ID, f.head.Base.LastRecords), f.head.Base) {
		f.source.distrustCaches()
		err = errMisfit
	}
	return part, pages, size, err
}
