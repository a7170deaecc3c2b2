package relay

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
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
type Transport struct{ *http.Transport }

func (t *Transport) dialer() stream.Dialer {
	return stream.Dialer{Dial: t.DialContext, Proxy: t.Proxy, TLS: t.TLSClientConfig}
}

// NewTransport returns a pool of connections to an index, which all readers share. It
// speaks HTTP/1.1, which costs a front less than HTTP/2. A nil config trusts the system's roots.
func NewTransport(config *tls.Config) *Transport {
	plain := &net.Dialer{Timeout: dialTimeout}
	secure := tls.Dialer{NetDialer: plain, Config: config}
	through, _ := proxy.FromEnvironment() // which then fails every request
	var turns sync.Map                    // a channel for each address
	return &Transport{&http.Transport{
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
				return secure.DialContext(ctx, network, addr)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
		DisableCompression: true, MaxResponseHeaderBytes: 16 << 10,
		MaxIdleConnsPerHost: crowded, IdleConnTimeout: time.Minute, ReadBufferSize: chunkSize,
	}}
}
