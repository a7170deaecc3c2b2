package chain

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// failureGrace is how long a block must have been failing before the chain may go on without it.
const failureGrace = 2 * time.Second

// A failure is a block of one advertisement that could not be fetched, and when it was first asked for.
type failure struct {
	ad cid.Cid
	// at is the cursor into its entries, if the block is one of those.
	at    string
	since time.Time
	// missingSince is when the answers began to be nothing but "not found", or zero.
	missingSince time.Time
}

func (f *failure) note(ad cid.Cid, p *piece) {
	if f.ad != ad || f.at != string(p.at) {
		*f = failure{ad: ad, at: string(p.at), since: p.asked}
	}
	if f.missingSince = cmp.Or(f.missingSince, p.answered); !errors.Is(p.err, fetch.ErrMissing) {
		f.missingSince = time.Time{}
	}
}

func (f *failure) clear(ad cid.Cid) {
	if f.ad == ad {
		*f = failure{}
	}
}

// lasted reports whether a time, which may be zero for none, was failureGrace ago when this round began.
func (r *round) lasted(since time.Time) bool {
	return !since.IsZero() && r.began.Sub(since) >= failureGrace
}

// blockedInWalk returns why a walk waits at an advertisement. Only that one leads to those before it, so none but the operator may skip it.
func (r *round) blockedInWalk(w *walk, cause error) error {
	if !errors.Is(cause, fetch.ErrMissing) || w.found.ads == 0 || r.rebuilds() {
		return blockedAt(w.next, "fetching advertisement %s: %w", w.next, cause)
	}
	risk := r.riskOfHead(w)
	return &blockingError{ad: w.next, pruned: risk == "", err: fmt.Errorf("fetching advertisement %s: %w; %sif the chain is pruned there, and %s is its newest head, "+
		"`hushdex provider skip %s --drop-earlier` gives up that one and all unapplied ones before it, including removals", w.next, cause, risk, w.found.head, r.Publisher)}
}

// riskOfHead returns why a walk that ends at a missing advertisement needs an order for its chain alone, or "".
func (r *round) riskOfHead(w *walk) string {
	// A head that leads to nothing known may be among advertisements that the ledger has forgotten, or that an earlier skip has left unseen.
	switch unseen := r.chain.Horizon > 0 || r.chain.Erased || r.chain.AfterSkip || len(w.mustEndAt) > 0; {
	case unseen && w.age != wire.Recent && w.age != wire.Latest:
		return "its head cannot be told from an old one, which would bring back removed content; "
	case r.progress.Head.Defined() && !w.followed.Defined() && !r.mayFork(w.found.head):
		return "its head may be of another chain, and comes from an address that the publisher's key has not confirmed; "
	}
	return ""
}
