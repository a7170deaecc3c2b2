package worker

import (
	"cmp"
	"context"
	"net/http"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/explain"
	"github.com/hushdex/hushdex/internal/outside"
)

// getExplanation takes a peer ID or an advertisement's CID.
func (w *Worker) getExplanation(r *http.Request) (any, error) {
	ctx, text := r.Context(), r.PathValue("id")
	if id, err := outside.Peer(text); err == nil {
		provider, err := w.ledger.Provider(ctx, id)
		if err != nil {
			return nil, err
		}
		chain, err := w.chainOf(ctx, cmp.Or(provider.Publisher, id))
		return explain.Peer(provider, chain), err
	}
	ad, err := outside.Link(text)
	if err != nil {
		return nil, fail(http.StatusBadRequest, "%.80q is neither a peer ID nor a CID", text)
	}
	statuses, err := w.adStatuses(ctx, []cid.Cid{ad})
	if err != nil {
		return nil, err
	}
	var chain explain.Chain
	if status := statuses[0]; isNoAd(ad, status) {
		err = fail(http.StatusBadRequest, "%s", errNotAnAd)
	} else if status.Publisher != "" {
		chain, err = w.chainOf(ctx, status.Publisher)
	}
	return explain.Ad(statuses[0], chain), err
}

func (w *Worker) chainOf(ctx context.Context, publisher peer.ID) (c explain.Chain, err error) {
	c.Stalled = w.roster.Load().Stalled
	if c.Publisher, err = w.ledger.Publisher(ctx, publisher, w.terms().open); err == nil && c.Contact.Position != 0 {
		c.Report = w.Delay(ctx, publisher)
	}
	return c, err
}

// isNoAd reports whether a CID that was asked about cannot be an advertisement's.
func isNoAd(link cid.Cid, status wire.AdStatus) bool {
	return status.State == wire.Unknown && link.Type() != cid.DagJSON && link.Type() != cid.DagCBOR
}
