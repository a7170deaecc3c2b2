package fetch

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/ipfs/go-cid"

	shares "github.com/hushdex/hushdex/internal/ingest/budget"
	"github.com/hushdex/hushdex/internal/ingest/carmirror"
	"github.com/hushdex/hushdex/internal/ingest/plainhttp"
	"github.com/hushdex/hushdex/internal/platform/dial"
	"github.com/hushdex/hushdex/internal/platform/socket"
)

const (
	defaultTimeout = 10 * time.Second
	maxRedirects   = 4
	maxHeaderSize  = 64 << 10
	idleTimeout    = time.Minute
	userAgent      = "hushdex"
)

// Options configure a Network. The zero value is safe.
type Options struct {
	// AllowPrivate permits loopback, private and other addresses that are not public.
	AllowPrivate bool
	// Timeout bounds connecting, and the wait for an answer to start. The default is 10 s.
	Timeout time.Duration
	// Budget is the memory and the connections that it may use. The default is the process's.
	Budget shares.Budget
	// CARMirrors, if set, give blocks that a publisher lacks or is slower with. The Network closes them.
	CARMirrors *carmirror.Mirrors
}

// A Network holds the connections to all publishers. It is safe for concurrent use.
type Network struct {
	// index is as given to FetchFor.
	index   atomic.Pointer[string]
	timeout time.Duration
	guard   guard
	dialer  dial.Dialer
	roots   *x509.CertPool // nil means the system's
	web     *http.Client
	streams *http.Client // HTTP over libp2p, where a URL's host is a peer ID
	budget  *budget
	// connections is the Budget's.
	connections int
	names       resolverCheck
	// mirrors and adsOfEntries may both be nil.
	mirrors      *carmirror.Mirrors
	adsOfEntries *lru.Cache[entriesOf, cid.Cid]
	// requests counts those that are under way, and kept those that go on with no caller.
	requests, kept atomic.Int64

	// open ends at Close, and with it the detached requests.
	open     context.Context
	stop     context.CancelFunc
	detached sync.WaitGroup

	mu    sync.Mutex
	lanes [maxCandidates]*lane // each is nil until it is needed
}

// NewNetwork returns a Network, which must be closed.
func NewNetwork(opts Options) *Network {
	b := cmp.Or(opts.Budget, shares.OfProcess())
	n := &Network{timeout: cmp.Or(opts.Timeout, defaultTimeout), guard: publicOnly, budget: newBudget(b), connections: b.Connections}
	n.names.timeout = n.timeout / 5
	n.open, n.stop = context.WithCancel(context.Background())
	if n.mirrors = opts.CARMirrors; n.mirrors != nil {
		n.adsOfEntries, _ = lru.New[entriesOf, cid.Cid](maxAdsOfEntries) // which fails only for a size of 0
	}
	if opts.AllowPrivate {
		n.guard = anywhere
	}
	// Control sees the very address about to be connected, after DNS and redirects.
	n.dialer.Dialer = net.Dialer{Timeout: n.timeout, Control: func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		return n.guard(to)
	}}
	n.web, n.streams = n.httpClient(n.dialer.DialContext), newClient(n.transport(n.dialStream))
	return n
}

// Close drops the connections. No Client may be in use.
func (n *Network) Close() {
	n.stop()
	n.mirrors.Close()
	n.detached.Wait()
	n.web.CloseIdleConnections()
	n.streams.CloseIdleConnections()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.lanes {
		if l != nil {
			_ = l.Close() // nothing is left to be done about a failure
		}
	}
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// A dialError is a failure to connect, as opposed to a connection that was lost.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// transport uses no proxy, which would hide addresses from the guard.
// It keeps as many idle connections as requests may be under way, also for one host, which may serve hundreds of publishers. With fewer, they churn until the ports run out.
func (n *Network) transport(connect dialFunc) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			noteDialing(ctx, true)
			conn, err := connect(ctx, network, address)
			if err != nil {
				return nil, dialError{err}
			}
			noteDialing(ctx, false)
			return socket.New(conn), nil
		},
		TLSClientConfig:        &tls.Config{RootCAs: n.roots},
		TLSHandshakeTimeout:    n.timeout,
		ForceAttemptHTTP2:      true,
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: n.timeout, PingTimeout: n.timeout},
		MaxIdleConns:           n.connections,
		MaxIdleConnsPerHost:    n.connections,
		IdleConnTimeout:        idleTimeout,
		MaxResponseHeaderBytes: maxHeaderSize,
	}
}

// httpClient returns one for HTTP over TCP.
func (n *Network) httpClient(connect dialFunc) *http.Client {
	return newClient(&plainhttp.Transport{Usual: n.transport(connect)})
}

func newClient(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport: transport,
		CheckRedirect: func(_ *http.Request, via []*http.Request) error {
			if len(via) > maxRedirects {
				return fmt.Errorf("more than %d redirects", maxRedirects)
			}
			return nil
		},
	}
}

// pinnedClient returns a client that reaches the server called name at host, and any other as usual.
func (n *Network) pinnedClient(name, host string) *http.Client {
	return n.httpClient(func(ctx context.Context, network, address string) (net.Conn, error) {
		if asked, port, err := net.SplitHostPort(address); err == nil && asked == name {
			address = net.JoinHostPort(host, port)
		}
		return n.dialer.DialContext(ctx, network, address)
	})
}
