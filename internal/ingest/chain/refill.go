package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// After a reset, a reindex or a deletion for silence, the ledger lists the entries links that each provider is owed. The follower of each of its
// publishers goes through that list in passes, and fetches what it can. The chain comes first in every round, so that a removal
// need not wait, and cancels what it makes needless.

const (
	// refillTurn is how long a round goes on refilling before the next looks at the chain again.
	refillTurn = 5 * time.Second
	// mostFailures in a row end a round's refilling, unless the publisher says that it lacks the blocks.
	mostFailures = 8
	// longestAwaited is how long a pass stays at postponed entries that may yet come.
	longestAwaited = 15 * time.Minute
	// optionalRetry is the longest time between passes over debts that nothing waits for, and that the publisher lacks.
	optionalRetry = time.Hour
)

// refilling is a follower's passes over the debts of its providers, which take turns.
type refilling struct {
	passes map[peer.ID]*pass
	// turn is the provider to go on with, and waitsFor the first failure of those before it that something waits for.
	turn     peer.ID
	waitsFor error
}

// A pass goes through one provider's debts.
type pass struct {
	bookmark string
	// failure is its first, and unsure is set if any was other than a missing block.
	failure error
	unsure  bool
	// lacked is when a turn last ended with a missing block. lackingSince is when passes began to find nothing but missing blocks, or zero.
	lacked, lackingSince time.Time
	// firstLacked is when a turn first did.
	firstLacked time.Time
	// lackedAt are the addresses that were then in use.
	lackedAt []string
	// pageEnds are the positions of the last two pages' last steps, older first.
	pageEnds [2]index.Position
	// window is the applier's when the last page ended, or 0. awaited is when the publisher began to keep the next debt waiting, or zero.
	window  int
	awaited time.Time
}

// rest returns how long debts that nothing waits for are left alone, once the publisher has lacked them.
func (p *pass) rest() time.Duration { return min(optionalRetry, p.lacked.Sub(p.firstLacked)/4) }

// errAheadOfNodes means that a refill which nothing waits for has stopped until more of it is published.
var errAheadOfNodes = errors.New("the nodes have yet to take the entries that were sent again")

// An unfilledError is a failure to fetch the entries of a debt.
type unfilledError struct{ error }

func (e unfilledError) Unwrap() error { return e.error }

func isUnfilled(err error) bool {
	_, unfilled := errors.AsType[unfilledError](err)
	return unfilled
}

// reportReturn tells the ledger that the publisher is back, if that has deleted a provider of it, and takes none of its advertisements until then.
func (r *round) reportReturn() error {
	if r.chain.Presence == r.progress.Presence || !slices.ContainsFunc(r.chain.Debtors, func(d wire.Debtor) bool { return d.Deleted }) {
		return nil
	}
	return cmp.Or(r.commit(&step{}), errPaused)
}

// refill takes the pass further, after a round that ended with err. It returns what the round ends with.
func (r *round) refill(err error) error {
	if len(r.chain.Debtors) == 0 {
		r.refilling = refilling{}
	}
	if err != nil && (!isBlocking(err) || !r.head.Defined() && r.chain.Barred == "") {
		return err
	}
	if r.chain.Barred == "" {
		if failed := r.askForPostponed(); failed != nil {
			return failed
		}
	}
	if len(r.chain.Debtors) == 0 {
		return err
	} else if r.chain.Barred != "" {
		_, _ = r.askHead(r.ctx, &r.chain) // which finds an address that answers
	}
	failed := r.takeTurns()
	if failed != nil && !isUnfilled(failed) {
		return failed
	}
	var why string
	if failed != nil {
		why = reason(fmt.Errorf("%w; if they are gone for good, the operator can run `hushdex provider skip %s`", failed, r.Publisher))
	}
	if r.progress.RefetchWaiting != why {
		r.progress.RefetchWaiting = why
		if err := r.commit(&step{}); err != nil {
			return err
		}
	}
	return cmp.Or(err, failed)
}

func (r *round) commit(s *step) error {
	if err := r.send(s); err != nil {
		return err
	}
	return r.awaitSteps(0)
}

// takeTurns gives each provider a turn, and returns a failure that one of them waits for.
func (r *round) takeTurns() error {
	f, began := &r.refilling, r.Runtime.Now()
	if f.passes == nil {
		f.passes = map[peer.ID]*pass{}
	}
	inUse, _ := r.Source.Addrs()
	for _, d := range r.chain.Debtors {
		p := cmp.Or(f.passes[d.Provider], &pass{})
		if d.Preparing || d.Provider < f.turn || d.Optional && began.Sub(p.lacked) < p.rest() && slices.Equal(inUse, p.lackedAt) {
			continue
		}
		f.passes[d.Provider], f.turn = p, d.Provider
		err := r.takeTurn(d, p, began)
		if err != nil && !isUnfilled(err) {
			return err
		}
		if errors.Is(err, fetch.ErrMissing) {
			p.lacked, p.lackedAt = r.Runtime.Now(), inUse
			p.firstLacked = cmp.Or(p.firstLacked, p.lacked)
			r.askAgainIn(p.rest())
		}
		if !d.Optional {
			f.waitsFor = cmp.Or(f.waitsFor, err)
		}
	}
	failed := f.waitsFor
	f.turn, f.waitsFor = "", nil
	return failed
}

// takeTurn takes a pass to its end, if it can. The ledger is told once the publisher has lacked all that is left for failureGrace.
func (r *round) takeTurn(d wire.Debtor, p *pass, began time.Time) (err error) {
	for more := true; more; {
		if r.Runtime.Now().Sub(began) > refillTurn {
			return errPaused
		}
		// A repeat costs a node a read of its disk, which the catalog's limit in bytes does not count. All other chains would wait behind those.
		if d.Optional && p.pageEnds[0] != 0 {
			if published, err := r.Ledger.Visible(r.ctx); err != nil || published < p.pageEnds[0] {
				return cmp.Or(err, errAheadOfNodes)
			}
		}
		if more, err = r.refillPage(d.Provider, p, r.Runtime.Now().Add(refillTurn)); err != nil {
			return err
		}
		p.pageEnds = [2]index.Position{p.pageEnds[1], r.committedAt}
	}
	ended := *p
	*p = pass{firstLacked: p.firstLacked}
	if ended.failure == nil || ended.unsure || !d.Excusable {
		return ended.failure
	}
	if p.lackingSince = cmp.Or(ended.lackingSince, r.Runtime.Now()); r.lasted(p.lackingSince) {
		err = r.commit(&step{Advance: wire.Advance{Lacks: d.Provider}})
	}
	return cmp.Or(err, ended.failure)
}

// refillPage fetches what it can of a provider's next debts until a time, and reports whether there were any.
func (r *round) refillPage(provider peer.ID, p *pass, until time.Time) (more bool, err error) {
	debts, err := r.Ledger.Debts(r.ctx, provider, p.bookmark)
	if err != nil || len(debts) == 0 {
		return false, err
	}
	a := r.newApplier()
	defer a.close()
	var roots []cid.Cid
	for _, d := range debts {
		ad := wire.Ad{CID: d.Entries, Provider: provider, ContextID: d.ContextID, Entries: d.Entries}
		j := &job{op: wire.Op{Action: wire.Refetch, Ad: ad, From: d.From}, context: keyOf(&ad), left: int(d.Left)}
		if len(d.From) > 0 {
			j.op.Continues = true
			j.used, j.cursor = readResume(d.From)
		}
		if wire.IsPostponed(d.Bookmark) {
			j.op.Debt = d.Bookmark
		}
		if a.jobs = append(a.jobs, j); j.fetches() {
			roots = append(roots, d.Entries)
		}
	}
	if a.bundles() {
		if err := a.useBundles(a.startBundles(roots)); err != nil {
			return false, err
		}
	}
	a.window = cmp.Or(p.window, a.window)
	failures, left := 0, debts
	for overtime := false; len(a.jobs) > 0 && failures < mostFailures; {
		err := a.pay(a.jobs[0])
		now := r.Runtime.Now()
		if p.awaited = cmp.Or(p.awaited, now); a.jobs[0].op.Debt != "" && fetch.MayCome(err) && now.Sub(p.awaited) < longestAwaited {
			a.window, p.failure, failures = 1, err, mostFailures // A late answer is kept for minutes, and the next pass may be hours away.
			break
		}
		switch p.awaited = (time.Time{}); {
		case err == nil:
			failures = 0
		case !isUnfilled(err):
			return false, err
		case errors.Is(err, fetch.ErrMissing):
			// The rest may well be another publisher's too.
			p.failure, a.window, a.givingUp = cmp.Or(p.failure, err), usualWindow, true
		default:
			p.failure, p.unsure, failures = cmp.Or(p.failure, err), true, failures+1
		}
		if a.jobs, left = a.jobs[1:], left[1:]; !now.After(until) {
			continue
		} else if overtime {
			break
		}
		// Those that were asked for get a little more time, or a distant publisher would get through one debt in each turn.
		for overtime, until = true, now.Add(postponedTurn); len(a.jobs) > 0 && a.jobs[len(a.jobs)-1].download == nil; {
			a.jobs = a.jobs[:len(a.jobs)-1]
		}
	}
	if err := cmp.Or(a.flushOps(), r.awaitSteps(0)); err != nil {
		return false, err
	}
	if p.window = a.window; len(left) < len(debts) {
		p.bookmark = debts[len(debts)-len(left)-1].Bookmark
	}
	if failures == mostFailures {
		return false, p.failure
	}
	return true, nil
}

// pay fetches one debt. Postponed entries have steps of their own, so that no others are refused with them for a limit.
func (a *applier) pay(j *job) error {
	if j.op.Debt == "" {
		return a.ingest(j)
	} else if !j.fetches() {
		return nil
	}
	err := a.ingest(j)
	if err == nil || isUnfilled(err) {
		err = cmp.Or(a.flushOps(), a.awaitSteps(0), err)
	}
	a.abandon(j)
	if _, refused := errors.AsType[*wire.Refusal](err); isUnfilled(err) && (refused || isUnreadable(err)) {
		why := wire.Op{Action: wire.Refetch, Ad: j.op.Ad, Debt: j.op.Debt, Reason: reason(fmt.Errorf("its entries have come late, and were not taken: %w", err))}
		err = cmp.Or(a.commit(&step{Advance: wire.Advance{Ops: []wire.Op{why}}}), err)
	}
	return err
}
