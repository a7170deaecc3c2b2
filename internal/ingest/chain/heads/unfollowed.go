package heads

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/walk"
)

// noteRepeat is for a walk that has found the head of the address in use to be an old one.
func (c *Chooser) noteRepeat(w *walk.Findings) {
	// A publisher that has moved may have left a stale copy behind, but does not announce that.
	undone := w.Verdict.Undone && w.Head == round.LastAnnounced(&c.round.Chain)
	c.steps.SetRepeat(wire.Repeat{Head: w.Head, Undone: undone, FromStart: w.AtStart || c.steps.Progress().Repeat.FromStart})
	c.unfollowed = fmt.Errorf("the signed head %s is an old one, which is not applied again; the chain is at %s", w.Head, c.round.Chain.Cursor)
	if undone {
		c.unfollowed = fmt.Errorf("%w, and has since undone it; if the publisher has really started again, run `hushdex provider reset --forget`", c.unfollowed)
	}
}

// LeftUnfollowed reports whether a head that was served or announced has had no effect.
func (c *Chooser) LeftUnfollowed() bool { return c.unfollowed != nil }

// AwaitsAnnounced reports whether the publisher has yet to serve the head last announced.
func (c *Chooser) AwaitsAnnounced() bool { return c.awaitsAnnounced }

// Conclude records why a head that was served or announced has had no effect. It is for a chain that has committed all that it found.
func (c *Chooser) Conclude() error {
	chain, progress := &c.round.Chain, c.steps.Progress()
	if c.head.Defined() && c.head != progress.Repeat.Head {
		c.steps.SetRepeat(wire.Repeat{})
	}
	announced := round.LastAnnounced(chain)
	// Anyone can announce anything, so an announce stops counting once the chain has moved on without it.
	counts := chain.Served < chain.Contact.Position || chain.Unfollowed != "" && progress.Head == chain.Head
	if counts && announced.Defined() && announced != c.head {
		v, err := c.round.VerdictOn(announced)
		if err != nil {
			return err
		}
		// An announce can come before the head that it names, or before a cache lets go of the old one.
		c.awaitsAnnounced = !v.Done
	}
	var unconfirmed cid.Cid
	if unconfirmed, c.unfollowed = c.explain(announced); c.unfollowed != nil {
		c.steps.SetUnfollowed(c.unfollowed.Error(), unconfirmed)
		return nil
	}
	// A round that has applied a backlog may have left that head behind.
	if c.head.Defined() && !c.declined && !c.steps.Tally().Applied && progress.Head == chain.Head && chain.Head != c.head {
		c.steps.SetHead(c.head) // another publisher's chain has applied it
	}
	c.steps.SetUnfollowed("", cid.Undef)
	return nil
}

// explain returns the head that the operator could accept, if any, and why a head has had no effect, or nil.
func (c *Chooser) explain(announced cid.Cid) (unconfirmed cid.Cid, why error) {
	switch {
	case c.awaitsAnnounced && slices.Contains(c.state.unauthenticated, announced):
		return announced, DeclineFork(c.round.Publisher, announced)
	case c.declined && slices.Contains(c.state.unauthenticated, c.head):
		return c.head, DeclineFork(c.round.Publisher, c.head)
	case !c.head.Defined() && c.round.Chain.CatchUp.IsBehind():
		return cid.Undef, errors.New("the publisher says that its chain is empty, and it had one before the restore")
	case c.awaitsAnnounced && announced == c.state.replay:
		return cid.Undef, c.declineReplay(announced)
	case !c.awaitsAnnounced, c.unfollowed != nil:
		return cid.Undef, c.unfollowed
	case !c.head.Defined():
		return cid.Undef, fmt.Errorf("%s was announced, but the publisher says that its chain is empty", announced)
	}
	return cid.Undef, fmt.Errorf("%s was announced, but is not under the signed head %s", announced, c.head)
}
