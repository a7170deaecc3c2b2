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

type contextRecord struct {
	description
	Hashes uint64
	// Links are the first entries links that this generation has ingested whole.
	Links []cid.Cid
	// Stamp is the token of the last step whose Filter Logged this generation.
	Stamp wire.Token
	// Samples counts its entries in sampleSpace, and CopySamples those in copySampleSpace.
	Samples, CopySamples uint64
	// Origin is the generation that it had before it was first emptied, or 0. Owed counts its debts.
	Origin index.Generation
	Owed   uint64
	// Cuts counts the links of which this generation has only the first pieces, and all that it should.
	Cuts uint64
	// PaidAt is when a debt that had been given up was last paid.
	PaidAt index.Position
	Peaks  []peak
	// ExtendedBy is the advertisement that gave Extension.
	ExtendedBy cid.Cid
	// UnclassedBytes is what it counts toward RuleSet.UnclassedBytes.
	UnclassedBytes uint64
	// Resends counts its links that a reset has yet to send again.
	Resends uint64
	// Distinct counts its keys, also those that a refill has yet to bring back.
	Distinct distinctCount
	// WithinLimit is whether they were few enough for a small context when they were last judged. Small is whether nodes have it as one.
	WithinLimit, Small bool
	// Crowds means that it is never within the limit, since it has an entry where its provider gets no more copies.
	Crowds bool
	// MisleadsStock is whether nodes have it marked so.
	MisleadsStock bool
	// Postponed counts its advertisements whose entries are.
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
	number := x.provider(ad.Provider).Number
	return len(x.newLinks) > 0 && x.newLinks[string(linkKey(number, x.context(number, ad.ContextID).Generation, ad.Entries))] || x.ingested(ad)
}

func (s *state) hasLink(number index.ProviderNumber, c *contextRecord, link cid.Cid) bool {
	found := slices.Contains(c.Links, link)
	if !found && len(c.Links) == inlineLinks {
		_, found = s.t.Get(linkKey(number, c.Generation, link))
	}
	return found
}

// changeContext applies what an op says about its context.
func (x *tx) changeContext(p *provider, op *wire.Op) *wire.Refusal {
	ad := &op.Ad
	c := x.editContext(ad.Provider, ad.ContextID)
	if ad.Remove {
		if len(c.Links) == inlineLinks {
			x.deleteAll(linkKey(p.Number, c.Generation, cid.Undef))
		}
		x.cancelDebts(ad.Provider, c)
		p.Postponed -= c.Postponed
		p.release(c)
		p.level(c)
		p.declass(c)
		p.Sampled.Samples -= c.Samples
		p.Copies.Samples -= min(c.CopySamples, p.Copies.Samples)
		x.noteRows(c.Samples + c.CopySamples + c.Postponed)
		x.compareRemoval(ad.Provider, ad.ContextID, c)
		*c = contextRecord{}
		return nil
	}
	before, inherited := p.usage, c.Generation != 0 && c.Class == index.Unclassed && c.UnclassedBytes == 0
	if ad.Extends && len(ad.ContextID) > 0 {
		extension := x.extensionOf(ad)
		p.ExtendedBytes += extension.Size() - c.Extension.Size()
		c.Extension, c.ExtendedBy = extension, ad.CID
	}
	if ad.Entries.Defined() {
		if refusal := x.addEntries(p, c, op, op.Resume == nil && op.Action != wire.Postpone); refusal != nil {
			return refusal
		}
	}
	if c.life() != 0 && len(ad.Metadata) > 0 {
		c.Metadata = ad.Metadata
	}
	if c.Generation != 0 && !x.classify(p, c) && !inherited {
		return wire.Refuse(wire.OverLimit, "the provider's contexts would pass the limit of %d different sets of protocols and extended providers", x.rules().Classes)
	}
	return p.check(before, x.quota(ad.Provider), x.rules())
}

// addEntries adds those of an op. Whole is whether the context then has all that its link names.
func (x *tx) addEntries(p *provider, c *contextRecord, op *wire.Op, whole bool) *wire.Refusal {
	ad := &op.Ad
	if c.life() == 0 {
		p.Contexts++
		c.WithinLimit = x.smallLimit(&x.global) > 0
	}
	if c.Generation == 0 {
		x.global.LastGeneration++
		c.Generation = x.global.LastGeneration
	}
	known := x.hasIngested(ad)
	if op.Action != wire.Postpone {
		x.compareLink(ad.Provider, ad.ContextID, ad.Entries)
	}
	switch {
	case op.Action == wire.Reuse && !known:
		return wire.Refuse(wire.Outdated, "the context of advertisement %s no longer has its entries", ad.CID)
	case known || !whole:
	case len(c.Links) < inlineLinks:
		c.Links = append(c.Links, ad.Entries)
	default:
		link := linkKey(p.Number, c.Generation, ad.Entries)
		x.newLinks[string(link)] = true
		x.set(link)
	}
	if whole {
		x.pay(ad.Provider, c, ad.Entries)
	}
	if c.Hashes == 0 {
		x.countAlias(p, c, ad)
	}
	c.Hashes += op.Hashes
	p.Hashes += op.Hashes
	if op.Run == 0 {
		return nil
	}
	switch i := int(op.Run - 1); {
	case i >= len(x.runs):
		return wire.Refuse(wire.Invalid, "advertisement %s names a run that the step lacks", ad.CID)
	case x.generations[i] == 0:
		x.owners[i], x.generations[i], x.filled[c.Generation] = c, c.Generation, true
		x.countEntries(c, x.runs[i])
		x.countCopies(p, c, ad.ContextID, x.runs[i])
		p.spread(x.runs[i], c, x.rules(), x.sampler(sampleSpace, &contextRecord{}, 0)) // one secret for all contexts
		if r := x.rules(); op.Action != wire.Refetch && p.Recent.crowdedBy(x.runs[i], r) {
			return wire.Refuse(wire.OverLimit, "its hashes were chosen to crowd a bucket: %d second hashes lie over %d times closer together than the rest", r.DenseKeys, r.DenseFactor)
		}
		// The step that passes the quota is applied, so that the finding is kept.
		before := x.oldProviders[ad.Provider].Sampled
		if refusal := before.check(x.quota(ad.Provider)); refusal != nil && op.Action != wire.Refetch {
			return refusal
		}
		x.sample(p, c, ad.ContextID, x.runs[i])
	case x.generations[i] != c.Generation:
		return wire.Refuse(wire.Invalid, "advertisement %s shares a run with another generation", ad.CID)
	}
	return nil
}

// deleteStored deletes the rows that are kept under a provider's number.
func (x *tx) deleteStored(number index.ProviderNumber) {
	for _, space := range []byte{contextSpace, extensionSpace, linkSpace, debtSpace, resendSpace, postponedSpace, sampleSpace, copySampleSpace, tombstoneSpace} {
		x.deleteAll(key(space, ordered(number)))
	}
}
