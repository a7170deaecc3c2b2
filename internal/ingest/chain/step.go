package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// stepBytes holds the usual chunk of 16,384 hashes in either format, and leaves control.MaxStepSize room for an op more.
	stepBytes = 2 << 20
	// maxStepOps keeps a step's time in the ledger to a few milliseconds.
	maxStepOps = 512
	// stepAge keeps a slow publisher's first advertisements from waiting for a step to fill.
	stepAge = 250 * time.Millisecond
	// stepsInFlight is how many steps of one chain are sorted and committed at the same time.
	stepsInFlight = 4
	// One of a few busy chains may have mostStepsInFlight, while steps are committed within quickCommit.
	// Otherwise they are waiting for room, and the last would wait so long that it is turned away.
	mostStepsInFlight = 3 * stepsInFlight
	quickCommit       = 500 * time.Millisecond
)

// errReplan means that the ledger refused a step for one of its ops, and will take those before it.
var errReplan = errors.New("a step must be cut differently")

// A step is an Advance whose entries are not yet sorted.
type step struct {
	wire.Advance
	// last is the job of the last op.
	last     *job
	runs     []unsortedRun
	removals []removal
	// removes is set if it has any of those, or puts one on a list that is being read.
	removes bool
	// runOf holds the run of each context's live generation, counted from 1.
	runOf map[contextKey]uint32
	// copies is about what nodes add to its size, with the records that they store beside small contexts' entries.
	size, copies int
	// The step ends once its work reaches mostWork.
	work, mostWork Work
	begun          time.Time
	// segments is how many of the backlog's the step finishes, and ads how many advertisements.
	segments int
	ads      uint64
	// span is the one that it starts with, if any.
	span *span
}

func (r *round) newStep() *step {
	return &step{runOf: map[contextKey]uint32{}, begun: r.Runtime.Now(), mostWork: r.Throttle.stepWork()}
}

func (s *step) refills() bool { return len(s.Ops) > 0 && s.Ops[0].Action == wire.Refetch }

// room returns how many more entries of a size end the step.
func (s *step) room(stride int) int {
	return max(min((stepBytes-s.size)/stride+1, int(s.mostWork-s.work)), 1)
}

// add puts an advertisement in the draft or, if resume is set, a piece of one.
func (a *applier) add(j *job, entries index.Run, resume []byte) error {
	s := a.draft
	if s.last != j || s.Ops[len(s.Ops)-1].Action != j.op.Action {
		s.Ops, s.last = append(s.Ops, j.op), j
		s.size, s.work = s.size+j.op.Ad.Size()+len(j.op.Reason), s.work+adWork
	}
	op := &s.Ops[len(s.Ops)-1]
	op.Resume, j.op.Continues = resume, true
	a.deferred = a.deferred || op.Action == wire.Defer
	if op.Action == wire.Refetch {
		j.op.From = resume
	}
	s.removes = s.removes || op.Ad.Remove && (op.Action == wire.Apply || op.Action == wire.Defer)
	if op.Action == wire.Apply && op.Ad.Remove {
		delete(s.runOf, j.context)
		s.removals = append(s.removals, removal{j.context, j.stamp})
	}
	if a.outlook != nil && j.fetches() {
		a.outlook.noteStored(j.context.short(), j.place)
	}
	if len(entries.Data) > 0 {
		if s.runOf[j.context] == 0 {
			s.runs = append(s.runs, unsortedRun{valueSize: entries.ValueSize, context: j.context, stamp: j.stamp, continues: op.Continues})
			s.runOf[j.context] = uint32(len(s.runs))
		}
		op.Run, op.Hashes = s.runOf[j.context], op.Hashes+uint64(entries.Len())
		s.work += Work(entries.Len())
		run := &s.runs[op.Run-1]
		run.parts, s.size = append(run.parts, entries.Data), s.size+len(entries.Data)
		if !op.Continues && op.Hashes <= a.chain.SmallLimit {
			s.copies += entries.Len() * wire.RecordSize(op.Ad.ContextID, op.Ad.Metadata)
		}
	}
	if resume == nil && op.Action != wire.Refetch {
		s.ads++
		a.progress.Lag--
	}
	if a.span != nil && s.size >= stepBytes {
		return blockedAt(op.Ad.CID, "%w", errTooWide)
	}
	if s.span != nil || s.size+s.copies >= stepBytes || s.work >= s.mostWork || len(s.Ops) >= a.Throttle.stepOps() || a.Runtime.Now().Sub(s.begun) >= stepAge {
		return a.flushOps()
	}
	return nil
}

// flushOps sends the draft, unless it is empty or in the middle of a span.
func (a *applier) flushOps() error {
	if len(a.draft.Ops) == 0 || a.span != nil {
		return nil
	}
	return a.flush()
}

// flush sends the draft and starts another. If other chains are waiting for a turn, they go first.
func (a *applier) flush() error {
	s := a.draft
	if a.turn.busy && len(s.Ops) > 0 { // or thousands of backlogs could all queue at the catalog, ahead of any new advertisement
		if err := a.takeTurn(); err != nil {
			return err
		}
	}
	if s.refills() {
		a.progress.RefetchWaiting = ""
	} else if len(s.Ops) > 0 {
		a.resume()
	}
	err := a.send(s)
	a.turn.busy = a.turn.busy || len(s.Ops) > 0
	if err == nil && a.turn.wanted() {
		a.draft, err = &step{}, a.awaitSteps(0)
		a.giveTurn()
		if err == nil && !s.AtHead && s.size > lightWork {
			err = a.takeTurn()
		}
	}
	a.draft = a.newStep()
	return err
}

// A pendingStep is a step that is being sorted or committed.
type pendingStep struct {
	*step
	// committed is set once sent returns.
	sent      func()
	committed func(context.Context) (index.Position, error)
	sentAt    time.Time
}

// stepWindow is how many steps the chain may have in flight now.
func (r *round) stepWindow() int {
	if !r.commitsQuickly {
		return stepsInFlight
	}
	// Half of what the idle turns could have, so that a few workers stay within what the catalog holds for them.
	return min(max(stepsInFlight*r.Turns.share()/2, stepsInFlight), mostStepsInFlight)
}

// send sorts, filters and commits s in the background, after the steps before it.
func (r *round) send(s *step) error {
	if err := r.awaitSteps(r.stepWindow() - 1); err != nil {
		return err
	}
	// A new advertisement's first step does not queue behind chains with a backlog.
	if err := r.Throttle.wait(r.ctx, s.work, !r.turn.busy && !s.Waypoint); err != nil {
		return err
	}
	r.steps++
	s.Publisher, s.Open = r.Publisher, r.Open
	s.Visible, s.Acknowledged = r.Positions()
	s.Sealing = wire.Fingerprint(r.Sealer)
	s.From, s.To = r.token, wire.Token{Session: r.Session, Step: r.steps}
	s.Progress = r.progress
	s.Progress.Addrs, s.Progress.Copies = r.Source.Addrs()
	s.Progress.ManyAddrs = r.Source.ManyAddrs()
	s.Progress.Unwalked, s.Progress.FallsBehind = r.early.Lag(s.AtHead)
	if err := r.requireNote(s); err != nil {
		return err
	}
	r.token = s.To

	f, earlier := &pendingStep{step: s, sentAt: r.Runtime.Now()}, func() {}
	if n := len(r.pending); n > 0 {
		earlier = r.pending[n-1].sent
	}
	f.sent = r.Runtime.Start(func() {
		runs := sortRuns(s.runs)
		earlier()
		r.repeats.filter(s, runs)
		s.runs = nil
		f.committed = r.Ledger.Send(f.sentAt, &s.Advance, runs...)
	})
	r.pending = append(r.pending, f)
	return nil
}

// reached returns the step's progress, with the cursor after it as the head. The chain may never come to a later head, and may be served an earlier one.
func (r *round) reached(s *step) wire.Progress {
	p := s.Progress
	p.Head = cmp.Or(r.lastCommitted, r.chain.Cursor, p.Head)
	if n := len(s.Ops); n > 0 {
		p.Head = s.Ops[n-1].Ad.CID
	}
	return p
}

// requireNote makes the chain wait, or go to another worker, unless a restore could find the publisher again, and would know of its removals.
func (r *round) requireNote(s *step) error {
	if r.Notes == nil || len(s.Ops) == 0 || s.refills() {
		return nil
	}
	failed := r.Notes.Require(r.reached(s), s.removes)
	if failed == nil {
		return nil
	}
	if err := r.awaitSteps(0); err != nil {
		return err
	}
	return r.waitAt(s, fmt.Errorf("%w: noting the publisher's address and removals: %w", errDisk, failed))
}

// awaitSteps waits until no more than keep steps are in flight.
func (r *round) awaitSteps(keep int) error {
	for len(r.pending) > keep {
		f := r.pending[0]
		f.sent()
		r.pending = r.pending[1:]
		at, err := f.committed(r.ctx)
		if err != nil {
			return r.aborted(f.step, err)
		}
		r.committedAt = at
		r.commitsQuickly = r.Runtime.Now().Sub(f.sentAt) < quickCommit
		r.backlog.drop(f.segments)
		r.basis, r.basisSteps, r.reported = f.To, f.To.Step, f.Progress
		r.applied = r.applied || len(f.Ops) > 0
		if len(f.Ops)+len(f.Queued) > 0 {
			r.progressed = true
			r.setReach(Reaches)
		}
		if len(f.Ops) > 0 && !f.refills() {
			r.lastCommitted = f.Ops[len(f.Ops)-1].Ad.CID
		}
		// A removal in flight has a later note already.
		if r.Notes != nil && (len(f.Ops) > 0 && !f.refills() || f.AtHead) && !slices.ContainsFunc(r.pending, func(later *pendingStep) bool { return later.removes }) {
			r.Notes.Note(r.reached(f.step), at)
		}
		if r.Committed != nil {
			r.Committed(&f.Advance)
		}
	}
	return nil
}

// aborted deals with a step that failed. Those after it fail too, unless its fate is unknown.
func (r *round) aborted(s *step, err error) error {
	for _, f := range r.pending {
		f.sent()
	}
	r.pending = nil
	refusal, ok := errors.AsType[*wire.Refusal](err)
	if errors.Is(err, control.ErrRefused) {
		refusal, ok = &wire.Refusal{Cause: wire.Invalid}, true
	}
	if errors.Is(err, control.ErrBusy) && s.span == nil { // A catalog that is short of space still takes a step without entries.
		if i := slices.IndexFunc(s.Ops, func(op wire.Op) bool { return op.Run != 0 }); i > 0 {
			r.barrier = s.Ops[i].Ad.CID
		} else if i := slices.IndexFunc(s.Ops, wire.Op.Updates); i > 0 { // In the end, updates wait for a full group too.
			r.barrier = s.Ops[i].Ad.CID
		}
	}
	if ok && s.refills() && refusal.Cause == wire.OverLimit {
		r.token = s.From
		return unfilledError{err}
	} else if !ok || s.refills() {
		return err
	}
	if s.span == nil && (refusal.Op > 0 || len(s.Ops) > 1 && refusal.Cause == wire.OverLimit) {
		// Ops share runs, so only one that is alone in its step can be blamed for crowding.
		r.barrier = s.Ops[max(refusal.Op, 1)].Ad.CID
		if r.barrier != s.Ops[0].Ad.CID {
			return fmt.Errorf("%w: %w", errReplan, err)
		}
	}
	if refusal.Cause == wire.Outdated {
		if s.span == nil || refusal.Op == 0 {
			return err
		}
		if ad := s.Ops[refusal.Op].Ad.CID; r.barrier != ad {
			r.barrier = ad
			return err
		}
		err = fmt.Errorf("%w: %w", errUncut, err)
	}
	if refusal.Cause == wire.OverLimit && len(s.Ops) > 0 {
		r.overLimit = withHead(r.overLimit, s.Ops[refusal.Op].Ad.CID)
	}
	return r.waitAt(s, err) // The same step would be refused again.
}

// waitAt takes back a step that was not committed, with none in flight, and returns why the chain waits.
func (r *round) waitAt(s *step, err error) error {
	r.token, r.progress = s.From, r.chain.Progress
	if len(s.Ops) == 0 {
		return blockedAt(cid.Undef, "the catalog does not take the chain's next step: %w", err)
	}
	r.progress.Head, r.progress.Forked, r.progress.Lag = s.Progress.Head, s.Progress.Forked, s.Progress.Lag+s.ads
	if ad := &s.Ops[0].Ad; ad.Provider != "" {
		r.progress.Jump = wire.Link{Ad: ad.CID, Previous: ad.Previous}
	}
	r.progress.Presence, r.progress.Silence, r.progress.Provisional = wire.Present, 0, s.Progress.Provisional
	if r.progress.Gap = cmp.Or(s.Progress.Gap, r.reported.Gap); s.span != nil {
		return r.blockedBy(s.span, err)
	}
	return blockedAt(s.Ops[0].Ad.CID, "advertisement %s: %w", s.Ops[0].Ad.CID, err)
}
