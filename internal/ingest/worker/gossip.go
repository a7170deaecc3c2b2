package worker

import (
	"context"
	"errors"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// Gossip takes announces from a gossipsub topic until ctx ends.
func (w *Worker) Gossip(ctx context.Context, peers []peer.AddrInfo, topic string) error {
	return w.Publishers.Gossip(ctx, w.Log, peers, topic, func(a fetch.Announce) {
		if err := untilDecided(ctx, func() error { return w.Announce(ctx, a) }); err != nil {
			w.Log.Debug("a gossiped announce was not taken", "publisher", a.Publisher, "error", err)
		}
	})
}

// untilDecided repeats a request until the catalog takes or refuses it. Whoever gossips an announce never hears of a failure, and so cannot.
func untilDecided(ctx context.Context, request func() error) error {
	for {
		err := request()
		refusal, refused := errors.AsType[*wire.Refusal](err)
		if err == nil || refused && refusal.Cause != wire.Outdated || errors.Is(err, control.ErrRefused) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(heartbeat):
		}
	}
}
