package content

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/crowding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// Every node keeps a large context's record. A small one's is stored beside each of its entries. This file
// decides which a context is, and what nodes are sent of it. See journal/small-contexts.md.

// SmallLimit returns the most entries of a small context.
func SmallLimit(s *rows.State, g *rows.Globals) (limit uint64) {
	if g.SmallLimit.Fixed {
		return g.SmallLimit.Entries
	}
	for _, tier := range s.Rules().SmallTiers {
		if g.Contexts >= tier.Contexts {
			limit = tier.Entries
		}
	}
	return limit
}

// countEntries is for a run that a context gets. A context is judged only when it grows, so a limit that moves by itself rewrites nothing.
func countEntries(x *rows.Tx, c *rows.Context, run index.Run) {
	if countDistinct(&c.Distinct, run, c.Hashes) && c.Distinct.Count > SmallLimit(x.State, &x.Global) {
		c.WithinLimit = false
	}
}

// sendContext settles whether a live context is small, and adds to the change what nodes need of it.
// It reports whether the change must list it as small.
func sendContext(x *rows.Tx, old *rows.EditedContext, c *rows.Context) (listed bool) {
	born := old.Generation != c.Generation
	c.MisleadsStock = MisleadsStock(x, old.ID, &c.Description)
	changed := born || c.MisleadsStock != old.MisleadsStock || !coding.Equal(&old.Description, &c.Description)
	mayBeSmall, filled := c.WithinLimit && c.Extension.Empty(), additionsOf(x).filled[c.Generation]
	if !changed && mayBeSmall == old.Small && (!old.Small || !filled) {
		return false
	}
	record := sealed(x, old, &c.Description)
	c.Small = mayBeSmall && uint64(len(record.Sealed)) <= x.Rules().SmallRecord
	changed = changed || c.Small != old.Small
	if changed && (!born || !c.Small) {
		x.Change.Contexts = append(x.Change.Contexts, record)
	}
	if newAlias := record.Alias != nil && (born || !old.Small); c.Small && (filled || newAlias) {
		x.Change.Inline = append(x.Change.Inline, record)
	}
	return changed && c.Small
}

func plain(d *rows.Description, id []byte) seal.Context {
	return seal.Context{ID: id, Metadata: d.Metadata, Extended: Without(d.Extension.Providers, d.Withheld), Override: d.Extension.Override}
}

// MisleadsStock reports whether a context's record must be marked, because IPNI's own reader would get it wrong.
func MisleadsStock(x *rows.Tx, id []byte, d *rows.Description) bool {
	return x.Sealer.MisleadsStock(plain(d, id))
}

// sealed returns the record of a context, as d describes it.
func sealed(x *rows.Tx, of *rows.EditedContext, d *rows.Description) index.Context {
	sealRecord := x.Sealer.Context
	if MisleadsStock(x, of.ID, d) {
		sealRecord = x.Sealer.MarkedContext
	}
	return index.Context{
		Generation: d.Generation,
		Provider:   x.Provider(of.Provider).Number,
		Class:      d.Class,
		Alias:      x.Sealer.Alias(of.Provider, of.ID),
		Sealed:     sealRecord(of.Provider, plain(d, of.ID)),
	}
}

// SetSmallLimit sets the most entries of a small context, and has upkeep judge every context by it.
func SetSmallLimit(x *rows.Tx, limit operator.SmallLimit) *wire.Refusal {
	if limit.Entries > wire.MaxSmallLimit {
		return wire.Refuse(wire.Invalid, "a small context may have at most %d entries", wire.MaxSmallLimit)
	}
	x.Global.SmallLimit, x.Global.Sizing = limit, rows.Sizing{Pending: true}
	return nil
}

// growthPerByte is how many bytes a step of a conversion may add to the stores for each that it may send.
const growthPerByte = 16

// JudgeSizes takes the pass a step further.
func JudgeSizes(x *rows.Tx) {
	pass, left, finished := &x.Global.Sizing, x.NewAllowance(), true
	before := x.Global.Growth.Added
	x.ScanFrom(rows.Key(rows.ProviderSpace), string(pass.Provider), func(id string, _ []byte) bool {
		if peer.ID(id) != pass.Provider {
			pass.Provider, pass.Context = peer.ID(id), ""
		}
		finished = left.TakeRow() && judgeSizesOfProvider(x, pass, left)
		return finished
	})
	if g := &x.Global.Growth; g.Added > before {
		g.AddedEach = max(g.AddedEach, (g.Added-before)/uint64(len(x.EditedContexts())))
	}
	if finished {
		*pass = rows.Sizing{}
	}
}

func judgeSizesOfProvider(x *rows.Tx, pass *rows.Sizing, left *rows.Allowance) (finished bool) {
	limit, finished := SmallLimit(x.State, &x.Global), true
	if pass.Upgrade {
		limit = SmallLimit(x.State, &rows.Globals{})
	}
	crowded := crowding.CrowdedRegions(x.State, x.Provider(pass.Provider))
	x.ScanFrom(rows.Key(rows.ContextSpace, rows.Ordered(x.Provider(pass.Provider).Number)), pass.Context, func(id string, value []byte) bool {
		pass.Context, finished = id, left.TakeRow()
		if !finished {
			return false
		}
		var c rows.Context
		x.Decode(rows.ContextSpace, value, &c)
		within := limit > 0 && c.Distinct.Count <= limit && (c.WithinLimit || !crowding.MayCrowd(&c, crowded)) || pass.Upgrade && c.WithinLimit
		if c.Life() != 0 && within != c.WithinLimit {
			x.EditContext(pass.Provider, []byte(id)).WithinLimit = within
			var added uint64
			if within {
				added = (c.Distinct.Count + 1) * uint64(wire.RecordSize([]byte(id), c.Metadata))
			}
			x.Global.Growth.Added += added
			left.Spend(max(coding.Size(&c.Description), int(added/growthPerByte)))
		}
		pass.Judged++
		return true
	})
	return finished
}

// SmallStatus returns that limit, and how far the judging has come.
func SmallStatus(s *rows.State) *wire.SmallStatus {
	g := s.Globals()
	return &wire.SmallStatus{
		Limit:    operator.SmallLimit{Fixed: g.SmallLimit.Fixed, Entries: SmallLimit(s, &g)},
		Contexts: g.Contexts, Converting: g.Sizing.Pending, Judged: min(g.Sizing.Judged, g.Contexts),
	}
}

// KeepSmallLimit gives a restored table the limit of a newer one.
func KeepSmallLimit(x *rows.Tx, limit operator.SmallLimit) {
	if x.Global.SmallLimit != limit {
		x.Global.SmallLimit, x.Global.Sizing = limit, rows.Sizing{Pending: true}
	}
}
