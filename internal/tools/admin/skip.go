package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// Accept lets a publisher's chain apply the advertisement that it is in doubt about, or follow the head that waits for proof, and says which that was.
// If ad is defined, it accepts only that one.
func Accept(ctx context.Context, c wire.Client, out io.Writer, publisher peer.ID, ad cid.Cid) error {
	p, err := c.Publisher(ctx, publisher, true)
	if err != nil {
		return err
	}
	scope, stuck := p.FirstReading(func(r wire.Reading) bool { return r.Doubt != wire.NoDoubt && (!ad.Defined() || r.Blocked == ad) })
	waitsAt := stuck.Blocked
	if !waitsAt.Defined() {
		scope, stuck = p.FirstReading(func(r wire.Reading) bool { return ad.Defined() && r.Unconfirmed == ad })
		if !stuck.Unconfirmed.Defined() {
			scope, stuck = p.FirstReading(func(r wire.Reading) bool { return r.Unconfirmed.Defined() })
		}
		waitsAt = stuck.Unconfirmed
	}
	if ad.Defined() && ad != waitsAt {
		if repeated, err := sayIfRepeated(ctx, c, out, &p, &operator.Command{Verb: operator.Accept, Peer: p.ID, Ad: ad}); repeated || err != nil {
			return err
		}
	}
	if !waitsAt.Defined() {
		return fmt.Errorf("the chain of publisher %s is not waiting for an advertisement to be accepted", p.ID)
	}
	c.Scope, ad = scope, cmp.Or(ad, waitsAt)
	if _, err := c.Send(time.Now(), &operator.Command{Verb: operator.Accept, Peer: p.ID, Ad: ad})(ctx); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "accepted %s, which waited for %q\n", ad, cmp.Or(stuck.Waiting, stuck.Unfollowed))
	return err
}

// Skip gives up the advertisement at which a publisher's chain waits, and says which that was. If ad is defined, it gives up only that one:
// the chain, its lists and its rebuilds may each wait at another. It takes dropEarlier to give up one that nothing leads past.
func Skip(ctx context.Context, c wire.Client, out io.Writer, publisher peer.ID, ad cid.Cid, dropEarlier bool) error {
	p, err := c.Publisher(ctx, publisher, true)
	if err != nil {
		return err
	}
	if dropEarlier && !ad.Defined() && p.Contact.Position == 0 { // It may be a provider.
		return SkipPruned(ctx, c, out, []peer.ID{publisher})
	}
	scope, stuck := p.Stuck(ad)
	if ad.Defined() && !stuck.Blocked.Defined() {
		if repeated, err := sayIfRepeated(ctx, c, out, &p, &operator.Command{Verb: operator.Skip, Peer: p.ID, Ad: ad}); repeated || err != nil {
			return err
		}
		return fmt.Errorf("publisher %s is not waiting at advertisement %s", publisher, ad)
	}
	// Live content comes before a rebuild.
	if !ad.Defined() && p.Refetching() && (!stuck.Blocked.Defined() || scope.Rebuild != 0) {
		if _, err := c.Send(time.Now(), &operator.Command{Verb: operator.Skip, Peer: p.ID})(ctx); err != nil {
			return err
		}
		_, err = fmt.Fprintf(out, "gave up waiting for what was to be fetched again: %q\n", p.Problem().Reason)
		return err
	} else if !stuck.Blocked.Defined() {
		return fmt.Errorf("the chain of publisher %s is not waiting at an advertisement", p.ID)
	}
	c.Scope = scope
	if _, err := c.Send(time.Now(), &operator.Command{Verb: operator.Skip, Peer: p.ID, Ad: stuck.Blocked, Accept: dropEarlier})(ctx); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "skipped %s, which waited for %q\n", stuck.Blocked, stuck.Waiting)
	return err
}

// sayIfRepeated is for a command that no chain is waiting for. It reports whether the same one was given before, and is still in force.
func sayIfRepeated(ctx context.Context, c wire.Client, out io.Writer, p *wire.Publisher, o *operator.Command) (bool, error) {
	given, err := c.Given(ctx)
	if err != nil || !slices.ContainsFunc(given, func(g operator.Command) bool { return g.Verb == o.Verb && g.Peer == o.Peer && g.Ad == o.Ad }) {
		return false, err
	}
	if holds, err := inForce(ctx, c, p, o); !holds || err != nil {
		return false, err
	}
	_, err = fmt.Fprintf(out, "`%s` was ordered before, and is in force\n", o)
	return true, err
}

// inForce reports whether the chain's state still shows a skip or an acceptance. The history cannot tell: a rebuild comes to
// the advertisement anew, a cancelled one takes its commands with it, and a restore clears acceptances.
func inForce(ctx context.Context, c wire.Client, p *wire.Publisher, o *operator.Command) (bool, error) {
	for _, r := range p.Rebuilds {
		c.Scope = wire.Scope{Rebuild: r.ID}
		if passed, err := hasPassed(ctx, c, o); !passed || err != nil {
			return false, err
		}
	}
	switch {
	case len(p.Rebuilds) > 0:
		return true, nil
	case o.Verb == operator.Skip:
		status, err := c.Ad(ctx, o.Ad)
		return status.State == wire.Skipped, err
	case slices.Contains([]cid.Cid{p.Accepted.Ad, p.AcceptedHead, p.CatchUp.Accepted}, o.Ad):
		return true, nil
	}
	return hasPassed(ctx, c, o)
}

// hasPassed reports whether the reading in c's scope is past the advertisement of a command.
func hasPassed(ctx context.Context, c wire.Client, o *operator.Command) (bool, error) {
	verdicts, err := c.Verdicts(ctx, o.Peer, true, wire.Ads{{CID: o.Ad}})
	return slices.ContainsFunc(verdicts, func(v wire.Verdict) bool { return v.Own || v.InDraft }), err
}

// SkipPruned frees the chains of some publishers or providers, where they wait at an advertisement that their publisher says it lacks.
// That loses all unapplied ones before it. A chain that waits for anything else, or whose head may be an old one, is left alone.
func SkipPruned(ctx context.Context, c wire.Client, out io.Writer, ids []peer.ID) error {
	rules, err := c.Rules(ctx)
	if err != nil {
		return err
	}
	named := map[peer.ID]bool{}
	for _, id := range ids {
		named[id] = true
	}
	for _, rule := range rules {
		if slices.Contains(ids, rule.Peer) {
			for _, publisher := range rule.Publishers {
				named[publisher] = true
			}
		}
	}
	var failures []error
	for _, id := range slices.Sorted(maps.Keys(named)) {
		p, err := c.Publisher(ctx, id, true)
		switch {
		case err != nil:
			return err
		case p.Blocked.Defined() && p.Pruned:
			err = Skip(ctx, c, out, id, p.Blocked, true)
		case p.Waiting != "":
			_, err = fmt.Fprintf(out, "left %s alone, which needs an order of its own if any: it waits for %q\n", id, p.Waiting)
		case p.Contact.Position != 0:
			_, err = fmt.Fprintf(out, "left %s alone: its chain is not waiting at a missing advertisement\n", id)
		case !slices.ContainsFunc(rules, func(r wire.Rule) bool { return r.Peer == id || slices.Contains(r.Publishers, id) }):
			err = fmt.Errorf("%s is unknown: it has not been announced, and no policy names it", id)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
