package worker

import (
	"context"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/remote"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// Announce puts an announce in the ledger, where no crash loses it, and tells the publisher's worker.
func (w *Worker) Announce(ctx context.Context, a fetch.Announce) error {
	return w.intake.Announce(ctx, wire.Announce{Publisher: a.Publisher, Ad: a.Head, Addrs: remote.Texts(a.Addrs), Open: w.terms().open})
}

// nudge has the workers of some publishers read the ledger's notices.
func (w *Worker) nudge(publishers []peer.ID) {
	r, told := w.roster.Load(), map[string]bool{}
	for _, id := range publishers {
		if len(told) == len(r.Workers) {
			return
		}
		ranked := r.rank(id)
		for _, to := range ranked {
			if told[to.Name] || !ranked.concerns(to.Name) {
				continue
			}
			if told[to.Name] = true; to.Name == w.Self.Name {
				signal(w.nudged)
			} else {
				w.Mesh.Send(to.Mesh, loop.Control, []byte{loop.WorkerProtocol})
			}
		}
	}
}

// Receive takes a message from another worker. The only one there is says to read the ledger's notices now.
func (w *Worker) Receive(loop.Message) { signal(w.nudged) }
