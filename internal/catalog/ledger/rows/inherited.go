package rows

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Inherited is what the rules ask about data and unfinished work from earlier releases. Package inherited implements it,
// so that no rule imports that code. On a table that only this release has written, it does nothing and objects to nothing.
type Inherited interface {
	// OldLayout returns what decodes a chain or a provider from before the fifth encoding, or a context from before the seventh, into row.
	OldLayout(row coding.Coded) coding.Coded
	inheritedRows
	inheritedBranches
	inheritedRebuilds
	inheritedRecords
}

// inheritedRows is about the rows of advertisements that earlier releases have written, until they are migrated.
type inheritedRows interface {
	// OldRow replaces a *history.Row, which may have been found under ad's AdKey, if such a row counts in its place. Call it only if s.MayHaveOldRows.
	OldRow(s *State, ad cid.Cid, row coding.Coded, found bool) (replaced bool)
	// DropOldRow deletes such a row, since today's is being written.
	DropOldRow(x *Tx, ad cid.Cid)
	// Merged migrates a row that has just moved out of a draft, if an earlier release has written it.
	Merged(x *Tx, k, value []byte)
	// Migrate takes the migration a step further.
	Migrate(x *Tx)
	// MigrationReads lists the keys of the contexts that such a step will get.
	MigrationReads(s *State) [][]byte
}

// inheritedBranches is about provisional branches, which the fifth rules followed.
type inheritedBranches interface {
	// NoteProgress sees what a step of a live chain reports, before its ops.
	NoteProgress(x *Tx, ch *wire.Chain, next *wire.Progress)
	// CheckChange refuses, for a given cause, an advertisement that such a branch may not apply.
	CheckChange(x *Tx, publisher peer.ID, ad *wire.Ad, cause wire.Cause) *wire.Refusal
}

// inheritedRebuilds is about the rebuilds that bring back what an earlier release has erased.
type inheritedRebuilds interface {
	// Awaited returns why a live chain must wait for one, or "".
	Awaited(s *State, publisher peer.ID) string
	// TakenBack reports whether a draft must leave out an advertisement's entries.
	TakenBack(draft *State, ad *wire.Ad) bool
	// WithoutTakenBack returns the extended providers of an advertisement that may be shown.
	WithoutTakenBack(s *State, ad *wire.Ad, e wire.Extension) wire.Extension
	// CheckOrder notes in such a rebuild whether an advertisement that it applies may be out of order.
	CheckOrder(draft *State, ad cid.Cid, p *Part, id peer.ID)
	// FallsShort reports whether a draft has yet to come to an advertisement that lookups show.
	FallsShort(draft *State) bool
	// RestoresErased reports whether only a rebuild can bring back content of one of its providers, so that it must finish.
	RestoresErased(s *State, r *Rebuild) bool
	// Swapped drops what was kept of a provider's erasure.
	Swapped(x *Tx, id peer.ID)
}

// inheritedRecords lets a refresh correct the records that earlier releases have sent to nodes.
type inheritedRecords interface {
	// BeginRefresh is called in each step that a refresh spends on a provider, and EndRefresh in the last.
	BeginRefresh(x *Tx, id peer.ID)
	EndRefresh(x *Tx, id peer.ID)
	// RefreshesAll reports whether it must visit all the provider's contexts, and not only those with extended providers.
	RefreshesAll(x *Tx, p *Provider) bool
	// TrimProvider and TrimContext drop addresses that nobody can dial, and report whether there were any.
	TrimProvider(x *Tx, id peer.ID) bool
	TrimContext(x *Tx, id peer.ID, contextID []byte) bool
	// Misclassed reports whether a context must be classed again.
	Misclassed(x *Tx, p *Provider, c *Context) bool
}
