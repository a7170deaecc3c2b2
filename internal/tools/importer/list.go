// Package importer moves an index in: it takes another IPNI indexer's list of
// providers, starts their chains, and tells when they have caught up with that indexer.
package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

const (
	// maxListSize allows 10,000 providers of 25 kB each.
	maxListSize = 256 << 20
	listTimeout = 5 * time.Minute
	// maxIDText is above any CID or peer ID. Decoding base58 takes quadratic time.
	maxIDText = 512
)

// A Provider is one entry of an indexer's list.
type Provider struct {
	ID, Publisher peer.ID
	// Addrs are the publisher's.
	Addrs []multiaddr.Multiaddr
	// LastAd is the newest advertisement that the indexer has, if it has any.
	LastAd cid.Cid
	// Inactive providers are left out of the indexer's answers.
	Inactive bool
}

// providerInfo is the part of go-libipni's type that an import needs. That type
// refuses a whole list for one address of an unknown protocol.
type providerInfo struct {
	AddrInfo, Publisher struct {
		ID    string
		Addrs []string
	}
	LastAdvertisement struct {
		CID string `json:"/"`
	}
	Inactive bool
}

// List fetches the providers of the indexer at base, which may already end in /providers.
func List(ctx context.Context, base *url.URL) ([]Provider, error) {
	if !strings.HasSuffix(strings.TrimSuffix(base.Path, "/"), "/providers") {
		base = base.JoinPath("providers")
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, base.String(), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered with status %d: give the URL under which the indexer serves /providers", base.Redacted(), response.StatusCode)
	}
	providers, err := decodeList(http.MaxBytesReader(nil, response.Body, maxListSize))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", base.Redacted(), err)
	}
	return providers, nil
}

func decodeList(r io.Reader) ([]Provider, error) {
	var infos []providerInfo
	if err := json.NewDecoder(r).Decode(&infos); err != nil {
		return nil, fmt.Errorf("not an IPNI list of providers of at most %d MiB: %w", maxListSize>>20, err)
	}
	if len(infos) == 0 {
		return nil, errors.New("the indexer lists no providers")
	}
	providers := make([]Provider, len(infos))
	for i, info := range infos {
		var err error
		providers[i], err = info.provider()
		if err != nil {
			return nil, fmt.Errorf("provider %d of the list: %w", i+1, err)
		}
	}
	return providers, nil
}

func (info providerInfo) provider() (p Provider, err error) {
	p.Inactive = info.Inactive
	p.ID, err = decodeID("its ID", info.AddrInfo.ID, peer.Decode)
	p.Publisher = p.ID
	if err == nil && info.Publisher.ID != "" {
		p.Publisher, err = decodeID("its publisher", info.Publisher.ID, peer.Decode)
	}
	if err == nil && info.LastAdvertisement.CID != "" {
		p.LastAd, err = decodeID("its last advertisement", info.LastAdvertisement.CID, cid.Decode)
	}
	for _, text := range info.Publisher.Addrs {
		// An address that does not parse is dropped. If none is left, the import says so.
		if full, err := multiaddr.NewMultiaddr(text); err == nil {
			addr, _ := peer.SplitAddr(full)
			p.Addrs = append(p.Addrs, addr)
		}
	}
	p.Addrs = fetch.Shortlist(p.Addrs)
	return p, err
}

func decodeID[T any](what, text string, decode func(string) (T, error)) (id T, err error) {
	if len(text) <= maxIDText {
		id, err = decode(text)
	}
	if err != nil || len(text) > maxIDText {
		return id, fmt.Errorf("%s, %.100q, is not valid", what, text)
	}
	return id, nil
}
