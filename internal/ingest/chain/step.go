package chain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	// stepBytes holds the usual chunk of 16,384 hashes in either format, and leaves control.MaxStepSize room for an op more.
	stepBytes = 2 << 20
	// stepOps keeps a step's time in the ledger to a few milliseconds.
	stepOps = 512
	// stepAge keeps a slow publisher's first advertisements from waiting for a step to fill.
	stepAge = 250 * time.Millisecond
	// stepsInFlight is how many steps of one chain are sealed and committed at the same time.
	stepsInFlight = 4
)

// errReplan means that the ledger refused a step for one of its ops, and will take those before it.
var errReplan = errors.New("a step must be cut differently")

// A step is an Advance whose entries are not yet sealed.
type step struct {
	ledger.Advance
	// plain is nil while the step has no hashes.
	plain *plaintext
	// runOf holds the run of each context's live generation, counted from 1.
	runOf map[contextKey]uint32
	size  int
	begun time.Time
	// segments is how many of the backlog's the step finishes, and ads how many advertisements.
	segments int
	ads      uint64
}

func (r *round) newStep() *step {
	return &step{runOf: map[contextKey]uint32{}, begun: r.Runtime.Now()}
}

// room returns how many of hashes fit in the draft, which is at least one if there are any.
func (a *applier) room(j *job, hashes []multihash.Multihash) (int, error) {
	if j.sealer == nil {
		sealer, err := a.Sealer.Entries(j.op.Ad.Provider, j.op.Ad.ContextID)
		if err != nil {
			return 0, err
		}
		j.sealer = &sealer
	}
	size := a.draft.size
	for i, h := range hashes {
		if size >= stepBytes && i > 0 {
			return i, nil
		}
		size += j.cost(h)
	}
	return len(hashes), nil
}

// cost is the bytes that a hash takes in a step, before or after it is sealed.
func (j *job) cost(h multihash.Multihash) int {
	return max(index.KeySize+int(j.sealer.ValueSize()), len(h))
}

// add puts an advertisement in the draft or, if resume is set, a piece of one.
func (a *applier) add(j *job, hashes []multihash.Multihash, resume []byte) error {
	s := a.draft
	if n := len(s.Ops); n == 0 || s.Ops[n-1].Ad.CID != j.op.Ad.CID || s.Ops[n-1].Action != j.op.Action {
		s.Ops = append(s.Ops, j.op)
		s.size += j.op.Ad.Size()
	}
	op := &s.Ops[len(s.Ops)-1]
	op.Resume, j.op.Continues = resume, true
	if op.Action == ledger.Apply && op.Ad.Remove {
		delete(s.runOf, j.context)
	}
	if len(hashes) > 0 {
		if s.plain == nil {
			s.plain = plaintexts.Get().(*plaintext)
		}
		if s.runOf[j.context] == 0 {
			s.runOf[j.context] = uint32(s.plain.newRun(*j.sealer) + 1)
		}
		op.Run, op.Hashes = s.runOf[j.context], op.Hashes+uint64(len(hashes))
		s.plain.add(int(op.Run-1), hashes)
		for _, h := range hashes {
			s.size += j.cost(h)
		}
	}
	if resume == nil {
		s.ads++
		a.progress.Lag--
	}
	if s.size >= stepBytes || len(s.Ops) >= stepOps || a.Runtime.Now().Sub(s.begun) >= stepAge {
		return a.flush()
	}
	return nil
}

// flush sends the draft and starts another. If other chains are waiting for a turn, they go first.
func (a *applier) flush() error {
	s := a.draft
	if len(s.Ops) > 0 {
		a.resume()
		a.turn.busy = true
	}
	err := a.launch(s)
	if err == nil && a.turn.wanted() {
		err = a.land(0)
		a.turn.give()
		if err == nil && !s.AtHead {
			err = a.turn.take(a.ctx)
		}
	}
	a.draft = a.newStep()
	return err
}

// A flight is a step that is being sealed or committed.
type flight struct {
	*step
	// committed is set once sent returns.
	sent      func()
	committed func(context.Context) (index.Position, error)
}

// launch seals and commits s in the background, after the steps before it.
func (r *round) launch(s *step) error {
	if err := r.land(stepsInFlight - 1); err != nil {
		return err
	}
	r.steps++
	s.Publisher, s.Open, s.Published = r.Publisher, r.Open, r.Published()
	s.Sealing = ledger.Fingerprint(r.Sealer)
	s.From, s.To = r.token, ledger.Token{Session: r.Session, Step: r.steps}
	s.Progress = r.progress
	s.Progress.Addrs = r.Source.Addrs()
	r.token = s.To

	f, earlier, now := &flight{step: s}, func() {}, r.Runtime.Now()
	if n := len(r.flights); n > 0 {
		earlier = r.flights[n-1].sent
	}
	f.sent = r.Runtime.Start(func() {
		var runs []index.Run
		if s.plain != nil {
			runs = s.plain.seal()
			plaintexts.Put(s.plain)
			s.plain = nil
		}
		earlier()
		f.committed = r.Ledger.Send(now, &s.Advance, runs...)
	})
	r.flights = append(r.flights, f)
	return nil
}

// land waits until no more than keep steps are in flight.
func (r *round) land(keep int) error {
	for len(r.flights) > keep {
		f := r.flights[0]
		f.sent()
		r.flights = r.flights[1:]
		if _, err := f.committed(r.ctx); err != nil {
			return r.aborted(f.step, err)
		}
		r.backlog.drop(f.segments)
		r.basis, r.basisSteps = f.To, f.To.Step
		r.committedOps = r.committedOps || len(f.Ops) > 0
		if r.Committed != nil {
			r.Committed(&f.Advance)
		}
	}
	return nil
}

// aborted deals with a step that failed. Those after it fail too, unless its fate is unknown.
func (r *round) aborted(s *step, err error) error {
	for _, f := range r.flights {
		f.sent()
	}
	r.flights = nil
	refusal, ok := errors.AsType[*ledger.Refusal](err)
	if !ok || len(s.Ops) == 0 {
		return err
	}
	if refusal.Op > 0 || len(s.Ops) > 1 && refusal.Cause == ledger.OverLimit {
		// Ops share runs, so only one that is alone in its step can be blamed for crowding.
		r.barrier = s.Ops[max(refusal.Op, 1)].Ad.CID
		if r.barrier != s.Ops[0].Ad.CID {
			return fmt.Errorf("%w: %w", errReplan, err)
		}
	}
	if refusal.Cause != ledger.OverLimit {
		return err
	}
	r.token, r.progress = s.From, r.chain.Progress
	r.progress.Head, r.progress.Forked, r.progress.Lag = s.Progress.Head, s.Progress.Forked, s.Progress.Lag+s.ads
	r.progress.Presence, r.progress.Silence = ledger.Present, 0
	return hitchAt(s.Ops[0].Ad.CID, "advertisement %s: %w", s.Ops[0].Ad.CID, err)
}
