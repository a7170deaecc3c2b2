// Package upkeep runs the steps that the catalog's leader logs for work that is too large for one step. It chooses the most urgent,
// and has passes of its own: the refresh of records, the deletion of queued rows, and the sweep of the few rows that have no queue.
package upkeep

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/takedown"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Next returns the step that the leader should log, or nil. It is urgent if lookups or commands wait for it.
func Next(s *rows.State, settled index.Position, mayConvert bool) (next *wire.Upkeep, urgent bool) {
	if s.Has(rows.Key(rows.LostStepsSpace)) {
		return &wire.Upkeep{LostSteps: true}, true
	}
	g := s.Globals()
	urgent = g.Refresh.Pending || g.Merging != 0 || g.TombstonesDue(settled)
	if !urgent && (!g.Sizing.Pending || !mayConvert) && duePass(&g, settled) == noPass {
		return nil, false
	}
	return &wire.Upkeep{Settled: settled, MayConvert: mayConvert}, urgent
}

// Apply does one step of the most urgent work.
func Apply(x *rows.Tx, u *wire.Upkeep) *wire.Refusal {
	if u.Switch {
		content.SwitchTombstones(x, u.NoTombstones)
		return nil
	} else if u.LostSteps {
		recovery.LoseOrder(x)
		return nil
	}
	if r := &x.Global.Refresh; r.ChangedAt <= u.Settled {
		r.ChangedAt = 0
	}
	if x.Global.Denials.Unsent {
		takedown.Refresh(x)
	} else if x.Global.Refresh.Pending {
		Refresh(x)
	} else if x.Global.Merging != 0 {
		rebuild.Merge(x)
	} else if x.Global.TombstonesDue(u.Settled) {
		content.ExpireTombstones(x, u.Settled)
	} else if x.Global.Sizing.Pending && u.MayConvert {
		content.JudgeSizes(x)
	} else {
		continuePass(x, u.Settled)
	}
	return nil
}

// A pass is one of those that drop rows.
type pass uint8

const (
	noPass pass = iota
	migrating
	deleting
	sweeping
)

// duePass returns the one whose turn it is. Nothing is dropped before a reindexed cluster opens, since a worker's note may then ask
// whether any advertisement has been applied. Nor is any row deleted before the migration has ended, since an old one could come to light.
func duePass(g *rows.Globals, settled index.Position) pass {
	switch m, sweeps := &g.Migration, g.Sweep.Due(settled); {
	case g.AwaitsOpening, m.Pending() && m.DueAt > settled:
		return noPass
	case m.Pending():
		return migrating
	case g.Deletion.Due(settled) && (!sweeps || g.SweptLast): // They take turns, since either may go on for long.
		return deleting
	case sweeps:
		return sweeping
	}
	return noPass
}

func continuePass(x *rows.Tx, settled index.Position) {
	due := duePass(&x.Global, settled)
	switch x.Global.SweptLast = due == sweeping; due {
	case migrating:
		x.Inherited.Migrate(x)
	case deleting:
		deleteQueued(x, settled)
	case sweeping:
		x.Continue(&x.Global.Sweep, swept, x.Rules().SweepRows)
	}
}

// Reads lists the keys that a step will get at random, unless more urgent work comes first.
func Reads(s *rows.State, u *wire.Upkeep) [][]byte {
	switch g := s.Globals(); duePass(&g, u.Settled) {
	case migrating:
		return s.Inherited.MigrationReads(s)
	case deleting:
		return deletionReads(s, &g)
	}
	return nil
}
