// Package apply turns advertisements into steps: it downloads their entries, cuts those into steps of the right size,
// and decides what becomes of an advertisement whose entries cannot be had.
package apply

import (
	"cmp"
	"context"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/download"
	"github.com/hushdex/hushdex/internal/ingest/chain/gap"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
)

// State is what an Applier leaves to that of the next round.
type State struct {
	downloads download.State
	// failure is where the backlog last failed.
	failure failure
	// unfit is the last span of the backlog that cannot be one step.
	unfit *span
	// sharedGap is the last chain that was seen to be in the same gap as this one.
	sharedGap theirGap
}

// PublisherIsDown notes that the publisher serves no head. A server that returns may be slow to bring its blocks back.
func (s *State) PublisherIsDown() { s.failure.missingSince = time.Time{} }

// An Applier applies the advertisements of one round.
type Applier struct {
	state   *State
	round   *round.Round
	steps   *steps.Sender
	backlog *backlog.Backlog
	effects Effects
}

// Effects are what an Applier has done that calls for other work.
type Effects struct {
	// Deferred is whether it has put any advertisement on a list, which is then open.
	Deferred bool
	// Postponed is whether it has postponed any entries.
	Postponed bool
	// Discarded is whether it has given up a backlog that could not be read.
	Discarded bool
}

// NewApplier returns the Applier of a round.
func NewApplier(state *State, r *round.Round, sender *steps.Sender, b *backlog.Backlog) *Applier {
	return &Applier{state: state, round: r, steps: sender, backlog: b}
}

// Effects returns those of the round so far.
func (a *Applier) Effects() Effects { return a.effects }

// Backlog sends the backlog's steps, oldest first. It may or may not end at the head, and so many more advertisements are known to follow it.
func (a *Applier) Backlog(atHead bool, following uint64) error {
	if a.backlog.Len() == 0 {
		return nil
	}
	b := a.newBuilder()
	defer b.close()
	b.later = a.backlog.Segments()
	b.givingUp = round.MayBeOlder(a.round.Chain.Doubt) // or waiting for the same entries again would hide that doubt from the operator
	a.steps.SetLag(a.backlog.Len() + following)
	b.loadAhead()
	a.round.Judged.Forget()
	for len(b.later) > 0 {
		if err := b.applyBatch(); round.IsBlocked(err) && b.span != nil {
			return b.giveUpSpan(err)
		} else if round.IsBlocked(err) && len(b.draft.Ops) > 0 {
			return cmp.Or(b.flush(), err)
		} else if err != nil {
			return err
		}
	}
	a.steps.ForgetAllOverLimit()
	if a.state.unfit = nil; !a.steps.Progress().Gap.EndUnseen {
		a.steps.SetGap(wire.Gap{})
	}
	if atHead {
		a.steps.ReachHead()
		b.draft.AtHead = true
	}
	return b.flush()
}

// A job is one advertisement on its way into steps.
type job struct {
	op      wire.Op
	context backlog.ContextKey
	place   gap.Place
	// stamp is the context's, by the verdict.
	stamp wire.Token
	// live is whether a rebuild reads it, and a live chain has applied it. skipped and mayPostpone are as in the verdict.
	live, skipped, mayPostpone bool
	// theirs is set if another chain has applied it, and the ledger tells of that chain's gap.
	theirs theirGap
	// from is where to begin in its entries, and hashes is how many to take from there, or 0 for all.
	from   download.Place
	hashes int
	// download is nil until the job comes into the window.
	download *download.Download
}

func (j *job) fetches() bool {
	return (j.op.Action == wire.Apply || j.op.Action == wire.Refetch) && j.op.Ad.Entries.Defined()
}

// A builder builds the steps of the backlog, or of one page of entries that are fetched again.
type builder struct {
	state   *State
	round   *round.Round
	steps   *steps.Sender
	backlog *backlog.Backlog
	effects *Effects

	// fetching ends when the builder does, and with it the downloads.
	fetching     context.Context
	stopFetching context.CancelFunc
	window       *download.Window
	budget       *limits.Budget
	// stepsCharged is the part of the budget that is for steps.
	stepsCharged int
	draft        *draft
	// givingUp is set once entries have failed for round.FailureGrace and been given up. Later ones that may be are given up at once.
	givingUp bool

	// jobs are what is left of the present batch, and later are the segments after it. ahead holds the first few of those.
	jobs  []*job
	later []backlog.Segment
	ahead []*batch
	// lastAd is the last advertisement that has had its turn, and placed is the place of the last that was planned.
	lastAd  cid.Cid
	placed  gap.Place
	planned forecasts
	// kept holds the contexts of jobs that no later segment removes. It and outlook are nil until needed.
	kept    map[backlog.ContextKey]bool
	outlook *gap.Outlook
	// askedOfGap is the end of the last gap of which the ledger was asked whether it is over.
	askedOfGap uint64
	// span is set while the draft may not be sent.
	span *span
}

// newBuilder returns a builder, which must be closed.
func (a *Applier) newBuilder() *builder {
	r := a.round
	b := &builder{state: a.state, round: r, steps: a.steps, backlog: a.backlog, effects: &a.effects, draft: newDraft(r)}
	b.fetching, b.stopFetching = context.WithCancel(r.Ctx)
	b.budget = limits.NewBudget(r.Turns, r.Throttle, r.Turn.Held())
	b.window = download.NewWindow(b.fetching, &a.state.downloads, r, b.budget)
	return b
}

// close ends the builder's tasks, and gives back what it has of the budget.
func (b *builder) close() {
	b.stopFetching()
	for _, j := range b.jobs {
		j.download.Abandon()
	}
	for _, next := range b.ahead {
		next.loaded()
		b.window.Release(next.bundles)
		b.round.Claim.Adjust(-next.charge)
	}
	b.window.Close()
	b.budget.Charge(-b.stepsCharged)
}
