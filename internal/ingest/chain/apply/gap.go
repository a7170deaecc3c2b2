package apply

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/gap"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// This file takes a chain through the gaps that package gap describes.

// lookAhead makes the outlook from the present job on, unless there is one.
func (b *builder) lookAhead() error {
	if b.outlook != nil {
		return nil
	}
	if err := b.commitOps(); err != nil { // the ledger says what is stored
		return err
	}
	o, placed := &gap.Outlook{}, b.placed
	var ads wire.Ads
	for _, j := range b.jobs {
		ads = append(ads, j.op.Ad)
	}
	if err := addToOutlook(o, b.round, ads, func(i int) gap.Place { return b.jobs[i].place }); err != nil {
		return err
	}
	for _, segment := range b.later {
		ads, err := b.backlog.Read(segment)
		if err != nil {
			return b.discardBacklog(err)
		}
		if err := addToOutlook(o, b.round, ads, func(i int) gap.Place { return placed + gap.Place(i) + 1 }); err != nil {
			return err
		}
		placed += gap.Place(len(ads))
	}
	o.Finish()
	b.outlook = o
	return nil
}

func addToOutlook(o *gap.Outlook, r *round.Round, ads wire.Ads, place func(i int) gap.Place) (err error) {
	var verdicts []wire.Verdict
	if removals := slices.DeleteFunc(slices.Clone(ads), func(ad wire.Ad) bool { return !ad.Remove }); len(removals) > 0 {
		if verdicts, err = r.Verdicts(removals); err != nil {
			return err
		}
	}
	for i := range ads {
		if ads[i].Remove {
			o.AddRemoval(backlog.KeyOf(&ads[i]).Short(), place(i), &verdicts[0])
			verdicts = verdicts[1:]
		} else if ads[i].Entries.Defined() {
			o.AddAddition()
		}
	}
	return nil
}

// supersede passes over j for a reason, if a later advertisement removes its context, or gives notice of that, and the gap can be crossed.
// With otherwise set, j has another way to go, which it takes in place of a span once one has been unfit.
func (b *builder) supersede(j *job, why error, otherwise bool) (done bool, err error) {
	if b.steps.Progress().Gap.EndUnseen {
		return false, nil // its end is not in sight
	}
	key := j.context
	removed, err := b.removedLater(j, key)
	if err == nil && !removed && j.heedsNotice(why) {
		key = noticeKeyOf(&j.op.Ad)
		removed, err = b.removedLater(j, key)
	}
	if err != nil {
		return false, b.discardBacklog(err)
	} else if !removed {
		return false, nil
	}
	if err := b.lookAhead(); err != nil {
		return false, err
	}
	end, found := b.outlook.Next(key.Short(), j.place)
	if !found {
		return false, nil
	}
	if !b.round.Rebuilds() { // no reader sees a draft
		if b.span == nil && b.outlook.Exposes(j.place, end) {
			if otherwise && b.state.unfit != nil {
				return false, nil
			} else if err := b.openSpan(j, why); err != nil {
				return false, err
			}
		}
		present := b.steps.Progress().Gap
		if last, open := b.outlook.End(present.End, j.place); !open || last.Place < end.Place {
			present.End, b.state.sharedGap = key.Short(), theirGap{}
			b.steps.SetGap(present)
		}
	}
	j.download.Abandon()
	op := wire.Op{Action: wire.Supersede, Ad: j.op.Ad, Reason: round.Reason(fmt.Errorf("a later advertisement removes its context, and %w", why))}
	if key != j.context && fetch.Unfetched(why) { // After a notice the removal may never come, and the entries still may.
		op.Action, op.Noticed = wire.Postpone, true
	}
	return true, b.giveUp(j, op)
}

// leaveOutOfGap ends the open gap if j closes it. If j's removal could make content vanish within that gap, it supersedes j or, if j is that removal, opens a span.
func (b *builder) leaveOutOfGap(j *job) error {
	if b.round.Chain.Accepted == (wire.Acceptance{Ad: j.op.Ad.CID, Doubt: wire.MayExposeGap}) && b.span == nil {
		b.steps.SetGap(wire.Gap{})
	}
	closer := b.steps.Progress().Gap.End
	if closer == 0 {
		return nil
	}
	if err := b.lookAhead(); err != nil {
		return err
	}
	o := b.outlook
	end, open := o.End(closer, j.place-1)
	removal, removes := o.StoredAt(j.context.Short(), j.place)
	switch unseen, err := b.endIsUnseen(open, removes); {
	case err != nil:
		return err
	case unseen && removes:
		return b.blockedBy(&span{first: j.op.Ad.CID, why: round.ErrExposes}, errEndUnseen)
	case unseen:
		return nil
	case !open || end.Place == j.place:
		b.steps.SetGap(wire.Gap{})
		b.span = nil
		return nil
	case removes && b.span == nil && removal.PrecedesAdditionBy(end):
		return b.openSpan(j, round.ErrExposes)
	}
	own, removed := o.Next(j.context.Short(), j.place)
	if !j.fetches() || !removed || own.Place > end.Place {
		return nil
	}
	// No reader would see them in a span, where they could only fail, or pass a limit.
	if b.span != nil || own.PrecedesAdditionBy(end) && !o.Exposes(j.place, own) {
		j.download.Abandon()
		b.unplan(j)
		j.op = wire.Op{Action: wire.Supersede, Ad: j.op.Ad, Reason: "its context is removed no later than that of an earlier advertisement, which was superseded"}
	}
	return nil
}

// endIsUnseen finds out, and records, whether the open gap still has an end to which the head does not lead.
// If the outlook lacks that, some chain may have applied it, be it past this one's head or on an abandoned branch.
// The ledger is asked about that once for each gap, and before each removal.
func (b *builder) endIsUnseen(inOutlook, beforeRemoval bool) (bool, error) {
	g := b.steps.Progress().Gap
	g.EndUnseen = g.EndUnseen && !inOutlook
	if g.EndUnseen && b.span == nil && (beforeRemoval || b.askedOfGap != g.End) {
		if err := b.commitOps(); err != nil {
			return false, err
		}
		over, err := b.round.Ledger.GapsAreOver(b.round.Ctx, b.round.Publisher)
		if err != nil {
			return false, err
		}
		g.EndUnseen, b.askedOfGap = !over, g.End
	}
	b.steps.SetGap(g)
	return g.EndUnseen, nil
}

// A theirGap says which gap another chain was in. Its end is 0 for none.
type theirGap struct {
	chain peer.ID
	end   uint64
}

// gapOf returns what a verdict tells a publisher of another chain's gap.
func gapOf(publisher peer.ID, v *wire.Verdict) theirGap {
	if v.By == publisher || !v.Done && !v.GapKnown {
		return theirGap{}
	}
	return theirGap{v.By, v.Gap}
}

// shareGap has the chain go on from where another one was, if that is known.
func (s *State) shareGap(sender *steps.Sender, theirs theirGap) {
	if theirs.chain == "" {
		return
	}
	if s.sharedGap = theirs; theirs.end != sender.Progress().Gap.End {
		sender.SetGap(wire.Gap{End: theirs.end, EndUnseen: theirs.end != 0})
	}
}

// BorrowGap is for a chain that goes past an advertisement which is Done: it comes into the gap that the other chain was in.
func (a *Applier) BorrowGap(v *wire.Verdict) { a.state.shareGap(a.steps, gapOf(a.round.Publisher, v)) }

// takeOverGap gives the chain the gap that another one was in, after those advertisements of a batch that it has applied.
func (b *builder) takeOverGap(present *batch) error {
	cursor := b.round.Chain.Cursor
	passed := present.indexOf(cursor)
	if from := present.ads[0].Previous; b.placed == 0 && passed < 0 && from.Defined() && from != cursor {
		v, err := b.round.VerdictOn(from)
		if err != nil {
			return err
		}
		b.state.shareGap(b.steps, gapOf(b.round.Publisher, &v))
	}
	leads := b.span == nil
	for i := passed + 1; i < len(present.ads); i++ {
		ad, v := &present.ads[i], &present.verdicts[i]
		if leads = leads && (v.Done || v.Action == wire.Pass || v.Action == wire.Reject); leads && v.Done {
			b.state.shareGap(b.steps, gapOf(b.round.Publisher, v))
		}
		if b.outlook != nil && v.By != "" && ad.Entries.Defined() {
			b.outlook.NoteStored(backlog.KeyOf(ad).Short(), b.placed+gap.Place(i)+1)
		}
	}
	return nil
}

// joinGap is for an advertisement whose chain may have left out earlier ones, and so may know nothing of this one's gap.
// Of two gaps, it keeps the one that ends later. Only a chain that was in a gap can show that it is over, as it is after a fork.
func (b *builder) joinGap(j *job) error {
	if j.theirs.chain == "" {
		return nil
	}
	g := b.steps.Progress().Gap
	if g.End == 0 || g.End == j.theirs.end || g.EndUnseen && b.state.sharedGap == (theirGap{j.theirs.chain, g.End}) {
		b.state.shareGap(b.steps, j.theirs)
		return nil
	}
	own, _ := b.outlook.End(g.End, j.place)
	theirs, seen := b.outlook.End(j.theirs.end, j.place)
	switch {
	case j.theirs.end == 0 || seen && (g.EndUnseen || theirs.Place < own.Place):
	case g.EndUnseen:
		return round.Blockedf(j.op.Ad.CID, "advertisement %s is in two gaps, and the head leads to the end of neither, so nothing tells of a later one whether %w: "+
			"the chain goes on with a newer head, or after `hushdex provider accept %s`", j.op.Ad.CID, round.ErrExposes, b.round.Publisher)
	case !seen && b.span != nil:
		return round.Blockedf(j.op.Ad.CID, "%w", errEndUnseen)
	default:
		b.state.shareGap(b.steps, j.theirs)
	}
	return nil
}
