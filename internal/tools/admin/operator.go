package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

const pollPeriod = 50 * time.Millisecond

// ErrRecorded starts the error of a command that only the wait has failed for.
var ErrRecorded = errors.New("the command is recorded and will take effect")

// An Operator gives commands that change what lookups return. A command has succeeded only once lookups show it.
type Operator struct {
	Catalog *control.Client
	// Wait bounds the time from the last command until lookups show it.
	Wait time.Duration
	// Reason is kept with each command.
	Reason string
	// Overruled, if set, makes SetStanding automatic. It hears of each peer for which an earlier decision stays.
	Overruled func(id peer.ID, why string)
}

func (o Operator) ledger() wire.Client {
	return wire.Client{Catalog: wire.Blocking(o.Catalog), Reason: o.Reason}
}

// SetStanding puts peers on a list, or takes them off. Unless unseen is set, it denies none if the index has never heard of one.
func (o Operator) SetStanding(ctx context.Context, ids []peer.ID, standing operator.Standing, unseen bool) error {
	all, err := views(ctx, o.ledger())
	if err != nil {
		return err
	}
	refreshing, err := o.ledger().Refreshing(ctx)
	if err != nil {
		return err
	}
	// Allowing a provider that was not denied changes no answer, and must work while nothing is published.
	changesAnswers := standing == operator.Denied && len(ids) > 0
	for _, id := range ids {
		if standing == operator.Denied && !unseen && !known(all, id) {
			return fmt.Errorf("%s is no provider or publisher that this index has seen, so nothing was denied. "+
				"A content CID can look like a peer ID, and is denied with `hushdex content deny`. To deny a provider before it announces, add --unseen", id)
		}
		if standing == operator.Unlisted && !known(all, id) {
			return fmt.Errorf("%s is on no list, and this index has never seen it, so nothing was unlisted", id)
		}
		v := all[id]
		// A command that is given again may still be on its way into the records that name an extended provider.
		changesAnswers = changesAnswers || refreshing && cmp.Or(v, &view{}).policy.Standing == standing
		changesAnswers = changesAnswers || v != nil && (v.policy.Standing == operator.Denied || v.provider.Changing || v.provider.Restored && v.provider.Refetching)
	}
	var last index.Position
	for _, id := range ids {
		at, err := o.ledger().Send(time.Now(), &operator.Command{Verb: operator.SetStanding, Peer: id, Standing: standing, Automatic: o.Overruled != nil})(ctx)
		if refusal, refused := errors.AsType[*wire.Refusal](err); refused && refusal.Cause == wire.Decided {
			o.Overruled(id, refusal.Reason)
			delete(all, id)
		} else if err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
		last = max(last, at)
	}
	if !changesAnswers {
		return nil
	}
	deadline := time.Now().Add(o.Wait)
	if err := o.awaitShown(ctx, last); err != nil || standing == operator.Denied {
		return err
	}
	for _, id := range ids {
		if v := all[id]; v == nil || v.policy.Standing != operator.Denied && (!v.provider.Refetching || standing == operator.Unlisted) {
			continue
		}
		if err := o.awaitRefetch(ctx, id, deadline); err != nil {
			return err
		}
	}
	return nil
}

// awaitRefetch waits for the entries that a reindex has left out while a provider was denied.
func (o Operator) awaitRefetch(ctx context.Context, id peer.ID, deadline time.Time) error {
	for {
		p, err := o.ledger().Provider(ctx, id)
		switch {
		case err != nil:
			return fmt.Errorf("%w: %w", ErrRecorded, err)
		case !p.Restored || !p.Refetching && !p.Behind:
			return nil
		case time.Now().After(deadline):
			return fmt.Errorf("%w, but after %v lookups still lack content of %s, which a reindex left out: %q",
				ErrRecorded, o.Wait, id, cmp.Or(p.Problem.Reason, "it is being fetched"))
		}
		time.Sleep(pollPeriod)
	}
}

// known reports whether id is a provider, a publisher, an extended provider, or named by the policy.
func known(all map[peer.ID]*view, id peer.ID) bool {
	names := func(list []seal.Extended) bool {
		return slices.ContainsFunc(list, func(e seal.Extended) bool { return e.ID == id })
	}
	for other, v := range all {
		if other == id || slices.Contains(v.policy.Publishers, id) || names(v.provider.Extended) ||
			slices.ContainsFunc(v.provider.Contextual, func(c wire.ContextExtension) bool { return names(c.Providers) }) {
			return true
		}
	}
	return false
}

func (o Operator) awaitShown(ctx context.Context, at index.Position) error {
	for deadline := time.Now().Add(o.Wait); time.Now().Before(deadline); {
		shown, err := o.ledger().Shown(ctx)
		if err != nil && !errors.Is(err, control.ErrUnavailable) || shown >= at {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrRecorded, ctx.Err())
		case <-time.After(pollPeriod):
		}
	}
	status, err := wire.Promise(o.Catalog.Status)(ctx)
	why := status.Stalled
	if err != nil {
		why = err.Error()
	} else if why == "" {
		why = "nodes are still being sent the records"
	}
	return fmt.Errorf("%w, but after %v lookups do not show it yet: %s", ErrRecorded, o.Wait, why)
}
