package rows

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A Context is the row of a context. Each of its parts is named after the only package that writes it, but package classes writes Class.
type Context struct {
	ContextContent
	ContextCrowding
	ContextRefetch
	ContextHistory
	// UnclassedBytes is what it counts toward RuleSet.UnclassedBytes.
	UnclassedBytes uint64
}

// ContextContent is what a context holds, and how nodes store it.
type ContextContent struct {
	Description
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
	Distinct DistinctCount
	// WithinLimit is whether they were few enough for a small context when they were last judged. Small is whether nodes have it as one.
	WithinLimit, Small bool
	// MisleadsStock is whether nodes have it marked so.
	MisleadsStock bool
}

// A Description is the part of a context that nodes keep.
type Description struct {
	// Generation is 0 until the context gets entries. Its Extension may come first.
	Generation index.Generation
	Metadata   []byte
	Extension  wire.Extension
	Class      index.Class
	// Withheld are the extended providers that nodes were not sent, because they are denied.
	Withheld []peer.ID
}

func (d *Description) Code(c *coding.Coder) {
	coding.Number(c, &d.Generation)
	c.Bytes(&d.Metadata)
	d.Extension.Code(c)
	if c.Has(coding.Second) {
		coding.Number(c, &d.Class)
		coding.List(c, &d.Withheld, coding.Text)
	}
}

// A DistinctCount estimates a context's distinct keys, so that advertising the same ones again never makes it large.
// It is exact for those that come in one run.
type DistinctCount struct {
	Count uint64
	// Lowest is a k-minimum-values sketch of the keys' last two bytes, in order. It is empty past MaxSmallLimit.
	Lowest []uint16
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

// ContextHistory leads to the rows of a context's advertisements, so that its removal can queue them for deletion.
type ContextHistory struct {
	// FirstAd is zero until one has a row. LaterAds is set once LaterAdSpace has more.
	FirstAd  AdKey
	LaterAds bool
}

// Life names the context from its first entries until its removal, also if it is emptied on the way. It is 0 before and after.
func (r *Context) Life() index.Generation { return cmp.Or(r.Origin, r.Generation) }

// Code leaves out the groups of fields that most contexts lack, since a large table is mostly contexts.
func (r *Context) Code(c *coding.Coder) {
	var (
		hasAd, sampled, stamped = r.FirstAd != AdKey{}, r.Samples+r.CopySamples > 0, r.Stamp != wire.Token{}
		extended                = r.Extension.Override || len(r.Extension.Providers)+len(r.Withheld) > 0 || r.ExtendedBy.Defined() || r.UnclassedBytes > 0
		refetched               = r.Origin != 0 || r.ContextRefetch != ContextRefetch{}
		// An upload has one link, and as many distinct keys as hashes.
		upload   = len(r.Links) == 1 && r.Distinct.Count == r.Hashes
		onlyKeys = !slices.ContainsFunc(r.Peaks, func(p Peak) bool { return p.Entries == 0 || uint64(len(p.Keys)) != 2*p.Entries })
	)
	c.Flags(&r.WithinLimit, &r.Small, &hasAd, &r.LaterAds, &upload, &onlyKeys, &sampled, &stamped, &extended, &refetched, &r.Crowds, &r.Recounted, &r.MisleadsStock)
	coding.Number(c, &r.Generation)
	coding.Number(c, &r.Class)
	coding.Number(c, &r.Hashes)
	c.Bytes(&r.Metadata)
	if upload {
		if c.Reading() {
			r.Links, r.Distinct.Count = make([]cid.Cid, 1), r.Hashes
		}
		c.ShortCID(&r.Links[0])
	} else {
		coding.List(c, &r.Links, (*coding.Coder).ShortCID)
		coding.Number(c, &r.Distinct.Count)
	}
	c.Pairs(&r.Distinct.Lowest)
	if onlyKeys {
		codeKeysOfPeaks(c, &r.Peaks)
	} else {
		coding.List(c, &r.Peaks, coding.Record)
	}
	if hasAd {
		c.Fixed(r.FirstAd[:])
	}
	if sampled {
		coding.Number(c, &r.Samples)
		coding.Number(c, &r.CopySamples)
	}
	if stamped {
		r.Stamp.Code(c)
	}
	if extended {
		r.Extension.Code(c)
		coding.List(c, &r.Withheld, coding.Text)
		c.CID(&r.ExtendedBy)
		coding.Number(c, &r.UnclassedBytes)
	}
	if refetched {
		coding.Number(c, &r.Origin)
		coding.Number(c, &r.PaidAt)
		for _, count := range []*uint64{&r.Owed, &r.Resends, &r.Cuts, &r.Postponed} {
			coding.Number(c, count)
		}
	}
}
