package reading

import (
	"bytes"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A walk is a reading that goes along the chain itself. It has what the live chain and a draft's have in common.
type walk struct{ base }

func (w *walk) edit(x *rows.Tx) *wire.Reading { return &x.EditChain(w.publisher).Reading }

func (w *walk) sequenceOf(cid.Cid) uint64 { return w.ownChain().Sequence + 1 }

// walkVerdict is the verdict of r, which embeds w. passed says that r has a reason of its own to count ad as behind it.
func (w *walk) walkVerdict(r Reading, ad *wire.Ad, open, passed bool) *wire.Verdict {
	ch := w.ownChain()
	v, row, counts := w.beginVerdict(ad)
	if settled := history.Settled(w.State, ad.CID, w.publisher); ad.CID == ch.Cursor || settled || passed {
		v.Done, v.Own = true, true
		v.MayFollowLeftOut = v.MayFollowLeftOut || !counts && settled && history.MarkFor(w.State, ad.CID, w.publisher).Position < ch.SwappedAt
		return v
	}
	endVerdict(r, v, ad, open)
	if v.Action != wire.Pass {
		return v
	}
	// A publisher that speaks for only some providers of a chain must not be
	// able to end other walks, by applying its own advertisement first.
	own := row.Publisher == w.publisher
	v.Done = !ch.Restarting() && (own || !w.Chain(row.Publisher).MayHaveHoles())
	v.Own = v.Done && own
	if v.Done || policy.SpeaksFor(w.State, w.publisher, row.Provider) {
		v.Gap, v.GapKnown = row.Gap, true
	}
	v.Later = v.Done && !own && row.ShownFrom(w.Provider(row.Provider)) > history.CursorShownAt(w.State, w.publisher)
	v.Undone = v.Own && ad.Provider != "" && undone(w.State, ad, &row)
	return v
}

func (w *walk) admit(x *rows.Tx, _ *wire.Op) *wire.Refusal {
	if ch, most := w.ownChain(), policy.Quota(x, w.publisher).Ads; ch.Ads-min(ch.Forgotten, ch.Ads) >= most {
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

func (w *walk) pass(x *rows.Tx, ad *wire.Ad) {
	row, _ := history.Applied(x.State, ad.CID)
	lists.Empty(x, w.publisher, row.Provider)
	history.NotePassed(x, w.publisher, ad, &row)
}

func (w *walk) giveUp(x *rows.Tx, ad cid.Cid, reason string) {
	history.NoteSkipped(x, w.publisher, ad, w.ownChain().Sequence, reason)
}

func (w *walk) reject(x *rows.Tx, ad *wire.Ad, why rejection) {
	if why.kind != forbidden {
		w.rejectForGood(x, ad, why, w.ownChain().Sequence)
		return
	}
	lists.Add(x, w.publisher, ad, why.reason)
	lists.CountRejection(x, w.ownChain(), ad, why.reason)
}

func (w *walk) place(x *rows.Tx, ad *wire.Ad, row *history.Row) index.Position {
	history.Append(x, ad, row)
	return x.At
}

func (w *walk) moveCursor(_ *rows.Tx, ad cid.Cid) {
	ch := w.ownChain()
	history.MoveCursor(ch, &ch.Reading, ad)
	history.Count(ch)
}

// skipOnChain is skip for a walk. It calls branch first if the skipped advertisement does not follow the cursor.
func (w *walk) skipOnChain(x *rows.Tx, dropEarlier bool, branch func(previous cid.Cid)) *wire.Refusal {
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
		history.NoteMissed(x, ch, ad)
		lists.ReadAgain(x, w.publisher) // The chain may have forked there.
	}
	w.giveUp(x, ad, skipReason(&ch.Reading))
	recovery.Skipped(ch, ad, !ch.Walking && ch.Doubt == wire.NoDoubt)
	history.MoveCursor(ch, &ch.Reading, ad)
	w.endWait(x, &ch.Reading)
	return nil
}

// undone reports whether lookups differ from what an advertisement says, which has this row.
func undone(s *rows.State, ad *wire.Ad, row *history.Row) bool {
	p := s.Provider(ad.Provider)
	c := s.Context(p.Number, ad.ContextID)
	addrs := wire.FitAddrs(address.Dialable(ad.Addrs), s.Rules().Addrs)
	switch {
	case len(addrs) > 0 && !slices.Equal(addrs, p.Addrs):
		return true
	case ad.Remove:
		return c.Life() != 0
	case ad.Entries.Defined() && !content.Ingested(s, ad) && !refetch.Owes(s, p.Number, c, ad.Entries):
		return row.Superseded == ""
	}
	return c.Life() != 0 && len(ad.Metadata) > 0 && !bytes.Equal(ad.Metadata, c.Metadata)
}
