package content

import (
	"cmp"
	"encoding/binary"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/index"
)

// IPNI's own reader asks for each context's metadata after it has the entries, and leaves out any that has gone. Content that
// moved between contexts meanwhile would be nobody's. So in format ipni a removal leaves a tombstone, which answers by alias and
// shows in no bucket, until upkeep finds the removal settled. To nodes it is data like any other. See journal/tombstones.md.

// A tombstone is a small generation without entries, for a removed context, or the retired number of a provider that was rebuilt.
type tombstone struct {
	At         index.Position
	Generation index.Generation
	Number     index.ProviderNumber
}

func (t *tombstone) Code(c *coding.Coder) {
	coding.Number(c, &t.At)
	coding.Number(c, &t.Generation)
	coding.Number(c, &t.Number)
}

// tombstoneNames are the keys, in TombstoneSpace, that one step has written.
type tombstoneNames []string

func (n *tombstoneNames) Code(c *coding.Coder) { coding.List(c, (*[]string)(n), coding.Text) }

// retiredName starts the names of a provider's retired numbers. A context's starts with its provider's number, which is never 0.
func retiredName(id peer.ID) string { return rows.Ordered(index.ProviderNumber(0)) + string(id) }

func keepsTombstones(x *rows.Tx) bool { return x.Sealer.Format() == index.IPNI }

// leaveTombstone is for a context that this step removes. A provider that lookups do not show needs none.
func leaveTombstone(x *rows.Tx, old *rows.EditedContext) (_ index.Generation, left bool) {
	if before := x.ProviderBefore(old.Provider); !keepsTombstones(x) || before.Sent().Hidden || x.Provider(old.Provider).Sent().Hidden {
		return 0, false
	}
	if x.Global.NoTombstones {
		if old.Small { // Nodes then keep the record in memory, and cannot find a small one's by themselves.
			x.Change.Inline = append(x.Change.Inline, sealed(x, old, &old.Description))
		}
		return 0, false
	}
	record := sealed(x, old, &rows.Description{Generation: x.Global.LastGeneration + 1, Metadata: old.Metadata, Class: old.Class})
	if len(record.Sealed) > index.MaxSmallRecordSize { // which takes more metadata than IPNI allows
		return 0, false
	}
	x.NewGeneration()
	x.Change.Inline = append(x.Change.Inline, record)
	addTombstone(x, old.Name, tombstone{Generation: record.Generation})
	return record.Generation, true
}

// Retire takes a number that a rebuild has replaced out of lookups. Its contexts may be too many for a tombstone each.
func Retire(x *rows.Tx, id peer.ID, old *rows.Provider) {
	if !keepsTombstones(x) || old.Sent().Hidden || x.Provider(id).Sent().Hidden {
		x.Change.RemovedProviders = append(x.Change.RemovedProviders, old.Number)
		return
	}
	x.Change.Providers = append(x.Change.Providers, index.RetiredProvider(old.Number))
	addTombstone(x, retiredName(id)+rows.Ordered(old.Number), tombstone{Number: old.Number})
}

func addTombstone(x *rows.Tx, name string, t tombstone) {
	t.At = x.At
	x.Set(rows.Key(rows.TombstoneSpace, name), &t)
	written := rows.Local[tombstoneNames](x.State)
	*written = append(*written, name)
}

// commitTombstones queues those of this step.
func commitTombstones(x *rows.Tx) {
	written := rows.Local[tombstoneNames](x.State)
	if len(*written) == 0 {
		return
	}
	x.Set(rows.Key(rows.ExpirySpace, rows.Ordered(x.At)), written)
	x.Global.OldestTombstone = cmp.Or(x.Global.OldestTombstone, x.At)
}

// ForgetTombstones drops all tombstones. It is for empty nodes, and a log whose positions start again.
func ForgetTombstones(x *rows.Tx) {
	x.DeleteAll(rows.Key(rows.TombstoneSpace))
	x.DeleteAll(rows.Key(rows.ExpirySpace))
	x.Global.OldestTombstone = 0
}

// dropTombstone removes the one of this name, if it is from no later than a position.
func dropTombstone(x *rows.Tx, name string, through index.Position) {
	var t tombstone
	if x.Global.OldestTombstone == 0 || !x.Load(rows.Key(rows.TombstoneSpace, name), &t) || t.At > through {
		return
	}
	x.Delete(rows.Key(rows.TombstoneSpace, name))
	if t.Number != 0 {
		x.Change.RemovedProviders = append(x.Change.RemovedProviders, t.Number)
	} else {
		x.Change.Removed = append(x.Change.Removed, t.Generation)
	}
}

// anyPosition is no earlier than any tombstone.
const anyPosition = ^index.Position(0)

// DropRetired removes the numbers that a hidden provider had before its rebuilds. Nodes do not know which were its own.
func DropRetired(x *rows.Tx, id peer.ID) {
	if x.Global.OldestTombstone == 0 {
		return
	}
	x.ScanFrom(rows.Key(rows.TombstoneSpace, retiredName(id)), "", func(number string, _ []byte) bool {
		dropTombstone(x, retiredName(id)+number, anyPosition)
		return true
	})
}

// ExpireTombstones drops some of those that are settled.
func ExpireTombstones(x *rows.Tx, settled index.Position) {
	left, next := int(x.Rules().RefreshRows), index.Position(0)
	x.ScanFrom(rows.Key(rows.ExpirySpace), rows.Ordered(x.Global.OldestTombstone), func(position string, value []byte) bool {
		at := index.Position(binary.BigEndian.Uint64([]byte(position)))
		if at > settled || left <= 0 {
			next = at
			return false
		}
		var names tombstoneNames
		rows.MustDecode(value, &names)
		for _, name := range names {
			dropTombstone(x, name, at) // unless the context has come and gone again
		}
		x.Delete(rows.Key(rows.ExpirySpace, position))
		left -= len(names)
		return true
	})
	x.Global.OldestTombstone = next
}

// SwitchTombstones sets whether removals leave none.
func SwitchTombstones(x *rows.Tx, off bool) { x.Global.NoTombstones = off }
