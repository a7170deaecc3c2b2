package inherited

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Chains and providers had other layouts up to version 4 of the rules. Package rules6 rewrites those of a table, but
// backups, and the operator commands that such a release has saved for a restore, still have them.
type (
	oldChain    struct{ *wire.Chain }
	oldProvider struct{ *rows.Provider }
	// Contexts had another up to version 6. They keep it until they next change, or their advertisements are migrated.
	oldContext struct{ *rows.Context }
)

func (Data) OldLayout(row coding.Coded) coding.Coded {
	switch row := row.(type) {
	case *wire.Chain:
		return oldChain{row}
	case *rows.Context:
		return oldContext{row}
	}
	return oldProvider{row.(*rows.Provider)}
}

// Code decodes a chain of an earlier release, and returns its cursor to the furthest advertisement that it names.
func (ch oldChain) Code(c *coding.Coder) {
	// former is its tip before a provider was erased. left and leftTip are its cursor and tip before a wider policy made it start again.
	var former, left, leftTip cid.Cid
	var restarted uint64
	ch.Reading.Code(c)
	coding.Number(c, &ch.Ads)
	coding.Number(c, &ch.Drained)
	coding.Number(c, &ch.Epoch)
	c.SkipNumbers(1)
	c.Flag(&ch.Gaps)
	if c.Has(coding.Second) {
		ch.Rejections.Code(c)
		c.SkipNumbers(1)
		coding.Number(c, &ch.Sequence)
		c.CID(&ch.Tip)
		coding.Number(c, &ch.Horizon)
		c.Flag(&ch.Retracts)
		coding.Number(c, &restarted)
		c.SkipNumbers(1)
		c.CID(&former)
		coding.Number(c, &ch.Branched)
		c.Flag(&ch.Walked)
	}
	if c.Has(coding.Fourth) {
		c.SkipNumbers(1)
		coding.Number(c, &ch.Blind)
		c.Flag(&ch.BlindStart)
		coding.Number(c, &ch.Opened)
		ch.CatchUp.Code(c)
		c.CID(&left)
		c.CID(&leftTip)
		c.SkipNumbers(1)
		coding.Number(c, &ch.Skips)
		c.SkipNumbers(1)
		coding.Number(c, &ch.Restart.At)
		c.SkipNumbers(4)
		coding.Number(c, &ch.Inherited)
	}
	ch.OldRejections, ch.Erased, ch.Settles = ch.Gaps, restarted > 0, true // Settles may be, for all that is known.
	switch {
	case left.Defined():
		ch.jumpTo(left, leftTip)
	case ch.Restart.At != 0 && former.Defined():
		ch.Restart.Head = former
	case !ch.Walked && !ch.Head.Defined(): // it has served nothing, and had been given another's
	case former.Defined():
		ch.jumpTo(former, former)
	}
	if !ch.Restarting() {
		ch.Restart = wire.Restart{}
	}
}

func (ch oldChain) jumpTo(cursor, tip cid.Cid) {
	ch.Cursor, ch.Tip, ch.Partial, ch.Walked = cursor, tip, wire.Partial{}, true
	ch.Lag, ch.Gap, ch.Waiting, ch.Blocked, ch.Walking = 0, wire.Gap{}, "", cid.Undef, false
}

// Code decodes a provider of an earlier release.
func (p oldProvider) Code(c *coding.Coder) {
	p.Listing.Code(c)
	coding.Text(c, &p.Publisher)
	p.CodeUsage(c)
	coding.List(c, &p.Milestones, coding.Record)
	c.Time(&p.Clock)
	if c.Has(coding.Second) {
		coding.Number(c, &p.HiddenAt)
		coding.Number(c, &p.Handover)
		coding.List(c, (*[]rows.Class)(&p.Classes), coding.Record)
		coding.List(c, (*[]uint64)(&p.Recent), coding.Number)
		coding.Text(c, &p.Signer)
		p.Sampled.Code(c)
	}
	if !c.Has(coding.Fourth) {
		return
	}
	var behind, givenUp bool
	r := &p.Refetch
	c.Flag(&r.Restored)
	coding.Number(c, &r.Stage) // a flag, and 1 is dropping
	coding.Text(c, &r.Link)
	c.Flag(&r.Unsent)
	coding.Number(c, &r.Owed)
	c.Flag(&behind)
	coding.List(c, &r.Lacking, coding.Text)
	c.Flag(&givenUp)
	r.Gate = rows.GateOf(behind, givenUp)
	coding.Number(c, &r.WholeAt)
	coding.List(c, &p.Furthest, coding.Record)
	coding.List(c, new([]peer.ID), coding.Text)
	c.CID(&p.AddrsBy)
	c.CID(&p.ExtendedBy)
	c.SkipNumbers(2)
	coding.Text(c, new(peer.ID))
	c.Flag(&p.Opaque)
	c.SkipNumbers(4)
	c.Flag(&p.Merged)
	coding.Number(c, &p.UnclassedBytes)
}

// Code decodes a context of an earlier release.
func (r oldContext) Code(c *coding.Coder) {
	r.Description.Code(c)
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
		coding.Number(c, &r.Distinct.Count)
		coding.List(c, &r.Distinct.Lowest, coding.Number)
		c.Flag(&r.WithinLimit)
		c.Flag(&r.Small)
		c.Flag(&r.Crowds)
		coding.Number(c, &r.CopySamples)
		if c.Has(coding.Sixth) {
			c.Flag(&r.MisleadsStock)
		}
		return
	}
	if c.Has(coding.Fourth) {
		c.SkipNumbers(4)
	}
	r.Distinct.Count = r.Hashes // which includes repeats
}
