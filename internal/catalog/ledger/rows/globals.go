package rows

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

// Globals is the one record that belongs to no peer.
type Globals struct {
	LastGeneration index.Generation
	LastProvider   index.ProviderNumber
	Contacts       uint64
	Quota          operator.Quota
	OnMissing      operator.OnMissing
	Refresh        Refresh
	Sweep          Sweep
	// Inherited and InheritedProviders are the last generation and provider number that were begun under the first rules.
	Inherited          index.Generation
	InheritedProviders index.ProviderNumber
	Denials            Denials
	LastCommand        uint64
	// Merging is the rebuild whose draft has been swapped in and still has rows, or 0.
	LastRebuild, Merging wire.RebuildID
	// Contexts counts the live ones of all providers, but not those of drafts.
	Contexts   uint64
	SmallLimit operator.SmallLimit
	Sizing     Sizing
	Growth     growth
	// OldestTombstone is the first position in ExpirySpace, or 0.
	OldestTombstone index.Position
	// NoTombstones is set while a group is short of room for those of contexts.
	NoTombstones bool
	// AwaitsOpening is set from a reindex until the operator opens the index.
	AwaitsOpening bool
	// OrderLost is set once a restore has lost the order in which chains were read.
	OrderLost bool
}

func (g *Globals) Code(c *coding.Coder) {
	coding.Number(c, &g.LastGeneration)
	coding.Number(c, &g.LastProvider)
	coding.Number(c, &g.Contacts)
	g.Quota.Code(c)
	if c.Has(coding.Second) {
		coding.Number(c, &g.OnMissing)
		g.Refresh.Code(c)
		g.Sweep.Code(c)
		if c.Has(coding.Sixth) {
			c.Flag(&g.AwaitsOpening)
		}
		coding.Number(c, &g.Inherited)
		coding.Number(c, &g.InheritedProviders)
	}
	if c.Has(coding.Third) {
		g.Denials.Code(c)
		coding.Number(c, &g.LastCommand)
	}
	if c.Has(coding.Fifth) {
		coding.Number(c, &g.LastRebuild)
		coding.Number(c, &g.Merging)
		coding.Number(c, &g.Contexts)
		g.SmallLimit.Code(c)
		g.Sizing.Code(c)
		g.Growth.Code(c)
	}
	if c.Has(coding.Seventh) {
		coding.Number(c, &g.OldestTombstone)
		c.Flag(&g.NoTombstones)
		c.Flag(&g.OrderLost)
	}
}

// Denials is the part of globals that is about them.
type Denials struct {
	Count uint64
	// Provider is 0 until nodes have been sent any.
	Provider index.ProviderNumber
	// Unsent is set while the slots from Next on may have denials that nodes lack.
	Unsent bool
	Next   index.Slot
}

func (d *Denials) Code(c *coding.Coder) {
	coding.Number(c, &d.Count)
	coding.Number(c, &d.Provider)
	c.Flag(&d.Unsent)
	coding.Number(c, &d.Next)
}

// A Sizing is a pass that judges every context by the present limit. It changes no answer, so nothing waits for it.
type Sizing struct {
	Pending bool
	// Upgrade is set if no operator has asked for it. It then makes only contexts of the first tier small, which takes little disk.
	Upgrade bool
	// Provider and Context are where the pass goes on, and Judged counts the contexts before.
	Provider peer.ID
	Context  string
	Judged   uint64
}

func (s *Sizing) Code(c *coding.Coder) {
	c.Flag(&s.Pending)
	c.Flag(&s.Upgrade)
	coding.Text(c, &s.Provider)
	coding.Text(c, &s.Context)
	coding.Number(c, &s.Judged)
}

// A growth is what conversions have added to one copy of the index, as in control.SmallContexts.
type growth struct{ Added, AddedEach uint64 }

func (g *growth) Code(c *coding.Coder) {
	coding.Number(c, &g.Added)
	coding.Number(c, &g.AddedEach)
}

// TombstonesDue reports whether some tombstone is from no later than a settled position.
func (g *Globals) TombstonesDue(settled index.Position) bool {
	return g.OldestTombstone != 0 && g.OldestTombstone <= settled
}

// A Refresh is a pass over the records that nodes keep. It sends again those that lack a class or
// have an address that nobody can dial, and those whose extended providers have since been denied or allowed.
// It also prepares refetchs.
type Refresh struct {
	Pending bool
	// Classing makes the pass visit every context, and not only those with extended providers.
	Classing bool
	// Provider and Context are where the pass goes on.
	Provider peer.ID
	Context  string
	// Since is the position of the first step whose effect the pass completes.
	// ChangedAt is that of the last in which it changed a record, or 0 once that is long visible.
	Since, ChangedAt index.Position
	// Again means that the pass has left work for another.
	Again bool
	// Holding makes it hold the providers whose notes the sixth rules had ignored. The rise can send nodes nothing.
	Holding bool
}

func (r *Refresh) Code(c *coding.Coder) {
	c.Flag(&r.Pending)
	c.Flag(&r.Classing)
	coding.Text(c, &r.Provider)
	coding.Text(c, &r.Context)
	coding.Number(c, &r.Since)
	coding.Number(c, &r.ChangedAt)
	if c.Has(coding.Fifth) {
		c.Flag(&r.Again)
	}
	if c.Has(coding.Seventh) {
		c.Flag(&r.Holding)
	}
}

// RestartRefresh has upkeep go through all records from the start.
func (x *Tx) RestartRefresh() {
	r := &x.Global.Refresh
	if !r.Pending && r.ChangedAt == 0 { // Otherwise the last pass may not be visible yet.
		r.Since = x.At
	}
	r.Pending, r.Provider, r.Context = true, "", ""
}

// NoteRefreshed says that this step of a refresh changes what nodes have.
func (x *Tx) NoteRefreshed() { x.Global.Refresh.ChangedAt = x.At }

// An Allowance is how much one step of a refresh may still read and send.
type Allowance struct{ rows, bytes int }

// NewAllowance returns what one step of a refresh may read and send.
func (s *State) NewAllowance() *Allowance {
	return &Allowance{int(s.Rules().RefreshRows), int(s.Rules().RefreshBytes)}
}

// TakeRow reports whether another row may be read.
func (a *Allowance) TakeRow() bool {
	a.rows--
	return a.rows >= 0 && a.bytes > 0
}

// Spend counts bytes that the step sends to nodes.
func (a *Allowance) Spend(bytes int) { a.bytes -= bytes }

// A Sweep is a pass that drops the rows which can no longer matter. It is due once
// enough has changed since the last, so its cost for each advertisement is constant.
type Sweep struct {
	// Changed counts the rows written or voided since the last pass began, and Kept those that the pass left.
	Changed, Kept uint64
	// DueAt is when Changed became large enough, or 0.
	DueAt index.Position
	// While the pass runs, it goes on at key From of the space that Stage counts from 1.
	Stage uint8
	From  string
}

func (s *Sweep) Code(c *coding.Coder) {
	coding.Number(c, &s.Changed)
	coding.Number(c, &s.Kept)
	coding.Number(c, &s.DueAt)
	coding.Number(c, &s.Stage)
	coding.Text(c, &s.From)
}

// SweepDue reports whether the sweep has work. It drops nothing before a reindexed cluster opens,
// since a worker's note may then ask whether any advertisement has been applied.
func (g *Globals) SweepDue(settled index.Position) bool {
	s := &g.Sweep
	return !g.AwaitsOpening && (s.Stage > 0 || s.DueAt != 0 && s.DueAt <= settled)
}

// NoteRows counts rows that a sweep may come to drop.
func (x *Tx) NoteRows(n uint64) {
	s := &x.Global.Sweep
	s.Changed += n
	if s.DueAt == 0 && s.Changed > s.Kept/x.Rules().SweepShare {
		s.DueAt = x.At
	}
}
