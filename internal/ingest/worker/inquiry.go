package worker

import (
	"context"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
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

func (w *Worker) adStatus(ctx context.Context, ad cid.Cid) (ledger.AdStatus, error) {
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
		statuses, err := w.ledger.AdStatuses(ctx, ads)
		if err != nil {
			statuses = make([]ledger.AdStatus, len(batch))
		}
		for i, q := range batch {
			q.answer(statuses[i], err)
		}
		if len(batch)+len(w.inquiries) > 1 {
			time.Sleep(inquiryPause)
		}
	}
}
