package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func (s *state) publisher(id peer.ID, open bool, acknowledged index.Position) *wire.Publisher {
	var p *wire.Publisher
	if s.rebuild != nil || s.listOf != "" {
		p = s.publisherInScope(id, open)
	} else {
		p = s.livePublisher(id, open, acknowledged)
	}
	if !s.resumable(p.Partial) || p.Partial.Resume == nil {
		p.Partial = wire.Partial{}
	}
	p.MostAds, p.SmallLimit = s.quotaUnder(id, s.globals()).Ads, s.smallLimit(new(s.globals()))
	return p
}

func (s *state) livePublisher(id peer.ID, open bool, acknowledged index.Position) *wire.Publisher {
	p := &wire.Publisher{ID: id, Barred: s.barred(id, open), Chain: *s.chain(id)}
	if p.Barred == "" {
		p.Barred = s.awaited(id)
		p.Awaits = p.Barred != ""
	}
	var known bool
	if p.Contact, known = s.contact(id); !known {
		p.NoRoom = s.noRoom(id, s.globals().Contacts)
	}
	p.Debtors, p.Lists, p.Rebuilds = s.debtors(id), s.openLists(id), s.rebuildTasks(id)
	p.Postponers = s.postponers(id, open)
	p.AfterSkip = slices.ContainsFunc(s.sharingWith(id), func(other peer.ID) bool { return s.chain(other).Blind > 0 })
	for _, d := range p.Debtors {
		if p.Held.State == "" && s.provider(d.Provider).Refill.held() {
			p.Held = s.heldProblem(d.Provider)
		}
	}
	if row, ok := s.applied(p.Cursor); ok {
		p.Provider = row.Provider
	}
	if !p.Refetching() {
		p.RefetchWaiting = ""
	}
	p.Unacknowledged = max(p.Drained, p.ListClosedAt) > acknowledged ||
		slices.ContainsFunc(s.spokenFor(id), func(provider peer.ID) bool { return s.provider(provider).Refill.WholeAt > acknowledged })
	if p.Cursor.Defined() {
		p.CursorAge = s.verdict(id, &wire.Ad{CID: p.Cursor}, open).Age
	}
	return p
}

// publisherInScope leaves out announces, which concern only the live chain.
func (s *state) publisherInScope(id peer.ID, open bool) *wire.Publisher {
	p := &wire.Publisher{ID: id, Chain: *s.chain(id)}
	if s.rebuild != nil {
		d, part := draft{s}, s.rebuild.part(id)
		p.Barred, p.Goal, p.MustPass = d.barred(part, open), d.goal(part), s.rebuild.Converted
		p.ChecksHeads, p.AllRead = d.caughtUp(part) && d.mayBeShort(part), d.allRead()
	} else if l := s.openList(id, s.listOf); l != nil {
		p.Barred, p.Goal.Cursor, p.Lists, p.Reading = s.barred(id, open), p.Cursor, []wire.OpenList{*l}, l.Reading
		p.Gap = s.listGap(id, s.listOf)
	} else {
		return p
	}
	p.Contact.Position = 1
	return p
}
