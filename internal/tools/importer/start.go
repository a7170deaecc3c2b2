package importer

import (
	"context"
	"fmt"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/ingest/chain"
)

// maxOrders bounds the orders in flight.
const maxOrders = 64

// A Plan says which of a list's providers are imported, and why the others are not.
type Plan struct {
	Providers []Provider
	LeftOut   []Note
}

// A Note says something about one provider. Its text may come from outside.
type Note struct {
	Provider peer.ID
	Text     string
}

// NewPlan leaves out whom the operator has denied and, unless inactive is set, whom the other indexer hides.
func NewPlan(ctx context.Context, c ledger.Client, list []Provider, inactive bool) (Plan, error) {
	rules, err := c.Rules(ctx)
	if err != nil {
		return Plan{}, err
	}
	denied := map[peer.ID]bool{}
	for _, rule := range rules {
		denied[rule.Peer] = rule.Standing == ledger.Denied
	}
	var plan Plan
	for _, p := range list {
		switch {
		case denied[p.ID]:
			plan.LeftOut = append(plan.LeftOut, Note{p.ID, "it is denied here"})
		case denied[p.Publisher]:
			plan.LeftOut = append(plan.LeftOut, Note{p.ID, fmt.Sprintf("its publisher %s is denied here", p.Publisher)})
		case p.Inactive && !inactive:
			plan.LeftOut = append(plan.LeftOut, Note{p.ID, "the other indexer lists it as inactive; --inactive takes it too"})
		default:
			plan.Providers = append(plan.Providers, p)
		}
	}
	return plan, nil
}

// Start allows the providers and their publishers, and then has their chains followed. It can be repeated.
func (p Plan) Start(ctx context.Context, c ledger.Client) error {
	var rights, follows []ledger.Order
	for _, provider := range p.Providers {
		rights = append(rights, ledger.Order{Verb: ledger.SetStanding, Peer: provider.ID, Standing: ledger.Allowed})
		if provider.Publisher != provider.ID {
			rights = append(rights, ledger.Order{Verb: ledger.AllowPublisher, Peer: provider.ID, Publisher: provider.Publisher})
		}
		if provider.LastAd.Defined() && len(provider.Addrs) > 0 {
			follows = append(follows, ledger.Order{Verb: ledger.Follow, Peer: provider.Publisher, Ad: provider.LastAd, Addrs: chain.Texts(provider.Addrs)})
		}
	}
	// A chain may hold several providers' advertisements, and would reject those of one that is not allowed yet.
	if err := give(ctx, c, rights); err != nil {
		return err
	}
	return give(ctx, c, follows)
}

func give(ctx context.Context, c ledger.Client, orders []ledger.Order) error {
	giving, ctx := errgroup.WithContext(ctx)
	giving.SetLimit(maxOrders)
	for _, order := range orders {
		giving.Go(func() error {
			if _, err := c.Send(time.Now(), &order)(ctx); err != nil {
				return fmt.Errorf("%s: %w", order.Peer, err)
			}
			return nil
		})
	}
	return giving.Wait()
}
