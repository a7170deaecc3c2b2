package worker

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// An inquiry asks for one advertisement's status.
type inquiry struct {
	ad     cid.Cid
	answer func(wire.AdStatus, error)
}

// polledAds holds the advertisements that were just found to be on their way, and what was published then.
type polledAds struct {
	mu    sync.Mutex
	ads   map[cid.Cid]polledAd
	swept time.Time
}

type polledAd struct {
	published index.Position
	at        time.Time
}

func (p *polledAds) note(ad cid.Cid, published index.Position) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.ads == nil {
		p.ads = map[cid.Cid]polledAd{}
	}
	if now.Sub(p.swept) >= control.MaxAwait {
		maps.DeleteFunc(p.ads, func(_ cid.Cid, last polledAd) bool { return now.Sub(last.at) >= control.MaxAwait })
		p.swept = now
	}
	p.ads[ad] = polledAd{published, now}
}

func (p *polledAds) recent(ad cid.Cid) (published index.Position, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, ok := p.ads[ad]
	return last.published, ok && time.Since(last.at) < control.MaxAwait
}

// adStatuses returns the status of each of ads. One who asks again at once after an advertisement that is on its way waits
// for the next publication, since only that can acknowledge anything. They hear of it sooner than by polling.
func (w *Worker) adStatuses(ctx context.Context, ads []cid.Cid) ([]wire.AdStatus, error) {
	for _, ad := range ads {
		if published, ok := w.polled.recent(ad); ok {
			if _, err := wire.Promise(func(done func(struct{}, error)) { w.Catalog.AwaitPublication(published, done) })(ctx); err != nil {
				return nil, err
			}
			break
		}
	}
	answers := make([]func(context.Context) (wire.AdStatus, error), len(ads))
	for i, ad := range ads {
		answers[i] = wire.Promise(func(done func(wire.AdStatus, error)) {
			select {
			case w.inquiries <- inquiry{ad, done}:
			case <-ctx.Done():
			}
		})
	}
	statuses := make([]wire.AdStatus, len(ads))
	for i, answer := range answers {
		var err error
		if statuses[i], err = answer(ctx); err != nil {
			return nil, err
		}
	}
	return statuses, nil
}

// answerInquiries puts all that are waiting into one query, so any number of pollers cost the catalog one query at a time.
// None joins a query that is already sent, so each answer is true of an instant after it was asked for.
func (w *Worker) answerInquiries(ctx context.Context) {
	for {
		var batch []inquiry
		select {
		case <-ctx.Done():
			return
		case first := <-w.inquiries:
			batch = append(batch, first)
		}
		for range len(w.inquiries) {
			batch = append(batch, <-w.inquiries)
		}
		ads := make(wire.Ads, len(batch))
		for i, q := range batch {
			ads[i].CID = q.ad
		}
		statuses, published, err := w.ledger.AdStatusesAt(ctx, ads)
		if err != nil {
			statuses = make([]wire.AdStatus, len(batch))
		}
		for i, q := range batch {
			if state := statuses[i].State; state == wire.Queued || state == wire.InProgress {
				w.polled.note(q.ad, published)
			}
			q.answer(statuses[i], err)
		}
	}
}
