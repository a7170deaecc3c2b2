package wire

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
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
	// Unacknowledged is set until the step with which the chain reached its head is acknowledged.
	Unacknowledged bool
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
	// Reopens means that the chain's next step opens more, since the index has been opened. Only rules 8 set it.
	Reopens bool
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

// Refetching reports whether a provider waits for entries that the publisher may have.
func (p *Publisher) Refetching() bool {
	return slices.ContainsFunc(p.Debtors, func(d Debtor) bool { return !d.Optional })
}

func (p *Publisher) Code(c *coding.Coder) {
	coding.Text(c, &p.ID)
	coding.Text(c, &p.Barred)
	c.Flag(&p.Awaits)
	coding.Text(c, &p.NoRoom)
	p.Contact.Code(c)
	p.Chain.Code(c)
	coding.Number(c, &p.CursorAge)
	c.Flag(&p.AfterSkip)
	c.Flag(&p.Unacknowledged)
	coding.List(c, &p.Debtors, coding.Record)
	p.Held.Code(c)
	coding.Text(c, &p.Provider)
	coding.List(c, &p.Lists, coding.Record)
	coding.List(c, &p.Rebuilds, coding.Record)
	p.Goal.Code(c)
	c.Flag(&p.MustPass)
	c.Flag(&p.ChecksHeads)
	c.Flags(&p.AllRead, &p.Reopens)
	coding.Number(c, &p.MostAds)
	coding.Number(c, &p.SmallLimit)
	if c.Has(coding.Seventh) {
		coding.List(c, &p.Postponers, coding.Record)
	}
}

// Problem returns the chain's, or else why its providers are not back, or why one of its lists waits.
func (p *Publisher) Problem() Problem {
	switch i := slices.IndexFunc(p.Lists, func(l OpenList) bool { return l.Waiting != "" }); {
	case p.Waiting != "":
		return p.Chain.Problem()
	case p.RefetchWaiting != "":
		return Problem{State: Waiting, Reason: p.RefetchWaiting}
	case i >= 0:
		return Problem{Waiting, p.Lists[i].Waiting, p.Lists[i].WaitingSince}
	}
	return cmp.Or(p.Held, p.Chain.Problem())
}

// Stuck returns the reading that waits at ad or, if that is undefined, at any advertisement: the chain, or else a list, or else a rebuild.
// It returns the zero Reading if none does.
func (p *Publisher) Stuck(ad cid.Cid) (Scope, Reading) {
	return p.FirstReading(func(r Reading) bool { return r.Blocked.Defined() && (!ad.Defined() || r.Blocked == ad) })
}

// FirstReading is Stuck for any condition.
func (p *Publisher) FirstReading(waits func(Reading) bool) (Scope, Reading) {
	if waits(p.Reading) {
		return Scope{}, p.Reading
	}
	for _, l := range p.Lists {
		if waits(l.Reading) {
			return Scope{List: l.Provider}, l.Reading
		}
	}
	for _, r := range p.Rebuilds {
		if r.Due && waits(r.Reading) {
			return Scope{Rebuild: r.ID}, r.Reading
		}
	}
	return Scope{}, Reading{}
}

// State returns that of the publisher's chain.
func (p *Publisher) State() State {
	switch {
	case p.Problem().State == Waiting:
		return Waiting
	case p.Outstanding() > 0 || p.Refetching() || len(p.Lists) > 0:
		return InProgress
	case p.Served < p.Contact.Position:
		return Queued
	case p.Unacknowledged:
		return InProgress
	}
	return cmp.Or(p.Problem().State, Idle)
}

// A RebuildTask is what a rebuild wants of one publisher's worker.
type RebuildTask struct {
	ID RebuildID
	// Due means that the chain is to be read now. Ready means that the next step of the live chain makes the swap.
	Due, Ready bool
	// Others counts the rebuild's other chains, if the draft has all of this one, and is not stuck.
	Others uint64
	// Closing means that the swap waits for those, and that none is being read for the first time.
	Closing bool
	Goal    Goal
	// Reading is the draft's.
	Reading
}

func (t *RebuildTask) Code(c *coding.Coder) {
	coding.Number(c, &t.ID)
	c.Flag(&t.Due)
	c.Flag(&t.Ready)
	coding.Number(c, &t.Others)
	c.Flag(&t.Closing)
	t.Goal.Code(c)
	t.Reading.Code(c)
}

// A Debtor is a provider whose entries a publisher's worker should try to fetch again.
type Debtor struct {
	Provider peer.ID
	// Preparing means that its debts are not yet known. Deleted means that they wait for the ledger to hear that the publisher is back.
	Preparing, Deleted bool
	// Optional means that nothing waits for them.
	Optional bool
	// Excusable means that the ledger wants to hear it if the publisher lacks all that is owed.
	Excusable bool
}

func (d *Debtor) Code(c *coding.Coder) {
	coding.Text(c, &d.Provider)
	c.Flag(&d.Preparing)
	c.Flag(&d.Deleted)
	c.Flag(&d.Optional)
	c.Flag(&d.Excusable)
	if c.Is(coding.Sixth) {
		c.Flag(new(bool))
	}
}

// A Postponer is a provider with postponed entries that a publisher's worker should ask for.
type Postponer struct {
	Provider peer.ID
	// Newest is when the last were postponed, by the clock of some worker.
	Newest time.Time
	// Awaited means that a restored index opens only once Advance.Lacks says that the publisher has been asked for them all.
	Awaited bool
}

func (d *Postponer) Code(c *coding.Coder) {
	coding.Text(c, &d.Provider)
	c.Time(&d.Newest)
	c.Flag(&d.Awaited)
}

// A Debt is entries that are to be fetched again.
type Debt struct {
	ContextID []byte
	Entries   cid.Cid
	// From is the Resume of the last piece that is back.
	From []byte
	// Left is how many hashes are owed from there on, or 0 for all.
	Left uint64
	// Bookmark asks for the debts after this one.
	Bookmark string
}

func (d *Debt) Code(c *coding.Coder) {
	c.Bytes(&d.ContextID)
	c.CID(&d.Entries)
	c.Bytes(&d.From)
	coding.Number(c, &d.Left)
	coding.Text(c, &d.Bookmark)
}

// PostponedBookmark starts the bookmark of postponed entries.
const PostponedBookmark = 'P'

// PostponedSince returns the bookmark of the debts that were postponed at t or later.
func PostponedSince(t time.Time) string {
	return string(binary.BigEndian.AppendUint64([]byte{PostponedBookmark}, uint64(max(t.Unix(), 0))))
}

// IsPostponed reports whether a debt's bookmark is that of postponed entries.
func IsPostponed(bookmark string) bool { return strings.HasPrefix(bookmark, string(PostponedBookmark)) }
