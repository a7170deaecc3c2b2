package chain

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A superseded advertisement leaves a gap: until its context is removed, lookups lack entries that the chain has. Content
// may be on its way through that context, from one that is removed within the gap to one that is filled within it. It
// would vanish for a while. Yet to put the removal off would break chain order.
//
// So a gap that has a removal of something stored, and then an addition, is committed as one step. If it cannot be, the
// chain waits before it. Any other gap may take many steps, and must not come to need that: so contexts that it both
// fills and removes, before another addition, are superseded too.
//
// A mirror may take over inside a gap, and learns of it from the last advertisement that was applied. If its head is short
// of the gap's end, it cannot tell which contexts to supersede, and so stores them all. Their removal then starts a step that
// must reach the end of the gap. A chain that cannot make that step waits at the removal.
//
// A gap ends where its removal stands in the chain, whoever applies that. Chains may speak for different providers, so a chain
// may be in a gap whose removal it only goes past.

// An outlook lists the removals that a round has yet to commit.
type outlook struct {
	removals []comingRemoval // in chain order
	// byContext holds indexes into removals, sorted by context and then place.
	byContext []int
	// stored[i] is 1 if removals[i] takes entries out of answers.
	stored []byte
	// others are the sound removals that the round will go past, sorted by context and then place.
	others []comingRemoval
	// additions counts all that it has listed.
	additions uint32
}

type comingRemoval struct {
	context uint64
	// place is that of its job, and additions counts the advertisements with entries before it.
	place, additions uint32
}

func byContextAndPlace(a, b comingRemoval) int {
	return cmp.Or(cmp.Compare(a.context, b.context), cmp.Compare(a.place, b.place))
}

// list adds the advertisement at a place.
func (o *outlook) list(ad *wire.Ad, place uint32) {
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

// storedAt returns the index of the removal at a place, if there is one that takes entries out of answers.
func (o *outlook) storedAt(context uint64, place uint32) (i int, found bool) {
	i, found = o.next(context, place-1)
	return i, found && o.removals[i].place == place && o.stored[i] == 1
}

// exposes reports whether something stored is removed, and something else then added, between a place and removal end.
func (o *outlook) exposes(from uint32, end int) bool {
	first, _ := slices.BinarySearchFunc(o.removals[:end], from, func(r comingRemoval, place uint32) int { return cmp.Compare(r.place, place) })
	n := bytes.IndexByte(o.stored[first:end], 1)
	return n >= 0 && o.removals[first+n].additions < o.removals[end].additions
}

// gapEnd returns the first removal of a context after a place, whoever applies it.
func (o *outlook) gapEnd(context uint64, after uint32) (end comingRemoval, found bool) {
	if i, own := o.next(context, after); own {
		end, found = o.removals[i], true
	}
	i, _ := slices.BinarySearchFunc(o.others, comingRemoval{context: context, place: after + 1}, byContextAndPlace)
	if i < len(o.others) && o.others[i].context == context && (!found || o.others[i].place < end.place) {
		return o.others[i], true
	}
	return end, found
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
	var ads wire.Ads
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
	slices.SortFunc(o.others, byContextAndPlace)
	a.outlook = o
	return nil
}

// listBatch adds ads to the outlook.
func (a *applier) listBatch(o *outlook, ads wire.Ads, place func(i int) uint32) (err error) {
	var verdicts []wire.Verdict
	if removals := slices.DeleteFunc(slices.Clone(ads), func(ad wire.Ad) bool { return !ad.Remove }); len(removals) > 0 {
		if verdicts, err = a.Ledger.Verdicts(a.ctx, a.Publisher, a.Open, removals); err != nil {
			return err
		}
	}
	for i := range ads {
		if ads[i].Remove {
			v := verdicts[0]
			if verdicts = verdicts[1:]; v.Done || v.Action != wire.Apply {
				if !v.Done && !v.Unsound {
					o.others = append(o.others, comingRemoval{keyOf(&ads[i]).short(), place(i), o.additions})
				}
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
	// first is the superseded advertisement that it starts with, and why says what is wrong with that. Or first is a removal, and why is errExposes.
	first cid.Cid
	why   error
	// lag, gap and failure are the chain's before it.
	lag     uint64
	gap     wire.Gap
	failure failure
	// flaw is why it cannot be one step, or nil.
	flaw error
}

// supersede passes over j for a reason, if a later advertisement removes its context, or gives notice of that, and the gap can be crossed.
// With otherwise set, j has another way to go, which it takes in place of a span once one has been unfit.
func (a *applier) supersede(j *job, why error, otherwise bool) (done bool, err error) {
	if a.progress.Gap.EndUnseen {
		return false, nil // its end is not in sight
	}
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
	if a.span == nil && o.exposes(j.place, end) && !a.rebuilds() {
		if otherwise && a.unfit != nil {
			return false, nil
		} else if err := a.openSpan(j, why); err != nil {
			return false, err
		}
	}
	if last, open := o.gapEnd(a.progress.Gap.End, j.place); (!open || last.place < o.removals[end].place) && !a.rebuilds() { // no reader sees a draft
		a.progress.Gap.End, a.sharedGap = closer, theirGap{}
	}
	a.abandon(j)
	op := wire.Op{Action: wire.Supersede, Ad: j.op.Ad, Reason: reason(fmt.Errorf("a later advertisement removes its context, and %w", why))}
	if key != j.context && unfetched(why) { // After a notice the removal may never come, and the entries still may.
		op.Action, op.Noticed = wire.Postpone, true
	}
	return true, a.giveUp(j, op)
}

// openSpan makes j and the rest of its gap one step.
func (a *applier) openSpan(j *job, why error) error {
	s := &span{j.op.Ad.CID, why, a.progress.Lag, a.progress.Gap, a.failedEntries, nil}
	if a.unfit != nil && a.unfit.first == s.first {
		return a.blockedBy(s, a.unfit.flaw)
	}
	if err := cmp.Or(a.flushOps(), a.awaitSteps(0)); err != nil {
		return err
	}
	a.span, a.draft.span, a.draft.mostWork = s, s, math.MaxInt
	return nil
}

// takeOverGap gives the chain the gap that another one was in, after those advertisements of a batch that it has applied.
func (a *applier) takeOverGap(b *batch) error {
	passed := slices.IndexFunc(b.ads, func(ad wire.Ad) bool { return ad.CID == a.chain.Cursor })
	if from := b.ads[0].Previous; a.placed == 0 && passed < 0 && from.Defined() && from != a.chain.Cursor {
		verdicts, err := a.Ledger.Verdicts(a.ctx, a.Publisher, a.Open, wire.Ads{{CID: from}})
		if err != nil {
			return err
		}
		a.borrowGap(verdicts[0])
	}
	leads := a.span == nil
	for i := passed + 1; i < len(b.ads); i++ {
		ad, v := &b.ads[i], b.verdicts[i]
		if leads = leads && (v.Done || v.Action == wire.Pass || v.Action == wire.Reject); leads && v.Done {
			a.borrowGap(v)
		}
		if a.outlook != nil && v.By != "" && ad.Entries.Defined() {
			a.outlook.noteStored(keyOf(ad).short(), a.placed+uint32(i)+1)
		}
	}
	return nil
}

// A theirGap says which gap another chain was in. Its end is 0 for none.
type theirGap struct {
	chain peer.ID
	end   uint64
}

func (r *round) gapOf(v wire.Verdict) theirGap {
	if v.By == r.Publisher || !v.Done && !v.GapKnown {
		return theirGap{}
	}
	return theirGap{v.By, v.Gap}
}

func (r *round) shareGap(theirs theirGap) {
	if r.sharedGap = theirs; theirs.end != r.progress.Gap.End {
		r.progress.Gap = wire.Gap{End: theirs.end, EndUnseen: theirs.end != 0}
	}
}

// borrowGap is for an advertisement that is Done: the chain goes on from where the other one was.
func (r *round) borrowGap(v wire.Verdict) {
	if theirs := r.gapOf(v); theirs.chain != "" {
		r.shareGap(theirs)
	}
}

// joinGap is for an advertisement whose chain may have left out earlier ones, and so may know nothing of this one's gap.
// Of two gaps, it keeps the one that ends later. Only a chain that was in a gap can show that it is over, as it is after a fork.
func (a *applier) joinGap(j *job) error {
	gap := a.progress.Gap
	if j.theirs.chain == "" {
		return nil
	}
	if gap.End == 0 || gap.End == j.theirs.end || gap.EndUnseen && a.sharedGap == (theirGap{j.theirs.chain, gap.End}) {
		a.shareGap(j.theirs)
		return nil
	}
	own, _ := a.outlook.gapEnd(gap.End, j.place)
	theirs, seen := a.outlook.gapEnd(j.theirs.end, j.place)
	switch {
	case j.theirs.end == 0 || seen && (gap.EndUnseen || theirs.place < own.place):
	case gap.EndUnseen:
		return blockedAt(j.op.Ad.CID, "advertisement %s is in two gaps, and the head leads to the end of neither, so nothing tells of a later one whether %w: "+
			"the chain goes on with a newer head, or after `hushdex provider accept %s`", j.op.Ad.CID, errExposes, a.Publisher)
	case !seen && a.span != nil:
		return blockedAt(j.op.Ad.CID, "%w", errEndUnseen)
	default:
		a.shareGap(j.theirs)
	}
	return nil
}

// noteHeadInGap keeps the gap open if a walk starts from a stale head. A new head that does not lead to the gap's end is a fork, which ends the gap.
func (r *round) noteHeadInGap(head cid.Cid, v wire.Verdict) {
	if gap := &r.progress.Gap; gap.End != 0 && v.Queued && head != r.progress.Head {
		gap.EndUnseen = true
	}
}

// errExposes means that a removal may not be committed without the rest of its gap.
var errExposes = errors.New("it removes content that may also be in a superseded context")

// errEndUnseen means that the head is short of the end of the gap.
var errEndUnseen = errors.New("the head does not lead that far")

// leaveOutOfGap ends the open gap if j closes it. If j's removal could make content vanish within that gap, it supersedes j or, if j is that removal, opens a span.
func (a *applier) leaveOutOfGap(j *job) error {
	gap := &a.progress.Gap
	if a.chain.Accepted == (wire.Acceptance{Ad: j.op.Ad.CID, Doubt: wire.MayExposeGap}) && a.span == nil {
		*gap = wire.Gap{}
	}
	if gap.End == 0 {
		return nil
	}
	if err := a.lookAhead(); err != nil {
		return err
	}
	o := a.outlook
	end, open := o.gapEnd(gap.End, j.place-1)
	removal, removes := o.storedAt(j.context.short(), j.place)
	if gap.EndUnseen = gap.EndUnseen && !open; gap.EndUnseen && a.span == nil && (removes || a.askedOfGap != gap.End) {
		over, err := a.gapsAreOver()
		if err != nil {
			return err
		}
		gap.EndUnseen, a.askedOfGap = !over, gap.End
	}
	switch {
	case gap.EndUnseen && removes:
		return a.blockedBy(&span{first: j.op.Ad.CID, why: errExposes}, errEndUnseen)
	case gap.EndUnseen:
		return nil
	case !open || end.place == j.place:
		*gap, a.span = wire.Gap{}, nil
		return nil
	case removes && a.span == nil && o.removals[removal].additions < end.additions:
		return a.openSpan(j, errExposes)
	}
	i, removed := o.next(j.context.short(), j.place)
	if !j.fetches() || !removed || o.removals[i].place > end.place {
		return nil
	}
	// No reader would see them in a span, where they could only fail, or pass a limit.
	if a.span != nil || o.removals[i].additions < end.additions && !o.exposes(j.place, i) {
		a.abandon(j)
		a.unplan(j)
		j.op = wire.Op{Action: wire.Supersede, Ad: j.op.Ad, Reason: "its context is removed no later than that of an earlier advertisement, which was superseded"}
	}
	return nil
}

// gapsAreOver reports whether some chain has applied the end of every gap, be it past this one's head or on an abandoned branch.
func (a *applier) gapsAreOver() (bool, error) {
	if err := cmp.Or(a.flushOps(), a.awaitSteps(0)); err != nil {
		return false, err
	}
	return a.Ledger.GapsAreOver(a.ctx, a.Publisher)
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
	if errors.Is(s.why, errExposes) {
		return blockedAt(s.first, "advertisement %s is applied only in one step with all up to the end of its gap, since %w, "+
			"or after `hushdex provider accept %s`, which may hide that content for a while; as for those after it: %w", s.first, s.why, r.Publisher, err)
	}
	return blockedAt(s.first, "advertisement %s is passed over only in one step with all up to the removal of its context, since content may move through that, "+
		"or by `hushdex provider skip %s`; %w; as for those after it: %w", s.first, r.Publisher, s.why, err)
}
