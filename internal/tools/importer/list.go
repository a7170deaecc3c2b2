// Package importer migrates from another index: it takes another IPNI indexer's list of
// providers, starts their chains, and tells when they have caught up with that indexer.
package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/platform/dial"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/outside"
)

const (
	// maxListSize allows 10,000 providers of 25 kB each.
	maxListSize = 256 << 20
	listTimeout = 5 * time.Minute
	// maxListed and maxEntrySize bound the memory for a list, which a worker reads too. An entry may have 4 MiB of extended providers.
	maxListed, maxEntrySize = 100_000, 16 << 20
)

// A Provider is one entry of an indexer's list.
type Provider struct {
	ID, Publisher peer.ID
	// Addrs are the publisher's.
	Addrs []multiaddr.Multiaddr
	// LastAd is the newest advertisement that the indexer has, if it has any.
	LastAd cid.Cid
	// lastAdTime is when the indexer took that, or zero.
	lastAdTime time.Time
	// Inactive providers are left out of the indexer's answers.
	Inactive bool
	// Blocked providers are left out too, by its operator's command.
	Blocked bool
	// named is set if the operator has named the hosts of Addrs, so that they may be private.
	named bool
	// mayBeBlocked is set if a cache hides whether it is Blocked.
	mayBeBlocked bool
	// passedOver is set if the indexer has gone past advertisements that it did not take. It says at statuses what became of each.
	passedOver bool
	statuses   *url.URL
}

func (p Provider) followable() bool { return p.LastAd.Defined() && len(p.Addrs) > 0 }

// providerInfo is the part of go-libipni's type that an import needs. That type
// refuses a whole list for one address of an unknown protocol.
type providerInfo struct {
	AddrInfo, Publisher struct {
		ID    string
		Addrs []string
	}
	// Head is Hushdex's own. It names no last advertisement while it lacks the entries of that.
	LastAdvertisement, Head struct {
		CID string `json:"/"`
	}
	LastAdvertisementTime string
	Inactive              bool
	// PassedOver is Hushdex's own too.
	PassedOver uint64
}

// listURL returns that of the list of the indexer at base, which may already end in /providers.
func listURL(base *url.URL) *url.URL {
	if strings.HasSuffix(strings.TrimSuffix(base.Path, "/"), "/providers") {
		return base
	}
	return base.JoinPath("providers")
}

// fetchList is List without what the list itself does not show. With errBadEntry, it returns the other entries.
func fetchList(ctx context.Context, u *url.URL) ([]Provider, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	response, err := get(ctx, u)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered with status %d: give the URL under which the indexer serves /providers", u.Redacted(), response.StatusCode)
	}
	providers, err := decodeList(http.MaxBytesReader(nil, response.Body, maxListSize))
	if err != nil {
		err = fmt.Errorf("%s: %w", u.Redacted(), err)
	}
	return providers, err
}

// List fetches the providers of the indexer at base.
func List(ctx context.Context, base *url.URL) ([]Provider, error) {
	base = listURL(base)
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	providers, err := fetchList(ctx, base)
	if err != nil {
		return nil, err
	}
	elsewhere := func(addr multiaddr.Multiaddr) bool { return addr[0].Value() != base.Hostname() }
	private, statuses := isPrivate(ctx, base.Hostname()), base.JoinPath("../sync/status/ad")
	for i, p := range providers {
		providers[i].named, providers[i].statuses = private && !slices.ContainsFunc(p.Addrs, elsewhere), statuses
	}
	return providers, markBlocked(ctx, base, providers)
}

// isPrivate reports whether a host has no public address. A public one needs no exception from the guard, and could use one to lead inward.
func isPrivate(ctx context.Context, host string) bool {
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	return err == nil && !slices.ContainsFunc(ips, outside.IsPublic)
}

var client = &http.Client{Transport: dial.NewTransport(), CheckRedirect: outside.StayOnServer}

func get(ctx context.Context, u *url.URL) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, u.String(), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", "application/json")
	return client.Do(request)
}

var (
	errEmptyList = errors.New("the indexer lists no providers")
	errBadEntry  = errors.New("an entry cannot be used")
)

// decodeList holds the text of only one entry at a time.
func decodeList(r io.Reader) (providers []Provider, bad error) {
	source := &io.LimitedReader{R: r, N: maxEntrySize}
	decoder := json.NewDecoder(source)
	noList := func(err error) error {
		return fmt.Errorf("not an IPNI list of at most %d providers, of %d MiB each and %d MiB in all: %w", maxListed, maxEntrySize>>20, maxListSize>>20, err)
	}
	if start, err := decoder.Token(); err == nil && start == nil {
		return nil, errEmptyList
	} else if start != json.Delim('[') {
		return nil, noList(cmp.Or(err, errors.New("it is no JSON array")))
	}
	for n := 1; decoder.More(); n++ {
		var info providerInfo
		if source.N = maxEntrySize; n > maxListed {
			return nil, noList(errors.New("it has more"))
		} else if err := decoder.Decode(&info); err != nil {
			return nil, noList(err)
		}
		if p, err := info.provider(); err == nil {
			providers = append(providers, p)
		} else if bad == nil {
			bad = fmt.Errorf("%w: provider %d of the list: %w", errBadEntry, n, err)
		}
	}
	if _, err := decoder.Token(); err != nil {
		return nil, noList(err)
	} else if len(providers) == 0 && bad == nil {
		return nil, errEmptyList
	}
	return providers, bad
}

func (info providerInfo) provider() (p Provider, err error) {
	p.Inactive, p.passedOver = info.Inactive, info.PassedOver > 0
	p.lastAdTime, _ = time.Parse(time.RFC3339, info.LastAdvertisementTime)
	p.ID, err = decodeID("its ID", info.AddrInfo.ID, outside.Peer)
	p.Publisher = p.ID
	if err == nil && info.Publisher.ID != "" {
		p.Publisher, err = decodeID("its publisher", info.Publisher.ID, outside.Peer)
	}
	if last := cmp.Or(info.LastAdvertisement.CID, info.Head.CID); err == nil && last != "" {
		p.LastAd, err = decodeID("its last advertisement", last, outside.Link)
	}
	for _, text := range info.Publisher.Addrs {
		// An address that does not parse is dropped. If none is left, the import says so.
		if full, err := outside.Address(text); err == nil {
			addr, _ := peer.SplitAddr(full)
			p.Addrs = append(p.Addrs, addr)
		}
	}
	p.Addrs = fetch.Shortlist(p.Addrs)
	return p, err
}

func decodeID[T any](what, text string, decode func(string) (T, error)) (id T, err error) {
	if id, err = decode(text); err != nil {
		return id, fmt.Errorf("%s, %.100q, is not valid: %w", what, text, err)
	}
	return id, nil
}
