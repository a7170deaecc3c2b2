package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/outside"
)

// An indexer keeps what every publisher has advertised for a provider, and lists only the latest
// publisher. So the operator must name the others. Each is given as the Provider that the indexer once listed.

// ParseEarlier reads PROVIDER=PUBLISHER, where the publisher is a peer ID or a multiaddr that ends in one.
func ParseEarlier(text string) (p Provider, err error) {
	provider, publisher, found := strings.Cut(text, "=")
	if !found {
		return p, fmt.Errorf("%q is not PROVIDER=PUBLISHER", text)
	}
	if p.ID, err = decodeID("the provider", provider, outside.Peer); err != nil {
		return p, err
	}
	if !strings.HasPrefix(publisher, "/") {
		p.Publisher, err = decodeID("the publisher", publisher, outside.Peer)
		return p, err
	}
	info, err := peer.AddrInfoFromString(publisher)
	if err != nil {
		return p, fmt.Errorf("%q is not a multiaddr that ends in /p2p/ID: %w", publisher, err)
	}
	p.Publisher, p.Addrs, p.named = info.ID, info.Addrs, len(info.Addrs) > 0
	return p, nil
}

// locate finds the chain of an earlier publisher, at the address given or else in the list. With neither, it is only a key that signed.
func locate(ctx context.Context, earlier *Provider, list []Provider) (err error) {
	if len(earlier.Addrs) == 0 {
		if i := slices.IndexFunc(list, func(p Provider) bool { return p.Publisher == earlier.Publisher && p.followable() }); i >= 0 {
			earlier.Addrs, earlier.LastAd, earlier.named = list[i].Addrs, list[i].LastAd, list[i].named
		}
		return nil
	}
	network := fetch.NewNetwork(fetch.Options{AllowPrivate: true}) // the address is the operator's own
	defer network.Close()
	earlier.LastAd, err = network.Client(earlier.Publisher, earlier.Addrs...).Head(ctx, cid.Undef)
	if err == nil && !earlier.LastAd.Defined() {
		return errors.New("its chain is empty")
	}
	return err
}

// AddEarlier puts a publisher's chain before the provider's present one, and after those that were added before.
func (p *Plan) AddEarlier(ctx context.Context, c wire.Client, earlier Provider, list []Provider) error {
	i := slices.IndexFunc(p.Providers, func(q Provider) bool { return q.ID == earlier.ID })
	switch {
	case i < 0:
		return errors.New("that provider is not being imported")
	case p.Providers[i].Publisher == earlier.Publisher:
		return errors.New("that is its present publisher")
	case p.policies[earlier.Publisher].Standing == operator.Denied || p.blocked[earlier.Publisher]:
		return errors.New("that publisher is denied here or blocked there")
	case p.ruledOut(earlier) != "":
		p.Doubts = append(p.Doubts, Note{earlier.ID, p.ruledOut(earlier)})
		return nil
	}
	if err := locate(ctx, &earlier, list); err != nil {
		return err
	}
	if !earlier.followable() {
		p.Doubts = append(p.Doubts, Note{earlier.ID, fmt.Sprintf("no address is known for %s, so it is taken as a key that signed in another's chain", earlier.Publisher)})
	}
	present, err := c.Publisher(ctx, p.Providers[i].Publisher, true)
	if err != nil {
		return err
	}
	if earlier.followable() && present.Walked && !slices.Contains(p.policies[earlier.ID].Publishers, earlier.Publisher) {
		return errors.New("the present chain has been read already, and an earlier one could now bring back what it removed, or remove what it added. " +
			"Run `hushdex provider allow-publisher`, this import, and then `hushdex provider reset --forget`, which reads them again in order")
	}
	p.Earlier = append(p.Earlier, earlier)
	return nil
}

// successions returns the commands that make each present chain wait for the earlier ones, also if its publisher announces.
func (p *Plan) successions() (commands []operator.Command) {
	for _, provider := range p.Providers {
		var publishers []peer.ID
		for _, earlier := range p.Earlier {
			if earlier.ID == provider.ID && earlier.followable() {
				publishers = append(publishers, earlier.Publisher)
			}
		}
		if len(publishers) > 0 {
			commands = append(commands, operator.Command{Verb: operator.SetSuccession, Peer: provider.ID, Succession: append(publishers, provider.Publisher)})
		}
	}
	return commands
}

// awaited returns the first of a provider's earlier publishers, before the given one, whose chain lookups do not show yet.
func (p *Plan) awaited(provider, publisher peer.ID, chains map[peer.ID]wire.Publisher) peer.ID {
	for _, earlier := range p.Earlier {
		if earlier.ID != provider || !earlier.followable() {
			continue
		} else if earlier.Publisher == publisher {
			break
		}
		if chain := chains[earlier.Publisher]; chain.Drained == 0 || !chain.Cursor.Defined() || chain.Unfollowed != "" || len(chain.Lists) > 0 || chain.Unacknowledged {
			return earlier.Publisher
		}
	}
	return ""
}
