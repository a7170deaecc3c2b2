package heads

import (
	"errors"
	"fmt"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/inherited"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/walk"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// ErrReplay means that a head may lie before advertisements that were applied. Anyone can replay such a head.
var ErrReplay = errors.New("it could bring back removed content")

func (c *Chooser) declineReplay(head cid.Cid) error {
	why, cure, unrecorded := inherited.UnrecordedRemovals(&c.round.Chain)
	if !unrecorded {
		why, cure = "it does not lead through the newest advertisements that were applied", "if the publisher has really gone back"
	}
	return round.Blockedf(cid.Undef, "head %s is not followed: %s, so %w; %s, run `hushdex provider reset --forget`", head, why, ErrReplay, cure)
}

// settleAge adds to a finished walk's age what the place of its end shows.
func (c *Chooser) settleAge(w *walk.Findings) error {
	chain := &c.round.Chain
	if w.EndsAt(chain.Cursor) {
		w.Meet(chain.CursorAge)
	}
	if w.Forks(chain.Cursor, c.backlog.Head()) && !w.Next.Defined() && chain.BlindStart && chain.Retracts {
		w.Meet(wire.Old)
	}
	if !w.Verdict.MayFollowLeftOut || !w.News || w.EndsAt(c.backlog.Head()) {
		return nil
	}
	leftOut, err := c.followsLeftOut(w.Next)
	if leftOut {
		w.Age = wire.Old
	}
	return err
}

// followsLeftOut is for an advertisement on what may be an abandoned branch. If a rebuild has left
// out some of that, the chain may not go on from there: nothing would bring those advertisements back.
func (c *Chooser) followsLeftOut(ad cid.Cid) (bool, error) {
	end, err := c.tracer.Follow(c.round, c.round, walk.Trace{Head: ad, Cursor: c.round.Chain.Cursor, Seeks: walk.LeftOutOrKept})
	if errors.Is(err, fetch.ErrMissing) {
		return false, nil // the publisher has pruned its chain, and no rebuild could read more
	} else if err != nil {
		return false, err
	}
	v, err := c.round.VerdictOn(end)
	c.tracer.Forget()
	return v.LeftOut, err
}

// adviseOnPruning adds to the error of a walk that has come to a missing advertisement.
// Only that one leads to those before it, so none but the operator may skip it.
func (c *Chooser) adviseOnPruning(w *walk.Findings, err error) error {
	if !errors.Is(err, fetch.ErrMissing) || w.Ads == 0 {
		return err
	}
	risk, risky := c.riskOfSkipping(w)
	return &round.BlockedError{Ad: w.Next, Pruned: !risky, Err: fmt.Errorf("%w; %sif the chain is pruned there, and %s is its newest head, "+
		"`hushdex provider skip %s --drop-earlier` gives up that one and all unapplied ones before it, including removals", err, risk, w.Head, c.round.Publisher)}
}

// riskOfSkipping reports whether, and why, such a walk needs a command for its chain alone.
func (c *Chooser) riskOfSkipping(w *walk.Findings) (why string, risky bool) {
	chain := &c.round.Chain
	// A head that leads to nothing known may be among advertisements that the ledger has forgotten, or that an earlier skip has left unseen.
	switch unseen := chain.Horizon > 0 || inherited.LacksHistory(chain) || chain.AfterSkip || len(w.MustEndAt) > 0; {
	case unseen && w.Age != wire.Recent && w.Age != wire.Latest:
		return "its head cannot be told from an old one, which would bring back removed content; ", true
	case c.steps.Progress().Head.Defined() && !w.Followed.Defined() && !c.mayFork(w.Head):
		return "its head may be of another chain, and comes from an address that the publisher's key has not confirmed; ", true
	}
	return "", false
}

// CheckFresh returns why the round's heads cannot show yet that a restored chain has caught up, or nil.
// A server that refuses the request which passes caches will never show more. A worker makes new Sources after
// a restore, so a copy that a cache has made since then is as good as the server's own.
func (c *Chooser) CheckFresh() error {
	if !c.round.Chain.CatchUp.UnderWay() {
		return nil
	}
	for _, head := range append([]cid.Cid{c.head}, c.others...) {
		err := c.round.Source.Uncached(head)
		if (errors.Is(err, fetch.ErrUnreachable) || errors.Is(err, fetch.ErrCachedEarlier)) && (head == c.head || c.isCurrent(head)) {
			return BlockedByCache(err)
		}
	}
	return nil
}

// BlockedByCache returns why a chain waits, given why its head may have come from a cache.
func BlockedByCache(err error) error {
	return round.Blockedf(cid.Undef, "fetching the head past any cache: %w", err)
}
