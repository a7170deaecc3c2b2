package ledger

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// inlineLinks is how many entries links a context's own record holds. Most
// contexts have one, and so need no other key and no range deletion.
const inlineLinks = 4

// A description is the part of a context that nodes keep.
type description struct {
	// Generation is 0 until the context gets entries. Its Extension may come first.
	Generation index.Generation
	Metadata   []byte
	Extension  wire.Extension
	Class      index.Class
	// Withheld are the extended providers that nodes were not sent, because they are denied.
	Withheld []peer.ID
}

func (d *description) Code(c *coding.Coder) {
	coding.Number(c, &d.Generation)
	c.Bytes(&d.Metadata)
	d.Extension.Code(c)
	if c.Has(coding.Second) {
		coding.Number(c, &d.Class)
		coding.List(c, &d.Withheld, coding.Text)
	}
}

// A contextRecord is the row of a context. Each of its parts is named after the only package that writes it, but package classes writes Class.
type contextRecord struct {
	ContextContent
	ContextCrowding
	ContextRefetch
	// UnclassedBytes is what it counts toward RuleSet.UnclassedBytes.
	UnclassedBytes uint64
}

// ContextContent is what a context holds, and how nodes store it.
type ContextContent struct {
	description
	Hashes uint64
	// Links are the first entries links that this generation has ingested whole.
	Links []cid.Cid
	// Stamp is the token of the last step whose Filter stamped this generation.
	Stamp wire.Token
	// Origin is the generation that it had before it was first emptied, or 0.
	Origin index.Generation
	// ExtendedBy is the advertisement that gave Extension.
	ExtendedBy cid.Cid
	// Distinct counts its keys, also those that a refetch has yet to bring back.
	Distinct distinctCount
	// WithinLimit is whether they were few enough for a small context when they were last judged. Small is whether nodes have it as one.
	WithinLimit, Small bool
	// MisleadsStock is whether nodes have it marked so.
	MisleadsStock bool
}

// ContextCrowding is what a context has added to its provider's measures of crowding.
type ContextCrowding struct {
	// Samples counts its entries in sampleSpace, and CopySamples those in copySampleSpace.
	Samples, CopySamples uint64
	Peaks                []peak
	// Crowds means that it is never within the limit, since it has an entry where its provider gets no more copies.
	Crowds bool
}

// ContextRefetch counts a context's debts.
type ContextRefetch struct {
	// Owed counts its links whose entries nodes lack, and Resends those that a reset has yet to send again.
	Owed, Resends uint64
	// Cuts counts the links of which this generation has only the first pieces, and all that it should.
	Cuts uint64
	// PaidAt is when a debt that had been given up was last paid.
	PaidAt index.Position
	// Postponed counts its advertisements whose entries are postponed.
	Postponed uint64
}

// life names the context from its first entries until its removal, also if it is emptied on the way. It is 0 before and after.
func (r *contextRecord) life() index.Generation { return cmp.Or(r.Origin, r.Generation) }

func (r *contextRecord) Code(c *coding.Coder) {
	r.description.Code(c)
	coding.Number(c, &r.Hashes)
	coding.List(c, &r.Links, (*coding.Coder).CID)
	if c.Has(coding.Second) {
		r.Stamp.Code(c)
		coding.Number(c, &r.Samples)
	}
	if c.Has(coding.Fourth) {
		coding.Number(c, &r.Origin)
		coding.Number(c, &r.Owed)
		coding.Number(c, &r.Cuts)
		coding.Number(c, &r.PaidAt)
		coding.List(c, &r.Peaks, coding.Record)
		c.CID(&r.ExtendedBy)
		coding.Number(c, &r.UnclassedBytes)
	}
	if c.Has(coding.Fifth) {
		coding.Number(c, &r.Resends)
		r.Distinct.Code(c)
		c.Flag(&r.WithinLimit)
		c.Flag(&r.Small)
		c.Flag(&r.Crowds)
		coding.Number(c, &r.CopySamples)
		if c.Has(coding.Sixth) {
			c.Flag(&r.MisleadsStock)
		}
		if c.Has(coding.Seventh) {
			coding.Number(c, &r.Postponed)
		}
		return
	}
	if c.Has(coding.Fourth) {
		c.SkipNumbers(4)
	}
	r.Distinct.Count = r.Hashes // which includes repeats
}

// linkKey returns the key of one link of a generation or, for cid.Undef, the prefix of all.
func linkKey(number index.ProviderNumber, generation index.Generation, link cid.Cid) []byte {
	return key(linkSpace, ordered(number), ordered(generation), link.KeyString())
}

// ingested reports whether the live generation of ad's context has all of ad's entries.
func (s *state) ingested(ad *wire.Ad) bool {
	number := s.provider(ad.Provider).Number
	return s.hasLink(number, s.context(number, ad.ContextID), ad.Entries)
}

// hasIngested is ingested, with what this step has added.
func (x *tx) hasIngested(ad *wire.Ad) bool {
	number, added := x.provider(ad.Provider).Number, x.additions().links
	return len(added) > 0 && added[string(linkKey(number, x.context(number, ad.ContextID).Generation, ad.Entries))] || x.ingested(ad)
}

func (s *state) hasLink(number index.ProviderNumber, c *contextRecord, link cid.Cid) bool {
	found := slices.Contains(c.Links, link)
	if !found && content_MaySpill(c) {
		_, found = s.t.Get(linkKey(number, c.Generation, link))
	}
	return found
}

// additions is what a step has added to its contexts.
type additions struct {
	// owners[i] is the context that the step's run i is for, and generations[i] was then its generation.
	owners      []*contextRecord
	generations []index.Generation
	// filled holds those generations.
	filled Map[index.Generation, bool]
	// links holds the keys that it has added to linkSpace.
	links Map[string, bool]
}

func (x *tx) additions() *additions {
	a := local[additions](x.state)
	if a.owners == nil {
		a.owners, a.generations = make([]*contextRecord, len(x.runs)), make([]index.Generation, len(x.runs))
	}
	return a
}

// content_Remove removes a context, and frees what it has used of its provider's quota.
func (x *tx) content_Remove(p *provider, c *contextRecord) {
	x.dropSpilledLinks(p, c)
	if c.life() != 0 {
		p.Contexts--
	}
	p.Hashes, p.ExtendedBytes = p.Hashes-c.Hashes, p.ExtendedBytes-c.Extension.Size()
	crowding_Removed(p, c)
	p.declass(c)
	x.noteRows(c.Samples + c.CopySamples + c.Postponed)
	*c = contextRecord{}
}

// content_Update gives a context the entries, metadata and extended providers of an op's advertisement.
func (x *tx) content_Update(p *provider, c *contextRecord, op *wire.Op) *wire.Refusal {
	ad := &op.Ad
	before, hadNoClass := usageOf(p), c.Generation != 0 && c.Class == index.Unclassed && c.UnclassedBytes == 0
	if ad.Extends && len(ad.ContextID) > 0 {
		extension := x.extensionOf(ad)
		p.ExtendedBytes += extension.Size() - c.Extension.Size()
		c.Extension, c.ExtendedBy = extension, ad.CID
	}
	if ad.Entries.Defined() {
		if refusal := x.addEntries(p, c, op, op.EndsEntries()); refusal != nil {
			return refusal
		}
	}
	if c.life() != 0 && len(ad.Metadata) > 0 {
		c.Metadata = ad.Metadata
	}
	if c.Generation != 0 && !x.classify(p, c) && !hadNoClass {
		return wire.Refuse(wire.OverLimit, "the provider's contexts would pass the limit of %d different sets of protocols and extended providers", x.rules().Classes)
	}
	return x.checkQuota(ad.Provider, before)
}

// addEntries adds those of an op to its context. whole is whether the context then has all that its link names.
func (x *tx) addEntries(p *provider, c *contextRecord, op *wire.Op, whole bool) *wire.Refusal {
	ad := &op.Ad
	if c.life() == 0 {
		p.Contexts++
		c.WithinLimit = x.smallLimit(&x.global) > 0
	}
	if c.Generation == 0 {
		c.Generation = x.newGeneration()
	}
	switch known := x.hasIngested(ad); {
	case op.Action == wire.Reuse && !known:
		return wire.Refuse(wire.Outdated, "the context of advertisement %s no longer has its entries", ad.CID)
	case known || !whole:
	case len(c.Links) < inlineLinks:
		c.Links = append(c.Links, ad.Entries)
	default:
		link := linkKey(p.Number, c.Generation, ad.Entries)
		x.additions().links.Set(string(link), true)
		x.set(link)
	}
	if c.Hashes == 0 && x.countAlias(p, c, ad) {
		c.WithinLimit = false
	}
	c.Hashes += op.Hashes
	p.Hashes += op.Hashes
	if op.Run == 0 {
		return nil
	}
	return x.takeRun(p, c, op)
}

// takeRun gives a context the run that an op names, unless an earlier op of the step has.
func (x *tx) takeRun(p *provider, c *contextRecord, op *wire.Op) *wire.Refusal {
	switch i, added := int(op.Run-1), x.additions(); {
	case i >= len(x.runs):
		return wire.Refuse(wire.Invalid, "advertisement %s names a run that the step lacks", op.Ad.CID)
	case added.generations[i] == 0:
		added.owners[i], added.generations[i] = c, c.Generation
		added.filled.Set(c.Generation, true)
		if x.countEntries(c, x.runs[i]); x.countCopies(p, c, op.Ad.ContextID, x.runs[i]) {
			c.WithinLimit = false
		}
		return x.crowding_Admit(p, c, op, x.runs[i])
	case added.generations[i] != c.Generation:
		return wire.Refuse(wire.Invalid, "advertisement %s shares a run with another generation", op.Ad.CID)
	}
	return nil
}

// startsRun reports whether an op is the first of its step to name its run.
func (x *tx) startsRun(op *wire.Op) bool {
	return op.Run > 0 && int(op.Run) <= len(x.runs) && x.additions().owners[op.Run-1] == nil
}

// checkFilter refuses a run from which the worker has left out repeats that its context no longer has.
// It is called for the first op of the run, once that has had its effect.
func (x *tx) checkFilter(a *wire.Advance, op *wire.Op) *wire.Refusal {
	i, c := slices.IndexFunc(a.Filters, func(f wire.Filter) bool { return f.Run == op.Run }), x.additions().owners[op.Run-1]
	switch {
	case i < 0 || c == nil:
	case a.Filters[i].Relies != wire.Token{} && a.Filters[i].Relies != c.Stamp:
		return wire.Refuse(wire.Outdated, "the context of advertisement %s has changed since its repeats were dropped", op.Ad.CID)
	case a.Filters[i].Stamps:
		c.Stamp = a.To
	}
	return nil
}

// content_MaySpill reports whether a context may have links beyond those in its row.
func content_MaySpill(c *contextRecord) bool { return len(c.Links) == inlineLinks }

// content_ScanSpilled visits those links in order, from after a given one.
func (s *state) content_ScanSpilled(p *provider, c *contextRecord, after string, visit func(link string) bool) {
	if content_MaySpill(c) {
		s.scan(linkKey(p.Number, c.Generation, cid.Undef), after, func(link string, _ []byte) bool { return visit(link) })
	}
}

func (x *tx) dropSpilledLinks(p *provider, c *contextRecord) {
	if content_MaySpill(c) {
		x.deleteAll(linkKey(p.Number, c.Generation, cid.Undef))
	}
}

// content_Recount takes a context's entries out of its provider's usage. They count again as they are sent.
func content_Recount(p *provider, c *contextRecord) {
	p.Hashes, c.Hashes = p.Hashes-c.Hashes, 0
	crowding_Recount(p, c)
}

// content_Empty takes a context's generation, and with that its entries. It keeps its metadata and extended providers.
func (x *tx) content_Empty(p *provider, c *contextRecord) {
	x.dropSpilledLinks(p, c)
	p.declass(c)
	c.Origin, c.Generation, c.Links, c.Stamp = c.life(), 0, nil, wire.Token{}
}

// content_Renumber gives an emptied context a new generation.
func (x *tx) content_Renumber(p *provider, c *contextRecord) {
	c.Generation = x.newGeneration()
	x.classify(p, c) // Without room for a class, it is in every answer.
}

// deleteStored deletes the rows that are kept under a provider's number.
func (x *tx) deleteStored(number index.ProviderNumber) {
	for _, space := range []byte{contextSpace, extensionSpace, linkSpace, debtSpace, resendSpace, postponedSpace, sampleSpace, copySampleSpace, tombstoneSpace} {
		x.deleteAll(key(space, ordered(number)))
	}
}
