package admin

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
)

// Accept lets the chain of publisher ids[0] apply the advertisement that it is in doubt about, and says which that was.
func Accept(ctx context.Context, c ledger.Client, out io.Writer, ids []peer.ID) error {
	p, err := c.Publisher(ctx, ids[0], true)
	if err != nil {
		return err
	}
	var stuck ledger.Reading
	c.Scope, stuck = p.Stuck(cid.Undef)
	if !stuck.Blocked.Defined() || stuck.Doubt == ledger.NoDoubt {
		return fmt.Errorf("the chain of publisher %s is not waiting for an advertisement to be accepted", p.ID)
	}
	if _, err := c.Send(time.Now(), &ledger.Order{Verb: ledger.Accept, Peer: p.ID, Ad: stuck.Blocked})(ctx); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "accepted %s, which waited for %q\n", stuck.Blocked, stuck.Waiting)
	return err
}

// Skip gives up the advertisement at which the chain of publisher ids[0] waits, and says which that was.
func Skip(ctx context.Context, c ledger.Client, out io.Writer, ids []peer.ID) error {
	return SkipAt(ctx, c, out, ids[0], cid.Undef)
}

// SkipAt is Skip for one advertisement only, unless ad is undefined. A publisher's chain, lists and rebuilds may each wait at another.
func SkipAt(ctx context.Context, c ledger.Client, out io.Writer, publisher peer.ID, ad cid.Cid) error {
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
	if _, err := c.Send(time.Now(), &ledger.Order{Verb: ledger.Skip, Peer: p.ID, Ad: stuck.Blocked})(ctx); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "skipped %s, which waited for %q\n", stuck.Blocked, stuck.Waiting)
	return err
}
