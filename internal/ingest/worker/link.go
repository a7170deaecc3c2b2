package worker

import (
	"context"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/ingest/chain/remote"
)

// checkLink asks another worker's publisher for its head whenever none of this worker's own answers.
// Only an answer shows that their silence is not the worker's own link or firewall.
func (w *Worker) checkLink(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.linkInDoubt:
		}
		if id := w.answeringElsewhere(); id != "" && w.servesHead(ctx, id) {
			w.heardAt.Store(new(time.Now()))
		}
		select {
		case <-ctx.Done():
		case <-time.After(w.terms().timing.Poll / 2):
		}
	}
}

// answeringElsewhere returns any publisher that this worker does not follow, and so that its own worker reaches.
func (w *Worker) answeringElsewhere() peer.ID {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, c := range w.chains {
		if c == nil {
			return id
		}
	}
	return ""
}

func (w *Worker) servesHead(ctx context.Context, id peer.ID) bool {
	p, err := w.ledger.Publisher(ctx, id, w.terms().open)
	if err != nil || p.Barred != "" {
		return false
	}
	source := remote.Publisher{Client: w.Publishers.Client(id)}
	source.Offer(&p.Progress, nil)
	head, _ := source.Head(ctx, cid.Undef) // why it fails is its own worker's to tell
	return head.Defined()
}
