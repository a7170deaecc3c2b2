package steps

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// ErrUncut means that the ledger keeps refusing a step that may not be cut for one of its ops, which would have to start a step.
var ErrUncut = errors.New("the catalog does not take them as one step")

// MustStart reports whether an advertisement must be the first of its step.
func (s *Sender) MustStart(ad cid.Cid) bool { return ad == s.state.barrier }

// WasOverLimit reports whether the ledger has lately refused an advertisement for passing a limit.
func (s *Sender) WasOverLimit(ad cid.Cid) bool { return slices.Contains(s.state.overLimit, ad) }

// ForgetOverLimit has such an advertisement tried again.
func (s *Sender) ForgetOverLimit(ad cid.Cid) {
	s.state.overLimit = slices.DeleteFunc(s.state.overLimit, func(other cid.Cid) bool { return other == ad })
}

// ForgetAllOverLimit is for a chain that has got past all of them.
func (s *Sender) ForgetAllOverLimit() { s.state.overLimit = nil }

// failed learns from a step that was not committed, with none in flight, and returns what the round ends with.
func (s *Sender) failed(step *Step, err error) error {
	state, whole := s.state, step.RefusedWhole != nil
	refusal, refused := errors.AsType[*wire.Refusal](err)
	if errors.Is(err, control.ErrRefused) {
		refusal, refused = &wire.Refusal{Cause: wire.Invalid}, true
	}
	if errors.Is(err, control.ErrBusy) && !whole { // A catalog that is short of space still takes a step without entries.
		if i := slices.IndexFunc(step.Ops, func(op wire.Op) bool { return op.Run != 0 }); i > 0 {
			state.barrier = step.Ops[i].Ad.CID
		} else if i := slices.IndexFunc(step.Ops, wire.Op.Updates); i > 0 { // In the end, updates wait for a full group too.
			state.barrier = step.Ops[i].Ad.CID
		}
	}
	if refused && step.Refetches() && refusal.Cause == wire.OverLimit {
		s.token = step.From
		return round.RefetchError{Err: err}
	} else if !refused || step.Refetches() {
		return err
	}
	if !whole && (refusal.Op > 0 || len(step.Ops) > 1 && refusal.Cause == wire.OverLimit) {
		// Ops share runs, so only one that is alone in its step can be blamed for crowding.
		state.barrier = step.Ops[max(refusal.Op, 1)].Ad.CID
		if state.barrier != step.Ops[0].Ad.CID {
			return fmt.Errorf("%w: %w", round.ErrReplan, err)
		}
	}
	if refusal.Cause == wire.Outdated {
		if !whole || refusal.Op == 0 {
			return err
		}
		if ad := step.Ops[refusal.Op].Ad.CID; state.barrier != ad {
			state.barrier = ad
			return err
		}
		err = fmt.Errorf("%w: %w", ErrUncut, err)
	}
	if refusal.Cause == wire.OverLimit && len(step.Ops) > 0 {
		state.overLimit = round.Remember(state.overLimit, step.Ops[refusal.Op].Ad.CID)
	}
	return s.takeBack(step, err) // The same step would be refused again.
}

// takeBack returns the progress to before a step that was not committed, with none in flight, and returns why the chain waits.
func (s *Sender) takeBack(step *Step, err error) error {
	s.token, s.progress = step.From, s.round.Chain.Progress
	if len(step.Ops) == 0 {
		return round.Blockedf(cid.Undef, "the catalog does not take the chain's next step: %w", err)
	}
	p, sent, first := &s.progress, &step.Progress, &step.Ops[0].Ad
	p.Head, p.Forked, p.Lag = sent.Head, sent.Forked, sent.Lag+step.Finishes
	if first.Provider != "" {
		s.JumpTo(first)
	}
	p.Presence, p.Silence, p.Provisional = wire.Present, 0, sent.Provisional
	if p.Gap = cmp.Or(sent.Gap, s.state.reported.Gap); step.RefusedWhole != nil {
		return step.RefusedWhole(err)
	}
	return round.Blockedf(first.CID, "advertisement %s: %w", first.CID, err)
}
