// Package reading runs the rounds of one way through a publisher's chain.
//
// The ledger keeps a cursor for the live chain, for each open list of rejected advertisements, and for each rebuild.
// All three are read alike: a round loads the ledger's state, has a Reader fill the backlog and apply it, and records how that has ended.
package reading

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/apply"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/inherited"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/ingest/chain/walk"
)

// A Reader is what sets the three kinds of reading apart.
type Reader interface {
	// StartOver drops what it has concluded, since something other than its own steps has moved the cursor.
	StartOver()
	// Read takes the reading as far as it can. It may leave steps in flight.
	Read(*Round) error
}

// A Config is the world of a Reading, in one round.
type Config struct {
	World  round.World
	Hooks  steps.Hooks
	Folder backlog.Folder
	Limits silence.Limits
}

// A Reading has what one round leaves to the next. All of it can be had again from the ledger and the publisher.
type Reading struct {
	stall   limits.Stall
	ahead   *ahead.Reader
	spools  backlog.Spools
	backlog *backlog.Backlog
	steps   steps.State
	walks   walk.State
	tracer  walk.Tracer
	applier apply.State
}

// New returns a Reading, which must be closed. The prefetcher may be nil.
func New(prefetcher *ahead.Reader) *Reading {
	g := &Reading{ahead: prefetcher}
	g.backlog = backlog.New(&g.spools)
	return g
}

// Close ends the reading's fetches, and drops what it has found. It can still be used.
func (g *Reading) Close() {
	g.StopFetching()
	g.backlog.Clear()
	g.walks.Clear()
}

// StopFetching ends what the last round has left running for the next.
func (g *Reading) StopFetching() { g.ahead.Stop() }

// Progress returns the reading's, as last committed or found.
func (g *Reading) Progress() wire.Progress { return g.steps.Reported() }

// MovedByOthers reports whether the cursor has come to a token without the steps of a session.
func (g *Reading) MovedByOthers(token wire.Token, session uint64) bool {
	return g.steps.MovedByOthers(token, session)
}

// PublisherIsDown notes that the publisher serves no head.
func (g *Reading) PublisherIsDown() { g.applier.PublisherIsDown() }

// A Round has the tools of one round of a Reading.
type Round struct {
	*round.Round
	Steps   *steps.Sender
	Backlog *backlog.Backlog
	Walks   *walk.Walker
	Tracer  *walk.Tracer
	Applier *apply.Applier

	reading *Reading
	limits  silence.Limits
	cancel  context.CancelFunc
}

// Begin loads the ledger's state for a round that may take so long or, with 0, any time.
// It always returns a Round, which must be ended, but only one without an error may be run.
func (g *Reading) Begin(ctx context.Context, cfg Config, limit time.Duration) (*Round, error) {
	ctx, cancel := context.WithCancel(ctx)
	r := &round.Round{World: cfg.World, Ctx: ctx, Began: cfg.World.Runtime.Now(), Ahead: g.ahead, Turn: cfg.World.Turns.NewTurn(), Claim: cfg.World.Turns.NewClaim(&g.stall)}
	if limit > 0 {
		r.Until = r.Began.Add(limit)
	}
	var err error
	if r.Chain, err = r.Ledger.Publisher(ctx, r.Publisher, r.Open); err == nil && r.Chain.Contact.Position == 0 {
		err = round.ErrForgotten
	}
	g.spools.Configure(cfg.Folder, r.Session, r.Chain.MostAds)
	sender := steps.NewSender(&g.steps, r, cfg.Hooks)
	return &Round{
		Round: r, Steps: sender, Backlog: g.backlog, Tracer: &g.tracer,
		Walks: walk.NewWalker(&g.walks, r, sender, g.backlog), Applier: apply.NewApplier(&g.applier, r, sender, g.backlog),
		reading: g, limits: cfg.Limits, cancel: cancel,
	}, err
}

// Run has a reader read, and puts on the record how that has ended.
func (r *Round) Run(reader Reader) error {
	if !r.Steps.Rebase() {
		r.reading.Close()
		reader.StartOver()
		r.recoverBacklog()
	}
	r.Ahead.Begin(r.Backlog.Head(), r.Chain.Cursor)
	r.Ahead.Announced(r.Chain.Contact.Announced)

	err := r.Steps.Drain(reader.Read(r))
	blocked, waits := errors.AsType[*round.BlockedError](err)
	switch {
	case round.Failed(err), r.Ctx.Err() != nil:
		return cmp.Or(r.Ctx.Err(), err)
	case waits:
		w := r.Walks.Current()
		r.Steps.Wait(blocked, w != nil && w.Findings().Next == blocked.Ad)
	case r.Steps.Settled():
		return nil
	}
	return cmp.Or(r.Report(!waits), err)
}

// recoverBacklog takes over the backlog of the follower that made the last step, if that crashed and left a long one.
func (r *Round) recoverBacklog() {
	if chain := &r.Chain; chain.Lag > backlog.SegmentAds && !inherited.Unconfirmed(&chain.Progress) {
		r.Backlog.Recover(chain.Token.Session, backlog.Basis{Open: r.Open, Head: chain.Head}, chain.Cursor)
	}
}

// Report commits the reading's progress, if the ledger does not have it yet.
func (r *Round) Report(atHead bool) error {
	return r.Steps.Report(atHead, r.limits.Forget(&r.Chain, r.Steps.Progress()))
}

// End stops the round's tasks, and gives up its turn. A step that was sent may still commit, and the next round then starts over.
// A round is complete if it has applied all under its head. End reports whether a newer head has been seen.
func (r *Round) End(complete bool) (newer bool) {
	r.cancel()
	r.Steps.Close()
	r.Turn.Give()
	return r.Ahead.End(complete)
}
