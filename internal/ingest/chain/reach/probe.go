package reach

import (
	"context"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/download"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// Probe finds out whether a worker that has been served a head could fetch what a chain needs, and changes nothing in the ledger.
// It asks for the advertisement that the chain waits at, and its next entries. If the chain does not wait and blocks are in doubt, it asks for the newest.
func Probe(ctx context.Context, w *round.World, chain *wire.Publisher, head cid.Cid, doubtsBlocks bool) (Reach, error) {
	wanted := head
	switch {
	case outdated(ctx, w, chain, head):
		return NoBlocks, nil
	case chain.Blocked.Defined():
		wanted = chain.Blocked
	case chain.Waiting != "" || !doubtsBlocks:
		return Reaches, nil
	}
	link, err := w.Source.Advertisement(ctx, wanted)
	if err == nil {
		var at download.Place
		if chain.Partial.Ad == wanted {
			at = download.DecodePlace(chain.Partial.Resume)
		}
		if entries := link.Verify().Entries; entries.Defined() {
			_, err = w.Source.Entries(entries, fetch.Retry)(fetch.UnderAd(ctx, wanted), at.Cursor)
		}
	}
	if fetch.Unfetched(err) {
		return NoBlocks, err
	}
	return Reaches, nil
}

// outdated reports whether a head is from before the chain's, or is the chain's while a newer one is awaited.
func outdated(ctx context.Context, w *round.World, chain *wire.Publisher, head cid.Cid) bool {
	isApplied := func(ad cid.Cid) bool {
		verdicts, err := w.Ledger.Verdicts(ctx, w.Publisher, w.Open, wire.Ads{{CID: ad}})
		return err == nil && verdicts[0].Done
	}
	if head == chain.Head {
		announced := round.LastAnnounced(chain)
		return chain.Unfollowed != "" && announced.Defined() && !isApplied(announced)
	}
	return isApplied(head)
}
