package ledger

import (
	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A walk is a reading that goes along the chain itself. It has what the live chain and a draft's have in common.
type walk struct{ base }

func (w *walk) edit(x *tx) *wire.Reading { return &x.editChain(w.publisher).Reading }

func (w *walk) sequenceOf(cid.Cid) uint64 { return w.ownChain().Sequence + 1 }

// walkVerdict is the verdict of r, which embeds w. passed says that r has a reason of its own to count ad as behind it.
func (w *walk) walkVerdict(r reading_Reading, ad *wire.Ad, open, passed bool) *wire.Verdict {
	ch := w.ownChain()
	v, row, counts := w.beginVerdict(ad)
	if settled := w.settled(ad.CID, w.publisher); ad.CID == ch.Cursor || settled || passed {
		v.Done, v.Own = true, true
		v.MayFollowLeftOut = v.MayFollowLeftOut || !counts && settled && w.markFor(ad.CID, w.publisher).Position < ch.SwappedAt
		return v
	}
	if endVerdict(r, v, ad, open); v.Action != wire.Pass {
		return v
	}
	// A publisher that speaks for only some providers of a chain must not be
	// able to end other walks, by applying its own advertisement first.
	own := row.Publisher == w.publisher
	v.Done = !ch.Restarting() && (own || !w.chain(row.Publisher).MayHaveHoles())
	if v.Own = v.Done && own; v.Done || w.speaksFor(w.publisher, row.Provider) {
		v.Gap, v.GapKnown = row.Gap, true
	}
	v.Later = v.Done && !own && row.shownAt(w.provider(row.Provider)) > w.cursorShownAt(w.publisher)
	v.Undone = v.Own && ad.Provider != "" && w.undone(ad, &row)
	return v
}

func (w *walk) admit(x *tx, _ *wire.Op) *wire.Refusal {
	if ch, most := w.ownChain(), x.quota(w.publisher).Ads; ch.Ads-min(ch.Forgotten, ch.Ads) >= most {
		return wire.Refuse(wire.OverLimit, "the publisher would pass its quota of %d advertisements", most)
	}
	return nil
}

// namesPrevious reports whether an advertisement's link can be trusted. An invalid or missing one may lack all its fields.
func namesPrevious(ad *wire.Ad) bool { return ad.Provider != "" || ad.Previous.Defined() }

// branches reports whether an op does not go on from the cursor. A chain that has started
// again has no cursor, and the cursor does not move between the pieces of an advertisement.
func (w *walk) branches(op *wire.Op) bool {
	cursor := w.ownChain().Cursor
	return !op.Continues && (!cursor.Defined() || namesPrevious(&op.Ad) && op.Ad.Previous != cursor)
}

func (w *walk) pass(x *tx, ad *wire.Ad) {
	row, _ := x.applied(ad.CID)
	x.emptyList(w.publisher, row.Provider)
	x.history_NotePassed(w.publisher, ad, &row)
}

func (w *walk) giveUp(x *tx, ad cid.Cid, reason string) {
	x.history_NoteSkipped(w.publisher, ad, w.ownChain().Sequence, reason)
}

func (w *walk) reject(x *tx, ad *wire.Ad, why rejection) {
	if why.kind != forbidden {
		w.rejectForGood(x, ad, why, w.ownChain().Sequence)
		return
	}
	x.enlist(w.publisher, ad, why.reason)
	x.lists_CountRejection(w.ownChain(), ad, why.reason)
}

func (w *walk) place(x *tx, ad *wire.Ad, row *applied) index.Position {
	x.history_Append(ad, row)
	return x.at
}

func (w *walk) moveCursor(_ *tx, ad cid.Cid) {
	ch := w.ownChain()
	history_MoveCursor(ch, &ch.Reading, ad)
	history_Count(ch)
}

// skipOnChain is skip for a walk. It calls branch first if the skipped advertisement does not follow the cursor.
func (w *walk) skipOnChain(x *tx, dropEarlier bool, branch func(previous cid.Cid)) *wire.Refusal {
	ch := w.ownChain()
	ad := ch.Blocked
	if ch.Walking && !dropEarlier {
		return wire.Refuse(wire.Forbidden, "advertisement %s cannot be read, and only it leads to those before it; "+
			"skipping it would lose all of those that are not applied yet, including removals: add --drop-earlier to do so", ad)
	}
	if ch.Jump.Ad == ad && ch.Jump.Previous != ch.Cursor {
		branch(ch.Jump.Previous)
	}
	if ch.Walking {
		x.history_NoteMissed(ch, ad)
		x.readListsAgain(w.publisher) // The chain may have forked there.
	}
	w.giveUp(x, ad, skipReason(&ch.Reading))
	recovery_Skipped(ch, ad, !ch.Walking && ch.Doubt == wire.NoDoubt)
	history_MoveCursor(ch, &ch.Reading, ad)
	w.endWait(x, &ch.Reading)
	return nil
}
