package ledger

import (
	"bytes"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// smallLimit returns the most entries of a small context.
func (s *state) smallLimit(g *globals) (limit uint64) {
	if g.SmallLimit.Fixed {
		return g.SmallLimit.Entries
	}
	for _, tier := range s.rules().SmallTiers {
		if g.Contexts >= tier.Contexts {
			limit = tier.Entries
		}
	}
	return limit
}

// countEntries is for a run that a context gets. A context is judged only when it grows, so a limit that moves by itself rewrites nothing.
func (x *tx) countEntries(c *contextRecord, run index.Run) {
	if c.Distinct.add(run, c.Hashes) && c.Distinct.Count > x.smallLimit(&x.global) {
		c.WithinLimit = false
	}
}

// sendContext settles whether a live context is small, and adds to the change what nodes need of it.
// It reports whether the change must list it as small.
func (x *tx) sendContext(old *oldContext, c *contextRecord) (listed bool) {
	born := old.Generation != c.Generation
	c.MisleadsStock = x.misleadsStock(old.id, &c.description)
	changed := born || c.MisleadsStock != old.MisleadsStock || !bytes.Equal(coding.Encode(&old.description), coding.Encode(&c.description))
	mayBeSmall, filled := c.WithinLimit && c.Extension.Empty(), x.additions().filled[c.Generation]
	if !changed && mayBeSmall == old.Small && (!old.Small || !filled) {
		return false
	}
	record := x.sealed(old, &c.description)
	c.Small = mayBeSmall && uint64(len(record.Sealed)) <= x.rules().SmallRecord
	changed = changed || c.Small != old.Small
	if changed && (!born || !c.Small) {
		x.change.Contexts = append(x.change.Contexts, record)
	}
	if newAlias := record.Alias != nil && (born || !old.Small); c.Small && (filled || newAlias) {
		x.change.Inline = append(x.change.Inline, record)
	}
	return changed && c.Small
}

func (d *description) plain(id []byte) seal.Context {
	return seal.Context{ID: id, Metadata: d.Metadata, Extended: without(d.Extension.Providers, d.Withheld), Override: d.Extension.Override}
}

func (x *tx) misleadsStock(id []byte, d *description) bool {
	return x.sealer.MisleadsStock(d.plain(id))
}

// sealed returns the record of a context, as d describes it.
func (x *tx) sealed(of *oldContext, d *description) index.Context {
	sealRecord := x.sealer.Context
	if x.misleadsStock(of.id, d) {
		sealRecord = x.sealer.MarkedContext
	}
	return index.Context{
		Generation: d.Generation,
		Provider:   x.provider(of.provider).Number,
		Class:      d.Class,
		Alias:      x.sealer.Alias(of.provider, of.id),
		Sealed:     sealRecord(of.provider, d.plain(of.id)),
	}
}

func (x *tx) setSmallLimit(limit wire.SmallLimit) *wire.Refusal {
	if limit.Entries > wire.MaxSmallLimit {
		return wire.Refuse(wire.Invalid, "a small context may have at most %d entries", wire.MaxSmallLimit)
	}
	x.global.SmallLimit, x.global.Sizing = limit, sizing{Pending: true}
	return nil
}

// A sizing is a pass that judges every context by the present limit. It changes no answer, so nothing waits for it.
type sizing struct {
	Pending bool
	// Upgrade is set if no operator has asked for it. It then makes only contexts of the first tier small, which takes little disk.
	Upgrade bool
	// Provider and Context are where the pass goes on, and Judged counts the contexts before.
	Provider peer.ID
	Context  string
	Judged   uint64
}

func (s *sizing) Code(c *coding.Coder) {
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

// growthPerByte is how many bytes a step of a conversion may add to the stores for each that it may send.
const growthPerByte = 16

// judgeSizes takes the pass a step further.
func (x *tx) judgeSizes() {
	pass, left, finished := &x.global.Sizing, x.newAllowance(), true
	before := x.global.Growth.Added
	x.scanFrom(key(providerSpace), string(pass.Provider), func(id string, _ []byte) bool {
		if peer.ID(id) != pass.Provider {
			pass.Provider, pass.Context = peer.ID(id), ""
		}
		finished = left.takeRow() && x.judgeSizesOfProvider(pass, left)
		return finished
	})
	if g := &x.global.Growth; g.Added > before {
		g.AddedEach = max(g.AddedEach, (g.Added-before)/uint64(len(x.editedContexts())))
	}
	if finished {
		*pass = sizing{}
	}
}

func (x *tx) judgeSizesOfProvider(pass *sizing, left *allowance) (finished bool) {
	limit, finished := x.smallLimit(&x.global), true
	if pass.Upgrade {
		limit = x.smallLimit(&globals{})
	}
	crowded := x.crowdedRegions(x.provider(pass.Provider))
	x.scanFrom(key(contextSpace, ordered(x.provider(pass.Provider).Number)), pass.Context, func(id string, value []byte) bool {
		if pass.Context, finished = id, left.takeRow(); !finished {
			return false
		}
		var c contextRecord
		mustDecode(value, &c)
		within := limit > 0 && c.Distinct.Count <= limit && (c.WithinLimit || !c.mayCrowd(crowded)) || pass.Upgrade && c.WithinLimit
		if c.life() != 0 && within != c.WithinLimit {
			x.editContext(pass.Provider, []byte(id)).WithinLimit = within
			var added uint64
			if within {
				added = (c.Distinct.Count + 1) * uint64(wire.RecordSize([]byte(id), c.Metadata))
			}
			x.global.Growth.Added += added
			left.spend(max(coding.Size(&c.description), int(added/growthPerByte)))
		}
		pass.Judged++
		return true
	})
	return finished
}

func (s *state) smallStatus() *wire.SmallStatus {
	g := s.globals()
	return &wire.SmallStatus{Limit: wire.SmallLimit{Fixed: g.SmallLimit.Fixed, Entries: s.smallLimit(&g)}, Contexts: g.Contexts, Converting: g.Sizing.Pending, Judged: min(g.Sizing.Judged, g.Contexts)}
}

// SmallContexts implements control.Ledger.
func (Ledger) SmallContexts(t table.Reader) control.SmallContexts {
	s := open(t)
	if s.frozen() {
		return rules6.Ledger{}.SmallContexts(t)
	}
	status, growth := s.smallStatus(), s.globals().Growth
	return control.SmallContexts{
		Entries: status.Limit.Entries, RecordSize: s.rules().SmallRecord,
		Converting: status.Converting, Judged: status.Judged, Contexts: status.Contexts, Added: growth.Added, AddedEach: growth.AddedEach,
	}
}

// content_KeepSmallLimit gives a restored table the limit of a newer one.
func (x *tx) content_KeepSmallLimit(limit wire.SmallLimit) {
	if x.global.SmallLimit != limit {
		x.global.SmallLimit, x.global.Sizing = limit, sizing{Pending: true}
	}
}
