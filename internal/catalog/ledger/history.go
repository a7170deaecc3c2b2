package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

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

func (a *applied) code(c *coder) {
	text(c, &a.Publisher)
	text(c, &a.Provider)
	number(c, &a.Number)
	number(c, &a.Position)
	c.time(&a.Time)
	text(c, &a.Superseded)
	if c.has(secondEncoding) {
		number(c, &a.Sequence)
		c.flag(&a.First)
		c.bytes(&a.ContextID)
		number(c, &a.Generation)
	}
	if a.old = !c.has(fifthEncoding); !a.old {
		number(c, &a.Gap)
		c.flag(&a.Rebuilt)
		number(c, &a.ShownAt)
		number(c, &a.Place)
	} else if c.has(fourthEncoding) {
		c.skipNumbers(1)
		number(c, &a.rank)
	}
	if c.has(fourthEncoding) {
		number(c, &a.Opening)
		c.flag(&a.Retired)
	}
	if c.has(seventhEncoding) {
		c.flag(&a.Postponed)
		number(c, &a.PaidAt)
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

// history is what a chain knows of its own past.
type history struct {
	// Sequence counts the advertisements that the chain has applied or listed. Tip is the last applied, unless another chain has gone on from it.
	Sequence uint64
	Tip      cid.Cid
	// Horizon is the highest Sequence that a fork may not start from: that of a row which was dropped, or the last before that row's removal.
	Horizon uint64
	// Unordered is the Sequence up to which rows may be out of chain order, because a rebuild has numbered some of them afresh.
	Unordered uint64
	// Branched is the Sequence when the chain last went on from somewhere other than where it was.
	Branched uint64
	// Walked is set once the chain has gone past an advertisement, also one that another had applied.
	Walked bool
	// Retracts is set once the chain has taken something back, so that an older head would show more than the newest.
	Retracts bool
	// Erased means that an earlier release has voided rows of it after that, and that no operator has accepted an old head since.
	Erased bool
	// Blind is 1 more than the Sequence at which the chain last skipped a missing advertisement, or 0. A head
	// that leads to an earlier row may be one that was never seen. BlindStart says the same of a head that leads to none.
	Blind      uint64
	BlindStart bool
	// MissedAt is the position of that skip, or 0 if its providers' afterSkip has it from an upgrade.
	MissedAt index.Position
	// Missed is the advertisement that it skipped then. It is undefined if that was before the sixth rules.
	Missed cid.Cid
	// Opened is the newest generation that a row of its opening names.
	Opened index.Generation
}

func (h *history) code(c *coder) {
	number(c, &h.Sequence)
	c.cid(&h.Tip)
	number(c, &h.Horizon)
	number(c, &h.Unordered)
	number(c, &h.Branched)
	c.flag(&h.Walked)
	c.flag(&h.Retracts)
	c.flag(&h.Erased)
	number(c, &h.Blind)
	c.flag(&h.BlindStart)
	number(c, &h.MissedAt)
	number(c, &h.Opened)
	if c.has(sixthEncoding) {
		c.cid(&h.Missed)
	}
}

// Unread tells of the advertisements that the chain has lost by skipping a missing one, or returns "".
func (h *history) Unread() string {
	if h.Blind == 0 {
		return ""
	}
	skipped := "an advertisement"
	if h.Missed.Defined() {
		skipped = "advertisement " + h.Missed.String()
	}
	return skipped + " was skipped unread, so additions and removals before it may be left out; once it is served, `hushdex provider reset --forget` reads them"
}

// raiseHorizon is for a chain that has forgotten what it had at a Sequence, unless that is 0.
func (h *history) raiseHorizon(sequence uint64) {
	if sequence > 0 {
		h.Horizon = max(h.Horizon, sequence, h.Unordered)
	}
}

// forgetBeforeSwap is for a provider that has lost a row from before its last rebuild. Any rebuilt row may be the one that it followed.
func (x *tx) forgetBeforeSwap(id peer.ID) {
	for _, publisher := range x.everSpeakers(id) {
		if ch := x.chain(publisher); ch.Horizon < ch.Unordered {
			x.editChain(publisher).Horizon = ch.Unordered
		}
	}
}

// An Age says what a walk may conclude from meeting an advertisement.
type Age uint8

const (
	// Unseen advertisements have no row. They are new, or forgotten.
	Unseen Age = iota
	// Recent advertisements are followed by none that is forgotten.
	Recent
	// Old advertisements may be followed by forgotten ones. A walk that meets one before any that is Recent may come from an old head.
	Old
	// Latest is the head with which the chain has started again. A walk that meets it misses nothing.
	Latest
)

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
func (s *state) age(publisher peer.ID, ad cid.Cid, row applied, found bool) Age {
	own := s.chain(publisher)
	switch {
	case own.restarting() && ad == own.Restart.Head:
		return Latest
	case ad == own.Cursor && (ad == own.Tip || found && s.void(&row) && !s.swappedOut(&row)):
		return Recent
	case ad == own.Cursor && found:
	case found && s.void(&row) && s.chain(row.Publisher).Erased && ad != s.chain(row.Publisher).Tip:
		return Old
	case found && !s.void(&row):
	case ad == own.Cursor && !s.settled(ad, publisher) && !s.passedLatelyByOther(ad, publisher):
		return Old // the chain passed it for another publisher, and has been left far behind
	case s.passedLongAgo(ad, publisher):
		return Old
	default:
		return Unseen
	}
	switch ch := s.chain(row.Publisher); {
	case ad == ch.Restart.Head, ad == ch.Tip && !ch.restarting():
		return Recent
	case ch.restarting(), ch.Horizon > 0 && row.Sequence <= ch.Horizon && !s.opens(&row), row.Sequence < ch.Blind && ch.Retracts:
		return Old
	}
	return Recent
}

// passedLongAgo reports whether publisher's chain went past ad without applying it, and a fork may no longer start there.
func (s *state) passedLongAgo(ad cid.Cid, publisher peer.ID) bool {
	if s.settled(ad, publisher) && s.markFor(ad, publisher).Reason == Overtaken && ad != s.chain(publisher).Cursor && !s.neverApplied(ad, publisher) {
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
		return s.settled(ad, other) && m.Reason != Overtaken && !m.Foreign && m.Sequence < s.chain(other).Sequence
	})
}

// recordApplied writes the row of an advertisement that has had its whole effect.
func (x *tx) recordApplied(publisher peer.ID, p *provider, op *Op, sequence uint64) {
	ad, ch := &op.Ad, x.chain(publisher)
	row := applied{
		Publisher: publisher, Provider: ad.Provider, Number: p.Number, Position: x.at, Time: x.now, Superseded: op.Reason,
		Sequence: max(sequence, 1), Generation: x.context(p.Number, ad.ContextID).life(), Gap: x.reading(publisher).Gap.End,
		Postponed: op.Action == Postpone && !op.Noticed,
	}
	if row.Generation != 0 || ad.Extends {
		row.ContextID = ad.ContextID
	}
	last := lastAd{publisher, ad.CID, sequence, x.at}
	if x.listOf == "" {
		row.First = !ad.Previous.Defined() || ad.Previous != ch.Tip
		ch.Sequence, ch.Tip = sequence, ad.CID
		x.noteOpening(ch, ad, &row)
	} else {
		previous, _ := x.applied(ad.Previous)
		m, _ := x.markOf(ad.CID, publisher)
		last.At = m.Position
		row.First = previous.Publisher != publisher && !x.settled(ad.Previous, publisher)
		if x.delist(publisher, ad.CID); ad.CID == ch.Cursor {
			ch.Tip = ad.CID
		}
	}
	if x.rebuild != nil {
		draft{x.state}.compareRow(ad.CID, &row)
	}
	x.tellOtherChains(publisher, ad)
	x.noteTurn(publisher, p, ad)
	p.noteFurthest(last)
	p.Lacking.note(op)
	x.noteRows(1)
	x.set(key(appliedSpace, ad.CID.KeyString()), &row)
	x.delete(markKey(ad.CID, publisher))
}

// tellOtherChains updates the provider's other publishers, which may serve the same advertisements, once ad is applied.
func (x *tx) tellOtherChains(publisher peer.ID, ad *Ad) {
	for _, speaker := range x.everSpeakers(ad.Provider) {
		if other := x.chain(speaker); speaker != publisher && ad.Previous.Defined() && (other.Tip == ad.Previous || other.Cursor == ad.Previous) {
			x.editChain(speaker).Tip = cid.Undef
		}
	}
}
