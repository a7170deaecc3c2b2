package ledger

import (
	"cmp"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// A Verdict is what one reading of a publisher's chain should do with an advertisement.
type Verdict struct {
	// Done means that it has nothing to do for it or for any before it.
	Done bool
	// Own means that it is Done because this same chain went past it.
	Own bool
	// Later means that another chain has applied it since this one came to its cursor.
	Later bool
	// Undone means that this chain applied it, and that a later advertisement has changed what it did.
	Undone bool
	// By is the chain that applied it. Without one, ForgottenBy are the chains that may have: if it lies before one that they applied, they did.
	By          peer.ID
	ForgottenBy []peer.ID
	// Action counts only if the advertisement is not Done.
	Action Action
	Age    Age
	// Stamp is that of the advertisement's context.
	Stamp Token
	// Stored is whether that context has entries.
	Stored bool
	// Continued means that it is applied, and that some chain has gone on from it.
	Continued bool
	// Live tells a rebuild that a live chain has applied it, and Skipped that one has given it up instead.
	Live, Skipped bool
	// MayPostpone means that the chain may go on without its entries, if they are missing.
	MayPostpone bool
	// InDraft tells a rebuild that it has read that far, on any chain. It is set only if nothing but the CID was given.
	InDraft bool
	// Gap is the End of the gap that chain By was in after it, or 0. It is not known for a provider that this chain does not speak for.
	Gap      uint64
	GapKnown bool
	// Queued means that an earlier walk of this chain has found it, or has found too many to tell.
	// It is set only for the first advertisement of a query, which is where a walk has its head.
	Queued bool
	// LeftOut means that it was applied once, and that a rebuild has left it out. It would undo whatever its provider has advertised
	// in its place. So only a walk that ends at Present may go through it: the cursor of the chain that last spoke for that provider.
	LeftOut bool
	Present cid.Cid
	// MayFollowLeftOut means that it is applied or passed, and that one before it may be LeftOut all the same.
	MayFollowLeftOut bool
	// Unsound means that it is to be rejected for a flaw or for its signer, so that no other chain would apply it either.
	Unsound bool
}

func (v *Verdict) code(c *coder) {
	c.flag(&v.Done)
	c.flag(&v.Own)
	c.flag(&v.Later)
	c.flag(&v.Undone)
	text(c, &v.By)
	list(c, &v.ForgottenBy, text)
	number(c, &v.Action)
	number(c, &v.Age)
	v.Stamp.code(c)
	c.flag(&v.Stored)
	c.flag(&v.Continued)
	c.flag(&v.Live)
	c.flag(&v.Skipped)
	c.flag(&v.InDraft)
	number(c, &v.Gap)
	c.flag(&v.GapKnown)
	c.flag(&v.Queued)
	c.flag(&v.LeftOut)
	c.cid(&v.Present)
	c.flag(&v.MayFollowLeftOut)
	c.flag(&v.Unsound)
	if c.has(seventhEncoding) {
		c.flag(&v.MayPostpone)
	}
}

func (s *state) verdict(publisher peer.ID, ad *Ad, open bool) *Verdict {
	ch, v := s.chain(publisher), &Verdict{}
	row, found := s.row(ad.CID)
	v.Age = s.age(publisher, ad.CID, row, found)
	v.InDraft = s.rebuild != nil && ad.Provider == "" && draft{s}.contains(publisher, ad.CID)
	if v.LeftOut = found && s.leftOut(ad.CID, &row); v.LeftOut {
		v.Present = s.chain(cmp.Or(s.provider(row.Provider).Publisher, publisher)).Cursor
	}
	if found = found && !s.void(&row) && !s.repeats(publisher, &row); found {
		v.By, v.MayFollowLeftOut = row.Publisher, max(row.Sequence, 1) <= s.chain(row.Publisher).PartlyRebuilt
		v.Continued = ad.CID != s.chain(row.Publisher).Tip
	} else {
		v.ForgottenBy = s.mayHaveForgotten(publisher, ad)
	}
	if s.listOf != "" {
		_, listed := s.onList(ad.CID, publisher)
		v.Done = !listed
	} else if ad.CID == ch.Cursor || s.settled(ad.CID, publisher) || s.ignored(ad.CID, publisher) {
		v.Done, v.Own = true, true
		v.MayFollowLeftOut = v.MayFollowLeftOut || !found && s.settled(ad.CID, publisher) && s.markFor(ad.CID, publisher).Position < ch.SwappedAt
	}
	if v.Done {
		return v
	}
	switch v.Action, _ = s.decide(publisher, ad, open); {
	case v.Action == Pass && s.listOf == "":
		// A publisher that speaks for only some providers of a chain must not be
		// able to end other walks, by applying its own advertisement first.
		own := row.Publisher == publisher
		v.Done = !ch.restarting() && (own || !s.chain(row.Publisher).mayHaveHoles())
		if v.Own = v.Done && own; v.Done || s.speaksFor(publisher, row.Provider) {
			v.Gap, v.GapKnown = row.Gap, true
		}
		v.Later = v.Done && !own && row.shownAt(s.provider(row.Provider)) > s.cursorShownAt(publisher)
		v.Undone = v.Own && ad.Provider != "" && s.undone(ad, &row)
	case v.Action == Apply && ad.Entries.Defined() && s.ingested(ad):
		v.Action = Reuse
	case v.Action == Reject:
		v.Unsound = s.flaw(ad) != "" || !s.signsFor(ad.Signer, ad.Provider)
	}
	if v.Action == Pass || v.Action == Ignore || ad.Provider == "" {
		return v
	}
	if ad.Entries.Defined() || ad.Remove {
		c := s.context(s.provider(ad.Provider).Number, ad.ContextID)
		v.Stamp, v.Stored, v.MayPostpone = c.Stamp, c.life() != 0, s.mayPostpone(publisher, ad)
	}
	if s.rebuild != nil {
		live, found := s.live.row(ad.CID)
		v.Live, v.Skipped = found && live.Superseded == "", s.skippedLive(ad)
	}
	return v
}

// cursorShownAt returns when the advertisement at a chain's cursor was decided, or 0 if that is forgotten.
func (s *state) cursorShownAt(publisher peer.ID) index.Position {
	cursor := s.chain(publisher).Cursor
	if row, found := s.applied(cursor); found {
		return row.shownAt(s.provider(row.Provider))
	}
	return s.markFor(cursor, publisher).Position
}

// listVerdicts answers a query for them.
func (p *page) listVerdicts(s *state, q *query) {
	for i := range q.Ads {
		v := s.verdict(q.Peer, &q.Ads[i], q.Open)
		if i == 0 && !v.Done {
			v.Queued = s.markFor(q.Ads[0].CID, q.Peer).Kind == markQueued || s.chain(q.Peer).Marked >= s.rules().QueuedMarks
		}
		p.add(v)
	}
}
