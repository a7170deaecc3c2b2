package worker

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// inquiryPause follows a query that served several inquiries. Providers poll for
// status, and each query costs the catalog a round among its members. One who
// asks alone, perhaps for a long list, is not made to wait.
const inquiryPause = 20 * time.Millisecond

// An inquiry asks for one advertisement's status.
type inquiry struct {
	ad     cid.Cid
	answer func(ledger.AdStatus, error)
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

// adStatus makes one who asks again at once wait for the next publication, since only that can acknowledge
// anything. They hear of it sooner than by polling, and no way of polling costs more than a query a round.
func (w *Worker) adStatus(ctx context.Context, ad cid.Cid) (ledger.AdStatus, error) {
	if published, ok := w.polled.recent(ad); ok {
		if _, err := ledger.Promise(func(done func(struct{}, error)) { w.Catalog.AwaitPublication(published, done) })(ctx); err != nil {
			return ledger.AdStatus{}, err
		}
	}
	return ledger.Promise(func(done func(ledger.AdStatus, error)) {
		select {
		case w.inquiries <- inquiry{ad, done}:
		case <-ctx.Done():
		}
	})(ctx)
}

// answerInquiries puts all that are waiting into one query. None joins a query
// that is already sent, so each answer is true of an instant after it was asked for.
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
		ads := make(ledger.Ads, len(batch))
		for i, q := range batch {
			ads[i].CID = q.ad
		}
		statuses, published, err := w.ledger.AdStatusesAt(ctx, ads)
		if err != nil {
			statuses = make([]ledger.AdStatus, len(batch))
		}
		for i, q := range batch {
			if state := statuses[i].State; state == ledger.Queued || state == ledger.InProgress {
				w.polled.note(q.ad, published)
			}
			q.answer(statuses[i], err)
		}
		if len(batch)+len(w.inquiries) > 1 {
			time.Sleep(inquiryPause)
		}
	}
}
