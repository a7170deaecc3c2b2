package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/dial"
	"github.com/hushdex/hushdex/internal/platform/proxy"
	"github.com/hushdex/hushdex/internal/stream"
)

const (
	// dialTimeout leaves a lookup the time to try another find URL.
	dialTimeout = time.Second
	// handshakesAtOnce is for each host. A slow index leaves every connection busy, and
	// a handshake for each request that then arrives would make it slower still.
	handshakesAtOnce = 4
)

// A Transport is an http.Transport whose own way of dialing only paces handshakes, so streams may go round it.
type Transport struct {
	*http.Transport
	// Authorization carries the relay's own key, if it has one. No header of a reader's ever reaches the index.
	Authorization string
}

func (t *Transport) dialer() stream.Dialer {
	return stream.Dialer{Dial: t.DialContext, Proxy: t.Proxy, TLS: t.TLSClientConfig, Authorization: t.Authorization}
}

// NewTransport returns a pool of connections to an index, which all readers share. It
// speaks HTTP/1.1, which costs a front less than HTTP/2. A nil config trusts the system's roots.
func NewTransport(config *tls.Config) *Transport {
	plain := &dial.Dialer{Dialer: net.Dialer{Timeout: dialTimeout}}
	through, _ := proxy.FromEnvironment() // which then fails every request
	var turns sync.Map                    // a channel for each address
	return &Transport{Transport: &http.Transport{
		Proxy: through, TLSClientConfig: config, DialContext: plain.DialContext,
		// A request that waits here takes any connection that comes free meanwhile.
		DialTLSContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, 2*dialTimeout)
			defer cancel()
			held, _ := turns.LoadOrStore(addr, make(chan struct{}, handshakesAtOnce))
			turn := held.(chan struct{})
			select {
			case turn <- struct{}{}:
				defer func() { <-turn }()
				if ohttp.Connected(ctx) { // or a stall would leave a handshake to make for every request that it held up
					return nil, context.Canceled
				}
				return dialTLS(ctx, plain, config, network, addr)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
		DisableCompression: true, MaxResponseHeaderBytes: 16 << 10,
		MaxIdleConnsPerHost: crowded, IdleConnTimeout: time.Minute, ReadBufferSize: chunkSize,
	}}
}

// dialTLS is a tls.Dialer's DialContext, which takes only a net.Dialer.
func dialTLS(ctx context.Context, plain *dial.Dialer, config *tls.Config, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := plain.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(addr) // it has been dialed
	config = cmp.Or(config, new(tls.Config)).Clone()
	config.ServerName = cmp.Or(config.ServerName, host)
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}
