// Package remote gives a follower a real publisher: it turns what package fetch gets into what the ledger takes.
package remote

import (
	"context"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/inherited"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/seal"
)

// A Publisher is the round.Source and the round.Shortcuts of a real publisher.
type Publisher struct{ *fetch.Client }

// Offer implements round.Source.
func (r Publisher) Offer(recorded *wire.Progress, announced []string) {
	r.Recall(parseAddrs(recorded.Addrs)...)
	r.RecallManyAddrs(recorded.ManyAddrs || inherited.Unconfirmed(recorded))
	r.RecallHead(recorded.Head)
	r.RecallCopies(parseAddrs(recorded.Copies)...)
	for _, addr := range parseAddrs(announced) {
		r.Client.Offer(addr) // one at a time, which keeps their order
	}
}

func parseAddrs(texts []string) (addrs []multiaddr.Multiaddr) {
	for _, text := range texts {
		if addr, err := outside.Address(text); err == nil {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// Addrs implements round.Source.
func (r Publisher) Addrs() (inUse, copies []string) {
	return Texts(r.Client.Addrs()), Texts(r.Copies())
}

// Entries implements round.Source.
func (r Publisher) Entries(root cid.Cid, effort fetch.Effort) round.ReadEntries {
	return r.Client.Entries(root, effort).Read
}

// Advertisement implements round.Source.
func (r Publisher) Advertisement(ctx context.Context, id cid.Cid) (ahead.Link, error) {
	ad, err := r.Client.Advertisement(ctx, id)
	if err != nil {
		return ahead.Link{}, err
	}
	return r.linkOf(ad, func() {}), nil
}

// PeekLinks implements round.Shortcuts.
func (r Publisher) PeekLinks(ctx context.Context, from, until cid.Cid, limit int) (links []ahead.Link, err error) {
	ads := make([]*fetch.Advertisement, 1)
	switch {
	case limit == 1:
		ads[0], err = r.PeekAdvertisement(ctx, from, fetch.Once)
	case r.SendsAdBatches():
		ads, err = r.PeekBatch(ctx, from, until, limit)
	default:
		ads[0], err = r.PeekAdvertisement(ctx, from, fetch.Retry)
	}
	if err != nil {
		return nil, err
	}
	for _, ad := range ads {
		links = append(links, r.linkOf(ad, func() { r.Use(ad) }))
	}
	return links, nil
}

// linkOf returns a link that calls use when it is verified.
func (r Publisher) linkOf(ad *fetch.Advertisement, use func()) ahead.Link {
	return ahead.Link{Previous: ad.Previous, Size: len(ad.Block), Unique: ad.EnvelopeField(fetch.NonceField) != nil, Verify: func() wire.Ad {
		use()
		r.RestoreBorders(ad)
		verified, err := verify(ad)
		if err != nil {
			return wire.Ad{CID: ad.CID, Invalid: round.Reason(err)}
		}
		return verified
	}}
}

func verify(from *fetch.Advertisement) (wire.Ad, error) {
	if err := from.Verify(); err != nil {
		return wire.Ad{}, err
	}
	ad := wire.Ad{
		CID: from.CID, Provider: from.Provider, Signer: from.Signer, Addrs: Texts(from.Addrs),
		ContextID: from.ContextID, Metadata: from.Metadata, Entries: from.EntriesName(), Remove: from.Remove,
	}
	if from.Extended != nil {
		ad.Extends, ad.Extension.Override = true, from.Extended.Override
		for _, p := range from.Extended.Providers {
			e := seal.Extended{ID: p.ID, Addrs: Texts(p.Addrs), Metadata: p.Metadata}
			if e.ID == ad.Provider && len(e.Metadata) == 0 && slices.Equal(e.Addrs, ad.Addrs) {
				e.Addrs = nil // which means the same, and follows the provider when it moves
			}
			ad.Extension.Providers = append(ad.Extension.Providers, e)
			ad.ExtendedSigners = append(ad.ExtendedSigners, p.Signer)
		}
		ad.InheritMetadata()
	}
	if !ad.Fit() {
		return ad, fmt.Errorf("its fields are past the limit of %d KiB", wire.MaxAdSize>>10)
	}
	return ad, nil
}

// Texts returns addresses as the ledger keeps them.
func Texts(addrs []multiaddr.Multiaddr) (texts []string) {
	for _, addr := range addrs {
		texts = append(texts, addr.String())
	}
	return texts
}
