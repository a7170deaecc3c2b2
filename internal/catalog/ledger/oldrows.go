package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// readOld decodes a provider of an earlier release.
func (p *provider) readOld(c *coding.Coder) {
	p.listing.Code(c)
	coding.Text(c, &p.Publisher)
	p.usage.Code(c)
	coding.List(c, &p.History, coding.Record)
	c.Time(&p.Clock)
	if c.Has(coding.Second) {
		coding.Number(c, &p.HiddenAt)
		coding.Number(c, &p.Handover)
		coding.List(c, (*[]class)(&p.Classes), coding.Record)
		coding.List(c, (*[]uint64)(&p.Recent), coding.Number)
		coding.Text(c, &p.Signer)
		p.Sampled.Code(c)
	}
	if !c.Has(coding.Fourth) {
		return
	}
	r := &p.Refill
	c.Flag(&r.Restored)
	coding.Number(c, &r.Stage) // a flag, and 1 is dropping
	coding.Text(c, &r.Link)
	c.Flag(&r.Unsent)
	coding.Number(c, &r.Owed)
	c.Flag(&r.Behind)
	coding.List(c, &r.Lacking, coding.Text)
	c.Flag(&r.GivenUp)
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
