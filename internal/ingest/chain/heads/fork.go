package heads

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/inherited"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/walk"
)

// Anyone can announce an address and replay a signed head there. So most addresses can only add to the chain, never replace it.

// ErrUnauthenticated means that a head would replace the chain, and comes from such an address.
var ErrUnauthenticated = errors.New("comes from an address that the publisher's key has not confirmed")

// DeclineFork returns why such a head is not followed.
func DeclineFork(publisher peer.ID, head cid.Cid) error {
	return AwaitAcceptance(publisher, head, fmt.Errorf("the head %s does not extend a confirmed chain, and %w; "+
		"it is followed once it is announced last and its advertisement lists that address", head, ErrUnauthenticated))
}

// AwaitAcceptance returns why a head is not followed, with the command that overrules that.
func AwaitAcceptance(publisher peer.ID, head cid.Cid, why error) error {
	err := fmt.Errorf("%w, or, if the provider confirms that it is its newest, after `hushdex provider accept %s --ad %s`", why, publisher, head)
	return &round.BlockedError{Unconfirmed: head, Err: err}
}

func isDeclined(err error) bool {
	return errors.Is(err, ErrReplay) || errors.Is(err, ErrUnauthenticated)
}

// mayFork reports whether head comes from an address that may replace the chain.
func (c *Chooser) mayFork(head cid.Cid) bool {
	announced := round.LastAnnounced(&c.round.Chain)
	return c.round.Source.MayFork(c.round.Ctx, head, head == announced || c.walks.Passed(head, announced))
}

// admit returns nil if the head of a finished walk only adds to the chain, or else may replace it.
func (c *Chooser) admit(w *walk.Findings, class Class, replacesBacklog bool) error {
	if replaces, err := c.replacesChain(w, class, replacesBacklog); err != nil || !replaces {
		return err
	}
	if w.Accepted || c.mayFork(w.Head) {
		c.steps.ConfirmBranch()
		return nil
	}
	c.state.unauthenticated = round.Remember(c.state.unauthenticated, w.Head)
	c.steps.SetLag(c.backlog.Len())
	return DeclineFork(c.round.Publisher, w.Head)
}

// replacesChain reports whether a head may leave out anything that the chain has applied, or has been following.
func (c *Chooser) replacesChain(w *walk.Findings, class Class, replacesBacklog bool) (bool, error) {
	switch followed := c.steps.Progress().Head; {
	case class == Fork, class == Restart, replacesBacklog, inherited.Unconfirmed(c.steps.Progress()):
		return true, nil
	case class == Extends, !followed.Defined(), followed == w.Followed, followed == w.Next:
		return false, nil
	case c.leavesFollowed(w, followed):
		return true, nil
	}
	return c.leavesMirrored(w)
}

// leavesFollowed is for a walk that has missed the head that was last followed. It reports whether the chain, which has started
// again or has lost its backlog, has yet to reach that. That is a fork too, though there may be no cursor to fork from.
func (c *Chooser) leavesFollowed(w *walk.Findings, followed cid.Cid) bool {
	if w.End != walk.OnThisChain {
		return false
	}
	// It may also be a stale head that a mirror had applied, which is behind the chain.
	v, err := c.round.VerdictOn(followed)
	return err != nil || c.round.Chain.Restart.Head.Defined() || !v.Done && v.Action != wire.Pass
}

// leavesMirrored reports whether such a walk branches off from what a mirror has applied of this chain.
// The chain's own cursor is short of that, and so shows no fork.
func (c *Chooser) leavesMirrored(w *walk.Findings) (bool, error) {
	if !w.News || !w.Next.Defined() {
		return w.News, nil
	}
	verdicts, err := c.round.Verdicts(wire.Ads{{CID: w.Next}, {CID: w.Oldest}})
	return err == nil && verdicts[0].Continued && verdicts[1].By == "", err
}

// replacesBacklog reports whether a finished walk may leave out some of the backlog. If another
// publisher's chain has applied all of that, the walk has stopped short of it, and the backlog is dropped.
func (c *Chooser) replacesBacklog(w *walk.Findings) (bool, error) {
	if c.backlog.Len() == 0 || w.Next == c.backlog.Head() {
		return false, nil
	}
	applied, err := c.backlogIsApplied()
	if applied {
		c.backlog.Clear()
	} else {
		c.state.judgedBeside = c.backlog.Head()
	}
	return !applied, err
}

// backlogIsApplied reports whether another chain has applied the backlog's last valid advertisement, and all before it.
func (c *Chooser) backlogIsApplied() (bool, error) {
	for _, s := range slices.Backward(c.backlog.Segments()) {
		ads, err := c.backlog.Read(s)
		if err != nil {
			c.backlog.Clear()
			return false, round.Blockedf(cid.Undef, "%w", err)
		}
		if ads = slices.DeleteFunc(ads, func(ad wire.Ad) bool { return ad.Invalid != "" }); len(ads) > 0 {
			verdicts, err := c.round.Verdicts(ads[len(ads)-1:])
			return err == nil && verdicts[0].Done && !verdicts[0].Own, err
		}
	}
	return false, nil
}
