package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"
	"golang.org/x/net/idna"
)

const (
	// maxCandidates bounds a client's addresses, and so the requests that one fetch can start.
	// It leaves room, after any one announce, for addresses known before it.
	maxCandidates = maxOffered + maxInUse + maxCopies
	// adPath is both the usual path of a chain and the name of its protocol.
	adPath = "/ipni/v1/ad"
)

// A candidate is one address at which a publisher may be.
type candidate struct {
	client *Client
	addr   multiaddr.Multiaddr
	// name is the host name in addr, if it has one.
	name string
	// lane is the one that a libp2p address is dialed from. No two of a client share one.
	lane int
	standing
	// web works out how to reach an HTTP address, once.
	web func() (route, error)
	// base is the URL of the chain, set once the address has given a verified answer.
	base atomic.Pointer[string]

	// awaited is set while the address is asked for its head with no caller waiting. lateHead is the outcome, until there is a newer one.
	awaited  atomic.Bool
	lateHead atomic.Pointer[cid.Cid]

	// postFailedAt is when a POST last gave no head, and queryFailsSince when a query began to give 5xx in place of one. Either may be nil.
	postFailedAt, queryFailsSince atomic.Pointer[time.Time]

	adBatches, entryBatches batchOffer

	pacer pacer
	// unanswered is whether the last request timed out, or its second try lost its place.
	unanswered atomic.Bool
	// slowest is about the longest that a recent answer took to start, in nanoseconds.
	slowest atomic.Int64
}

// A route is how to reach an address.
type route struct {
	client *http.Client
	root   *url.URL
}

func (c *Client) newCandidate(addr multiaddr.Multiaddr) *candidate {
	return &candidate{client: c, addr: addr, name: nameOf(addr), web: sync.OnceValues(func() (route, error) { return c.network.webRoute(addr) })}
}

// A site is all of an HTTP address that decides who answers.
type site struct {
	root url.URL
	// dialed is the host to connect to. It is root's own, unless the address has an SNI.
	dialed string
}

func siteOf(addr multiaddr.Multiaddr) (site, error) {
	root, err := maurl.ToURL(addr)
	if err != nil {
		return site{}, err
	}
	s := site{*root, root.Hostname()}
	name, err := addr.ValueForProtocol(multiaddr.P_SNI)
	if errors.Is(err, multiaddr.ErrProtocolNotFound) {
		return s, nil
	}
	// net/http dials a name in this form, which is therefore the one to pin.
	if ascii, err := idna.Lookup.ToASCII(name); err == nil {
		name = ascii
	}
	s.root.Host = name
	if port := root.Port(); port != "" {
		s.root.Host = net.JoinHostPort(name, port)
	}
	return s, err
}

func (n *Network) webRoute(addr multiaddr.Multiaddr) (route, error) {
	s, err := siteOf(addr)
	if name := s.root.Hostname(); name != s.dialed {
		return route{n.pinnedClient(name, s.dialed), &s.root}, err
	}
	return route{n.web, &s.root}, err
}

func (a *candidate) route() (route, error) {
	if isHTTP(a.addr) {
		return a.web()
	}
	return a.client.network.streamRoute(a.client.id, a.addr, a.lane)
}

func (a *candidate) proven() bool { return a.base.Load() != nil }

// A fetcher gets one resource from under base, and verifies it.
type fetcher[T any] func(ctx context.Context, from *candidate, client *http.Client, base string) (T, error)

// fetchFrom runs f at one address. Until it knows where the address keeps the
// chain, or if search is set, it follows a refusal by trying the other places.
func fetchFrom[T any](ctx context.Context, c *Client, a *candidate, search bool, f fetcher[T]) (value T, err error) {
	to, err := a.route()
	if err != nil && !isHTTP(a.addr) { // its libp2p host has not started
		return value, local(ErrUnreachable, err.Error())
	} else if err != nil {
		c.noteHead(a, cid.Undef)
		return value, failure(ErrUnreachable, err)
	}
	known := a.base.Load()
	if known != nil {
		value, err = f(ctx, a, to.client, *known)
		if err == nil || !search || errors.Is(err, ErrUnreachable) {
			return value, err
		}
	}
	for base := range a.bases(ctx, to) {
		if known != nil && base == *known {
			continue
		}
		got, failed := f(ctx, a, to.client, base)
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

// bases yields the URLs under which a server may keep its chain: the usual one,
// the one that it declares as a libp2p HTTP server, and that of older publishers.
func (a *candidate) bases(ctx context.Context, to route) iter.Seq[string] {
	return func(yield func(string) bool) {
		if !yield(to.root.JoinPath(adPath).String()) {
			return
		}
		host := url.URL{Scheme: to.root.Scheme, Host: to.root.Host}
		for _, path := range []string{"/.well-known/libp2p/protocols", "/.well-known/libp2p"} {
			var declared map[string]struct{ Path string }
			body, err := a.get(ctx, request{client: to.client, url: host.String() + path, limit: maxHeadSize, effort: Once})
			if err == nil && json.Unmarshal(body.data, &declared) == nil && declared[adPath].Path != "" {
				if !yield(strings.TrimSuffix(host.JoinPath(declared[adPath].Path).String(), "/")) {
					return
				}
				break
			}
		}
		yield(strings.TrimSuffix(to.root.String(), "/"))
	}
}
