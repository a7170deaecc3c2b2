package chain

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/seal"
)

// Goroutines is the Runtime of a real process.
type Goroutines struct{}

// Now implements Runtime.
func (Goroutines) Now() time.Time { return time.Now() }

// Start implements Runtime.
func (Goroutines) Start(task func()) (wait func()) {
	var done sync.WaitGroup
	done.Go(task)
	return done.Wait
}

// Remote is the Source and the Shortcuts for a real publisher.
type Remote struct{ *fetch.Client }

// Offer implements Source.
func (r Remote) Offer(recorded *wire.Progress, announced []string) {
	r.Recall(parseAddrs(recorded.Addrs)...)
	r.RecallManyAddrs(recorded.ManyAddrs || recorded.Provisional)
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

// Addrs implements Source.
func (r Remote) Addrs() (inUse, copies []string) { return Texts(r.Client.Addrs()), Texts(r.Copies()) }

// Entries implements Source.
func (r Remote) Entries(root cid.Cid, effort fetch.Effort) ReadEntries {
	return r.Client.Entries(root, effort).Read
}

// Advertisement implements Source.
func (r Remote) Advertisement(ctx context.Context, id cid.Cid) (Link, error) {
	ad, err := r.Client.Advertisement(ctx, id)
	if err != nil {
		return Link{}, err
	}
	return linkOf(ad, func() {}), nil
}

// PeekLinks implements Shortcuts.
func (r Remote) PeekLinks(ctx context.Context, from, until cid.Cid, limit int) (links []Link, err error) {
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
		links = append(links, linkOf(ad, func() { r.Use(ad) }))
	}
	return links, nil
}

// linkOf returns a Link that calls use when it is verified.
func linkOf(ad *fetch.Advertisement, use func()) Link {
	return Link{Previous: ad.Previous, Size: len(ad.Block), Unique: ad.EnvelopeField(fetch.NonceField) != nil, Verify: func() wire.Ad {
		use()
		verified, err := verify(ad)
		if err != nil {
			return wire.Ad{CID: ad.CID, Invalid: reason(err)}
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
