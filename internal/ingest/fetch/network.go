package fetch

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
)

const (
	defaultTimeout = 10 * time.Second
	// A whole request may take this many time-outs: the usual chunk then needs 19 kB/s.
	timeoutsPerRequest = 6
	maxRedirects       = 4
	userAgent          = "hushdex"
)

// Options configure a Network. The zero value is safe.
type Options struct {
	// AllowPrivate permits loopback, private and other addresses that are not public.
	AllowPrivate bool
	// Timeout bounds connecting, and the wait for an answer to start. The default is 10 s.
	Timeout time.Duration
}

// A Network holds the connections to all publishers. It is safe for concurrent use.
type Network struct {
	timeout time.Duration
	guard   guard
	dialer  net.Dialer
	web     *http.Client
	streams *http.Client // HTTP over libp2p, where a URL's host is a peer ID

	mu     sync.Mutex
	host   host.Host // nil until it is needed
	closed bool
}

// NewNetwork returns a Network, which must be closed.
func NewNetwork(opts Options) *Network {
	n := &Network{timeout: cmp.Or(opts.Timeout, defaultTimeout), guard: publicOnly}
	if opts.AllowPrivate {
		n.guard = anywhere
	}
	// Control sees the very address about to be connected, after DNS and redirects.
	n.dialer = net.Dialer{Timeout: n.timeout, Control: func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		return n.guard(to)
	}}
	n.web, n.streams = n.httpClient(n.dialer.DialContext), n.httpClient(n.dialStream)
	return n
}

// Close drops the connections.
func (n *Network) Close() {
	n.web.CloseIdleConnections()
	n.streams.CloseIdleConnections()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	if n.host != nil {
		_ = n.host.Close() // nothing is left to be done about a failure
	}
}

func (n *Network) httpClient(dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Client {
	return &http.Client{
		Transport: &transport{dial: dial, timeout: n.timeout, idle: map[origin][]*conn{}},
		CheckRedirect: func(_ *http.Request, via []*http.Request) error {
			if len(via) > maxRedirects {
				return fmt.Errorf("more than %d redirects", maxRedirects)
			}
			return nil
		},
	}
}

// A request is what goes with a URL.
type request struct {
	schema string // the hint that tells a publisher where to look, or empty
	limit  int
	etag   string
	// patience is nil for a request that never gets longer than the time-out.
	patience *patience
}

// A response has status 200, 204 or 304.
type response struct {
	status int
	etag   string
	body   []byte
}

func (n *Network) get(ctx context.Context, client *http.Client, url string, r request) (response, error) {
	patience := cmp.Or(r.patience, new(patience))
	extra := patience.extra.Load()
	wait := time.Duration(extra) * n.timeout
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, extraWaitKey{}, wait), timeoutsPerRequest*n.timeout+wait)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return response{}, failure(ErrUnreachable, err)
	}
	req.Header = http.Header{"Accept-Encoding": {"gzip"}, "User-Agent": {userAgent}}
	if r.schema != "" {
		req.Header.Set("Ipni-Cid-Schema-Type", r.schema)
	}
	if r.etag != "" {
		req.Header.Set("If-None-Match", r.etag)
	}
	resp, err := client.Do(req)
	if err != nil {
		patience.note(extra, err)
		return response{}, failure(ErrUnreachable, err)
	}
	defer resp.Body.Close()

	kind := ErrRefused
	switch resp.StatusCode {
	case http.StatusOK, http.StatusNoContent, http.StatusNotModified:
		body, err := readBody(resp, r.limit)
		return response{resp.StatusCode, resp.Header.Get("ETag"), body}, err
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusGatewayTimeout:
		kind = ErrUnreachable // a rate limit, or a proxy's word for a time-out or a lost connection
	}
	_, _ = io.CopyN(io.Discard, resp.Body, 4096) // so that the connection can be used again
	return response{}, fmt.Errorf("%w: status %d from %.300s", kind, resp.StatusCode, url)
}

func readBody(resp *http.Response, limit int) ([]byte, error) {
	body, err := readAtMost(resp.Body, resp.ContentLength, limit, ErrUnreachable)
	if err != nil || len(body) == 0 || resp.Header.Get("Content-Encoding") != "gzip" {
		return body, err
	}
	inflated, err := gzip.NewReader(bytes.NewReader(body))
	if err != nil {
		return nil, failure(ErrCorrupt, err)
	}
	return readAtMost(inflated, -1, limit, ErrCorrupt)
}

// readAtMost reads all of r, whose claimed size is -1 if unknown. If r fails, the error is of the given kind.
func readAtMost(r io.Reader, size int64, limit int, kind error) (data []byte, err error) {
	switch {
	case size < 0:
		data, err = io.ReadAll(io.LimitReader(r, int64(limit)+1))
	case size <= int64(limit):
		data = make([]byte, size)
		_, err = io.ReadFull(r, data)
	}
	if size > int64(limit) || len(data) > limit {
		return nil, fmt.Errorf("%w: this block may have %d bytes", ErrLimit, limit)
	}
	if err != nil {
		return nil, failure(kind, err)
	}
	return data, nil
}
