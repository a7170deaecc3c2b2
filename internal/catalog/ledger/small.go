package ledger

import (
	"bytes"
	"context"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// Every node keeps a large context's record. A small one's is stored beside each of its entries. This file
// decides which a context is, and what nodes are sent of it. See journal/small-contexts.md.

// MaxSmallLimit bounds the limit that an operator may set. The records of one context then take up to 16 MiB.
const MaxSmallLimit = 16384

// A SmallTier gives the most entries of a small context, in an index with at least so many live contexts.
type SmallTier struct{ Contexts, Entries uint64 }

func (t *SmallTier) code(c *coder) {
	number(c, &t.Contexts)
	number(c, &t.Entries)
}

// A SmallLimit is the operator's. Unless it is Fixed, the rules' tiers hold.
type SmallLimit struct {
	Fixed   bool
	Entries uint64
}

func (l *SmallLimit) code(c *coder) {
	c.flag(&l.Fixed)
	number(c, &l.Entries)
}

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
func (x *tx) sendContext(old *oldContext, c *contextRecord, change *index.Change) (listed bool) {
	born := old.Generation != c.Generation
	c.MisleadsStock = x.misleadsStock(old.id, &c.description)
	changed := born || c.MisleadsStock != old.MisleadsStock || !bytes.Equal(encode(&old.description), encode(&c.description))
	mayBeSmall, filled := c.WithinLimit && c.Extension.empty(), x.filled[c.Generation]
	if !changed && mayBeSmall == old.Small && (!old.Small || !filled) {
		return false
	}
	record := x.sealed(old, &c.description)
	c.Small = mayBeSmall && uint64(len(record.Sealed)) <= x.rules().SmallRecord
	changed = changed || c.Small != old.Small
	if changed && (!born || !c.Small) {
		change.Contexts = append(change.Contexts, record)
	}
	if newAlias := record.Alias != nil && (born || !old.Small); c.Small && (filled || newAlias) {
		change.Inline = append(change.Inline, record)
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

func (x *tx) setSmallLimit(limit SmallLimit) *Refusal {
	if limit.Entries > MaxSmallLimit {
		return refuse(Invalid, "a small context may have at most %d entries", MaxSmallLimit)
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

func (s *sizing) code(c *coder) {
	c.flag(&s.Pending)
	c.flag(&s.Upgrade)
	text(c, &s.Provider)
	text(c, &s.Context)
	number(c, &s.Judged)
}

// A growth is what conversions have added to one copy of the index, as in control.SmallContexts.
type growth struct{ Added, AddedEach uint64 }

func (g *growth) code(c *coder) {
	number(c, &g.Added)
	number(c, &g.AddedEach)
}

// growthPerByte is how many bytes a step of a conversion may add to the stores for each that it may send.
const growthPerByte = 16

// RecordSize returns a little more than the size of the sealed record of a context without extended providers.
func RecordSize(contextID, metadata []byte) int {
	return 128 + len(contextID) + 2*len(metadata) // format ipni has the metadata twice
}

// judgeSizes takes the pass a step further.
func (x *tx) judgeSizes() {
	pass, left, finished := &x.global.Sizing, &allowance{int(x.rules().RefreshRows), int(x.rules().RefreshBytes)}, true
	before := x.global.Growth.Added
	x.scanFrom(key(providerSpace), string(pass.Provider), func(id string, _ []byte) bool {
		if peer.ID(id) != pass.Provider {
			pass.Provider, pass.Context = peer.ID(id), ""
		}
		finished = left.takeRow() && x.judgeSizesOfProvider(pass, left)
		return finished
	})
	if g := &x.global.Growth; g.Added > before {
		g.AddedEach = max(g.AddedEach, (g.Added-before)/uint64(len(x.oldContexts)))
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
				added = (c.Distinct.Count + 1) * uint64(RecordSize([]byte(id), c.Metadata))
			}
			x.global.Growth.Added += added
			left.bytes -= max(len(encode(&c.description)), int(added/growthPerByte))
		}
		pass.Judged++
		return true
	})
	return finished
}

// SmallStatus tells which contexts are small.
type SmallStatus struct {
	// Limit has the entries in force, also if it is not fixed.
	Limit SmallLimit
	// Contexts counts the live ones, small or not.
	Contexts uint64
	// Converting is set while earlier contexts are judged by the limit. Judged is how many have been.
	Converting bool
	Judged     uint64
}

func (s *SmallStatus) code(c *coder) {
	s.Limit.code(c)
	number(c, &s.Contexts)
	c.flag(&s.Converting)
	number(c, &s.Judged)
}

func (s *state) smallStatus() *SmallStatus {
	g := s.globals()
	return &SmallStatus{SmallLimit{g.SmallLimit.Fixed, s.smallLimit(&g)}, g.Contexts, g.Sizing.Pending, min(g.Sizing.Judged, g.Contexts)}
}

// SmallContexts implements control.Ledger.
func (Ledger) SmallContexts(t table.Reader) control.SmallContexts {
	s := newState(t)
	if s.frozen() {
		return rules6.Ledger{}.SmallContexts(t)
	}
	status, growth := s.smallStatus(), s.globals().Growth
	return control.SmallContexts{
		Entries: status.Limit.Entries, RecordSize: s.rules().SmallRecord,
		Converting: status.Converting, Judged: status.Judged, Contexts: status.Contexts, Added: growth.Added, AddedEach: growth.AddedEach,
	}
}

// SmallStatus returns the ledger's.
func (c Client) SmallStatus(ctx context.Context) (SmallStatus, error) {
	return askOne[SmallStatus](ctx, c, &query{Kind: smallQuery})
}
