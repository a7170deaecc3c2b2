package wire

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// A Verdict is what one reading of a publisher's chain should do with an advertisement.
type Verdict struct {
	// Done means that it has nothing to do for it or for any before it.
	Done bool
	// Own means that it is Done because this same chain went past it.
	Own bool
	// Later means that another chain has applied it since this one came to its cursor.
	Later bool
	// Undone means that this chain applied it, and that a later advertisement has changed what it did.
	Undone bool
	// By is the chain that applied it. Without one, ForgottenBy are the chains that may have: if it lies before one that they applied, they did.
	By          peer.ID
	ForgottenBy []peer.ID
	// Action counts only if the advertisement is not Done.
	Action Action
	Age    Age
	// Stamp is that of the advertisement's context.
	Stamp Token
	// Stored is whether that context has entries.
	Stored bool
	// Continued means that it is applied, and that some chain has gone on from it.
	Continued bool
	// Live tells a rebuild that a live chain has applied it, and Skipped that one has given it up instead.
	Live, Skipped bool
	// MayPostpone means that the chain may go on without its entries, if they are missing.
	MayPostpone bool
	// InDraft tells a rebuild that it has read that far, on any chain. It is set only if nothing but the CID was given.
	InDraft bool
	// Gap is the End of the gap that chain By was in after it, or 0. It is not known for a provider that this chain does not speak for.
	Gap      uint64
	GapKnown bool
	// Queued means that an earlier walk of this chain has found it, or has found too many to tell.
	// It is set only for the first advertisement of a query, which is where a walk has its head.
	Queued bool
	// LeftOut means that it was applied once, and that a rebuild has left it out. It would undo whatever its provider has advertised
	// in its place. So only a walk that ends at Present may go through it: the cursor of the chain that last spoke for that provider.
	LeftOut bool
	Present cid.Cid
	// MayFollowLeftOut means that it is applied or passed, and that one before it may be LeftOut all the same.
	MayFollowLeftOut bool
	// Unsound means that it is to be rejected for a flaw or for its signer, so that no other chain would apply it either.
	Unsound bool
}

func (v *Verdict) Code(c *coding.Coder) {
	c.Flag(&v.Done)
	c.Flag(&v.Own)
	c.Flag(&v.Later)
	c.Flag(&v.Undone)
	coding.Text(c, &v.By)
	coding.List(c, &v.ForgottenBy, coding.Text)
	coding.Number(c, &v.Action)
	coding.Number(c, &v.Age)
	v.Stamp.Code(c)
	c.Flag(&v.Stored)
	c.Flag(&v.Continued)
	c.Flag(&v.Live)
	c.Flag(&v.Skipped)
	c.Flag(&v.InDraft)
	coding.Number(c, &v.Gap)
	c.Flag(&v.GapKnown)
	c.Flag(&v.Queued)
	c.Flag(&v.LeftOut)
	c.CID(&v.Present)
	c.Flag(&v.MayFollowLeftOut)
	c.Flag(&v.Unsound)
	if c.Has(coding.Seventh) {
		c.Flag(&v.MayPostpone)
	}
}

// An Age says what a walk may conclude from meeting an advertisement.
type Age uint8

const (
	// Unseen advertisements have no row. They are new, or forgotten.
	Unseen Age = iota
	// Recent advertisements are followed by none that is forgotten.
	Recent
	// Old advertisements may be followed by forgotten ones. A walk that meets one before any that is Recent may come from an old head.
	Old
	// Latest is the head with which the chain has started again. A walk that meets it misses nothing.
	Latest
)

// A ListPage is a stretch of a list.
type ListPage struct {
	// Ads are those that now have every permission that they need, in chain order.
	Ads []cid.Cid
	// Through is the Sequence at which the page ends. More is set unless the list does too.
	Through uint64
	More    bool
}

func (p *ListPage) Code(c *coding.Coder) {
	coding.List(c, &p.Ads, (*coding.Coder).CID)
	coding.Number(c, &p.Through)
	c.Flag(&p.More)
}
