package ledger

import (
	"cmp"
	"encoding/binary"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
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

// tombstoneNames are the keys, in tombstoneSpace, that one step has written.
type tombstoneNames []string

func (n *tombstoneNames) Code(c *coding.Coder) { coding.List(c, (*[]string)(n), coding.Text) }

// retiredName starts the names of a provider's retired numbers. A context's starts with its provider's number, which is never 0.
func retiredName(id peer.ID) string { return ordered(index.ProviderNumber(0)) + string(id) }

func (x *tx) keepsTombstones() bool { return x.sealer.Format() == index.IPNI }

// Tombstones implements control.Ledger.
func (Ledger) Tombstones(t table.Reader) control.Tombstones {
	s := open(t)
	if s.frozen() {
		return control.Tombstones{}
	}
	left := !s.globals().NoTombstones
	return control.Tombstones{Left: left, Switch: coding.Encode(&wire.Logged{Command: &wire.Upkeep{Switch: true, NoTombstones: left}})}
}

// leaveTombstone is for a context that this step removes. A provider that lookups do not show needs none.
func (x *tx) leaveTombstone(old *oldContext) (_ index.Generation, left bool) {
	if before := x.providerBefore(old.provider); !x.keepsTombstones() || before.sent().Hidden || x.provider(old.provider).sent().Hidden {
		return 0, false
	}
	if x.global.NoTombstones {
		if old.Small { // Nodes then keep the record in memory, and cannot find a small one's by themselves.
			x.change.Inline = append(x.change.Inline, x.sealed(old, &old.description))
		}
		return 0, false
	}
	record := x.sealed(old, &description{Generation: x.global.LastGeneration + 1, Metadata: old.Metadata, Class: old.Class})
	if len(record.Sealed) > index.MaxSmallRecordSize { // which takes more metadata than IPNI allows
		return 0, false
	}
	x.newGeneration()
	x.change.Inline = append(x.change.Inline, record)
	x.addTombstone(old.name, tombstone{Generation: record.Generation})
	return record.Generation, true
}

// retire takes a number that a rebuild has replaced out of lookups. Its contexts may be too many for a tombstone each.
func (x *tx) retire(id peer.ID, old *provider) {
	if !x.keepsTombstones() || old.sent().Hidden || x.provider(id).sent().Hidden {
		x.change.RemovedProviders = append(x.change.RemovedProviders, old.Number)
		return
	}
	x.change.Providers = append(x.change.Providers, index.RetiredProvider(old.Number))
	x.addTombstone(retiredName(id)+ordered(old.Number), tombstone{Number: old.Number})
}

func (x *tx) addTombstone(name string, t tombstone) {
	t.At = x.at
	x.set(key(tombstoneSpace, name), &t)
	written := local[tombstoneNames](x.state)
	*written = append(*written, name)
}

// commitTombstones queues those of this step.
func (x *tx) commitTombstones() {
	written := local[tombstoneNames](x.state)
	if len(*written) == 0 {
		return
	}
	x.set(key(expirySpace, ordered(x.at)), written)
	x.global.OldestTombstone = cmp.Or(x.global.OldestTombstone, x.at)
}

// forgetTombstones is for empty nodes, and a log whose positions start again.
func (x *tx) forgetTombstones() {
	x.deleteAll(key(tombstoneSpace))
	x.deleteAll(key(expirySpace))
	x.global.OldestTombstone = 0
}

// dropTombstone removes the one of this name, if it is from no later than a position.
func (x *tx) dropTombstone(name string, through index.Position) {
	var t tombstone
	if x.global.OldestTombstone == 0 || !x.load(key(tombstoneSpace, name), &t) || t.At > through {
		return
	}
	if x.delete(key(tombstoneSpace, name)); t.Number != 0 {
		x.change.RemovedProviders = append(x.change.RemovedProviders, t.Number)
	} else {
		x.change.Removed = append(x.change.Removed, t.Generation)
	}
}

// anyPosition is no earlier than any tombstone.
const anyPosition = ^index.Position(0)

// dropRetired is for a provider that is hidden. Nodes do not know which numbers were its own.
func (x *tx) dropRetired(id peer.ID) {
	if x.global.OldestTombstone == 0 {
		return
	}
	x.scanFrom(key(tombstoneSpace, retiredName(id)), "", func(number string, _ []byte) bool {
		x.dropTombstone(retiredName(id)+number, anyPosition)
		return true
	})
}

func (g *globals) tombstonesDue(settled index.Position) bool {
	return g.OldestTombstone != 0 && g.OldestTombstone <= settled
}

// expireTombstones drops some of those that are settled.
func (x *tx) expireTombstones(settled index.Position) {
	left, next := int(x.rules().RefreshRows), index.Position(0)
	x.scanFrom(key(expirySpace), ordered(x.global.OldestTombstone), func(position string, value []byte) bool {
		at := index.Position(binary.BigEndian.Uint64([]byte(position)))
		if at > settled || left <= 0 {
			next = at
			return false
		}
		var names tombstoneNames
		mustDecode(value, &names)
		for _, name := range names {
			x.dropTombstone(name, at) // unless the context has come and gone again
		}
		x.delete(key(expirySpace, position))
		left -= len(names)
		return true
	})
	x.global.OldestTombstone = next
}

// content_SwitchTombstones sets whether removals leave none.
func (x *tx) content_SwitchTombstones(off bool) { x.global.NoTombstones = off }
