package wire

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// UnknownTip is the Former of a chain whose tip release 92966d8 did not keep. No advertisement has this CID, so no head leads through it.
var UnknownTip = cid.MustParse("bafkqaaa")

// TipUnknown reports whether the chain's old heads cannot be told from its newest, because release 92966d8 made it start again.
func (ch *Chain) TipUnknown() bool { return ch.Cursor == UnknownTip }

// codeSixth has the fields that the sixth encoding added. Most served to order two chains, and are dropped.
func (u *CatchUp) codeSixth(c *coding.Coder) {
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
