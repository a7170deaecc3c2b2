package rows

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A Rebuild reads its providers' chains from their start into a draft, which has hidden providers, cursors and rows of its own. The live
// chains go on meanwhile. Once the draft has caught up, one step swaps it in.
type Rebuild struct {
	ID        wire.RebuildID
	Providers []peer.ID
	// Parts are the publishers that it reads, in order.
	Parts []Part
	// Without are the publishers that the operator has revoked since the command. A provider's own key cannot lose its permission.
	Without []peer.ID
	// TookTurns are the providers for which it may have applied two publishers' advertisements in another order than the live chains did.
	TookTurns []peer.ID
	// Accepted is the operator's word to swap even so.
	Accepted bool
	// Converted means that it finishes what an earlier release began, and that no operator has asked for it.
	Converted bool
	// OrderInDoubt is a provider whose publishers may have taken turns, with an effect that the live answers would not show. It may be empty.
	OrderInDoubt peer.ID
	// LeftAt is when it last learnt that a chain has left what it applied, or 0.
	LeftAt index.Position
}

func (r *Rebuild) Code(c *coding.Coder) {
	coding.Number(c, &r.ID)
	coding.List(c, &r.Providers, coding.Text)
	coding.List(c, &r.Parts, coding.Record)
	coding.List(c, &r.Without, coding.Text)
	coding.List(c, &r.TookTurns, coding.Text)
	c.Flag(&r.Accepted)
	c.Flag(&r.Converted)
	coding.Text(c, &r.OrderInDoubt)
	coding.Number(c, &r.LeftAt)
}

// Names reports whether it rebuilds a provider. A nil Rebuild names none.
func (r *Rebuild) Names(provider peer.ID) bool {
	return r != nil && slices.Contains(r.Providers, provider)
}

// Part returns the part that reads a publisher's chain, or nil.
func (r *Rebuild) Part(publisher peer.ID) *Part {
	if i := r.Place(publisher); i >= 0 {
		return &r.Parts[i]
	}
	return nil
}

// Place returns the index of that part, or -1.
func (r *Rebuild) Place(publisher peer.ID) int {
	return slices.IndexFunc(r.Parts, func(p Part) bool { return p.Publisher == publisher })
}

// A Part is one publisher's chain in a rebuild.
type Part struct {
	Publisher peer.ID
	// Named means that the operator has given it its place in the order.
	Named bool
	// Older means that its chain waited for its order when the operator asked for the rebuild. It is read first, and as far as it has been followed.
	Older   bool
	Goal    wire.Goal
	Checked HeadCheck
	// Latest is, for each of the rebuild's Providers, the last position at which a live chain applied something of it that this part has applied.
	Latest []index.Position
	// Undated means that the last that it has applied has no row, and may be newer than any other part's.
	Undated bool
	// Place is the Sequence that the live chain had where this part is now.
	Place uint64
}

func (p *Part) Code(c *coding.Coder) {
	coding.Text(c, &p.Publisher)
	c.Flag(&p.Named)
	p.Goal.Code(c)
	p.Checked.Code(c)
	coding.List(c, &p.Latest, coding.Number)
	c.Flag(&p.Undated)
	coding.Number(c, &p.Place)
	if c.Has(coding.Seventh) {
		c.Flag(&p.Older)
	}
}

// A HeadCheck records that a worker has checked that the draft has all that lookups show under its publisher's heads. It is zero until the
// first.
type HeadCheck struct {
	At index.Position
	// Head was the live chain's.
	Head cid.Cid
	// AfterAllRead is set once one has been made with every chain read.
	AfterAllRead bool
}

func (h *HeadCheck) Code(c *coding.Coder) {
	coding.Number(c, &h.At)
	c.CID(&h.Head)
	c.Flag(&h.AfterAllRead)
}
