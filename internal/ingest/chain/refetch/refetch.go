// Package refetch fetches the entries that the ledger is owed, beside the live chain and in steps of that chain.
//
// After a reset, a reindex or a deletion for silence, the ledger lists the entries links that each provider is owed: its debts.
// It lists postponed entries too. The follower of each of its publishers goes through them in passes, and fetches what it can.
// The chain comes first in every round, so that a removal need not wait, and cancels what it makes needless.
package refetch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/apply"
	"github.com/hushdex/hushdex/internal/ingest/chain/reading"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

const (
	// Turn is how long a round goes on refetching before the next looks at the chain again.
	Turn = 5 * time.Second
	// optionalRetry is the longest time between passes over debts that nothing waits for, and that the publisher lacks.
	optionalRetry = time.Hour
)

// ErrAheadOfNodes means that a refetch which nothing waits for has stopped until more of it is visible.
var ErrAheadOfNodes = errors.New("the nodes have yet to take the entries that were sent again")

// State is what a Refetcher leaves to that of the next round.
type State struct {
	debtors   debtors
	postponed map[peer.ID]*postponedPasses
	// restUntil is when passes over postponed entries may go on, however busy the chain is.
	restUntil time.Time
}

// StartOver drops all passes.
func (s *State) StartOver() { s.debtors, s.postponed = debtors{}, nil }

// debtors are the providers whose entries are to be fetched again. They take turns.
type debtors struct {
	passes map[peer.ID]*pass
	// turn is the provider to go on with, and waitsFor the first failure of those before it that something waits for.
	turn     peer.ID
	waitsFor error
}

// A Refetcher takes the passes further in one round of the live chain.
type Refetcher struct {
	state   *State
	round   *round.Round
	steps   *steps.Sender
	applier *apply.Applier
	// again is how soon debts call for another round.
	again time.Duration
}

// NewRefetcher returns the Refetcher of a round, after which the next comes within poll in any case.
func NewRefetcher(state *State, r *reading.Round, poll time.Duration) *Refetcher {
	return &Refetcher{state: state, round: r.Round, steps: r.Steps, applier: r.Applier, again: poll}
}

// Again returns how soon the next round should come.
func (f *Refetcher) Again() time.Duration { return f.again }

// AskAgainIn brings the next round forward, for the sake of debts.
func (f *Refetcher) AskAgainIn(wait time.Duration) { f.again = min(f.again, max(wait, postponedTurn)) }

// ReportReturn tells the ledger that the publisher is back, if that has deleted a provider of it, and takes none of its advertisements until then.
func (f *Refetcher) ReportReturn() error {
	chain := &f.round.Chain
	if chain.Presence == f.steps.Progress().Presence || !slices.ContainsFunc(chain.Debtors, func(d wire.Debtor) bool { return d.Deleted }) {
		return nil
	}
	return cmp.Or(f.steps.Commit(wire.Advance{}), round.ErrPaused)
}

// HasDebtors reports whether any provider's entries are to be fetched again. If not, it forgets the passes over them.
func (f *Refetcher) HasDebtors() bool {
	if len(f.round.Chain.Debtors) == 0 {
		f.state.debtors = debtors{}
	}
	return len(f.round.Chain.Debtors) > 0
}

// FetchAgain takes the passes over those entries further. It returns a failure that some provider waits
// for, which it has put on the record, apart from anything else that has stopped it.
func (f *Refetcher) FetchAgain() (waitsFor, err error) {
	waitsFor = f.takeTurns()
	var why string
	if round.IsRefetchError(waitsFor) {
		why = round.Reason(fmt.Errorf("%w; if they are gone for good, the operator can run `hushdex provider skip %s`", waitsFor, f.round.Publisher))
	} else if waitsFor != nil {
		return nil, waitsFor
	}
	if f.steps.Progress().RefetchWaiting != why {
		f.steps.SetRefetchFailure(why)
		err = f.steps.Commit(wire.Advance{})
	}
	return waitsFor, err
}

// takeTurns gives each provider a turn, and returns a failure that one of them waits for.
func (f *Refetcher) takeTurns() error {
	all, began := &f.state.debtors, f.round.Now()
	if all.passes == nil {
		all.passes = map[peer.ID]*pass{}
	}
	inUse, _ := f.round.Source.Addrs()
	for _, d := range f.round.Chain.Debtors {
		p := cmp.Or(all.passes[d.Provider], &pass{})
		if d.Preparing || d.Provider < all.turn || d.Optional && began.Sub(p.lacked) < p.rest() && slices.Equal(inUse, p.lackedAt) {
			continue
		}
		all.passes[d.Provider], all.turn = p, d.Provider
		err := f.takeTurn(d, p, began)
		if err != nil && !round.IsRefetchError(err) {
			return err
		}
		if errors.Is(err, fetch.ErrMissing) {
			p.lacked, p.lackedAt = f.round.Now(), inUse
			p.firstLacked = cmp.Or(p.firstLacked, p.lacked)
			f.AskAgainIn(p.rest())
		}
		if !d.Optional {
			all.waitsFor = cmp.Or(all.waitsFor, err)
		}
	}
	failed := all.waitsFor
	all.turn, all.waitsFor = "", nil
	return failed
}

// takeTurn takes a pass to its end, if it can. The ledger is told once the publisher has lacked all that is left for round.FailureGrace.
func (f *Refetcher) takeTurn(d wire.Debtor, p *pass, began time.Time) (err error) {
	r := f.round
	for more := true; more; {
		if r.Now().Sub(began) > Turn {
			return round.ErrPaused
		}
		// A repeat costs a node a read of its disk, which the catalog's limit in bytes does not count. All other chains would wait behind those.
		if d.Optional && p.pageEnds[0] != 0 {
			if visible, err := r.Ledger.Visible(r.Ctx); err != nil || visible < p.pageEnds[0] {
				return cmp.Or(err, ErrAheadOfNodes)
			}
		}
		if more, err = f.fetchPage(d.Provider, p, r.Now().Add(Turn)); err != nil {
			return err
		}
		p.pageEnds = [2]index.Position{p.pageEnds[1], f.steps.Tally().Position}
	}
	ended := *p
	*p = pass{firstLacked: p.firstLacked}
	if ended.failure == nil || ended.unsure || !d.Excusable {
		return ended.failure
	}
	if p.lackingSince = cmp.Or(ended.lackingSince, r.Now()); r.Lasted(p.lackingSince) {
		err = f.steps.Commit(wire.Advance{Lacks: d.Provider})
	}
	return cmp.Or(err, ended.failure)
}
