package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ipni/go-libipni/maurl"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

const (
	// maxCandidates bounds a client's addresses, and so the requests that one fetch can start.
	maxCandidates = 12
	// maxOffered leaves room, after any one announce, for addresses known before it.
	maxOffered = 8
	// adPath is both the usual path of a chain and the name of its protocol.
	adPath = "/ipni/v1/ad"
)

// shortlist returns the addresses most worth trying, plain HTTP first.
func shortlist(addrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	var list []multiaddr.Multiaddr
	for _, wantHTTP := range []bool{true, false} {
		for _, addr := range addrs {
			if len(list) < maxOffered && len(addr) > 0 && isHTTP(addr) == wantHTTP &&
				len(addr.Bytes()) <= MaxAddressSize && !slices.ContainsFunc(list, addr.Equal) {
				list = append(list, addr)
			}
		}
	}
	return list
}

func isHTTP(addr multiaddr.Multiaddr) bool {
	return slices.ContainsFunc(addr, func(c multiaddr.Component) bool {
		return c.Code() == multiaddr.P_HTTP || c.Code() == multiaddr.P_HTTPS
	})
}

// A candidate is one address at which a publisher may be.
type candidate struct {
	addr multiaddr.Multiaddr
	// url converts an HTTP address, once.
	url func() (*url.URL, error)
	// base is the URL of the chain, set once the address has given a verified answer.
	base atomic.Pointer[string]
	// head is the last head from here that came with an ETag.
	head atomic.Pointer[taggedHead]
	// patience applies to blocks. A head is always quick, so it still tells a dead address in one time-out.
	patience patience
}

func newCandidate(addr multiaddr.Multiaddr) *candidate {
	return &candidate{addr: addr, url: sync.OnceValues(func() (*url.URL, error) { return maurl.ToURL(addr) })}
}

func (a *candidate) proven() bool { return a.base.Load() != nil }

// A fetcher gets one resource from under base, and verifies it.
type fetcher[T any] func(ctx context.Context, from *candidate, client *http.Client, base string) (T, error)

// fetchFrom runs f at one address. Until it knows where the address keeps the
// chain, or if search is set, it follows a refusal by trying the other places.
func fetchFrom[T any](ctx context.Context, c *Client, a *candidate, search bool, f fetcher[T]) (value T, err error) {
	client, root, err := c.route(a)
	if err != nil {
		return value, failure(ErrUnreachable, err)
	}
	known := a.base.Load()
	if known != nil {
		value, err = f(ctx, a, client, *known)
		if err == nil || !search || errors.Is(err, ErrUnreachable) {
			return value, err
		}
	}
	for base := range c.network.bases(ctx, client, root) {
		if known != nil && base == *known {
			continue
		}
		got, failed := f(ctx, a, client, base)
		if failed == nil {
			a.base.Store(&base)
			return got, nil
		}
		if errors.Is(failed, ErrUnreachable) {
			return value, failed
		}
		if err == nil || errors.Is(err, ErrRefused) && !errors.Is(failed, ErrRefused) {
			err = failed // the first refusal, unless some place gave more than a refusal
		}
	}
	return value, err
}

// route returns how to reach an address, and its URL.
func (c *Client) route(a *candidate) (*http.Client, *url.URL, error) {
	if isHTTP(a.addr) {
		root, err := a.url()
		return c.network.web, root, err
	}
	// In this form a peer ID survives the case folding of host names.
	return c.network.streams, &url.URL{Scheme: "http", Host: peer.ToCid(c.id).String()}, c.network.learn(c.id, a.addr)
}

// bases yields the URLs under which a server may keep its chain: the usual one,
// the one that it declares as a libp2p HTTP server, and that of older publishers.
func (n *Network) bases(ctx context.Context, client *http.Client, root *url.URL) iter.Seq[string] {
	return func(yield func(string) bool) {
		if !yield(root.JoinPath(adPath).String()) {
			return
		}
		host := url.URL{Scheme: root.Scheme, Host: root.Host}
		for _, path := range []string{"/.well-known/libp2p/protocols", "/.well-known/libp2p"} {
			var declared map[string]struct{ Path string }
			resp, err := n.get(ctx, client, host.String()+path, request{limit: maxHeadSize})
			if err == nil && json.Unmarshal(resp.body, &declared) == nil && declared[adPath].Path != "" {
				if !yield(strings.TrimSuffix(host.JoinPath(declared[adPath].Path).String(), "/")) {
					return
				}
				break
			}
		}
		yield(strings.TrimSuffix(root.String(), "/"))
	}
}
