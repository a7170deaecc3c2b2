package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
)

// Accept lets a publisher's chain apply the advertisement that it is in doubt about, or follow the head that waits for proof, and says which that was.
// If ad is defined, it accepts only that one.
func Accept(ctx context.Context, c ledger.Client, out io.Writer, publisher peer.ID, ad cid.Cid) error {
	p, err := c.Publisher(ctx, publisher, true)
	if err != nil {
		return err
	}
	scope, stuck := p.FirstReading(func(r ledger.Reading) bool { return r.Doubt != ledger.NoDoubt && (!ad.Defined() || r.Blocked == ad) })
	waitsAt := stuck.Blocked
	if !waitsAt.Defined() {
		scope, stuck = p.FirstReading(func(r ledger.Reading) bool { return ad.Defined() && r.Unconfirmed == ad })
		if !stuck.Unconfirmed.Defined() {
			scope, stuck = p.FirstReading(func(r ledger.Reading) bool { return r.Unconfirmed.Defined() })
		}
		waitsAt = stuck.Unconfirmed
	}
	if !waitsAt.Defined() {
		return fmt.Errorf("the chain of publisher %s is not waiting for an advertisement to be accepted", p.ID)
	}
	c.Scope, ad = scope, cmp.Or(ad, waitsAt)
	if _, err := c.Send(time.Now(), &ledger.Order{Verb: ledger.Accept, Peer: p.ID, Ad: ad})(ctx); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "accepted %s, which waited for %q\n", ad, cmp.Or(stuck.Waiting, stuck.Unfollowed))
	return err
}

// Skip gives up the advertisement at which a publisher's chain waits, and says which that was. If ad is defined, it gives up only that one:
// the chain, its lists and its rebuilds may each wait at another. It takes dropEarlier to give up one that nothing leads past.
func Skip(ctx context.Context, c ledger.Client, out io.Writer, publisher peer.ID, ad cid.Cid, dropEarlier bool) error {
	p, err := c.Publisher(ctx, publisher, true)
	if err != nil {
		return err
	}
	scope, stuck := p.Stuck(ad)
	if ad.Defined() && !stuck.Blocked.Defined() {
		return fmt.Errorf("publisher %s is not waiting at advertisement %s", publisher, ad)
	}
	// Live content comes before a rebuild.
	if !ad.Defined() && p.Refilling() && (!stuck.Blocked.Defined() || scope.Rebuild != 0) {
		if _, err := c.Send(time.Now(), &ledger.Order{Verb: ledger.Skip, Peer: p.ID})(ctx); err != nil {
			return err
		}
		_, err = fmt.Fprintf(out, "gave up waiting for what was to be fetched again: %q\n", p.Problem().Reason)
		return err
	} else if !stuck.Blocked.Defined() {
		return fmt.Errorf("the chain of publisher %s is not waiting at an advertisement", p.ID)
	}
	c.Scope = scope
	if _, err := c.Send(time.Now(), &ledger.Order{Verb: ledger.Skip, Peer: p.ID, Ad: stuck.Blocked, Accept: dropEarlier})(ctx); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "skipped %s, which waited for %q\n", stuck.Blocked, stuck.Waiting)
	return err
}
