package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Anyone can replay a signed head, and an old one leads to content without its later removal. While
// the ledger has a row for each applied advertisement, such a head is simply known. Rows are dropped
// once their content is gone. So the ledger also keeps the first row of each stretch of a chain. A walk from an old
// head must come to one, and is given up there. A rebuild voids the rows that it does not write again, but they still serve for this.

// An applied records that an advertisement has had its effect, through whichever publisher.
type applied struct {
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
	// Generation is the life of the context that it was for, or 0.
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

	// old is set if the row was an earlier release's, and rank to when release f9691e9 first applied the advertisement. Neither is stored.
	old  bool
	rank index.Position
}

func (a *applied) Code(c *coding.Coder) {
	coding.Text(c, &a.Publisher)
	coding.Text(c, &a.Provider)
	coding.Number(c, &a.Number)
	coding.Number(c, &a.Position)
	c.Time(&a.Time)
	coding.Text(c, &a.Superseded)
	if c.Has(coding.Second) {
		coding.Number(c, &a.Sequence)
		c.Flag(&a.First)
		c.Bytes(&a.ContextID)
		coding.Number(c, &a.Generation)
	}
	if a.old = !c.Has(coding.Fifth); !a.old {
		coding.Number(c, &a.Gap)
		c.Flag(&a.Rebuilt)
		coding.Number(c, &a.ShownAt)
		coding.Number(c, &a.Place)
	} else if c.Has(coding.Fourth) {
		c.SkipNumbers(1)
		coding.Number(c, &a.rank)
	}
	if c.Has(coding.Fourth) {
		coding.Number(c, &a.Opening)
		c.Flag(&a.Retired)
	}
	if c.Has(coding.Seventh) {
		c.Flag(&a.Postponed)
		coding.Number(c, &a.PaidAt)
	}
}

// shownAt returns the position from which lookups show the advertisement, which is of provider p.
func (a *applied) shownAt(p *provider) index.Position {
	if a.Rebuilt {
		return cmp.Or(a.ShownAt, p.SwappedAt)
	}
	return a.Position
}

// place returns the Sequence up to which its chain had listed advertisements before this one.
func (a *applied) place() uint64 {
	if a.Rebuilt {
		return a.Place
	}
	return a.Sequence
}

// forgetBeforeSwap is for a provider that has lost a row from before its last rebuild. Any rebuilt row may be the one that it followed.
func (x *tx) forgetBeforeSwap(id peer.ID) {
	for _, publisher := range x.everSpeakers(id) {
		if ch := x.chain(publisher); ch.Horizon < ch.Unordered {
			x.editChain(publisher).Horizon = ch.Unordered
		}
	}
}

// row returns an advertisement's row, even if a rebuild has voided it.
func (s *state) row(ad cid.Cid) (_ applied, found bool) {
	data, found := s.t.Get(key(appliedSpace, ad.KeyString()))
	if !found {
		return applied{}, false
	}
	var a applied // which escapes, so it is made only now
	mustDecode(data, &a)
	return a, true
}

func (s *state) void(a *applied) bool { return s.provider(a.Provider).Number != a.Number }

// leftOut reports whether a row is from before its provider's last rebuild, which did not come to its advertisement, not even to skip or reject it.
func (s *state) leftOut(ad cid.Cid, row *applied) bool {
	return s.swappedOut(row) && !slices.ContainsFunc(s.speakers(row.Provider), func(publisher peer.ID) bool {
		m, _ := s.markOf(ad, publisher)
		return s.settled(ad, publisher) && m.Position > row.Position && !m.Foreign
	})
}

// swappedOut reports whether a row is void, and not just because an earlier release has erased its provider.
func (s *state) swappedOut(row *applied) bool {
	return s.void(row) && s.provider(row.Provider).SwappedAt != 0
}

// age returns that of ad for a walk of publisher's chain.
func (s *state) age(publisher peer.ID, ad cid.Cid, row applied, found bool) wire.Age {
	own := s.chain(publisher)
	switch {
	case own.Restarting() && ad == own.Restart.Head:
		return wire.Latest
	case ad == own.Cursor && (ad == own.Tip || found && s.void(&row) && !s.swappedOut(&row)):
		return wire.Recent
	case ad == own.Cursor && found:
	case found && s.void(&row) && s.chain(row.Publisher).Erased && ad != s.chain(row.Publisher).Tip:
		return wire.Old
	case found && !s.void(&row):
	case ad == own.Cursor && !s.settled(ad, publisher) && !s.passedLatelyByOther(ad, publisher):
		return wire.Old // the chain passed it for another publisher, and has been left far behind
	case s.passedLongAgo(ad, publisher):
		return wire.Old
	default:
		return wire.Unseen
	}
	switch ch := s.chain(row.Publisher); {
	case ad == ch.Restart.Head, ad == ch.Tip && !ch.Restarting():
		return wire.Recent
	case ch.Restarting(), ch.Horizon > 0 && row.Sequence <= ch.Horizon && !s.opens(&row), row.Sequence < ch.Blind && ch.Retracts:
		return wire.Old
	}
	return wire.Recent
}

// passedLongAgo reports whether publisher's chain went past ad without applying it, and a fork may no longer start there.
func (s *state) passedLongAgo(ad cid.Cid, publisher peer.ID) bool {
	if s.settled(ad, publisher) && s.markFor(ad, publisher).Overtaken && ad != s.chain(publisher).Cursor && !s.neverApplied(ad, publisher) {
		return true
	}
	return s.settled(ad, publisher) && slices.ContainsFunc(s.sharingWith(publisher), func(other peer.ID) bool {
		m, _ := s.markOf(ad, other)
		ch := s.chain(other)
		forgotten := ch.Horizon > 0 && m.Sequence <= ch.Horizon || m.Sequence+1 < ch.Blind && ch.Retracts
		return s.settled(ad, other) && ad != ch.Cursor && forgotten && m.Sequence < ch.Sequence
	})
}

// passedLatelyByOther reports whether a mirror has skipped or rejected ad, and forgotten nothing since. A swap may put a cursor there.
func (s *state) passedLatelyByOther(ad cid.Cid, publisher peer.ID) bool {
	return slices.ContainsFunc(s.sharingWith(publisher), func(other peer.ID) bool { return s.settled(ad, other) && !s.passedLongAgo(ad, other) })
}

// neverApplied reports whether an overtaken advertisement cannot be a forgotten one, since the chain that went on from it had skipped or rejected it.
func (s *state) neverApplied(ad cid.Cid, publisher peer.ID) bool {
	return slices.ContainsFunc(s.sharingWith(publisher), func(other peer.ID) bool {
		m := s.markFor(ad, other)
		return s.settled(ad, other) && !m.Overtaken && !m.Foreign && m.Sequence < s.chain(other).Sequence
	})
}

// history_NewRow returns the row of an advertisement that has had its whole effect, in a reading that is now in this gap.
// Append or Insert then gives it its place in the chain, and Record writes it.
func (x *tx) history_NewRow(publisher peer.ID, p *provider, op *wire.Op, sequence uint64, gap wire.Gap) *applied {
	ad := &op.Ad
	row := &applied{
		Publisher: publisher, Provider: ad.Provider, Number: p.Number, Position: x.at, Time: x.now, Superseded: op.Reason,
		Sequence: max(sequence, 1), Generation: x.context(p.Number, ad.ContextID).life(), Gap: gap.End,
		Postponed: op.Action == wire.Postpone && !op.Noticed,
	}
	if row.Generation != 0 || ad.Extends {
		row.ContextID = ad.ContextID
	}
	return row
}

// history_Append makes a row the last of its chain.
func (x *tx) history_Append(ad *wire.Ad, row *applied) {
	ch := x.chain(row.Publisher)
	row.First = !ad.Previous.Defined() || ad.Previous != ch.Tip
	ch.Sequence, ch.Tip = row.Sequence, ad.CID
	x.noteOpening(ch, ad, row)
}

// history_Insert is Append for an advertisement that the chain had gone past, and put on a list.
func (x *tx) history_Insert(ad *wire.Ad, row *applied) {
	previous, _ := x.applied(ad.Previous)
	row.First = previous.Publisher != row.Publisher && !x.settled(ad.Previous, row.Publisher)
	if ch := x.chain(row.Publisher); ad.CID == ch.Cursor {
		ch.Tip = ad.CID
	}
}

// history_Record writes a row. The chain first came to its advertisement at position at, with this Sequence.
func (x *tx) history_Record(p *provider, op *wire.Op, row *applied, sequence uint64, at index.Position) {
	ad := &op.Ad
	x.tellOtherChains(row.Publisher, ad)
	x.noteTurn(row.Publisher, p, ad)
	p.noteFurthest(lastAd{row.Publisher, ad.CID, sequence, at})
	p.Lacking.note(op)
	x.noteRows(1)
	x.set(key(appliedSpace, ad.CID.KeyString()), row)
	x.delete(markKey(ad.CID, row.Publisher))
}

// tellOtherChains updates the provider's other publishers, which may serve the same advertisements, once ad is applied.
func (x *tx) tellOtherChains(publisher peer.ID, ad *wire.Ad) {
	for _, speaker := range x.everSpeakers(ad.Provider) {
		if other := x.chain(speaker); speaker != publisher && ad.Previous.Defined() && (other.Tip == ad.Previous || other.Cursor == ad.Previous) {
			x.editChain(speaker).Tip = cid.Undef
		}
	}
}

// history_NoteForgotten tells a chain that the sweep has dropped one of its rows. removed is whether its context has that removal.
func (x *tx) history_NoteForgotten(row *applied, r removal, removed bool) {
	ch := x.editChain(row.Publisher)
	ch.Forgotten = min(ch.Forgotten+1, ch.Ads)
	if raiseHorizon(ch, row.Sequence); removed && r.Own {
		raiseHorizon(ch, max(r.Sequence, 1)-1)
	}
}

// raiseHorizon notes that a chain has forgotten what it had at a Sequence, unless that is 0.
func raiseHorizon(ch *wire.Chain, sequence uint64) {
	if sequence > 0 {
		ch.Horizon = max(ch.Horizon, sequence, ch.Unordered)
	}
}
