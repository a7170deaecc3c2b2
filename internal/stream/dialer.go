package stream

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"sync"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/platform/dial"
	"github.com/hushdex/hushdex/internal/platform/proxy"
	"github.com/hushdex/hushdex/internal/platform/socket"
)

// A Dialer opens WebSockets. Its first fields are as in an http.Transport.
type Dialer struct {
	Dial  func(ctx context.Context, network, addr string) (net.Conn, error)
	Proxy func(*http.Request) (*url.URL, error)
	TLS   *tls.Config
	// Authorization, if set, is that header of each handshake.
	Authorization string
}

// DialerOf returns a dialer that connects as a transport does, or false if a stream would go round the transport's way, such as Tor.
func DialerOf(transport http.RoundTripper) (Dialer, bool) {
	d := Dialer{Dial: dial.Default.DialContext, TLS: new(tls.Config)}
	t, ok := transport.(*http.Transport)
	if !ok || t.DialTLSContext != nil || t.DialTLS != nil || t.Dial != nil && t.DialContext == nil { //nolint:staticcheck // deprecated, and still honoured
		return d, false
	}
	if d.Proxy = t.Proxy; t.DialContext != nil {
		d.Dial = t.DialContext
	}
	if t = t.Clone(); t.TLSClientConfig != nil { // a clone, since the transport sets its own up on first use
		d.TLS, t.TLSClientConfig.NextProtos = t.TLSClientConfig, nil
	}
	return d, true
}

// An opening is as much of a WebSocket as a dial came to.
type opening struct {
	socket *socket.Conn
	// status and header are those of the handshake's response.
	status int
	header http.Header
	ws     *websocket.Conn
}

var writeBuffers sync.Pool

// connect dials the address of a URL, through the proxy if there is one for it. Package websocket knows too few kinds.
func (d Dialer) connect(ctx context.Context, url, addr string) (net.Conn, error) {
	if d.Proxy != nil {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return nil, err
		}
		switch through, err := d.Proxy(request); {
		case err != nil:
			return nil, err
		case through != nil:
			return proxy.Dial(ctx, through, d.Dial, d.TLS, addr)
		}
	}
	return d.Dial(ctx, "tcp", addr)
}

// open dials an http or https URL. The socket is aborted when ctx ends, until keep is called.
func (d Dialer) open(ctx context.Context, url string, owner socket.Owner, readBuffer int, protocols ...string) (o opening, keep func() bool, err error) {
	keep = func() bool { return true }
	dialer := websocket.Dialer{
		TLSClientConfig: d.TLS, Subprotocols: protocols, ReadBufferSize: readBuffer, WriteBufferSize: 16 << 10, WriteBufferPool: &writeBuffers,
		NetDialContext: func(_ context.Context, _, addr string) (net.Conn, error) {
			raw, err := d.connect(ctx, url, addr)
			if err != nil {
				return nil, err
			}
			o.socket = socket.New(raw)
			o.socket.Adopt(owner)
			keep = context.AfterFunc(ctx, o.socket.Abort)
			return o.socket, nil
		},
	}
	header := http.Header{"User-Agent": {""}}
	if d.Authorization != "" {
		header.Set("Authorization", d.Authorization)
	}
	ws, response, err := dialer.DialContext(ctx, "ws"+url[len("http"):], header)
	if o.ws = ws; response != nil {
		response.Body.Close()
		o.status, o.header = response.StatusCode, response.Header
	}
	return o, keep, err
}
