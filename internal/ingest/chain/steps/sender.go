package steps

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

const (
	// InFlight is how many steps of one chain are sorted and committed at the same time.
	InFlight = 4
	// MostInFlight is for one of a few busy chains, while steps are committed within QuickCommit.
	MostInFlight = 3 * InFlight
	// QuickCommit is less than a step takes that waits for room. The last of many would wait so long that it is turned away.
	QuickCommit = 500 * time.Millisecond
)

// State is what a Sender leaves to that of the next round.
type State struct {
	// sent counts the steps, to name the next.
	sent uint64
	// What the reading has found goes on from where the chain was at token basis, and from
	// there only steps numbered after basisSteps can have moved it.
	basis      wire.Token
	basisSteps uint64
	reported   wire.Progress
	// barrier is an advertisement that must start a step, because the catalog refused it in the middle of one.
	barrier cid.Cid
	// overLimit holds the last advertisements that the ledger refused for passing a limit.
	overLimit []cid.Cid
	// unmarked is as given to MarkIfLeft, less those that are committed.
	unmarked []cid.Cid
}

// Reported returns the chain's progress, as last committed or found.
func (s *State) Reported() wire.Progress { return s.reported }

// MovedByOthers reports whether the chain has come to a token without the steps of a session.
func (s *State) MovedByOthers(token wire.Token, session uint64) bool {
	return token != s.basis && token.Session != session
}

// A Sender sends the steps of one round.
type Sender struct {
	state *State
	round *round.Round
	hooks Hooks
	// token and progress are as they will be once all steps sent are committed.
	token    wire.Token
	progress wire.Progress
	// settled is whether the last step sent said all that there is to say.
	settled bool
	pending []*pendingStep
	// repeats belongs to the task of the oldest step that is not yet sent.
	repeats *repeats.Filter
	tally   Tally
	// lastCommitted is the last advertisement of the committed steps, if they had any.
	lastCommitted cid.Cid
	// commitsQuickly is whether the last step took less than QuickCommit.
	commitsQuickly bool
}

// A Tally says what a round has committed.
type Tally struct {
	// Position is that of its last step.
	Position index.Position
	// Applied is whether any step had advertisements or entries. Progressed also counts those that a walk has queued.
	Applied, Progressed bool
}

// A pendingStep is a step that is being sorted or committed.
type pendingStep struct {
	*Step
	// committed is set once sent returns.
	sent      func()
	committed func(context.Context) (index.Position, error)
	sentAt    time.Time
}

// NewSender returns the Sender of a round, which must be closed.
func NewSender(state *State, r *round.Round, hooks Hooks) *Sender {
	return &Sender{state: state, round: r, hooks: hooks, token: r.Chain.Token, progress: r.Chain.Progress, repeats: repeats.NewFilter(hooks.Keys)}
}

// Rebase reports whether the chain is where this reading's own steps have left it. If not, another
// worker may have left this branch, the policy may be new, or the catalog may have lost steps.
func (s *Sender) Rebase() (continues bool) {
	state := s.state
	switch {
	case s.token.Session == s.round.Session && s.token.Step > state.basisSteps:
		state.basis, state.basisSteps = s.token, s.token.Step
	case s.token != state.basis:
		state.basis, state.basisSteps, state.unmarked = s.token, state.sent, nil
		return false
	}
	return true
}

// Close waits until the steps in flight have been sent. They may still commit, and the next round then starts over.
func (s *Sender) Close() {
	for _, p := range s.pending {
		p.sent()
	}
	s.repeats.Release()
}

// Tally returns what the round has committed so far.
func (s *Sender) Tally() Tally { return s.tally }

// Pending returns how many steps are in flight, and about their size.
func (s *Sender) Pending() (steps, size int) {
	for _, p := range s.pending {
		size += p.Size
	}
	return len(s.pending), size
}

// window is how many steps the chain may have in flight now.
func (s *Sender) window() int {
	if !s.commitsQuickly {
		return InFlight
	}
	// Half of what the idle turns could have, so that a few workers stay within what the catalog holds for them.
	return min(max(InFlight*s.round.Turns.Share()/2, InFlight), MostInFlight)
}

// Commit sends a step without entries, and waits for it.
func (s *Sender) Commit(advance wire.Advance) error {
	if err := s.Send(&Step{Advance: advance}); err != nil {
		return err
	}
	return s.Await()
}

// Send sorts, filters and commits a step in the background, after those before it.
func (s *Sender) Send(step *Step) error {
	r := s.round
	if err := s.awaitAllBut(s.window() - 1); err != nil {
		return err
	}
	// A new advertisement's first step does not queue behind chains with a backlog.
	if err := r.Throttle.Wait(r.Ctx, step.Work, !r.Turn.Busy() && !step.Waypoint); err != nil {
		return err
	}
	s.complete(&step.Advance)
	if err := s.requireNote(step); err != nil {
		return err
	}
	s.token = step.To

	p, earlier := &pendingStep{Step: step, sentAt: r.Now()}, func() {}
	if n := len(s.pending); n > 0 {
		earlier = s.pending[n-1].sent
	}
	p.sent = r.Runtime.Start(func() {
		runs := sortRuns(step.Runs)
		earlier()
		if !step.Refetches() { // which is to send even what the context has
			step.Filters = s.repeats.Step(step.To, step.Removals, runs, func(i int) repeats.Origin { return step.Runs[i].Origin })
		}
		step.Runs = nil
		p.committed = r.Ledger.Send(p.sentAt, &step.Advance, runs...)
	})
	s.pending = append(s.pending, p)
	return nil
}

// complete fills in what every step says.
func (s *Sender) complete(a *wire.Advance) {
	r := s.round
	s.state.sent++
	a.Publisher, a.Open = r.Publisher, r.Open
	a.Visible, a.Acknowledged = s.hooks.Positions()
	a.Sealing = wire.Fingerprint(r.Sealer)
	a.From, a.To = s.token, wire.Token{Session: r.Session, Step: s.state.sent}
	a.Progress = s.observed(a.AtHead)
}

// reached returns the step's progress, with the cursor after it as the head. The chain may never come to a later head, and may be served an earlier one.
func (s *Sender) reached(step *Step) wire.Progress {
	p := step.Progress
	p.Head = cmp.Or(s.lastCommitted, s.round.Chain.Cursor, p.Head)
	if n := len(step.Ops); n > 0 {
		p.Head = step.Ops[n-1].Ad.CID
	}
	return p
}

// requireNote makes the chain wait, or go to another worker, unless a restore could find the publisher again, and would know of its removals.
func (s *Sender) requireNote(step *Step) error {
	if s.hooks.Notes == nil || !step.moves() {
		return nil
	}
	failed := s.hooks.Notes.Require(s.reached(step), step.Removes)
	if failed == nil {
		return nil
	}
	if err := s.Await(); err != nil {
		return err
	}
	return s.takeBack(step, fmt.Errorf("%w: noting the publisher's address and removals: %w", round.ErrDisk, failed))
}

// Await waits until no step is in flight.
func (s *Sender) Await() error { return s.awaitAllBut(0) }

// Drain is Await for work that has ended with err, which it returns unless a step fails. After a failure it does not wait.
func (s *Sender) Drain(err error) error {
	if round.Failed(err) {
		return err
	}
	return cmp.Or(s.Await(), err)
}

func (s *Sender) awaitAllBut(keep int) error {
	for len(s.pending) > keep {
		p := s.pending[0]
		p.sent()
		s.pending = s.pending[1:]
		at, err := p.committed(s.round.Ctx)
		if err != nil {
			s.Close() // Those after it fail too, unless its fate is unknown.
			s.pending = nil
			return s.failed(p.Step, err)
		}
		s.commitsQuickly = s.round.Now().Sub(p.sentAt) < QuickCommit
		s.committed(p.Step, at)
	}
	return nil
}

func (s *Sender) committed(step *Step, at index.Position) {
	if step.Committed != nil {
		step.Committed()
	}
	s.state.basis, s.state.basisSteps, s.state.reported = step.To, step.To.Step, step.Progress
	s.tally.Position, s.tally.Applied = at, s.tally.Applied || len(step.Ops) > 0
	if len(step.Ops)+len(step.Queued) > 0 {
		if s.tally.Progressed = true; s.hooks.Progressed != nil {
			s.hooks.Progressed()
		}
	}
	if step.moves() {
		s.lastCommitted = step.Ops[len(step.Ops)-1].Ad.CID
		s.passUnmarked(s.lastCommitted)
	}
	// A removal in flight has a later note already.
	if s.hooks.Notes != nil && (step.moves() || step.AtHead) && !slices.ContainsFunc(s.pending, func(later *pendingStep) bool { return later.Removes }) {
		s.hooks.Notes.Note(s.reached(step), at)
	}
	if s.hooks.Committed != nil {
		s.hooks.Committed(&step.Advance)
	}
}
