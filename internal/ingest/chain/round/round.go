// Package round has what every part of a follower is given for one round, and the errors with which a round can end.
// A round is one attempt to bring a chain, a list or a rebuild up to date.
package round

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
)

// A Round does not change once it has begun, except for Judged.
type Round struct {
	World
	// Ctx ends with the round.
	Ctx   context.Context
	Began time.Time
	// Until is when a list's or a rebuild's round should end, or zero.
	Until time.Time
	// Chain is as the ledger had it when the round began. The head is asked for
	// only afterwards, so the compare-and-swap also fences a head that has grown stale.
	Chain wire.Publisher
	// Ahead fetches advertisements before a walk needs them. It may be nil.
	Ahead *ahead.Reader
	Turn  *limits.Turn
	// Claim has the memory for the advertisements that the round has in hand. It may be nil.
	Claim *limits.Claim
	// Judged is filled only by the walks of the live chain.
	Judged Judged
}

// Now returns the time by the round's clock.
func (r *Round) Now() time.Time { return r.Runtime.Now() }

// TimeIsUp reports whether a list's or a rebuild's round should let the live chain go on.
func (r *Round) TimeIsUp() bool { return !r.Until.IsZero() && r.Now().After(r.Until) }

// FailureGrace is how long a block must have been failing before the chain may go on without it.
const FailureGrace = 2 * time.Second

// Lasted reports whether a time, which may be zero for none, was FailureGrace ago when the round began.
func (r *Round) Lasted(since time.Time) bool {
	return !since.IsZero() && r.Began.Sub(since) >= FailureGrace
}

// Rebuilds reports whether the round reads into a rebuild's draft, which no lookup sees.
func (r *Round) Rebuilds() bool { return r.Ledger.Scope.Rebuild != 0 }

// CheckBarred returns why the publisher is not followed, or nil.
func (r *Round) CheckBarred() error {
	if r.Chain.Barred != "" {
		return Blockedf(cid.Undef, "%s", r.Chain.Barred)
	}
	return nil
}

// Verdicts returns the ledger's verdict on each of ads.
func (r *Round) Verdicts(ads wire.Ads) ([]wire.Verdict, error) {
	return r.Ledger.Verdicts(r.Ctx, r.Publisher, r.Open, ads)
}

// VerdictOn returns that on an advertisement which has not been fetched.
func (r *Round) VerdictOn(ad cid.Cid) (wire.Verdict, error) {
	verdicts, err := r.Verdicts(wire.Ads{{CID: ad}})
	if err != nil {
		return wire.Verdict{}, err
	}
	return verdicts[0], nil
}

// AwaitMemory takes n bytes for a round that has given back all of its Claim. Meanwhile it holds no turn, nor anything that only saves time.
// It returns ErrPaused if the round's time is up first.
func (r *Round) AwaitMemory(n int) error {
	if r.Claim.TryTake(n) {
		return nil
	}
	r.Turn.Give()
	r.Judged.Forget()
	ctx := r.Ctx
	if !r.Until.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, r.Until.Sub(r.Now()), ErrPaused)
		defer cancel()
	}
	if err := r.Claim.Take(ctx, n, r.Ahead.Idle); err != nil {
		return cmp.Or(r.Ctx.Err(), context.Cause(ctx))
	}
	return nil
}

// Link returns the next advertisement on a way back through the chain. The caller has room for so many more.
func (r *Round) Link(ctx context.Context, id cid.Cid, room ahead.Room) (ahead.Link, error) {
	if link, taken := r.Ahead.Take(ctx, id, room); taken {
		return link, nil
	}
	return r.Source.Advertisement(ctx, id)
}

// Fetch returns an advertisement that is wanted by its name, verified.
func (r *Round) Fetch(id cid.Cid) (wire.Ad, error) {
	link, err := r.Source.Advertisement(r.Ctx, id)
	if err != nil {
		return wire.Ad{}, err
	}
	return link.Ad(), nil
}

// LastAnnounced returns the head last announced, or cid.Undef.
func LastAnnounced(chain *wire.Publisher) cid.Cid {
	if len(chain.Contact.Announced) == 0 {
		return cid.Undef
	}
	return chain.Contact.Announced[0]
}

// MostRemembered bounds what later rounds remember of heads, well above the addresses that could serve them.
const MostRemembered = 4 * wire.MaxCandidates

// Remember adds id to a list that keeps about the last MostRemembered.
func Remember(list []cid.Cid, id cid.Cid) []cid.Cid {
	if slices.Contains(list, id) {
		return list
	}
	return append(list[max(len(list)-MostRemembered, 0):], id)
}
