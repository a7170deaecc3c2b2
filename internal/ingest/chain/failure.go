package chain

import (
	"errors"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// failureGrace is how long a block must have been failing before it is given up.
const failureGrace = 2 * time.Second

// A failure is a block of one advertisement that could not be fetched, and when it was first asked for.
type failure struct {
	ad cid.Cid
	// at is the cursor into its entries, if the block is one of those.
	at    string
	since time.Time
}

func (f *failure) is(ad cid.Cid, at fetch.Cursor) bool { return f.ad == ad && f.at == string(at) }

func (f *failure) note(ad cid.Cid, at fetch.Cursor, asked time.Time) {
	if !f.is(ad, at) {
		*f = failure{ad, string(at), asked}
	}
}

func (f *failure) clear(ad cid.Cid) {
	if f.ad == ad {
		*f = failure{}
	}
}

// lasted reports whether f was failureGrace old when this round began.
func (r *round) lasted(f failure) bool { return f.ad.Defined() && r.began.Sub(f.since) >= failureGrace }

// skipsMissing reports whether the operator has ordered to skip what is missing of provider.
func (r *round) skipsMissing(provider peer.ID) (bool, error) {
	if skips, ok := r.skips[provider]; ok {
		return skips, nil
	}
	skips, err := r.Ledger.SkipsMissing(r.ctx, r.Publisher, provider)
	if err == nil {
		r.skips[provider] = skips
	}
	return skips, err
}

// withCure adds to the reason for a wait the order that would end it.
func (r *round) withCure(err error, provider peer.ID) error {
	if !errors.Is(err, fetch.ErrMissing) || r.rebuilds() {
		return err
	}
	if skips, failed := r.skipsMissing(provider); failed != nil {
		return err
	} else if skips {
		return fmt.Errorf("%w; it is skipped once the server is seen to serve other blocks past any cache, or after `hushdex provider skip %s`", err, r.Publisher)
	}
	if provider == "" {
		provider = r.Publisher
	}
	return fmt.Errorf("%w; if the publisher means that it is to be skipped, as Boost and Curio do, the operator can run `hushdex provider skip-missing %s`", err, provider)
}

// A missing advertisement stands in the backlog with nothing but its CID.
func isMissing(ad *ledger.Ad) bool { return ad.Provider == "" && ad.Invalid == "" }

// skipMissing ends a walk at an advertisement that the publisher does not have, if the operator has
// ordered so. Nothing leads to those before it. The head is never skipped: the rest of the chain may be there.
func (r *round) skipMissing(w *walk, cause error) error {
	if !r.adStaysMissing(w.next, cause) || w.found.ads == 0 {
		return nil
	}
	if skips, err := r.skipsMissing(""); err != nil || !skips || r.Source.Serves(r.ctx, w.found.head) != nil {
		return err
	}
	// A head that leads to nothing known may be among advertisements that the ledger has forgotten, or that an earlier skip has left unseen.
	unseen := r.chain.Horizon > 0 || r.chain.Erased || r.chain.AfterSkip || r.backlog.skips || len(w.mustEndAt) > 0
	if unseen && w.age != ledger.Recent && w.age != ledger.Latest {
		return blockedAt(w.next, "fetching advertisement %s: %w; `provider skip-missing` does not skip it, since head %s cannot be told from an old one "+
			"that would bring back removed content; if it is new, run `hushdex provider skip %s --drop-earlier`", w.next, cause, w.found.head, r.Publisher)
	}
	if r.progress.Head.Defined() && !w.followed.Defined() && !r.mayFork(w.found.head) {
		return blockedAt(w.next, "fetching advertisement %s: %w; `provider skip-missing` does not skip it, since head %s may be of another chain, and its address is not "+
			"confirmed by the publisher's key; if it is the publisher's newest, run `hushdex provider skip %s --drop-earlier`", w.next, cause, w.found.head, r.Publisher)
	}
	if _, again := r.Source.Advertisement(r.ctx, w.next); r.adStaysMissing(w.next, again) {
		return r.endAtMissing(w)
	}
	return nil
}

func (r *round) endAtMissing(w *walk) error {
	if err := w.found.add(ledger.Ads{{CID: w.next}}, nil); err != nil {
		return blockedAt(w.next, "%w", err)
	}
	w.next, w.over, w.forks, w.found.skips = r.backlog.head, true, false, true
	return nil
}
