package chain

import (
	"cmp"
	"context"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// batchesAhead is how many batches are put to the ledger before their turn. Its answer waits
// for the steps sent before the question, which takes longer than fetching a batch's entries.
const batchesAhead = 3

// A job is one advertisement on its way into steps.
type job struct {
	op      wire.Op
	context contextKey
	// place counts the round's advertisements up to this one.
	place uint32
	// stamp is the context's, by the verdict.
	stamp wire.Token
	// live is whether a rebuild reads it, and a live chain has applied it. skipped and mayPostpone are as in the verdict.
	live, skipped, mayPostpone bool
	// theirs is set if another chain has applied it, and the ledger tells of that chain's gap.
	theirs theirGap
	// The next piece to use is the one at cursor, less its first used hashes.
	cursor fetch.Cursor
	used   int
	// left is how many hashes to take from there, or 0 for all.
	left int
	// download is nil until the job comes into the window.
	download *download
}

func (j *job) fetches() bool {
	return (j.op.Action == wire.Apply || j.op.Action == wire.Refetch) && j.op.Ad.Entries.Defined()
}

func resumeAt(cursor fetch.Cursor, used int) []byte {
	return append(codec.AppendCount(nil, used), cursor...)
}

func readResume(resume []byte) (used int, cursor fetch.Cursor) {
	r := codec.NewReader(resume)
	return int(codec.Uint[uint32](r)), r.Rest()
}

// An applier turns the backlog into steps.
type applier struct {
	*round
	draft *step
	// fetching ends when the applier does, and with it the downloads.
	fetching     context.Context
	stopFetching context.CancelFunc
	budget       budget
	// stepsCharged is the part of the budget that is for steps. bundled are the bundles of jobs.
	stepsCharged int
	bundled      []*bundle
	// window is how many advertisements may be downloaded at once. adSize is the mean of the last few, sealed.
	window, adSize int
	// givingUp is set once entries have failed for failureGrace and been given up. Later ones that may be are given up at once.
	givingUp bool
	// planned holds the contexts that this batch and those before it touch, newest first.
	// They cover for steps that the ledger has yet to see, and it checks the guess.
	planned [1 + batchesAhead]map[contextKey]forecast

	// jobs are what is left of the present batch, and later are the segments after it.
	jobs  []*job
	later []segment
	// lastAd is the last advertisement that has had its turn.
	lastAd cid.Cid
	// ahead holds the first few of later.
	ahead []*batch
	// kept holds the contexts of jobs that no later segment removes. It is nil until needed.
	kept map[contextKey]bool
	// placed is the place of the last advertisement that was planned. outlook is nil until needed.
	placed  uint32
	outlook *outlook
	// askedOfGap is the end of the last gap of which the ledger was asked whether it is over.
	askedOfGap uint64
	// span is set while the draft may not be sent.
	span *span
}

// A forecast is what a context will have once the steps planned so far are committed.
type forecast struct {
	// removed means that the links that the ledger knows of will be gone.
	removed bool
	links   []cid.Cid
}

// newApplier returns an applier, which must be closed.
func (r *round) newApplier() *applier {
	a := &applier{round: r, draft: r.newStep(), budget: budget{turns: r.Turns, throttle: r.Throttle, hasTurn: r.turn.isHeld()}, window: firstWindow}
	a.fetching, a.stopFetching = context.WithCancel(r.ctx)
	return a
}

// close ends the applier's tasks, and gives back what it has of the budget.
func (a *applier) close() {
	a.stopFetching()
	for _, j := range a.jobs {
		a.abandon(j)
	}
	for _, b := range a.ahead {
		b.loaded()
		a.release(b.bundles)
	}
	a.release(a.bundled)
	a.budget.charge(-a.stepsCharged)
}

// applyBacklog commits the backlog, oldest first. It may or may not end at the head.
func (r *round) applyBacklog(atHead bool) error {
	if r.backlog.ads == 0 {
		return nil
	}
	a := r.newApplier()
	defer a.close()
	a.later = r.backlog.segments
	a.givingUp = mayBeOlder(r.chain.Doubt) // or waiting for the same entries again would hide that doubt from the operator
	r.progress.Lag = r.backlog.ads + r.list.left()
	if r.unfinished != nil {
		r.progress.Lag += r.unfinished.found.ads
	}
	a.loadAhead()
	for len(a.later) > 0 {
		if err := a.applyBatch(); isBlocking(err) && a.span != nil {
			return a.giveUpSpan(err)
		} else if isBlocking(err) && len(a.draft.Ops) > 0 {
			return cmp.Or(a.flush(), err)
		} else if err != nil {
			return err
		}
	}
	if r.unfit, r.overLimit = nil, nil; !r.progress.Gap.EndUnseen {
		r.progress.Gap = wire.Gap{}
	}
	if atHead {
		r.reachHead()
		a.draft.AtHead, r.settled = true, true
	}
	return a.flush()
}

// A batch is a segment, or several short ones, that is being put to the ledger.
type batch struct {
	segments int
	ads      wire.Ads
	readErr  error
	// The fields below are a task's until loaded returns.
	loaded   func()
	verdicts []wire.Verdict
	askErr   error
	bundles  []*bundle
}

// wanted returns the entries that the verdicts say are to be fetched.
func (b *batch) wanted() (roots []cid.Cid) {
	for i, v := range b.verdicts {
		if !v.Done && v.Action == wire.Apply && b.ads[i].Entries.Defined() {
			roots = append(roots, b.ads[i].Entries)
		}
	}
	return roots
}

func (a *applier) loadAhead() {
	rest := a.later
	for _, b := range a.ahead {
		rest = rest[b.segments:]
	}
	for len(a.ahead) < batchesAhead && len(rest) > 0 {
		b := &batch{}
		for size := 0; len(rest) > 0 && b.readErr == nil; rest = rest[1:] {
			if b.segments > 0 && (len(b.ads)+int(rest[0].count) > segmentAds || size >= segmentBytes/2) {
				break
			}
			var ads wire.Ads
			ads, b.readErr = a.backlog.read(rest[0])
			b.ads, b.segments = append(b.ads, ads...), b.segments+1
			for i := range ads {
				size += ads[i].Size()
			}
		}
		bundles := a.bundles()
		b.loaded = a.Runtime.Start(func() {
			b.askErr = a.Turns.judge(a.fetching, len(b.ads), func() (err error) {
				b.verdicts, err = a.Ledger.Verdicts(a.ctx, a.Publisher, a.Open, b.ads)
				return err
			})
			if bundles {
				b.bundles = a.startBundles(b.wanted())
			}
		})
		a.ahead = append(a.ahead, b)
	}
}

func (a *applier) applyBatch() error {
	present := a.ahead[0]
	present.loaded()
	if present.readErr != nil {
		return a.discardBacklog(present.readErr)
	} else if present.askErr != nil {
		return present.askErr
	} else if err := a.takeOverGap(present); err != nil {
		return err
	}
	a.later, a.ahead, a.kept = a.later[present.segments:], slices.Delete(a.ahead, 0, 1), nil
	a.loadAhead()
	if err := a.useBundles(present.bundles); err != nil {
		return err
	}
	for a.plan(present.ads, present.verdicts); len(a.jobs) > 0; a.jobs = a.jobs[1:] {
		if err := a.pause(); err != nil {
			return err
		}
		a.comeTo(&a.jobs[0].op.Ad)
		if a.jobs[0].op.Ad.CID == a.barrier {
			if err := a.flushOps(); err != nil {
				return err
			}
		}
		if err := a.leaveOutOfGap(a.jobs[0]); err != nil {
			return err
		}
		if err := a.joinGap(a.jobs[0]); err != nil {
			return err
		}
		if err := a.ingest(a.jobs[0]); err != nil {
			return err
		}
		a.jobs[0] = nil
	}
	a.draft.segments += present.segments
	return nil
}

// comeTo notes an advertisement whose turn it is.
func (a *applier) comeTo(ad *wire.Ad) {
	if ad.Previous != cmp.Or(a.lastAd, a.chain.Cursor) && ad.Provider != "" {
		a.progress.Jump = wire.Link{Ad: ad.CID, Previous: ad.Previous}
	}
	a.lastAd = ad.CID
}

// discardBacklog gives up a backlog that cannot be used. The next round walks again.
func (a *applier) discardBacklog(err error) error {
	failed := a.awaitSteps(0)
	a.backlog.clear()
	a.list = listReader{}
	a.draft, a.span = a.newStep(), nil
	return cmp.Or(failed, blockedAt(cid.Undef, "%w", err))
}

// plan makes a job of each advertisement that an earlier round has not committed.
func (a *applier) plan(ads wire.Ads, verdicts []wire.Verdict) {
	if a.span == nil { // or the ledger has yet to see all of it
		copy(a.planned[1:], a.planned[:])
		a.planned[0] = map[contextKey]forecast{}
	}
	// The ledger may have forgotten some of what the chain has gone past, and a list keeps what it has only passed.
	passed := slices.IndexFunc(ads, func(ad wire.Ad) bool { return ad.CID == a.chain.Cursor })
	for i, ad := range ads {
		if a.placed++; verdicts[i].Done || i <= passed {
			a.progress.Lag--
			continue
		}
		j := &job{op: wire.Op{Action: verdicts[i].Action, Ad: ad}, context: keyOf(&ad), place: a.placed, stamp: verdicts[i].Stamp, live: verdicts[i].Live, skipped: verdicts[i].Skipped}
		j.theirs, j.mayPostpone = a.gapOf(verdicts[i]), verdicts[i].MayPostpone
		a.jobs = append(a.jobs, j)
		if j.op.Action == wire.Supersede {
			j.op.Reason = "its context was removed, before an earlier release dropped its provider's content"
			continue
		}
		if !j.op.Action.Changes() || !ad.Remove && !ad.Entries.Defined() {
			continue
		}
		o := a.forecast(j.context)
		switch {
		case ad.Remove:
			a.planned[0][j.context] = forecast{removed: true}
			continue
		case ad.CID == a.chain.Partial.Ad:
			j.op.Action, j.op.Continues = wire.Apply, true
			j.used, j.cursor = readResume(a.chain.Partial.Resume)
		case slices.Contains(o.links, ad.Entries):
			j.op.Action = wire.Reuse
		case o.removed:
			j.op.Action = wire.Apply
		}
		o.links = append(o.links[max(len(o.links)-segmentAds, 0):], ad.Entries)
		a.planned[0][j.context] = o
	}
}

func (a *applier) forecast(context contextKey) forecast {
	for _, touched := range a.planned {
		if o, ok := touched[context]; ok {
			return o
		}
	}
	return forecast{}
}
