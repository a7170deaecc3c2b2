package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// A Publisher is all that the ledger knows of one. In the Scope of a list or a rebuild, its Reading is that one's.
type Publisher struct {
	ID peer.ID
	// Barred says why the publisher is not followed, or is empty.
	Barred string
	// Awaits means that it is barred only until an earlier publisher has been read, and may announce meanwhile.
	Awaits bool
	// NoRoom says why the announce of a publisher that is not yet known would be past a limit, or is empty.
	NoRoom string
	// Contact has Position 0 if the publisher is unknown or forgotten, or if the Scope's list or rebuild is over.
	Contact Contact
	Chain
	// CursorAge is for a walk that ends at the chain's Cursor.
	CursorAge Age
	// AfterSkip means that some chain of one of its providers has skipped a missing advertisement, and never seen those before it.
	AfterSkip bool
	// Unpublished is set until the step with which the chain reached its head is acknowledged.
	Unpublished bool
	// Debtors are the providers whose entries it may be able to give again.
	Debtors []Debtor
	// Postponers are those for which it may be able to give postponed entries.
	Postponers []Postponer
	// Held is why a restore keeps one of those out of answers, if that needs more than time.
	Held Problem
	// Provider is that of the advertisement at the Cursor, if that was applied.
	Provider peer.ID
	// Lists are those that are open. In the Scope of one, that is the only one.
	Lists []OpenList
	// Rebuilds are those that read the chain.
	Rebuilds []RebuildTask
	// Goal is for the Scope of a rebuild. Its Cursor is also set in that of a list.
	Goal Goal
	// MustPass means that the rebuild may not replace the chain.
	MustPass bool
	// ChecksHeads means that it has come to its Goal, and waits for Advance.HeadsChecked. AllRead means that its other chains have come to theirs too.
	ChecksHeads, AllRead bool
	// MostAds is the Quota.Ads of its chain, and SmallLimit the most entries of a small context.
	MostAds, SmallLimit uint64
}

// Refilling reports whether a provider waits for entries that the publisher may have.
func (p *Publisher) Refilling() bool {
	return slices.ContainsFunc(p.Debtors, func(d Debtor) bool { return !d.Optional })
}

func (p *Publisher) code(c *coder) {
	text(c, &p.ID)
	text(c, &p.Barred)
	c.flag(&p.Awaits)
	text(c, &p.NoRoom)
	p.Contact.code(c)
	p.Chain.code(c)
	number(c, &p.CursorAge)
	c.flag(&p.AfterSkip)
	c.flag(&p.Unpublished)
	list(c, &p.Debtors, record)
	p.Held.code(c)
	text(c, &p.Provider)
	list(c, &p.Lists, record)
	list(c, &p.Rebuilds, record)
	p.Goal.code(c)
	c.flag(&p.MustPass)
	c.flag(&p.ChecksHeads)
	c.flag(&p.AllRead)
	number(c, &p.MostAds)
	number(c, &p.SmallLimit)
	if c.has(seventhEncoding) {
		list(c, &p.Postponers, record)
	}
}

func (s *state) publisher(id peer.ID, open bool, acknowledged index.Position) *Publisher {
	var p *Publisher
	if s.rebuild != nil || s.listOf != "" {
		p = s.publisherInScope(id, open)
	} else {
		p = s.livePublisher(id, open, acknowledged)
	}
	if !s.resumable(p.Partial) || p.Partial.Resume == nil {
		p.Partial = Partial{}
	}
	p.MostAds, p.SmallLimit = s.quotaUnder(id, s.globals()).Ads, s.smallLimit(new(s.globals()))
	return p
}

func (s *state) livePublisher(id peer.ID, open bool, acknowledged index.Position) *Publisher {
	p := &Publisher{ID: id, Barred: s.barred(id, open), Chain: *s.chain(id)}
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
	if !p.Refilling() {
		p.Unfilled = ""
	}
	p.Unpublished = max(p.Drained, p.ListClosedAt) > acknowledged ||
		slices.ContainsFunc(s.spokenFor(id), func(provider peer.ID) bool { return s.provider(provider).Refill.WholeAt > acknowledged })
	if p.Cursor.Defined() {
		p.CursorAge = s.verdict(id, &Ad{CID: p.Cursor}, open).Age
	}
	return p
}

// publisherInScope leaves out announces, which concern only the live chain.
func (s *state) publisherInScope(id peer.ID, open bool) *Publisher {
	p := &Publisher{ID: id, Chain: *s.chain(id)}
	if s.rebuild != nil {
		d, part := draft{s}, s.rebuild.part(id)
		p.Barred, p.Goal, p.MustPass = d.barred(part, open), d.goal(part), s.rebuild.Converted
		p.ChecksHeads, p.AllRead = d.caughtUp(part) && d.mayBeShort(part), d.allRead()
	} else if l := s.openList(id, s.listOf); l != nil {
		p.Barred, p.Goal.Cursor, p.Lists, p.Reading = s.barred(id, open), p.Cursor, []OpenList{*l}, l.Reading
		p.Gap = s.listGap(id, s.listOf)
	} else {
		return p
	}
	p.Contact.Position = 1
	return p
}
