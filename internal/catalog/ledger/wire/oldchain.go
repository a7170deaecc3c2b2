package wire

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// Chains and providers had other layouts up to version 4 of the rules. Package rules6 rewrites those of a table, but
// the orders that such a release has saved for a restore still have them.

// UnknownTip is the Former of a chain whose tip release 92966d8 did not keep. No advertisement has this CID, so no head leads through it.
var UnknownTip = cid.MustParse("bafkqaaa")

// TipUnknown reports whether the chain's old heads cannot be told from its newest, because release 92966d8 made it start again.
func (ch *Chain) TipUnknown() bool { return ch.Cursor == UnknownTip }

// readOld decodes a chain of an earlier release, and returns its cursor to the furthest advertisement that it names.
func (ch *Chain) readOld(c *coding.Coder) {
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
	if !ch.Restarting() {
		ch.Restart = Restart{}
	}
}

func (ch *Chain) jumpTo(cursor, tip cid.Cid) {
	ch.Cursor, ch.Tip, ch.Partial, ch.Walked = cursor, tip, Partial{}, true
	ch.Lag, ch.Gap, ch.Waiting, ch.Blocked, ch.Walking = 0, Gap{}, "", cid.Undef, false
}

// codeSixth has the fields that the sixth encoding added. Most served to order two chains, and are dropped.
func (u *catchUp) codeSixth(c *coding.Coder) {
	coding.List(c, &u.Recalled, (*coding.Coder).CID)
	coding.List(c, new([]struct{}), func(c *coding.Coder, _ *struct{}) {
		coding.Text(c, new(peer.ID))
		c.CID(new(cid.Cid))
		coding.Number(c, new(uint64))
		coding.Number(c, new(uint64))
	})
	coding.List(c, &u.Told, coding.Number)
	c.Flag(new(bool))
	coding.Number(c, new(uint64))
	coding.List(c, new([]uint64), coding.Number)
	c.Flag(new(bool))
}
