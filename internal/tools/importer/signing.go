package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A list shows only who serves a provider's advertisements. A publisher may sign them too only if it has signed one that the
// other indexer took: the listed one, or one before it that it has not passed over. If the search ends short of such a one, the ledger rejects it, and Audit says so.

const (
	// searchDepth and searchTime bound the search of one chain, beyond its listed advertisements.
	searchDepth = 10_000
	searchTime  = time.Minute
	// chainsAtOnce bounds the searches under way, and searchPause is the least time before a chain that failed is tried again.
	chainsAtOnce = 64
	searchPause  = 5 * time.Second
)

// grant returns the command that lets a provider's publisher serve it, and perhaps sign for it.
func (p Provider) grant(signs bool) operator.Command {
	if signs {
		return operator.Command{Verb: operator.AllowPublisher, Peer: p.ID, Publisher: p.Publisher}
	}
	return operator.Command{Verb: operator.AllowServing, Peer: p.ID, Publisher: p.Publisher}
}

// A link is a provider and one of its publishers.
type link struct{ provider, publisher peer.ID }

func (p Provider) link() link { return link{p.ID, p.Publisher} }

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
			p.Grants = append(p.Grants, provider.grant(i < len(p.Earlier)))
		}
	}
	p.Grants = append(p.Grants, p.search(ctx)...)
	p.endSearch()
}

// searchAgain gives the permissions for which there were no grounds before. One that the operator has decided on meanwhile stays.
func (p *Plan) searchAgain(ctx context.Context, c wire.Client) error {
	if len(p.unread) == 0 || time.Since(p.searchedAt) < searchPause {
		return nil
	}
	grants := p.search(ctx)
	rules, err := c.Rules(ctx)
	if err != nil {
		return err
	}
	for _, rule := range rules {
		for _, publisher := range slices.Concat(rule.Publishers, rule.Revoked) {
			delete(p.unread, link{rule.Peer, publisher})
		}
	}
	if _, err = give(ctx, c, grants); err == nil {
		p.endSearch()
	}
	return err
}

// endSearch forgets the chains that the last search has read.
func (p *Plan) endSearch() {
	maps.DeleteFunc(p.unread, func(_ link, err error) bool { return err == nil })
	p.searchedAt = time.Now()
}

// Unread returns why one of a provider's publishers has got no permission yet, or "".
func (p *Plan) Unread(provider Provider) string {
	for _, q := range append(slices.Clip(p.Earlier), provider) {
		if err := p.unread[q.link()]; err != nil && q.ID == provider.ID {
			return fmt.Sprintf("the chain of %s cannot be read from this machine, to see who signs it: %v. "+
				"It has no permission until a run of the import has read that, or you run `hushdex provider allow-publisher`, with or without --serve-only", q.Publisher, err)
		}
	}
	return ""
}

// search returns the grants for the unread chains that can now be read.
func (p *Plan) search(ctx context.Context) (grants []operator.Command) {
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
					grants = append(grants, provider.grant(signed[provider.ID]))
				}
			}
			return nil
		})
	}
	_ = searching.Wait() // no search returns an error
	return grants
}

// signedIn returns for which of one publisher's providers it has signed, and why it could not tell for others.
func signedIn(ctx context.Context, chain *fetch.Client, providers []Provider) (signed map[peer.ID]bool, failed map[peer.ID]error) {
	signed, failed = map[peer.ID]bool{}, map[peer.ID]error{}
	type step struct {
		previous cid.Cid
		// signedFor is the advertisement's provider, if the publisher has signed it.
		signedFor peer.ID
		err       error
	}
	bounded, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	steps := map[cid.Cid]step{}
	read := func(id cid.Cid) step {
		s, known := steps[id]
		if !known {
			ad, err := chain.Advertisement(bounded, id)
			if s.err = err; err == nil {
				s.previous = ad.Previous
			}
			if err == nil && ad.Verify() == nil && ad.Signer == providers[0].Publisher {
				s.signedFor = ad.Provider
			}
			steps[id] = s
		}
		return s
	}
	var err error
	for _, provider := range providers {
		if !errors.Is(err, fetch.ErrUnreachable) {
			err = read(provider.LastAd).err
		}
		failed[provider.ID] = err
	}
	for _, provider := range providers {
		var err error
		for id, s := provider.LastAd, steps[provider.LastAd]; ; {
			if s.signedFor == provider.ID {
				signed[provider.ID], err = provider.wasTaken(bounded, id)
			}
			if _, known := steps[s.previous]; signed[provider.ID] || err != nil || !s.previous.Defined() || !known && len(steps) >= len(providers)+searchDepth {
				break
			}
			if id, s = s.previous, read(s.previous); !endsChain(s.err) {
				err = s.err
			}
		}
		if err != nil && bounded.Err() == nil {
			failed[provider.ID] = err
		}
	}
	return signed, failed
}

// wasTaken reports whether the other indexer has applied one of the provider's advertisements, which is not after the listed one.
func (p Provider) wasTaken(ctx context.Context, ad cid.Cid) (bool, error) {
	if !p.passedOver {
		return true, nil
	}
	u := p.statuses.JoinPath(ad.String())
	response, err := get(ctx, u)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	var status struct{ Indexed bool }
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxEntrySize)).Decode(&status) != nil {
		return false, fmt.Errorf("%s does not say whether the other indexer took an advertisement: status %d", u.Redacted(), response.StatusCode)
	}
	return status.Indexed, nil
}

// endsChain tells a chain that is pruned or broken from a failure that may pass.
func endsChain(err error) bool {
	return errors.Is(err, fetch.ErrMissing) || errors.Is(err, fetch.ErrMalformed) || errors.Is(err, fetch.ErrLimit)
}
