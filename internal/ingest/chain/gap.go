package chain

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
)

// A superseded advertisement leaves a gap: until its context is removed, lookups lack entries that the chain has. Content
// may be on its way through that context, from one that is removed within the gap to one that is filled within it. It
// would vanish for a while. Yet to put the removal off would break chain order.
//
// So a gap that has a removal of something stored, and then an addition, is committed as one step. If it cannot be, the
// chain waits before it. Any other gap may take many steps, and must not come to need that: so contexts that it both
// fills and removes, before another addition, are superseded too.

// An outlook lists the removals that a round has yet to commit.
type outlook struct {
	removals []comingRemoval // in chain order
	// byContext holds indexes into removals, sorted by context and then place.
	byContext []int
	// stored[i] is 1 if removals[i] takes entries out of answers.
	stored []byte
	// additions counts all that it has listed.
	additions uint32
}

type comingRemoval struct {
	context uint64
	// place is that of its job, and additions counts the advertisements with entries before it.
	place, additions uint32
}

// list adds the advertisement at a place.
func (o *outlook) list(ad *ledger.Ad, place uint32) {
	if ad.Remove {
		o.removals = append(o.removals, comingRemoval{keyOf(ad).short(), place, o.additions})
	} else if ad.Entries.Defined() {
		o.additions++
	}
}

// next returns the index of the first removal of a context after a place.
func (o *outlook) next(context uint64, after uint32) (i int, found bool) {
	n, _ := slices.BinarySearchFunc(o.byContext, after+1, func(i int, place uint32) int {
		return cmp.Or(cmp.Compare(o.removals[i].context, context), cmp.Compare(o.removals[i].place, place))
	})
	if n == len(o.byContext) || o.removals[o.byContext[n]].context != context {
		return 0, false
	}
	return o.byContext[n], true
}

// noteStored is for a context that has entries at a place.
func (o *outlook) noteStored(context uint64, at uint32) {
	if i, found := o.next(context, at); found {
		o.stored[i] = 1
	}
}

// exposes reports whether something stored is removed, and something else then added, between a place and removal end.
func (o *outlook) exposes(from uint32, end int) bool {
	first, _ := slices.BinarySearchFunc(o.removals[:end], from, func(r comingRemoval, place uint32) int { return cmp.Compare(r.place, place) })
	n := bytes.IndexByte(o.stored[first:end], 1)
	return n >= 0 && o.removals[first+n].additions < o.removals[end].additions
}

// lookAhead makes the outlook from the present job on, unless there is one.
func (a *applier) lookAhead() error {
	if a.outlook != nil {
		return nil
	}
	if err := cmp.Or(a.flushOps(), a.awaitSteps(0)); err != nil { // the ledger says what is stored
		return err
	}
	o, place := &outlook{}, a.placed
	var ads ledger.Ads
	for _, j := range a.jobs {
		ads = append(ads, j.op.Ad)
	}
	err := a.listBatch(o, ads, func(i int) uint32 { return a.jobs[i].place })
	for later := a.later; err == nil && len(later) > 0; later, place = later[1:], place+uint32(len(ads)) {
		if ads, err = a.backlog.read(later[0]); err != nil {
			return a.discardBacklog(err)
		}
		err = a.listBatch(o, ads, func(i int) uint32 { return place + uint32(i) + 1 })
	}
	if err != nil {
		return err
	}
	for i := range o.removals {
		o.byContext = append(o.byContext, i)
	}
	slices.SortStableFunc(o.byContext, func(i, k int) int { return cmp.Compare(o.removals[i].context, o.removals[k].context) })
	for n := 1; n < len(o.byContext); n++ {
		if o.removals[o.byContext[n]].context == o.removals[o.byContext[n-1]].context {
			o.stored[o.byContext[n]] = 0
		}
	}
	a.outlook = o
	return nil
}

// listBatch adds ads to the outlook, but for the removals that will have no effect.
func (a *applier) listBatch(o *outlook, ads ledger.Ads, place func(i int) uint32) (err error) {
	var verdicts []ledger.Verdict
	if removals := slices.DeleteFunc(slices.Clone(ads), func(ad ledger.Ad) bool { return !ad.Remove }); len(removals) > 0 {
		if verdicts, err = a.Ledger.Verdicts(a.ctx, a.Publisher, a.Open, removals); err != nil {
			return err
		}
	}
	for i := range ads {
		if ads[i].Remove {
			v := verdicts[0]
			if verdicts = verdicts[1:]; v.Done || v.Action != ledger.Apply {
				continue
			}
			o.stored = append(o.stored, map[bool]byte{true: 1}[v.Stored])
		}
		o.list(&ads[i], place(i))
	}
	return nil
}

// A span is a gap that the draft must hold whole.
type span struct {
	// first is the superseded advertisement that it starts with, and why says what is wrong with that.
	first cid.Cid
	why   error
	// lag, gap and failure are the chain's before it.
	lag, gap uint64
	failure  failure
	// flaw is why it cannot be one step, or nil.
	flaw error
}

// supersede passes over j for a reason, if a later advertisement removes its context, or gives notice of that, and the gap can be crossed.
// With otherwise set, j has another way to go, which it takes in place of a span once one has been unfit.
func (a *applier) supersede(j *job, why error, otherwise bool) (done bool, err error) {
	key := j.context
	removed, err := a.removedLater(j, key)
	if err == nil && !removed && j.heedsNotice(why) {
		key = noticeKeyOf(&j.op.Ad)
		removed, err = a.removedLater(j, key)
	}
	if err != nil {
		return false, a.discardBacklog(err)
	} else if !removed {
		return false, nil
	}
	if err := a.lookAhead(); err != nil {
		return false, err
	}
	o := a.outlook
	closer := key.short()
	end, found := o.next(closer, j.place)
	if !found {
		return false, nil
	}
	if a.span == nil && o.exposes(j.place, end) {
		s := &span{j.op.Ad.CID, why, a.progress.Lag, a.progress.Gap, a.failedEntries, nil}
		if otherwise && a.unfit != nil {
			return false, nil
		} else if a.unfit != nil && a.unfit.first == s.first {
			return false, a.blockedBy(s, a.unfit.flaw)
		}
		if err := cmp.Or(a.flushOps(), a.awaitSteps(0)); err != nil {
			return false, err
		}
		a.span, a.draft.span, a.draft.mostWork = s, s, math.MaxInt
	}
	if last, open := o.next(a.progress.Gap, j.place); !open || last < end {
		a.progress.Gap = closer
	}
	a.abandon(j)
	why = fmt.Errorf("a later advertisement removes its context, and %w", why)
	return true, a.giveUp(j, ledger.Op{Action: ledger.Supersede, Ad: j.op.Ad, Reason: reason(why)})
}

// leaveOutOfGap ends the open gap if j closes it, or supersedes j if its removal could make content vanish within that gap.
func (a *applier) leaveOutOfGap(j *job) error {
	if a.progress.Gap == 0 {
		return nil
	}
	if err := a.lookAhead(); err != nil {
		return err
	}
	o := a.outlook
	end, open := o.next(a.progress.Gap, j.place-1)
	if !open || o.removals[end].place == j.place {
		a.progress.Gap, a.span = 0, nil
		return nil
	}
	i, removed := o.next(j.context.short(), j.place)
	if !j.fetches() || !removed || i > end {
		return nil
	}
	// No reader would see them in a span, where they could only fail, or pass a limit.
	if a.span != nil || o.removals[i].additions < o.removals[end].additions && !o.exposes(j.place, i) {
		a.abandon(j)
		a.unplan(j)
		j.op = ledger.Op{Action: ledger.Supersede, Ad: j.op.Ad, Reason: "its context is removed no later than that of an earlier advertisement, which was superseded"}
	}
	return nil
}

// errTooWide means that a span does not fit in a step.
var errTooWide = fmt.Errorf("they take more than %d MiB", stepBytes>>20)

// errUncut means that the ledger keeps refusing a span for one of its ops, which would have to start a step.
var errUncut = errors.New("the catalog does not take them as one step")

// giveUpSpan drops the draft, which err has kept from holding its span. The chain waits before that.
func (a *applier) giveUpSpan(err error) error {
	s := a.span
	a.progress.Lag, a.progress.Gap = s.lag, s.gap
	a.span, a.draft = nil, a.newStep()
	return a.blockedBy(s, err)
}

func (r *round) blockedBy(s *span, err error) error {
	if errors.Is(err, errTooWide) || errors.Is(err, errUncut) {
		r.unfit, s.flaw = s, err
	}
	// Either way, the next round tries it first.
	r.overLimit = slices.DeleteFunc(r.overLimit, func(ad cid.Cid) bool { return ad == s.first })
	if s.failure.ad == s.first {
		r.failedEntries = s.failure
	}
	return blockedAt(s.first, "advertisement %s is passed over only in one step with all up to the removal of its context, since content may move through that, "+
		"or by `hushdex provider skip %s`; %w; as for those after it: %w", s.first, r.Publisher, s.why, err)
}
