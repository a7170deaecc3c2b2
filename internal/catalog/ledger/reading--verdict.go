package ledger

import (
	"cmp"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A rejection is why an advertisement has no effect. It is zero if it has one.
type rejection struct {
	kind   rejectionKind
	reason string
}

type rejectionKind uint8

const (
	// flawed advertisements are rejected whoever serves them.
	flawed rejectionKind = 1 + iota
	// forbidden ones lack a permission, which the operator may yet give.
	forbidden
	// wasOvertaken ones would undo a later advertisement of their provider.
	wasOvertaken
)

var overtakenAd = rejection{wasOvertaken, wire.Overtaken}

// decideAlone is decide, without regard to lists or rebuilds.
func (b *base) decideAlone(ad *wire.Ad, open bool) (wire.Action, rejection) {
	if row, done := b.applied(ad.CID); done && !b.repeats(b.publisher, &row) {
		return wire.Pass, rejection{}
	}
	if flaw := b.rules().Flaw(ad); flaw != "" {
		return wire.Reject, rejection{flawed, flaw}
	}
	if reason := b.forbids(b.publisher, ad, open); reason != "" {
		return wire.Reject, rejection{forbidden, reason}
	}
	if b.overtaken(ad) || b.skippedAndLeft(b.publisher, ad) {
		return wire.Reject, overtakenAd
	}
	return wire.Apply, rejection{}
}

// beginVerdict returns what any chain's history says of an advertisement. It also returns its row, and whether that still counts.
func (b *base) beginVerdict(ad *wire.Ad) (v *wire.Verdict, row applied, counts bool) {
	row, found := b.row(ad.CID)
	v = &wire.Verdict{Age: b.age(b.publisher, ad.CID, row, found)}
	if v.LeftOut = found && b.leftOut(ad.CID, &row); v.LeftOut {
		v.Present = b.chain(cmp.Or(b.provider(row.Provider).Publisher, b.publisher)).Cursor
	}
	if counts = found && !b.void(&row) && !b.repeats(b.publisher, &row); counts {
		v.By, v.MayFollowLeftOut = row.Publisher, max(row.Sequence, 1) <= b.chain(row.Publisher).PartlyRebuilt
		v.Continued = ad.CID != b.chain(row.Publisher).Tip
	} else {
		v.ForgottenBy = b.mayHaveForgotten(b.publisher, ad)
	}
	return v, row, counts
}

// endVerdict adds a reading's decision, and what it needs to know of the advertisement's context.
func endVerdict(r reading_Reading, v *wire.Verdict, ad *wire.Ad, open bool) {
	b := r.subject()
	action, why := r.decide(ad, open)
	switch v.Action = action; {
	case action == wire.Apply && ad.Entries.Defined() && b.ingested(ad):
		v.Action = wire.Reuse
	case action == wire.Reject:
		v.Unsound = why.kind == flawed || !b.signsFor(ad.Signer, ad.Provider)
	}
	if concernsProvider(v, ad) && (ad.Entries.Defined() || ad.Remove) {
		c := b.context(b.provider(ad.Provider).Number, ad.ContextID)
		v.Stamp, v.Stored, v.MayPostpone = c.Stamp, c.life() != 0, r.mayPostpone(ad)
	}
}

// concernsProvider reports whether a reading still has something to do about an advertisement whose fields were given.
func concernsProvider(v *wire.Verdict, ad *wire.Ad) bool {
	return !v.Done && v.Action != wire.Pass && v.Action != wire.Ignore && ad.Provider != ""
}

// reading_ListVerdicts adds one verdict for each of ads.
func reading_ListVerdicts(r reading_Reading, p *wire.Page, ads wire.Ads, open bool) {
	b := r.subject()
	for i := range ads {
		v := r.verdict(&ads[i], open)
		if i == 0 && !v.Done {
			v.Queued = b.markFor(ads[0].CID, b.publisher).Kind == markQueued || b.ownChain().Marked >= b.rules().QueuedMarks
		}
		p.Add(v)
	}
}
