package wire

import (
	"fmt"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
)

// A Chain is what has been ingested from one publisher. Its cursor goes back only with the publisher: at a fork, or at the swap of a rebuild.
// Each of its parts has one package that writes it.
type Chain struct {
	// Package history writes these three.
	Reading
	Course
	History
	ChainLists
	// Package recovery writes this.
	CatchUp CatchUp
	ChainRebuild
	ChainInherited
}

// A Course is what a chain has gone past, and what it may do next.
type Course struct {
	// Ads counts the advertisements that it has gone past, and Forgotten those of them whose rows were dropped.
	Ads, Forgotten uint64
	// Skips counts the advertisements that it has skipped.
	Skips uint64
	// Marked counts those that it has marked as queued since it last reached its head.
	Marked uint64
	// Drained is the position at which the chain last reached its head.
	Drained index.Position
	// Epoch rises when a new chain repeats or replaces the old one, which voids that one's rejections and skips.
	Epoch uint64
	// Settles is set once it has gone past an advertisement without applying it. Until then, no mark need be read to find that out.
	Settles bool
	Restart Restart
	// Accepted is the operator's last Accept command for it.
	Accepted Acceptance
	// AcceptedHead may replace the chain by such a command, until the live cursor next moves.
	AcceptedHead cid.Cid
}

// ChainLists is what package lists knows of a chain's rejections.
type ChainLists struct {
	// Gaps is set once the policy has rejected an advertisement of this chain, or a rebuild has left the chain out.
	// From then on, what the chain applies says nothing about what came before.
	Gaps bool
	// OldRejections means that an earlier release has done so, which kept no lists.
	OldRejections bool
	Rejections    Rejections
	// ListClosedAt is the position at which one of its lists last ended.
	ListClosedAt index.Position
}

// ChainRebuild is what package rebuild knows of the rebuilds that have read a chain.
type ChainRebuild struct {
	// Forgets counts the rebuilds that the operator has asked for its providers and not cancelled, and their swaps.
	Forgets uint64
	// PartlyRebuilt is the Sequence up to which its rows may lie on an abandoned branch, of which a rebuild has left out other providers' advertisements.
	PartlyRebuilt uint64
	// SwappedAt is when a rebuild that read it last ended, or 0.
	SwappedAt index.Position
}

// ChainInherited is what an earlier release has left on a chain.
type ChainInherited struct {
	// Inherited was the newest generation when its provisional branch began.
	Inherited index.Generation
	// Guess is the cursor that an upgrade gave it, if the earlier release had kept none.
	Guess cid.Cid
}

// Known reports whether the publisher has ever served a chain. A reset by release 92966d8 has left Walked on some that never did.
func (ch *Chain) Known() bool {
	return ch.Head.Defined() || ch.Cursor.Defined() || ch.Walked && len(ch.Addrs) > 0
}

func (ch *Chain) Code(c *coding.Coder) {
	ch.Reading.Code(c)
	coding.Number(c, &ch.Ads)
	coding.Number(c, &ch.Forgotten)
	coding.Number(c, &ch.Marked)
	coding.Number(c, &ch.Drained)
	coding.Number(c, &ch.ListClosedAt)
	coding.Number(c, &ch.Epoch)
	c.Flag(&ch.Gaps)
	c.Flag(&ch.OldRejections)
	ch.Rejections.Code(c)
	coding.Number(c, &ch.Skips)
	ch.History.Code(c)
	ch.CatchUp.Code(c)
	ch.Restart.Code(c)
	coding.Number(c, &ch.Inherited)
	coding.Number(c, &ch.Forgets)
	ch.Accepted.Code(c)
	coding.Number(c, &ch.PartlyRebuilt)
	coding.Number(c, &ch.SwappedAt)
	c.CID(&ch.Guess)
	c.Flag(&ch.Settles)
	if c.Has(coding.Sixth) {
		c.CID(&ch.AcceptedHead)
	}
}

// MayHaveHoles reports whether the chain may have applied an advertisement without all those before it, so that its rows end no other chain's walk.
func (ch *Chain) MayHaveHoles() bool { return ch.Gaps || ch.Skips > 0 || ch.Restarting() }

// Restarting reports whether the publisher has started again, and the chain has yet to come to its new head.
func (ch *Chain) Restarting() bool { return ch.Restart.Head.Defined() }

// Problem returns the chain's, if it has one.
func (ch *Chain) Problem() Problem {
	switch r := ch.Rejections; {
	case ch.Waiting != "":
		return Problem{Waiting, ch.Waiting, ch.WaitingSince}
	case ch.Unfollowed != "":
		return Problem{State: Unfollowed, Reason: ch.Unfollowed}
	case r.Count > 0 && r.Last == ch.Cursor && r.Last == ch.Head:
		return Problem{Rejected, fmt.Sprintf("its newest advertisement, %s, was rejected: %s", r.Last, r.Reason), r.Time}
	}
	return Problem{}
}

// History is what a chain knows of its own past.
type History struct {
	// Sequence counts the advertisements that the chain has applied or listed. Tip is the last applied, unless another chain has gone on from it.
	Sequence uint64
	Tip      cid.Cid
	// Horizon is the highest Sequence that a fork may not start from: that of a row which was dropped, or the last before that row's removal.
	Horizon uint64
	// Unordered is the Sequence up to which rows may be out of chain order, because a rebuild has numbered some of them afresh.
	Unordered uint64
	// Branched is the Sequence when the chain last went on from somewhere other than where it was.
	Branched uint64
	// Walked is set once the chain has gone past an advertisement, also one that another had applied.
	Walked bool
	// Retracts is set once the chain has taken something back, so that an older head would show more than the newest.
	Retracts bool
	// Erased means that an earlier release has voided rows of it after that, and that no operator has accepted an old head since.
	Erased bool
	// Blind is 1 more than the Sequence at which the chain last skipped a missing advertisement, or 0. A head
	// that leads to an earlier row may be one that was never seen. BlindStart says the same of a head that leads to none.
	Blind      uint64
	BlindStart bool
	// MissedAt is the position of that skip, or 0 if its providers' AfterSkip has it from an upgrade.
	MissedAt index.Position
	// Missed is the advertisement that it skipped then. It is undefined if that was before the sixth rules.
	Missed cid.Cid
	// Opened is the newest generation that a row of its opening names.
	Opened index.Generation
}

func (h *History) Code(c *coding.Coder) {
	coding.Number(c, &h.Sequence)
	c.CID(&h.Tip)
	coding.Number(c, &h.Horizon)
	coding.Number(c, &h.Unordered)
	coding.Number(c, &h.Branched)
	c.Flag(&h.Walked)
	c.Flag(&h.Retracts)
	c.Flag(&h.Erased)
	coding.Number(c, &h.Blind)
	c.Flag(&h.BlindStart)
	coding.Number(c, &h.MissedAt)
	coding.Number(c, &h.Opened)
	if c.Has(coding.Sixth) {
		c.CID(&h.Missed)
	}
}

// Unread tells of the advertisements that the chain has lost by skipping a missing one, or returns "".
func (h *History) Unread() string {
	if h.Blind == 0 {
		return ""
	}
	skipped := "an advertisement"
	if h.Missed.Defined() {
		skipped = "advertisement " + h.Missed.String()
	}
	return skipped + " was skipped unread, so additions and removals before it may be left out; once it is served, `hushdex provider reset --forget` reads them"
}

// Rejections counts a chain's rejected advertisements, and describes the last.
type Rejections struct {
	Count uint64
	Last  cid.Cid
	// Provider is empty if the advertisement was invalid.
	Provider peer.ID
	Reason   string
	Time     time.Time
}

func (r *Rejections) Code(c *coding.Coder) {
	coding.Number(c, &r.Count)
	c.CID(&r.Last)
	coding.Text(c, &r.Provider)
	coding.Text(c, &r.Reason)
	c.Time(&r.Time)
}

// A Restart is a new chain that begins with the same advertisements as the old one.
type Restart struct {
	// Head is the one that showed it, until the chain has come to that or to another. At is when.
	Head cid.Cid
	At   index.Position
}

func (r *Restart) Code(c *coding.Coder) {
	c.CID(&r.Head)
	coding.Number(c, &r.At)
}

// An Acceptance is the operator's command to apply an advertisement in spite of a doubt.
type Acceptance struct {
	Ad    cid.Cid
	Doubt Doubt
}

func (a *Acceptance) Code(c *coding.Coder) {
	c.CID(&a.Ad)
	coding.Number(c, &a.Doubt)
}
