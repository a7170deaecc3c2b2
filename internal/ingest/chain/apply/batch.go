package apply

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/download"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// BatchesAhead is how many batches are put to the ledger before their turn. Its answer waits
// for the steps sent before the question, which takes longer than fetching a batch's entries.
const BatchesAhead = 3

// adCost is about the memory of an advertisement in a batch, with its verdict, its job and its op. Its fields take twice their size beside that.
const adCost = 2 << 10

// A batch is a segment, or several short ones, that is being put to the ledger.
type batch struct {
	segments int
	ads      wire.Ads
	readErr  error
	// charge is what it has of the round's claim.
	charge int
	// The fields below are a task's until loaded returns.
	loaded   func()
	verdicts []wire.Verdict
	askErr   error
	bundles  download.Bundles
}

// readBatch returns the batch that begins with the first of segments.
func readBatch(from *backlog.Backlog, segments []backlog.Segment) *batch {
	b, size := &batch{}, 0
	for _, s := range segments {
		if b.readErr != nil || b.segments > 0 && (len(b.ads)+s.Len() > backlog.SegmentAds || size >= backlog.SegmentBytes/2) {
			break
		}
		var ads wire.Ads
		ads, b.readErr = from.Read(s)
		b.ads, b.segments = append(b.ads, ads...), b.segments+1
		for i := range ads {
			size += ads[i].Size()
		}
	}
	b.charge = len(b.ads)*adCost + 2*size
	return b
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

// indexOf returns the index of an advertisement in the batch, or -1.
func (b *batch) indexOf(id cid.Cid) int {
	return slices.IndexFunc(b.ads, func(ad wire.Ad) bool { return ad.CID == id })
}

// wantsBundles is false while the chain is stuck, since each of its rounds would fetch them again.
func (b *builder) wantsBundles() bool {
	return !b.steps.Progress().Blocked.Defined() && b.window.WantsBundles()
}

// loadAhead loads as many batches as there is memory for.
func (b *builder) loadAhead() {
	rest := b.later
	for _, next := range b.ahead {
		rest = rest[next.segments:]
	}
	for len(b.ahead) < BatchesAhead && len(rest) > 0 {
		next := readBatch(b.backlog, rest) // Only that tells its size.
		if !b.round.Claim.TryTake(next.charge) {
			return
		}
		b.load(next)
		rest = rest[next.segments:]
	}
}

// load begins to load a batch, whose charge must have been taken.
func (b *builder) load(next *batch) {
	bundled := b.wantsBundles()
	next.verdicts = b.round.Judged.Of(b.round.Now(), next.ads)
	next.loaded = b.round.Runtime.Start(func() {
		if next.verdicts == nil {
			next.askErr = b.round.Turns.Judge(b.fetching, len(next.ads), func() (err error) {
				next.verdicts, err = b.round.Verdicts(next.ads)
				return err
			})
		}
		if bundled {
			next.bundles = b.window.StartBundles(next.wanted())
		}
	})
	b.ahead = append(b.ahead, next)
}

// awaitBatch loads the next batch, if there has been no memory for that. The builder waits for it empty-handed.
func (b *builder) awaitBatch() error {
	if len(b.ahead) > 0 {
		return nil
	}
	next := readBatch(b.backlog, b.later)
	switch charge := next.charge; {
	case b.round.Claim.TryTake(charge):
	case b.span != nil: // which cannot be put down, and ends within a step
		b.round.Claim.Adjust(charge)
	default:
		if err := cmp.Or(b.window.Use(nil, nil), b.rest()); err != nil {
			return err
		}
		b.planned = forecasts{} // The ledger has seen all of it.
		b.backlog.Unload()
		if err := b.round.AwaitMemory(charge); err != nil {
			return err
		}
		next = readBatch(b.backlog, b.later) // The first copy is garbage during the wait.
		b.round.Claim.Adjust(next.charge - charge)
		b.draft.begun = b.round.Now()
	}
	b.load(next)
	return nil
}

func (b *builder) applyBatch() error {
	if err := b.awaitBatch(); err != nil {
		return err
	}
	present := b.ahead[0]
	present.loaded()
	if present.readErr != nil {
		return b.discardBacklog(present.readErr)
	} else if present.askErr != nil {
		return present.askErr
	} else if err := b.takeOverGap(present); err != nil {
		return err
	}
	b.later, b.ahead, b.kept = b.later[present.segments:], slices.Delete(b.ahead, 0, 1), nil
	defer b.round.Claim.Adjust(-present.charge)
	b.loadAhead()
	if err := b.window.Use(present.bundles, b.awaitPublisher); err != nil {
		return err
	}
	for b.plan(present); len(b.jobs) > 0; b.jobs = b.jobs[1:] {
		if err := b.apply(b.jobs[0]); err != nil {
			return err
		}
		b.jobs[0] = nil
	}
	b.draft.segments += present.segments
	b.round.Claim.Advanced(len(b.later) == 0)
	return nil
}

// apply gives the first job its turn.
func (b *builder) apply(j *job) error {
	if err := b.pause(); err != nil {
		return err
	}
	ad := &j.op.Ad
	if ad.Previous != cmp.Or(b.lastAd, b.round.Chain.Cursor) && ad.Provider != "" {
		b.steps.JumpTo(ad)
	}
	if b.lastAd = ad.CID; b.steps.MustStart(ad.CID) {
		if err := b.flushOps(); err != nil {
			return err
		}
	}
	if err := b.leaveOutOfGap(j); err != nil {
		return err
	}
	if err := b.joinGap(j); err != nil {
		return err
	}
	return b.ingest(j)
}

// pause commits what the builder has, and returns round.ErrPaused, if it has got anywhere, and its time is up or others need its memory.
func (b *builder) pause() error {
	if !b.round.TimeIsUp() && !b.round.Claim.Overdue() || b.span != nil {
		return nil
	}
	if pending, _ := b.steps.Pending(); !b.steps.Tally().Applied && pending+len(b.draft.Ops) == 0 {
		return nil
	}
	return cmp.Or(b.commitOps(), round.ErrPaused)
}

// discardBacklog gives up a backlog that cannot be used. The next round walks again.
func (b *builder) discardBacklog(err error) error {
	failed := b.steps.Await()
	b.backlog.Clear()
	b.draft, b.span, b.effects.Discarded = newDraft(b.round), nil, true
	return cmp.Or(failed, round.Blockedf(cid.Undef, "%w", err))
}
