package chain

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/heads"
	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/chain/reading"
	"github.com/hushdex/hushdex/internal/ingest/chain/refetch"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A liveRound is one call of Round. It is the reading.Reader of the live chain.
type liveRound struct {
	follower  *Follower
	own       *reading.Round
	heads     *heads.Chooser
	refetcher *refetch.Refetcher
	// head is what the address in use served, unless headErr is set.
	head    cid.Cid
	headErr error
	// heldUntil is set if the live chain stands still for a rebuild.
	heldUntil time.Time
	// announced is whether it is the first round since an announce.
	announced bool
	// sidesApplied is whether it has committed any advertisement for a list or a rebuild.
	sidesApplied bool
}

// readLive begins a round, which must be ended, and reads the live chain.
func (f *Follower) readLive(ctx context.Context) (*liveRound, error) {
	cfg := f.forReading()
	cfg.Hooks.Progressed = f.reach.Progressed
	own, err := f.live.Begin(ctx, cfg, 0)
	r := &liveRound{follower: f, own: own, heads: heads.NewChooser(&f.heads, own), refetcher: refetch.NewRefetcher(&f.refetch, own, f.Timing.Poll)}
	if err != nil {
		return r, err
	}
	r.announced, f.announces = f.announces != own.Chain.Contact.Position, own.Chain.Contact.Position
	return r, own.Run(r)
}

// StartOver implements reading.Reader.
func (r *liveRound) StartOver() {
	r.follower.heads.StartOver()
	r.follower.refetch.StartOver()
}

// Read implements reading.Reader.
func (r *liveRound) Read(own *reading.Round) error {
	if err := own.Steps.Drain(r.catchUp(own)); err != nil || !r.heldUntil.IsZero() {
		return err
	}
	return r.heads.Conclude()
}

func (r *liveRound) catchUp(own *reading.Round) error {
	own.Source.Offer(&own.Chain.Progress, nil) // which every step records, also one that asks for no head
	if err := cmp.Or(r.unhide(), own.CheckBarred()); err != nil {
		return err
	}
	if r.poll(); r.headErr != nil {
		return round.Blockedf(cid.Undef, "fetching the head: %w", r.headErr)
	}
	own.Steps.ResumeUnlessBlocked()
	if err := r.refetcher.ReportReturn(); err != nil {
		return err
	}
	if r.heldUntil = r.follower.sides.holdUntil(own.Round); !r.heldUntil.IsZero() {
		own.Steps.Settle()
		return nil
	}
	err := r.heads.Discover(r.head)
	if round.Failed(err) {
		return err
	}
	unfinished, found := own.Walks.Current(), uint64(0)
	if unfinished == nil {
		own.Ahead.Walked()
	} else {
		found = unfinished.Findings().Ads
	}
	own.Source.Follow(r.heads.Accepted(), own.Steps.Progress().Head != own.Chain.Head)
	stale := r.heads.CheckFresh()
	return cmp.Or(own.Applier.Backlog(unfinished == nil && stale == nil, found), err, stale)
}

// unhide brings back providers that silence has hidden, if the operator no longer wants that.
func (r *liveRound) unhide() error {
	progress := r.own.Steps.Progress()
	if !r.follower.Timing.limits().Unhide(progress) {
		return nil
	}
	r.own.Steps.SetSilence(progress.Silence, wire.Present)
	return r.own.Steps.Send(&steps.Step{})
}

// poll asks for the head, and counts the silence if none comes.
func (r *liveRound) poll() {
	f, sender := r.follower, r.own.Steps
	blame := silence.BlameOpen
	if last := f.silence.Asking(r.own.Now()); f.Workers != nil && !last.IsZero() {
		blame = f.Workers.Blame(last)
	}
	switch r.head, r.headErr = f.askHead(r.own.Ctx, &r.own.Chain); {
	case r.head.Defined():
		f.silence = silence.Count{}
		sender.SetSilence(0, wire.Present)
		f.reach.Heard()
	case errors.Is(r.headErr, fetch.ErrLocal):
		f.silence.Unasked(r.own.Now(), silence.BlameOpen, f.Timing.limits())
	case errors.Is(r.headErr, fetch.ErrPaused):
		f.silence.Unasked(r.own.Now(), blame, f.Timing.limits())
	default:
		sender.SetSilence(f.silence.Unheard(r.own.Now(), blame, f.Timing.limits(), sender.Progress()))
	}
}

func (r *liveRound) barred() bool { return r.own.Chain.Barred != "" }

// gotNoHead reports whether the round has asked for a head in vain.
func (r *liveRound) gotNoHead() bool { return !r.barred() && !r.head.Defined() }

// servedHead returns what the address in use serves. A chain that is barred has not asked.
func (r *liveRound) servedHead() (cid.Cid, error) {
	if r.barred() {
		return r.follower.askHead(r.own.Ctx, &r.own.Chain)
	}
	return r.head, r.headErr
}

// judgeReach takes why the live chain waits, or nil.
func (r *liveRound) judgeReach(blocked error) {
	r.follower.reach.JudgeRound(reach.Outcome{
		Began: r.own.Began, Ended: r.own.Now(), Blocked: blocked,
		NoHead: r.gotNoHead(), Unfollowed: r.heads.LeftUnfollowed(), Progressed: r.own.Steps.Tally().Progressed,
	})
}

// refetch gives debts their turn. It takes why the live chain waits, or nil, and returns what the round ends with so far.
func (r *liveRound) refetch(blocked error) error {
	hasDebtors := r.refetcher.HasDebtors()
	if blocked != nil && r.gotNoHead() {
		return blocked
	}
	if !r.barred() {
		if err := r.refetcher.AskForPostponed(); err != nil {
			return err
		}
	}
	if !hasDebtors {
		return blocked
	}
	_, _ = r.servedHead() // which finds an address that answers, if the chain is barred
	waitsFor, err := r.refetcher.FetchAgain()
	return cmp.Or(err, blocked, waitsFor)
}
