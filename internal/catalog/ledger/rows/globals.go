package rows

import (
	"bytes"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Globals is the one record that belongs to no peer.
type Globals struct {
	LastGeneration index.Generation
	LastProvider   index.ProviderNumber
	Contacts       uint64
	Quota          operator.Quota
	OnMissing      operator.OnMissing
	Refresh        Refresh
	// Deletion goes through the queues of rows to delete, and Sweep through the few rows that have no queue.
	Deletion, Sweep Pass
	// Queued counts the rows that have joined those queues since the last step of Deletion, or will with their context's removal.
	Queued uint64
	// SweptLast is whether Sweep had the last step of any pass.
	SweptLast bool
	Migration Migration
	// Salt is the secret of AdKey. It never changes once the first step has set it.
	Salt [16]byte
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
		g.Deletion.Code(c)
		coding.Number(c, &g.Queued)
		c.Flag(&g.SweptLast)
		g.Migration.Code(c)
		c.Fixed(g.Salt[:])
	}
}

// eighthRules goes before the globals' encoding under rules 8. No encoding has that number, so earlier releases refuse the table.
const eighthRules = coding.Seventh + 1

// GlobalsRow returns the encoded globals of a table, or nil if it has none.
func GlobalsRow(t table.Reader) []byte {
	row, _ := t.Get(Key(GlobalsSpace))
	return bytes.TrimPrefix(row, []byte{eighthRules})
}

// EncodeGlobals returns their row.
func (s *State) EncodeGlobals(g *Globals) []byte {
	row := make([]byte, 0, 256)
	if s.Under(version.Eighth) {
		row = append(row, eighthRules)
	}
	return coding.Append(row, g)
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

// A Migration rewrites the rows that earlier releases have left.
type Migration struct {
	// Its DueAt is the first step after the rise, until it starts.
	Pass
	// LastRebuild is the last that was begun before the rise. Its draft, and earlier ones, may have such rows.
	LastRebuild wire.RebuildID
}

func (m *Migration) Code(c *coding.Coder) {
	m.Pass.Code(c)
	coding.Number(c, &m.LastRebuild)
}

// Pending reports whether the migration has yet to finish.
func (m *Migration) Pending() bool { return m.Stage > 0 || m.Changed > 0 }

// MayHaveOldRows reports whether an advertisement's row may be in OldAppliedSpace.
func (s *State) MayHaveOldRows() bool {
	g := s.Live.globals()
	draft := g.Merging
	if s.Rebuild != nil {
		draft = s.Rebuild.ID
	}
	return g.Migration.Pending() || draft != 0 && draft <= g.Migration.LastRebuild
}

// NoteRows counts changes after which some row may no longer be needed.
func (x *Tx) NoteRows(n uint64) {
	g, share := &x.Global, x.Rules().SweepShare
	g.Deletion.note(x.At, n, g.Deletion.Kept/share)
	g.Sweep.note(x.At, n, (g.Sweep.Kept+g.Contexts)/share) // It steps over the deleted mark of each advertisement, so a large table sweeps seldom.
}

// NoteQueued counts rows that have joined a queue.
func (x *Tx) NoteQueued(n uint64) {
	x.Global.Queued += n
	x.Global.Deletion.note(x.At, n, x.Global.Deletion.Kept/x.Rules().SweepShare)
}
