package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A list shows only who serves a provider's advertisements. A publisher may sign them too only if it has signed one that the
// other indexer took: the listed one, or one before it. If the search ends short of such a one, the ledger rejects it, and Audit says so.

const (
	// searchDepth and searchTime bound the search of one chain, beyond its listed advertisements.
	searchDepth = 10_000
	searchTime  = time.Minute
	// chainsAtOnce bounds the searches under way, and searchPause is the least time before a chain that failed is tried again.
	chainsAtOnce = 64
	searchPause  = 5 * time.Second
)

// A Grant is the permission that an import gives a provider's publisher.
type Grant struct {
	Provider, Publisher peer.ID
	Signs               bool
}

func ordersFor(grants []Grant) (orders []ledger.Order) {
	for _, g := range grants {
		verb := ledger.AllowServing
		if g.Signs {
			verb = ledger.AllowPublisher
		}
		orders = append(orders, ledger.Order{Verb: verb, Peer: g.Provider, Publisher: g.Publisher})
	}
	return orders
}

// A link is a provider and one of its publishers.
type link struct{ provider, publisher peer.ID }

func (p Provider) link() link { return link{p.ID, p.Publisher} }

// IsPrivate reports whether an indexer's URL itself names a private address, so that its publishers may well have such too.
func IsPrivate(indexer *url.URL) bool {
	ip, _ := netip.ParseAddr(indexer.Hostname())
	return indexer.Hostname() == "localhost" || ip.IsLoopback() || ip.IsPrivate()
}

// Examine works out the Grants. A permission that a publisher has already stays as it is. With allowPrivate,
// the list may lead to addresses that are not public.
func (p *Plan) Examine(ctx context.Context, allowPrivate bool) {
	p.allowPrivate = allowPrivate
	for i, provider := range slices.Concat(p.Earlier, p.Providers) {
		switch {
		case provider.Publisher == provider.ID || slices.Contains(p.policies[provider.ID].Publishers, provider.Publisher):
		case provider.followable():
			p.unread[provider.link()] = nil
		default: // the operator has named an earlier one as a key that signed
			p.Grants = append(p.Grants, Grant{provider.ID, provider.Publisher, i < len(p.Earlier)})
		}
	}
	p.Grants = append(p.Grants, p.search(ctx)...)
}

// searchAgain gives the permissions for which there were no grounds before. One that the operator has decided on meanwhile stays.
func (p *Plan) searchAgain(ctx context.Context, c ledger.Client) error {
	if len(p.unread) > 0 && time.Since(p.searchedAt) >= searchPause {
		p.late = append(p.late, p.search(ctx)...)
	}
	if len(p.unread)+len(p.late) == 0 {
		return nil
	}
	rules, err := c.Rules(ctx)
	if err != nil {
		return err
	}
	decided := map[link]bool{}
	for _, rule := range rules {
		for _, publisher := range slices.Concat(rule.Publishers, rule.Revoked) {
			decided[link{rule.Peer, publisher}] = true
		}
	}
	maps.DeleteFunc(p.unread, func(l link, _ error) bool { return decided[l] })
	p.late = slices.DeleteFunc(p.late, func(g Grant) bool { return decided[link{g.Provider, g.Publisher}] })
	return give(ctx, c, ordersFor(p.late))
}

// Unread returns why one of a provider's publishers has got no permission yet, or "".
func (p *Plan) Unread(provider Provider) string {
	for _, q := range append(slices.Clip(p.Earlier), provider) {
		if err := p.unread[q.link()]; err != nil && q.ID == provider.ID {
			return fmt.Sprintf("the chain of %s cannot be read from this machine, to see who signs it: %v. "+
				"`hushdex provider allow-publisher`, with or without --serve-only, settles that too", q.Publisher, err)
		}
	}
	return ""
}

// search returns the grants for the unread chains that can now be read.
func (p *Plan) search(ctx context.Context) (grants []Grant) {
	listed := fetch.NewNetwork(fetch.Options{AllowPrivate: p.allowPrivate})
	defer listed.Close()
	named := fetch.NewNetwork(fetch.Options{AllowPrivate: true})
	defer named.Close()
	byPublisher := map[peer.ID][]Provider{}
	for _, provider := range slices.Concat(p.Earlier, p.Providers) {
		if _, unread := p.unread[provider.link()]; unread {
			byPublisher[provider.Publisher] = append(byPublisher[provider.Publisher], provider)
		}
	}
	var mu sync.Mutex
	var searching errgroup.Group
	searching.SetLimit(chainsAtOnce)
	for _, publisher := range slices.Sorted(maps.Keys(byPublisher)) {
		searching.Go(func() error {
			providers := byPublisher[publisher]
			network := listed
			if providers[0].named {
				network = named
			}
			signed, failed := signedIn(ctx, network.Client(publisher, providers[0].Addrs...), providers)
			mu.Lock()
			defer mu.Unlock()
			for _, provider := range providers {
				if p.unread[provider.link()] = failed[provider.ID]; failed[provider.ID] == nil {
					delete(p.unread, provider.link())
					grants = append(grants, Grant{provider.ID, publisher, signed[provider.ID]})
				}
			}
			return nil
		})
	}
	_ = searching.Wait() // no search returns an error
	p.searchedAt = time.Now()
	return grants
}

// An adSource is one publisher's chain.
type adSource interface {
	Advertisement(context.Context, cid.Cid) (*fetch.Advertisement, error)
}

// signedIn returns for which of one publisher's providers it has signed, and why it could not tell for others.
func signedIn(ctx context.Context, chain adSource, providers []Provider) (signed map[peer.ID]bool, failed map[peer.ID]error) {
	signed, failed = map[peer.ID]bool{}, map[peer.ID]error{}
	type step struct {
		previous cid.Cid
		// signedFor is the advertisement's provider, if the publisher has signed it.
		signedFor peer.ID
	}
	steps := map[cid.Cid]step{}
	read := func(ctx context.Context, id cid.Cid) error {
		if _, known := steps[id]; known {
			return nil
		}
		ad, err := chain.Advertisement(ctx, id)
		if err != nil {
			return err
		}
		s := step{previous: ad.Previous}
		if ad.Verify() == nil && ad.Signer == providers[0].Publisher {
			s.signedFor = ad.Provider
		}
		steps[id] = s
		return nil
	}
	bounded, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	var err error
	for _, provider := range providers {
		if !errors.Is(err, fetch.ErrUnreachable) {
			err = read(bounded, provider.LastAd)
		}
		failed[provider.ID] = err
	}
	for _, provider := range providers {
		for id := provider.LastAd; failed[provider.ID] == nil && id.Defined() && !signed[provider.ID]; id = steps[id].previous {
			if _, known := steps[id]; !known && (len(steps) >= len(providers)+searchDepth || read(bounded, id) != nil) {
				break
			}
			signed[provider.ID] = steps[id].signedFor == provider.ID
		}
	}
	return signed, failed
}
