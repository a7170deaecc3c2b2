package worker

import (
	"context"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/ingest/chain/remote"
)

// checkLink asks some other publisher for its head while one is silent. Only an answer shows that the silence is not the worker's own link
// or firewall, and only one over a new connection: those that are open outlive a full NAT table.
func (w *Worker) checkLink(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.linkInDoubt:
		}
		if w.servesHead(ctx, w.publisherOf(w.lastHeard.Load())) || w.servesHead(ctx, w.publisherOf(nil)) {
			w.heardAt.Store(new(time.Now()))
		}
		select {
		case <-ctx.Done():
		case <-time.After(w.terms().timing.Poll / 2):
		}
	}
}

// publisherOf returns that of a chain, or "". For nil it is any publisher that this worker does not follow, and so that its own worker reaches.
func (w *Worker) publisherOf(wanted *followed) peer.ID {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, c := range w.chains {
		if c == wanted {
			return id
		}
	}
	return ""
}

func (w *Worker) servesHead(ctx context.Context, id peer.ID) bool {
	if id == "" {
		return false
	}
	p, err := w.ledger.Publisher(ctx, id, w.terms().open)
	if err != nil || p.Barred != "" {
		return false
	}
	source := remote.Publisher{Client: w.Publishers.Client(id)}
	source.UseNewConnections()
	source.Offer(&p.Progress, nil)
	head, _ := source.Head(ctx, p.Head) // why it fails is its own worker's to tell
	return head.Defined()
}
