package ledger

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
)

// Chains and providers had other layouts up to version 4 of the rules. Package rules6 rewrites those of a table, but
// the orders that such a release has saved for a restore still have them.

// unknownTip is the Former of a chain whose tip release 92966d8 did not keep. No advertisement has this CID, so no head leads through it.
var unknownTip = cid.MustParse("bafkqaaa")

// TipUnknown reports whether the chain's old heads cannot be told from its newest, because release 92966d8 made it start again.
func (ch *Chain) TipUnknown() bool { return ch.Cursor == unknownTip }

// readOld decodes a chain of an earlier release, and returns its cursor to the furthest advertisement that it names.
func (ch *Chain) readOld(c *coder) {
	// former is its tip before a provider was erased. left and leftTip are its cursor and tip before a wider policy made it start again.
	var former, left, leftTip cid.Cid
	var restarted uint64
	ch.Reading.code(c)
	number(c, &ch.Ads)
	number(c, &ch.Drained)
	number(c, &ch.Epoch)
	c.skipNumbers(1)
	c.flag(&ch.Gaps)
	if c.has(secondEncoding) {
		ch.Rejections.code(c)
		c.skipNumbers(1)
		number(c, &ch.Sequence)
		c.cid(&ch.Tip)
		number(c, &ch.Horizon)
		c.flag(&ch.Retracts)
		number(c, &restarted)
		c.skipNumbers(1)
		c.cid(&former)
		number(c, &ch.Branched)
		c.flag(&ch.Walked)
	}
	if c.has(fourthEncoding) {
		c.skipNumbers(1)
		number(c, &ch.Blind)
		c.flag(&ch.BlindStart)
		number(c, &ch.Opened)
		ch.CatchUp.code(c)
		c.cid(&left)
		c.cid(&leftTip)
		c.skipNumbers(1)
		number(c, &ch.Skips)
		c.skipNumbers(1)
		number(c, &ch.Restart.At)
		c.skipNumbers(4)
		number(c, &ch.Inherited)
	}
	ch.OldRejections, ch.Erased = ch.Gaps, restarted > 0
	switch {
	case left.Defined():
		ch.jumpTo(left, leftTip)
	case ch.Restart.At != 0 && former.Defined():
		ch.Restart.Head = former
	case !ch.Walked && !ch.Head.Defined(): // it has served nothing, and had been given another's
	case former.Defined():
		ch.jumpTo(former, former)
	}
	if !ch.restarting() {
		ch.Restart = restart{}
	}
}

func (ch *Chain) jumpTo(cursor, tip cid.Cid) {
	ch.Cursor, ch.Tip, ch.Partial, ch.Walked = cursor, tip, Partial{}, true
	ch.Lag, ch.Gap, ch.Waiting, ch.Blocked, ch.Walking = 0, Gap{}, "", cid.Undef, false
}

// readOld decodes a provider of an earlier release.
func (p *provider) readOld(c *coder) {
	p.listing.code(c)
	text(c, &p.Publisher)
	p.usage.code(c)
	list(c, &p.History, record)
	c.time(&p.Clock)
	if c.has(secondEncoding) {
		number(c, &p.HiddenAt)
		number(c, &p.Handover)
		list(c, (*[]class)(&p.Classes), record)
		list(c, (*[]uint64)(&p.Recent), number)
		text(c, &p.Signer)
		p.Sampled.code(c)
	}
	if !c.has(fourthEncoding) {
		return
	}
	r := &p.Refill
	c.flag(&r.Restored)
	number(c, &r.Stage) // a flag, and 1 is dropping
	text(c, &r.Link)
	c.flag(&r.Unsent)
	number(c, &r.Owed)
	c.flag(&r.Behind)
	list(c, &r.Lacking, text)
	c.flag(&r.GivenUp)
	number(c, &r.WholeAt)
	list(c, &p.Furthest, record)
	list(c, new([]peer.ID), text)
	c.cid(&p.AddrsBy)
	c.cid(&p.ExtendedBy)
	c.skipNumbers(2)
	text(c, new(peer.ID))
	c.flag(&p.Opaque)
	c.skipNumbers(4)
	c.flag(&p.Merged)
	number(c, &p.UnclassedBytes)
}

// codeSixth has the fields that the sixth encoding added. Most served to order two chains, and are dropped.
func (u *catchUp) codeSixth(c *coder) {
	list(c, &u.Recalled, (*coder).cid)
	list(c, new([]lastAd), record)
	list(c, &u.Told, number)
	c.flag(new(bool))
	number(c, new(uint64))
	list(c, new([]uint64), number)
	c.flag(new(bool))
}
