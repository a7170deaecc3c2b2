package chain

import (
	"context"
	"errors"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A Reach is how well one worker can fetch from a publisher. The least is best, and a chain goes to a worker with the best.
type Reach uint8

const (
	// Reaches means that the worker knows of no lasting failure.
	Reaches Reach = iota
	// Yields means that it can fetch again, and leaves the chain to the worker that is busy with it.
	Yields
	// NoBlocks means that it gets a head, and that this is an old one or leads to what it cannot get or spool.
	NoBlocks
	// NoHead means that it gets no signed head.
	NoHead
	// Waits means that it follows no chain until the cluster version rises. An earlier release takes that for the worst of failures.
	Waits
)

// slowGrace is how long a publisher may keep a worker waiting before another tries. It outlasts the longest wait for a block.
const slowGrace = 5 * time.Minute

// Workers are a follower's own worker and the others, which may reach what it cannot.
type Workers interface {
	// Report tells the others of a change in the follower's reach.
	Report(Reach)
	// Heard notes that the publisher has just served a head.
	Heard()
	// Blame says whose fault it would be if the publisher served no head now, given that it has served none since then.
	Blame(since time.Time) Blame
}

func (f *Follower) setReach(reach Reach) {
	if reach <= Yields {
		f.failingSince = time.Time{}
	}
	if reach != f.reach && f.Workers != nil {
		f.Workers.Report(reach)
	}
	f.reach = reach
}

// unfetched reports whether err is a failure to get a block that another worker might get.
// Even a 404 may come from a proxy or a cache that only this worker goes through.
func unfetched(err error) bool {
	return errors.Is(err, fetch.ErrUnreachable) || errors.Is(err, fetch.ErrCorrupt) || errors.Is(err, fetch.ErrRefused)
}

// noteReach judges by a round that has ended with err, which is nil or blocking.
func (r *round) noteReach(err error) {
	reach, now := NoBlocks, r.Runtime.Now()
	r.diskFailed = errors.Is(err, errDisk)
	switch {
	case r.chain.Barred == "" && !r.head.Defined():
		reach = NoHead
	case !unfetched(err) && !r.diskFailed && (err != nil || r.unfollowed == ""):
		r.setReach(Reaches)
		return
	}
	if r.failingSince.IsZero() && r.progressed {
		r.failingSince = now
	} else if r.failingSince.IsZero() {
		r.failingSince = r.began
	}
	grace := failureGrace
	if fetch.MayCome(err) {
		grace = slowGrace
	}
	if r.reach > Yields || now.Sub(r.failingSince) >= grace {
		r.setReach(reach)
	}
}

// Probe finds out whether the follower could fetch what the chain needs, and changes nothing in the
// ledger. It is for a worker that does not have the chain. It returns when to call it again and,
// if another follower has a walk or a backlog that a step of this one would undo, that one's last token.
func (f *Follower) Probe(ctx context.Context) (again time.Duration, busy wire.Token, err error) {
	f.silence = silence{}
	f.early.Stop()
	chain, err := f.Ledger.Publisher(ctx, f.Publisher, f.Open)
	if err != nil {
		return f.retryAfter(f.Runtime.Now()), busy, err
	} else if chain.Contact.Position == 0 {
		return 0, busy, ErrForgotten
	}
	if chain.Token != f.basis && chain.Token.Session != f.Session {
		f.Close()
	}
	if session := chain.Token.Session; chain.Lag > 1 && session != 0 && session != f.Session {
		busy = chain.Token
	}
	reach, err := f.probe(ctx, &chain, f.reach == NoBlocks)
	if ctx.Err() != nil {
		return 0, busy, ctx.Err()
	}
	switch {
	case reach != Reaches || chain.Lag == 0:
	case f.diskFailed && f.reach != Reaches:
		reach = NoBlocks // only the whole backlog would show whether there is room for it
	case busy != wire.Token{}, chain.Waiting == "" && f.reach != Reaches:
		reach = Yields // a move would cost the chain its walk
	}
	f.setReach(reach)
	f.probed = true
	return f.retryAfter(f.Runtime.Now()), busy, err
}

// Probed reports whether any call of Probe has come to a result.
func (f *Follower) Probed() bool { return f.probed }

// CanFetch reports whether a probe of blocks would succeed. It changes nothing.
func (f *Follower) CanFetch(ctx context.Context) bool {
	chain, err := f.Ledger.Publisher(ctx, f.Publisher, f.Open)
	if err != nil {
		return false
	}
	reach, _ := f.probe(ctx, &chain, true)
	return reach == Reaches
}

// probe asks for the head, and then for the advertisement that the chain waits at and its next entries.
// If the chain does not wait and blocks are in doubt, it asks for the newest.
func (f *Follower) probe(ctx context.Context, chain *wire.Publisher, doubtsBlocks bool) (Reach, error) {
	if chain.Barred != "" {
		return Reaches, nil
	}
	wanted, err := f.askHead(ctx, chain)
	switch {
	case !wanted.Defined():
		return NoHead, err
	case f.outdated(ctx, chain, wanted):
		return NoBlocks, nil
	case chain.Blocked.Defined():
		wanted = chain.Blocked
	case chain.Waiting != "" || !doubtsBlocks:
		return Reaches, nil
	}
	link, err := f.Source.Advertisement(ctx, wanted)
	if err == nil {
		var at fetch.Cursor
		if chain.Partial.Ad == wanted {
			_, at = readResume(chain.Partial.Resume)
		}
		if entries := link.Verify().Entries; entries.Defined() {
			_, err = f.Source.Entries(entries, fetch.Retry)(ctx, at)
		}
	}
	if unfetched(err) {
		return NoBlocks, err
	}
	return Reaches, nil
}

// outdated reports whether a head is from before the chain's, or is the chain's while a newer one is awaited.
func (f *Follower) outdated(ctx context.Context, chain *wire.Publisher, head cid.Cid) bool {
	if head == chain.Head {
		announced := lastAnnounced(chain)
		return chain.Unfollowed != "" && announced.Defined() && !f.hasApplied(ctx, announced)
	}
	return f.hasApplied(ctx, head)
}

func (f *Follower) hasApplied(ctx context.Context, ad cid.Cid) bool {
	verdicts, err := f.Ledger.Verdicts(ctx, f.Publisher, f.Open, wire.Ads{{CID: ad}})
	return err == nil && verdicts[0].Done
}
