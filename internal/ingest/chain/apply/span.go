package apply

import (
	"errors"
	"fmt"
	"math"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
)

var (
	// errEndUnseen means that the head is short of the end of the gap.
	errEndUnseen = errors.New("the head does not lead that far")
	// errTooWide means that a span does not fit in a step.
	errTooWide = fmt.Errorf("they take more than %d MiB", limits.StepBytes>>20)
)

// A span is a gap that the draft must hold whole.
type span struct {
	// first is the superseded advertisement that it starts with, and why says what is wrong with that. Or first is a removal, and why is round.ErrExposes.
	first cid.Cid
	why   error
	// lag, gap and failure are the chain's before it.
	lag     uint64
	gap     wire.Gap
	failure failure
	// flaw is why it cannot be one step, or nil.
	flaw error
}

// openSpan makes j and the rest of its gap one step.
func (b *builder) openSpan(j *job, why error) error {
	progress := b.steps.Progress()
	s := &span{first: j.op.Ad.CID, why: why, lag: progress.Lag, gap: progress.Gap, failure: b.state.failure}
	if unfit := b.state.unfit; unfit != nil && unfit.first == s.first {
		return b.blockedBy(s, unfit.flaw)
	}
	if err := b.commitOps(); err != nil {
		return err
	}
	b.span, b.draft.mostWork = s, math.MaxInt
	b.draft.RefusedWhole = func(err error) error { return b.blockedBy(s, err) }
	return nil
}

// giveUpSpan drops the draft, which err has kept from holding its span. The chain waits before that.
func (b *builder) giveUpSpan(err error) error {
	s := b.span
	b.steps.SetLag(s.lag)
	b.steps.SetGap(s.gap)
	b.span, b.draft = nil, newDraft(b.round)
	return b.blockedBy(s, err)
}

// blockedBy returns why the chain waits before a span that err has kept from being committed.
func (b *builder) blockedBy(s *span, err error) error {
	if errors.Is(err, errTooWide) || errors.Is(err, steps.ErrUncut) {
		b.state.unfit, s.flaw = s, err
	}
	// Either way, the next round tries it first.
	b.steps.ForgetOverLimit(s.first)
	if s.failure.ad == s.first {
		b.state.failure = s.failure
	}
	if errors.Is(s.why, round.ErrExposes) {
		return round.Blockedf(s.first, "advertisement %s is applied only in one step with all up to the end of its gap, since %w, "+
			"or after `hushdex provider accept %s`, which may hide that content for a while; as for those after it: %w", s.first, s.why, b.round.Publisher, err)
	}
	return round.Blockedf(s.first, "advertisement %s is passed over only in one step with all up to the removal of its context, since content may move through that, "+
		"or by `hushdex provider skip %s`; %w; as for those after it: %w", s.first, b.round.Publisher, s.why, err)
}
