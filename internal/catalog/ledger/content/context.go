// Package content keeps what lookups show: providers, their contexts, and the entries links that those have ingested. At the end of
// a step, Commit turns the net change into the sealed records that nodes are sent.
package content

import (
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/classes"
	"github.com/hushdex/hushdex/internal/catalog/ledger/crowding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// inlineLinks is how many entries links a context's own record holds. Most
// contexts have one, and so need no other key and no range deletion.
const inlineLinks = 4

// linkKey returns the key of one link of a generation or, for cid.Undef, the prefix of all.
func linkKey(number index.ProviderNumber, generation index.Generation, link cid.Cid) []byte {
	return rows.Key(rows.LinkSpace, rows.Ordered(number), rows.Ordered(generation), link.KeyString())
}

// Ingested reports whether the live generation of ad's context has all of ad's entries.
func Ingested(s *rows.State, ad *wire.Ad) bool {
	number := s.Provider(ad.Provider).Number
	return HasLink(s, number, s.Context(number, ad.ContextID), ad.Entries)
}

// HasIngested is ingested, with what this step has added.
func HasIngested(x *rows.Tx, ad *wire.Ad) bool {
	number, added := x.Provider(ad.Provider).Number, additionsOf(x).links
	return len(added) > 0 && added[string(linkKey(number, x.Context(number, ad.ContextID).Generation, ad.Entries))] || Ingested(x.State, ad)
}

// HasLink reports whether a context's live generation had ingested all the entries of a link before this step, or has that link in its row.
func HasLink(s *rows.State, number index.ProviderNumber, c *rows.Context, link cid.Cid) bool {
	found := slices.Contains(c.Links, link)
	if !found && MaySpill(c) {
		_, found = s.Table.Get(linkKey(number, c.Generation, link))
	}
	return found
}

// additions is what a step has added to its contexts.
type additions struct {
	// owners[i] is the context that the step's run i is for, and generations[i] was then its generation.
	owners      []*rows.Context
	generations []index.Generation
	// filled holds those generations.
	filled rows.Map[index.Generation, bool]
	// links holds the keys that it has added to LinkSpace.
	links rows.Map[string, bool]
}

// Remove removes a context, and frees what it has used of its provider's quota.
func Remove(x *rows.Tx, p *rows.Provider, c *rows.Context) {
	dropSpilledLinks(x, p, c)
	if c.Life() != 0 {
		p.Contexts--
	}
	p.Hashes, p.ExtendedBytes = p.Hashes-c.Hashes, p.ExtendedBytes-c.Extension.Size()
	crowding.Removed(x, p, c)
	classes.Release(p, c)
	x.NoteRows(c.Postponed)
	*c = rows.Context{}
}

// Update gives a context the entries, metadata and extended providers of an op's advertisement.
func Update(x *rows.Tx, p *rows.Provider, c *rows.Context, op *wire.Op) *wire.Refusal {
	ad := &op.Ad
	before, hadNoClass := UsageOf(p), c.Generation != 0 && c.Class == index.Unclassed && c.UnclassedBytes == 0
	if ad.Extends && len(ad.ContextID) > 0 {
		extension := extensionOf(x.State, ad)
		p.ExtendedBytes += extension.Size() - c.Extension.Size()
		c.Extension, c.ExtendedBy = extension, ad.CID
	}
	if ad.Entries.Defined() {
		if refusal := AddEntries(x, p, c, op, op.EndsEntries()); refusal != nil {
			return refusal
		}
	}
	if c.Life() != 0 && len(ad.Metadata) > 0 {
		c.Metadata = ad.Metadata
	}
	if c.Generation != 0 && !classes.Classify(x, p, c) && !hadNoClass {
		return wire.Refuse(wire.OverLimit, "the provider's contexts would pass the limit of %d different sets of protocols and extended providers", x.Rules().Classes)
	}
	return CheckQuota(x, ad.Provider, before)
}

// AddEntries adds those of an op to its context. whole is whether the context then has all that its link names.
func AddEntries(x *rows.Tx, p *rows.Provider, c *rows.Context, op *wire.Op, whole bool) *wire.Refusal {
	ad := &op.Ad
	if c.Life() == 0 {
		p.Contexts++
		c.WithinLimit = SmallLimit(x.State, &x.Global) > 0
	}
	if c.Generation == 0 {
		c.Generation = x.NewGeneration()
	}
	switch known := HasIngested(x, ad); {
	case op.Action == wire.Reuse && !known:
		return wire.Refuse(wire.Outdated, "the context of advertisement %s no longer has its entries", ad.CID)
	case known || !whole:
	case len(c.Links) < inlineLinks:
		c.Links = append(c.Links, ad.Entries)
	default:
		link := linkKey(p.Number, c.Generation, ad.Entries)
		additionsOf(x).links.Set(string(link), true)
		x.Set(link)
	}
	if c.Hashes == 0 && crowding.CountAlias(x, p, c, ad) {
		c.WithinLimit = false
	}
	c.Hashes += op.Hashes
	p.Hashes += op.Hashes
	if op.Run == 0 {
		return nil
	}
	return takeRun(x, p, c, op)
}

// takeRun gives a context the run that an op names, unless an earlier op of the step has.
func takeRun(x *rows.Tx, p *rows.Provider, c *rows.Context, op *wire.Op) *wire.Refusal {
	switch i, added := int(op.Run-1), additionsOf(x); {
	case i >= len(x.Runs):
		return wire.Refuse(wire.Invalid, "advertisement %s names a run that the step lacks", op.Ad.CID)
	case added.generations[i] == 0:
		added.owners[i], added.generations[i] = c, c.Generation
		added.filled.Set(c.Generation, true)
		countEntries(x, c, x.Runs[i])
		if crowding.CountCopies(x, p, c, op.Ad.ContextID, x.Runs[i]) {
			c.WithinLimit = false
		}
		return crowding.Admit(x, p, c, op, x.Runs[i])
	case added.generations[i] != c.Generation:
		return wire.Refuse(wire.Invalid, "advertisement %s shares a run with another generation", op.Ad.CID)
	}
	return nil
}

// StartsRun reports whether an op is the first of its step to name its run.
func StartsRun(x *rows.Tx, op *wire.Op) bool {
	return op.Run > 0 && int(op.Run) <= len(x.Runs) && additionsOf(x).owners[op.Run-1] == nil
}

// CheckFilter refuses a run from which the worker has left out repeats that its context no longer has.
// It is called for the first op of the run, once that has had its effect.
func CheckFilter(x *rows.Tx, a *wire.Advance, op *wire.Op) *wire.Refusal {
	i, c := slices.IndexFunc(a.Filters, func(f wire.Filter) bool { return f.Run == op.Run }), additionsOf(x).owners[op.Run-1]
	switch {
	case i < 0 || c == nil:
	case a.Filters[i].Relies != wire.Token{} && a.Filters[i].Relies != c.Stamp:
		return wire.Refuse(wire.Outdated, "the context of advertisement %s has changed since its repeats were dropped", op.Ad.CID)
	case a.Filters[i].Stamps:
		c.Stamp = a.To
	}
	return nil
}

// MaySpill reports whether a context may have links beyond those in its row.
func MaySpill(c *rows.Context) bool { return len(c.Links) == inlineLinks }

// ScanSpilled visits those links in order, from after a given one.
func ScanSpilled(s *rows.State, p *rows.Provider, c *rows.Context, after string, visit func(link string) bool) {
	if MaySpill(c) {
		s.Scan(linkKey(p.Number, c.Generation, cid.Undef), after, func(link string, _ []byte) bool { return visit(link) })
	}
}

func dropSpilledLinks(x *rows.Tx, p *rows.Provider, c *rows.Context) {
	if MaySpill(c) {
		x.DeleteAll(linkKey(p.Number, c.Generation, cid.Undef))
	}
}

// Recount takes a context's entries out of its provider's usage. They count again as they are sent.
func Recount(p *rows.Provider, c *rows.Context) {
	p.Hashes, c.Hashes = p.Hashes-c.Hashes, 0
	crowding.Recount(p, c)
}

// Empty takes a context's generation, and with that its entries. It keeps its metadata and extended providers.
func Empty(x *rows.Tx, p *rows.Provider, c *rows.Context) {
	dropSpilledLinks(x, p, c)
	crowding.EndGeneration(x, p, c)
	classes.Release(p, c)
	c.Origin, c.Generation, c.Links, c.Stamp = c.Life(), 0, nil, wire.Token{}
}

// Renumber gives an emptied context a new generation.
func Renumber(x *rows.Tx, p *rows.Provider, c *rows.Context) {
	c.Generation = x.NewGeneration()
	classes.Classify(x, p, c) // Without room for a class, it is in every answer.
}

func additionsOf(x *rows.Tx) *additions {
	a := rows.Local[additions](x.State)
	if a.owners == nil {
		a.owners, a.generations = make([]*rows.Context, len(x.Runs)), make([]index.Generation, len(x.Runs))
	}
	return a
}
