package ledger

import (
	"cmp"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func (s *state) verdict(publisher peer.ID, ad *wire.Ad, open bool) *wire.Verdict {
	ch, v := s.chain(publisher), &wire.Verdict{}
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
	case v.Action == wire.Pass && s.listOf == "":
		// A publisher that speaks for only some providers of a chain must not be
		// able to end other walks, by applying its own advertisement first.
		own := row.Publisher == publisher
		v.Done = !ch.Restarting() && (own || !s.chain(row.Publisher).MayHaveHoles())
		if v.Own = v.Done && own; v.Done || s.speaksFor(publisher, row.Provider) {
			v.Gap, v.GapKnown = row.Gap, true
		}
		v.Later = v.Done && !own && row.shownAt(s.provider(row.Provider)) > s.cursorShownAt(publisher)
		v.Undone = v.Own && ad.Provider != "" && s.undone(ad, &row)
	case v.Action == wire.Apply && ad.Entries.Defined() && s.ingested(ad):
		v.Action = wire.Reuse
	case v.Action == wire.Reject:
		v.Unsound = s.flaw(ad) != "" || !s.signsFor(ad.Signer, ad.Provider)
	}
	if v.Action == wire.Pass || v.Action == wire.Ignore || ad.Provider == "" {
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
func listVerdicts(p *wire.Page, s *state, q *wire.Query) {
	for i := range q.Ads {
		v := s.verdict(q.Peer, &q.Ads[i], q.Open)
		if i == 0 && !v.Done {
			v.Queued = s.markFor(q.Ads[0].CID, q.Peer).Kind == markQueued || s.chain(q.Peer).Marked >= s.rules().QueuedMarks
		}
		p.Add(v)
	}
}
