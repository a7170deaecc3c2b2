package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A blockingError is why a chain waits. Unlike a failure of the catalog, it is put on the record.
type blockingError struct {
	// ad is the advertisement that the operator could skip, if there is one.
	ad cid.Cid
	// unconfirmed is the head that the operator could accept, if there is one.
	unconfirmed cid.Cid
	// pruned is for ledger.Progress.
	pruned bool
	err    error
}

func (h *blockingError) Error() string { return h.err.Error() }
func (h *blockingError) Unwrap() error { return h.err }

func blockedAt(ad cid.Cid, format string, args ...any) error {
	return &blockingError{ad: ad, err: fmt.Errorf(format, args...)}
}

func isBlocking(err error) bool {
	_, ok := errors.AsType[*blockingError](err)
	return ok
}

// A round is one call of Round.
type round struct {
	*Follower
	ctx    context.Context
	cancel context.CancelFunc
	began  time.Time
	// until is when a list's or a rebuild's round should end, or zero.
	until time.Time
	// heldUntil is set if the live chain stands still for a rebuild.
	heldUntil time.Time
	// chain is as the ledger had it when the round began. The head is asked for
	// only afterwards, so the compare-and-swap also fences a head that has grown stale.
	chain wire.Publisher
	// head is what the address in use served, unless headErr is set. headDeclined is whether it is an old one, or a fork that is not followed.
	head         cid.Cid
	headErr      error
	headDeclined bool
	// otherHeads are what the other addresses served, if they were asked.
	otherHeads []cid.Cid
	// token and progress are as they will be once all steps sent are committed.
	token    wire.Token
	progress wire.Progress
	pending  []*pendingStep
	// committedAt is the position of the last step that was committed.
	committedAt index.Position
	// lastCommitted is the last advertisement of those steps, if they had any.
	lastCommitted cid.Cid
	// commitsQuickly is whether the last step took less than quickCommit.
	commitsQuickly bool
	// advanced is whether the round has found advertisements, or is the first since an announce.
	// applied is whether it has committed any.
	advanced, applied bool
	// deferred is whether it has put any on a list, which is then open.
	deferred bool
	// postponedNow is whether it has postponed any entries. nextAsk is how soon debts call for another round.
	postponedNow bool
	nextAsk      time.Duration
	// progressed is whether it has committed anything that it fetched.
	progressed bool
	// awaitsAnnounced is whether the publisher has yet to serve the head last announced.
	awaitsAnnounced bool
	// unfollowed says why the head that was served has had no effect, or is empty.
	unfollowed string
	// repeats belongs to the task of the oldest step that is not yet sent.
	repeats repeatFilter
	// settled is whether the last step sent said all that there is to say.
	settled bool
}

func (f *Follower) newRound(ctx context.Context) *round {
	ctx, cancel := context.WithCancel(ctx)
	return &round{Follower: f, ctx: ctx, cancel: cancel, began: f.Runtime.Now(), nextAsk: f.Timing.Poll, repeats: repeatFilter{files: f.Keys}}
}

// run loads the state of the follower's reading, calls read, and puts on the record how that has ended.
func (r *round) run(read func() error) (err error) {
	r.chain, err = r.Ledger.Publisher(r.ctx, r.Publisher, r.Open)
	if err != nil {
		return err
	}
	if r.chain.Contact.Position == 0 {
		return ErrForgotten
	}
	r.token, r.progress, r.mostAds = r.chain.Token, r.chain.Progress, r.chain.MostAds
	r.advanced, r.announces = r.announces != r.chain.Contact.Position, r.chain.Contact.Position
	if r.token.Session == r.Session && r.token.Step > r.basisSteps {
		r.basis, r.basisSteps = r.token, r.token.Step
	} else if r.token != r.basis {
		// Another worker may have left this branch, the policy may be new, or the catalog may have lost steps.
		r.startOver()
		r.declined, r.unvouched, r.oldHead, r.basis, r.basisSteps = nil, nil, cid.Undef, r.token, r.steps
		r.recoverBacklog()
	}
	r.early.Begin(r.backlog.head, r.chain.Cursor)

	err = r.drain(read())
	h, waits := errors.AsType[*blockingError](err)
	switch {
	case err != nil && !waits, r.ctx.Err() != nil:
		return cmp.Or(r.ctx.Err(), err)
	case waits:
		r.wait(h)
	case r.settled:
		return nil
	}
	if failed := r.report(!waits); failed != nil {
		return failed
	}
	return err
}

// drain waits for the steps in flight, unless the round has failed with more than a reason to wait.
func (r *round) drain(err error) error {
	if err == nil || isBlocking(err) {
		return cmp.Or(r.awaitSteps(0), err)
	}
	return err
}

// followChain reads the live chain.
func (r *round) followChain() error {
	if err := r.drain(r.catchUp()); err != nil || !r.heldUntil.IsZero() {
		return err
	}
	return r.checkFollowed()
}

// end stops the round's tasks. A step that was sent may still commit, and the next round then starts over.
func (r *round) end() {
	r.cancel()
	for _, f := range r.pending {
		f.sent()
	}
	r.turn.give()
	r.turn.busy = false
}

func (r *round) catchUp() error {
	r.Source.Offer(&r.chain.Progress, nil) // which every step records, also one that asks for no head
	if err := r.unhide(); err != nil {
		return err
	}
	if r.chain.Barred != "" {
		return blockedAt(cid.Undef, "%s", r.chain.Barred)
	}
	blame := r.blame()
	head, err := r.askHead(r.ctx, &r.chain)
	r.head, r.headErr = head, err
	switch {
	case head.Defined():
		r.heard()
	case errors.Is(err, fetch.ErrPaused):
		r.unasked(blame)
	default:
		r.unheard(blame)
	}
	if err != nil {
		return blockedAt(cid.Undef, "fetching the head: %w", err)
	}
	if !r.progress.Blocked.Defined() {
		r.resume()
	}
	if err := r.reportReturn(); err != nil {
		return err
	}
	if r.holdForRebuilds() {
		r.settled = true
		return nil
	}
	err = r.discover(head)
	if err != nil && !isBlocking(err) {
		return err
	}
	if r.unfinished == nil {
		r.early.Walked()
	}
	r.Source.Follow(r.accepted(), r.progress.Head != r.chain.Head)
	doubt := r.doubtHead()
	return cmp.Or(r.applyBacklog(r.unfinished == nil && doubt == nil), err, doubt)
}

// verdictOn returns that of an advertisement which has not been fetched.
func (r *round) verdictOn(ad cid.Cid) (wire.Verdict, error) {
	verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, wire.Ads{{CID: ad}})
	if err != nil {
		return wire.Verdict{}, err
	}
	return verdicts[0], nil
}

// maxReason bounds text that may quote a publisher.
const maxReason = 800

func reason(err error) string {
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), maxReason)], "?")
}

func (r *round) wait(h *blockingError) {
	p := &r.progress
	if p.Waiting == "" || p.Blocked != h.ad {
		p.WaitingSince = r.Runtime.Now()
	}
	p.Waiting, p.Blocked, p.Doubt, p.Unconfirmed = reason(h), h.ad, doubtOf(h), h.unconfirmed
	p.Walking, p.Pruned = r.unfinished != nil && r.unfinished.next == h.ad, h.pruned
}

func (r *round) resume() {
	r.progress.Waiting, r.progress.WaitingSince, r.progress.Blocked, r.progress.Doubt = "", time.Time{}, cid.Undef, wire.NoDoubt
}

// reachHead notes that everything announced before the round began is dealt with.
func (r *round) reachHead() {
	r.resume()
	r.progress.Lag, r.progress.Served = 0, r.chain.Contact.Position
	r.progress.Gap.EndUnseen = r.progress.Gap.End != 0
}

// report commits the chain's progress, if the ledger does not have it yet.
func (r *round) report(atHead bool) error {
	if atHead {
		r.reachHead()
	}
	p, old := r.progress, r.chain.Progress
	forget := p.Presence == wire.Gone || r.abandons(p.Silence)
	inUse, copies := r.Source.Addrs()
	unwalked, behind := r.early.Lag(atHead)
	if !forget && r.token == r.chain.Token && slices.Equal(inUse, old.Addrs) && slices.Equal(copies, old.Copies) &&
		r.Source.ManyAddrs() == old.ManyAddrs && p.Unconfirmed == old.Unconfirmed && p.Pruned == old.Pruned &&
		p.Waiting == old.Waiting && p.Blocked == old.Blocked && p.Lag == old.Lag && p.Head == old.Head && p.Unfollowed == old.Unfollowed && p.Repeat == old.Repeat &&
		p.Served == old.Served && p.Presence == old.Presence && p.Silence == old.Silence && unwalked == old.Unwalked && behind == old.FallsBehind {
		return nil
	}
	if err := r.send(&step{Advance: wire.Advance{AtHead: atHead, Forget: forget}}); err != nil {
		return err
	}
	return r.awaitSteps(0)
}
