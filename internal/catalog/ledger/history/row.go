// Package history remembers what each chain has been through: where its cursor is, a Row for each advertisement that it has applied,
// and a Mark for each other that it knows. From those it tells whether an advertisement is new, or would undo a later one.
package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Anyone can replay a signed head, and an old one leads to content without its later removal. While
// the ledger has a row for each applied advertisement, such a head is simply known. Rows are dropped
// once their content is gone. So the ledger also keeps the first row of each stretch of a chain. A walk from an old
// head must come to one, and is given up there. A rebuild voids the rows that it does not write again, but they still serve for this.

// A Row records that an advertisement has had its effect, through whichever publisher.
type Row struct {
	Publisher  peer.ID
	Provider   peer.ID
	Number     index.ProviderNumber
	Position   index.Position
	Time       time.Time
	Superseded string // why its entries were left out, or empty

	// Sequence is the chain's. It is 0 in a row that release 92966d8 wrote, which lacks the fields below and is never dropped.
	Sequence uint64
	// First is set unless the advertisement follows the one that the same chain applied last.
	First bool
	// Generation is the life of the context that it was for, or 0. The table keeps ContextID only if Generation does not
	// tell enough: if that is 0, or if the advertisement has lacked its entries.
	ContextID  []byte
	Generation index.Generation
	// Opening is its place in its chain's opening, from 1, or 0. Retired means that nothing else keeps it.
	Opening uint64
	Retired bool
	// Gap is the End of the gap that its chain was in after its step, for a chain that goes on from here.
	Gap uint64
	// Rebuilt means that a rebuild wrote the row. It then shows from ShownAt, when a live chain applied it, or if that is 0 from the swap.
	Rebuilt bool
	ShownAt index.Position
	// Place is then the Sequence that the live chain had there, for the sake of other providers' lists.
	Place uint64
	// Postponed means that its entries were, without a notice. Their payment clears Superseded, at PaidAt.
	Postponed bool
	PaidAt    index.Position

	// Old is set if the row was an earlier release's, up to f9691e9, and Rank to when that one first applied the advertisement.
	Old  bool
	Rank index.Position

	// source is 0 if Publisher is Provider, or else 1 more than its index in Peers. If spelled is set, the row has both in full.
	source  uint64
	spelled bool
}

// ShownFrom returns the position from which lookups show the advertisement, which is of provider p.
func (a *Row) ShownFrom(p *rows.Provider) index.Position {
	if a.Rebuilt {
		return cmp.Or(a.ShownAt, p.SwappedAt)
	}
	return a.Position
}

// ListPlace returns the Sequence up to which its chain had listed advertisements before this one.
func (a *Row) ListPlace() uint64 {
	if a.Rebuilt {
		return a.Place
	}
	return a.Sequence
}

// Applied returns the record of an advertisement that has had its effect. A rebuild of its provider undoes that.
func Applied(s *rows.State, ad cid.Cid) (a Row, ok bool) {
	a, ok = AnyRow(s, ad)
	return a, ok && !Void(s, &a)
}

// Void reports whether a row no longer counts, because its provider has been rebuilt or erased since.
func Void(s *rows.State, a *Row) bool { return s.Provider(a.Provider).Number != a.Number }

// SwappedOut reports whether a row is void, and not just because an earlier release has erased its provider.
func SwappedOut(s *rows.State, row *Row) bool {
	return Void(s, row) && s.Provider(row.Provider).SwappedAt != 0
}

// LeftOut reports whether a row is from before its provider's last rebuild, which did not come to its advertisement, not even to skip or reject it.
func LeftOut(s *rows.State, ad cid.Cid, row *Row) bool {
	return SwappedOut(s, row) && !slices.ContainsFunc(policy.Speakers(s, row.Provider), func(publisher peer.ID) bool {
		m, _ := MarkOf(s, ad, publisher)
		return Settled(s, ad, publisher) && m.Position > row.Position && !m.Foreign
	})
}

// Passed reports whether nothing is left to do for ad on publisher's chain.
func Passed(s *rows.State, ad cid.Cid, publisher peer.ID) bool {
	_, applied := Applied(s, ad)
	return !ad.Defined() || applied || ad == s.Chain(publisher).Cursor || Settled(s, ad, publisher)
}

// NewRow returns the row of an advertisement that has had its whole effect, in a reading that is now in this gap.
// Append or Insert then gives it its place in the chain, and Record writes it.
func NewRow(x *rows.Tx, publisher peer.ID, p *rows.Provider, op *wire.Op, sequence uint64, gap wire.Gap) *Row {
	ad := &op.Ad
	row := &Row{
		Publisher: publisher, Provider: ad.Provider, Number: p.Number, Position: x.At, Time: x.Now, Superseded: op.Reason,
		Sequence: max(sequence, 1), Generation: x.Context(p.Number, ad.ContextID).Life(), Gap: gap.End,
		Postponed: op.Action == wire.Postpone && !op.Noticed,
	}
	if row.Generation != 0 || ad.Extends || row.Superseded != "" && index.IsTemporary(ad.ContextID) && x.Under(version.Eighth) {
		row.ContextID = ad.ContextID
	}
	return row
}

// Append makes a row the last of its chain.
func Append(x *rows.Tx, ad *wire.Ad, row *Row) {
	ch := x.Chain(row.Publisher)
	row.First = !ad.Previous.Defined() || ad.Previous != ch.Tip
	ch.Sequence, ch.Tip = row.Sequence, ad.CID
	noteOpening(x, ch, ad, row)
}

// Insert is Append for an advertisement that the chain had gone past, and put on a list.
func Insert(x *rows.Tx, ad *wire.Ad, row *Row) {
	previous, _ := Applied(x.State, ad.Previous)
	row.First = previous.Publisher != row.Publisher && !Settled(x.State, ad.Previous, row.Publisher)
	if ch := x.Chain(row.Publisher); ad.CID == ch.Cursor {
		ch.Tip = ad.CID
	}
}

// Record writes a row. The chain first came to its advertisement at position at, with this Sequence.
func Record(x *rows.Tx, p *rows.Provider, op *wire.Op, row *Row, sequence uint64, at index.Position) {
	ad := &op.Ad
	tellOtherChains(x, row.Publisher, ad)
	noteTurn(x, row.Publisher, p, ad)
	noteFurthest(p, rows.LastAd{Publisher: row.Publisher, Ad: ad.CID, Sequence: sequence, At: at})
	noteLacking(&p.Lacking, op)
	x.NoteRows(1)
	Store(x, ad.CID, row)
	indexOthersMarks(x, row.Publisher, ad)
	x.Delete(MarkKey(ad.CID, row.Publisher))
}

// tellOtherChains updates the provider's other publishers, which may serve the same advertisements, once ad is applied.
func tellOtherChains(x *rows.Tx, publisher peer.ID, ad *wire.Ad) {
	for _, speaker := range policy.EverSpeakers(x.State, ad.Provider) {
		if other := x.Chain(speaker); speaker != publisher && ad.Previous.Defined() && (other.Tip == ad.Previous || other.Cursor == ad.Previous) {
			x.EditChain(speaker).Tip = cid.Undef
		}
	}
}

// NoteStillMissing records why the postponed entries of an advertisement, for this life of its context, have not come.
func NoteStillMissing(x *rows.Tx, ad cid.Cid, life index.Generation, reason string) {
	editUnpaid(x, ad, life, func(row *Row) { row.Superseded = reason })
}

// NotePaid records that they have come, and returns the advertisement's row.
func NotePaid(x *rows.Tx, ad cid.Cid, life index.Generation) (row Row, edited bool) {
	return editUnpaid(x, ad, life, func(row *Row) { row.Superseded, row.PaidAt, row.Time = "", x.At, x.Now })
}

// editUnpaid changes the row of such an advertisement, unless a restarted chain has applied it anew.
func editUnpaid(x *rows.Tx, ad cid.Cid, life index.Generation, edit func(*Row)) (row Row, edited bool) {
	row, _ = Applied(x.State, ad)
	edited = row.Superseded != "" && row.Generation == life
	if edited {
		edit(&row)
		Store(x, ad, &row)
	}
	return row, edited
}

// NoteDrafted completes the row of an advertisement that a part of a rebuild applies. If lookups show that already, its status is to stay as it is.
func NoteDrafted(draft *rows.State, p *rows.Part, ad cid.Cid, row *Row) {
	row.Rebuilt, row.Place = true, p.Place
	if p.Goal.Replaces {
		row.Place = row.Sequence
	}
	if live, found := Applied(draft.Live, ad); found && live.Superseded == "" {
		row.ShownAt, row.Time = max(live.ShownFrom(draft.Live.Provider(live.Provider)), live.PaidAt), live.Time
	}
}

// Merged drops the live chain's mark of an advertisement whose row has moved out of a draft.
func Merged(x *rows.Tx, key rows.AdKey, value []byte) {
	if ad, found := markedAd(x.State, key); found {
		x.Delete(MarkKey(ad, decodeRow(x.State, value).Publisher))
	}
}
