package reading

import (
	"cmp"

	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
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
	if row, done := history.Applied(b.State, ad.CID); done && !history.Repeats(b.State, b.publisher, &row) {
		return wire.Pass, rejection{}
	}
	if flaw := b.Rules().Flaw(ad); flaw != "" {
		return wire.Reject, rejection{flawed, flaw}
	}
	if reason := policy.Forbids(b.State, b.publisher, ad, open); reason != "" {
		return wire.Reject, rejection{forbidden, reason}
	}
	if history.Overtaken(b.State, ad) || history.SkippedAndLeft(b.State, b.publisher, ad) {
		return wire.Reject, overtakenAd
	}
	return wire.Apply, rejection{}
}

// beginVerdict returns what any chain's history says of an advertisement. It also returns its row, and whether that still counts.
func (b *base) beginVerdict(ad *wire.Ad) (v *wire.Verdict, row history.Row, counts bool) {
	row, found := history.AnyRow(b.State, ad.CID)
	v = &wire.Verdict{Age: history.AgeOf(b.State, b.publisher, ad.CID, row, found)}
	v.LeftOut = found && history.LeftOut(b.State, ad.CID, &row)
	if v.LeftOut {
		v.Present = b.Chain(cmp.Or(b.Provider(row.Provider).Publisher, b.publisher)).Cursor
	}
	counts = found && !history.Void(b.State, &row) && !history.Repeats(b.State, b.publisher, &row)
	if counts {
		v.By, v.MayFollowLeftOut = row.Publisher, max(row.Sequence, 1) <= b.Chain(row.Publisher).PartlyRebuilt
		v.Continued = ad.CID != b.Chain(row.Publisher).Tip
	} else {
		v.ForgottenBy = history.MayHaveForgotten(b.State, b.publisher, ad)
	}
	return v, row, counts
}

// endVerdict adds a reading's decision, and what it needs to know of the advertisement's context.
func endVerdict(r Reading, v *wire.Verdict, ad *wire.Ad, open bool) {
	b := r.subject()
	action, why := r.decide(ad, open)
	switch v.Action = action; {
	case action == wire.Apply && ad.Entries.Defined() && content.Ingested(b.State, ad):
		v.Action = wire.Reuse
	case action == wire.Reject:
		v.Unsound = why.kind == flawed || !policy.SignsFor(b.State, ad.Signer, ad.Provider)
	}
	if concernsProvider(v, ad) && (ad.Entries.Defined() || ad.Remove) {
		c := b.Context(b.Provider(ad.Provider).Number, ad.ContextID)
		v.Stamp, v.Stored, v.MayPostpone = c.Stamp, c.Life() != 0, r.mayPostpone(ad)
	}
}

// concernsProvider reports whether a reading still has something to do about an advertisement whose fields were given.
func concernsProvider(v *wire.Verdict, ad *wire.Ad) bool {
	return !v.Done && v.Action != wire.Pass && v.Action != wire.Ignore && ad.Provider != ""
}

// ListVerdicts adds one verdict for each of ads.
func ListVerdicts(r Reading, p *wire.Page, ads wire.Ads, open bool) {
	b := r.subject()
	for i := range ads {
		v := r.verdict(&ads[i], open)
		if i == 0 && !v.Done {
			v.Queued = history.MarkFor(b.State, ads[0].CID, b.publisher).Kind == history.Queued || b.ownChain().Marked >= b.Rules().QueuedMarks
		}
		p.Add(v)
	}
}
