package chain

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// askHead returns the head that the publisher signed, or cid.Undef.
func (f *Follower) askHead(ctx context.Context, chain *wire.Publisher) (cid.Cid, error) {
	f.Source.Offer(&chain.Progress, chain.Contact.Candidates)
	head, err := f.Source.Head(ctx, f.expectedHead(chain))
	if head.Defined() && f.Workers != nil {
		f.Workers.Heard()
	}
	if !head.Defined() { // A server that returns may be slow to bring its blocks back.
		f.failedEntries.missingSince = time.Time{}
	}
	return head, err
}

// expectedHead returns the one head that may as well come from a cache. There is none if a head would show
// that a restored chain has caught up, how far a rebuild must read, or that the publisher has gone back.
func (f *Follower) expectedHead(chain *wire.Publisher) cid.Cid {
	head := cmp.Or(lastAnnounced(chain), chain.Head)
	if chain.CatchUp.UnderWay() || len(chain.Rebuilds) > 0 || head == f.repeatedHead {
		return cid.Undef
	}
	return head
}

// doubtHead returns why the round's heads cannot show yet that a restored chain has caught up, or nil.
// A server that refuses the request which passes caches will never show more. A worker makes new Sources after
// a restore, so a copy that a cache has made since then is as good as the server's own.
func (r *round) doubtHead() error {
	if !r.chain.CatchUp.UnderWay() {
		return nil
	}
	for _, head := range append([]cid.Cid{r.head}, r.otherHeads...) {
		err := r.Source.Uncached(head)
		if (errors.Is(err, fetch.ErrUnreachable) || errors.Is(err, fetch.ErrCachedEarlier)) && (head == r.head || r.isCurrent(head)) {
			return blockedByCache(err)
		}
	}
	return nil
}

func blockedByCache(err error) error {
	return blockedAt(cid.Undef, "fetching the head past any cache: %w", err)
}
