package inherited

import (
	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/crowding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/upkeep"
)

// Up to rules 6, an advertisement's row was under its whole CID, and nothing led from a context to its rows or its samples. One pass
// rewrites those rows, and links each to its context or queues it for deletion. The rows of a draft are rewritten as they are merged.
var migration = []rows.Section{
	{Space: rows.OldAppliedSpace, Visit: rows.EachRow(migrateRow)},
	{Space: rows.MarkSpace, Visit: rows.EachRow(func(x *rows.Tx, rest string, value []byte) (dropped bool) {
		if dropped = upkeep.SweepMark(x, rest, value); !dropped {
			indexMark(x, rest, value)
		}
		return dropped
	})},
	{Space: rows.WaypointSpace, Visit: rows.EachRow(dropSpentWaypoint)},
	{Space: rows.SampleSpace, Visit: rows.EachRow(migrateSample(rows.SampleSpace))},
	{Space: rows.CopySampleSpace, Visit: rows.EachRow(migrateSample(rows.CopySampleSpace))},
}

// planMigration is for the rise.
func planMigration(x *rows.Tx) {
	m := &x.Global.Migration
	m.LastRebuild, x.Global.Sweep = x.Global.LastRebuild, rows.Pass{}
	for _, stage := range migration {
		if x.HasAny(rows.Key(stage.Space)) {
			m.Changed = 1
		}
	}
}

// Migrate starts only once the steps before the rise are settled, since a migrated row no longer shows that one of those has paid a debt.
func (Data) Migrate(x *rows.Tx) {
	m := &x.Global.Migration
	if m.Stage == 0 && m.DueAt == 0 {
		m.DueAt = x.At
		return
	}
	if x.Continue(&m.Pass, migration, x.Rules().SweepRows); m.Stage == 0 {
		x.Global.Deletion.DueAt = x.At
	}
}

func (Data) MigrationReads(s *rows.State) (keys [][]byte) {
	collect := func(_ *rows.Tx, _ string, value []byte) (dropped bool) {
		var row history.Row
		if rows.MustDecode(value, oldAdRow{&row}); row.Generation != 0 {
			keys = append(keys, rows.ContextKey(row.Number, row.ContextID))
		}
		return false
	}
	s.Preview(s.Globals().Migration.Pass, migration, s.Rules().SweepRows, rows.Section{Space: rows.OldAppliedSpace, Visit: rows.EachRow(collect)})
	return keys
}

func oldKey(ad cid.Cid) []byte { return rows.Key(rows.OldAppliedSpace, ad.KeyString()) }

// OldRow finds both kinds of row only after a swap, when one is the draft's and the other is void.
func (Data) OldRow(s *rows.State, ad cid.Cid, row coding.Coded, found bool) (replaced bool) {
	var old history.Row
	if !s.Load(oldKey(ad), oldAdRow{&old}) || found && history.Void(s, &old) {
		return false
	}
	*row.(*history.Row) = old
	return true
}

func (Data) DropOldRow(x *rows.Tx, ad cid.Cid) { x.Delete(oldKey(ad)) }

func (Data) Merged(x *rows.Tx, k, value []byte) {
	switch rest := string(k[2:]); {
	case k[1] == rows.OldAppliedSpace:
		ad, _ := history.CutAd(rest)
		row, _ := history.AnyRow(x.State, ad)
		x.Delete(history.MarkKey(ad, row.Publisher))
		migrateRow(x, rest, value)
	case k[1] == rows.MarkSpace && value[0] < coding.Seventh:
		indexMark(x, rest, value)
	}
}

func migrateRow(x *rows.Tx, rest string, value []byte) (dropped bool) {
	ad, _ := history.CutAd(rest)
	var row history.Row
	rows.MustDecode(value, oldAdRow{&row})
	if history.Void(x.State, &row) && x.Has(x.AdKey(ad).In(rows.AppliedSpace)) {
		x.Delete(oldKey(ad))
	} else {
		history.Store(x, ad, &row)
	}
	return true
}

func indexMark(x *rows.Tx, rest string, value []byte) {
	ad, _ := history.CutAd(rest)
	var m history.Mark
	rows.MustDecode(value, &m)
	history.IndexMark(x, ad, &m)
}

// dropSpentWaypoint drops one whose chain has marked nothing, since today's rules would not look for it.
func dropSpentWaypoint(x *rows.Tx, rest string, _ []byte) (dropped bool) {
	publisher, _ := rows.CutPeer(rest)
	if dropped = x.Chain(publisher).Marked == 0; dropped {
		x.Delete(rows.Key(rows.WaypointSpace, rest))
	}
	return dropped
}

func migrateSample(space byte) func(*rows.Tx, string, []byte) bool {
	return func(x *rows.Tx, rest string, value []byte) (dropped bool) {
		if dropped = crowding.DropIfRemoved(x, space, rest, value); !dropped {
			x.Set(crowding.IndexKey(space, rest))
		}
		return dropped
	}
}

// An oldAdRow decodes a row of OldAppliedSpace.
type oldAdRow struct{ *history.Row }

func (a oldAdRow) Code(c *coding.Coder) {
	coding.Text(c, &a.Publisher)
	coding.Text(c, &a.Provider)
	coding.Number(c, &a.Number)
	coding.Number(c, &a.Position)
	c.Time(&a.Time)
	coding.Text(c, &a.Superseded)
	if c.Has(coding.Second) {
		coding.Number(c, &a.Sequence)
		c.Flag(&a.First)
		c.Bytes(&a.ContextID)
		coding.Number(c, &a.Generation)
	}
	a.Old = !c.Has(coding.Fifth)
	if !a.Old {
		coding.Number(c, &a.Gap)
		c.Flag(&a.Rebuilt)
		coding.Number(c, &a.ShownAt)
		coding.Number(c, &a.Place)
	} else if c.Has(coding.Fourth) {
		c.SkipNumbers(1)
		coding.Number(c, &a.Rank)
	}
	if c.Has(coding.Fourth) {
		coding.Number(c, &a.Opening)
		c.Flag(&a.Retired)
	}
}
