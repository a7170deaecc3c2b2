// Package plainhttp sends requests with no body over HTTP/1.1 without TLS, on the caller's goroutine.
//
// net/http passes each request through two more goroutines, and keeps those and their buffers for every idle
// connection. For a small block, that costs more than the system calls. It still writes and parses the messages here.
package plainhttp

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"unicode"
)

// A Transport leaves all other requests to Usual. It takes from that its dialer, and the limits on headers and idle connections, which must be set.
type Transport struct {
	Usual *http.Transport
	idle  idleConns
}

// CloseIdleConnections is called by http.Client's.
func (t *Transport) CloseIdleConnections() {
	t.Usual.CloseIdleConnections()
	t.idle.closeAll()
}

// RoundTrip implements http.RoundTripper. A request with Close gets a new connection. A POST with no body must be as safe to repeat as a GET.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Close {
		once := t.Usual.Clone()
		once.DisableKeepAlives = true
		return once.RoundTrip(req)
	}
	if req.URL.Scheme != "http" || req.Method != http.MethodGet && req.Method != http.MethodPost || req.Body != nil || !isASCII(req.URL.Hostname()) {
		return t.Usual.RoundTrip(req)
	}
	for ctx := req.Context(); ctx.Err() == nil; {
		conn := t.idle.take(req.URL.Host)
		reused := conn != nil
		if !reused {
			var err error
			if conn, err = t.Usual.DialContext(ctx, "tcp", net.JoinHostPort(req.URL.Hostname(), cmp.Or(req.URL.Port(), "80"))); err != nil {
				return nil, err
			}
		}
		// The server may be closing an idle connection just now, perhaps with a 408.
		resp, answered, err := t.ask(conn, req)
		if err == nil && reused && resp.StatusCode == http.StatusRequestTimeout && resp.Close {
			_ = resp.Body.Close()
		} else if answered || !reused {
			return resp, err
		}
	}
	return nil, context.Cause(req.Context())
}

// isASCII reports whether a host can be dialed as it is.
func isASCII(host string) bool {
	return host != "" && !strings.ContainsFunc(host, func(r rune) bool { return r > unicode.MaxASCII })
}

// buffers are what a connection needs only during an exchange.
type buffers struct {
	limited io.LimitedReader
	in      bufio.Reader
	out     bufio.Writer
}

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

// An exchange is one request and the body of its answer. It belongs to one goroutine.
type exchange struct {
	transport *Transport
	req       *http.Request
	conn      net.Conn
	// unwatch reports false if the end of the request's context has closed conn.
	unwatch  func() bool
	*buffers // nil once it has ended
	body     io.Reader
	// keepAlive is whether the server takes another request.
	keepAlive bool
	// err is what Read returns once it has ended.
	err error
}

// ask makes an exchange, and reports whether any of an answer came.
func (t *Transport) ask(conn net.Conn, req *http.Request) (resp *http.Response, answered bool, err error) {
	e := &exchange{transport: t, req: req, conn: conn, buffers: spareBuffers.Get().(*buffers)}
	e.unwatch = context.AfterFunc(req.Context(), func() { _ = conn.Close() })
	e.limited = io.LimitedReader{R: conn, N: t.Usual.MaxResponseHeaderBytes}
	e.in.Reset(&e.limited)
	e.out.Reset(conn)
	if err = req.Write(&e.out); err == nil {
		err = e.out.Flush()
	}
	for err == nil && (resp == nil || resp.StatusCode < http.StatusOK && resp.StatusCode != http.StatusSwitchingProtocols) {
		if resp, err = http.ReadResponse(&e.in, req); err != nil && e.limited.N == 0 {
			err = errors.New("the answer's headers are too long")
		}
	}
	if err != nil {
		answered = e.limited.N < t.Usual.MaxResponseHeaderBytes
		return nil, answered, e.end(err)
	}
	e.limited.N, e.body, e.keepAlive = math.MaxInt64, resp.Body, !resp.Close && resp.StatusCode >= http.StatusOK
	resp.Body = e
	return resp, true, nil
}

func (e *exchange) Read(into []byte) (int, error) {
	if e.err != nil {
		return 0, e.err
	}
	n, err := e.body.Read(into)
	if err != nil {
		err = e.end(err)
	}
	return n, err
}

func (e *exchange) Close() error {
	if e.err == nil {
		_ = e.end(http.ErrBodyReadAfterClose)
	}
	return nil
}

// end keeps the connection only if exactly one whole answer has come. It returns the error to report.
func (e *exchange) end(err error) error {
	whole, open, usual := e.body != nil && err == io.EOF, e.unwatch(), e.transport.Usual //nolint:errorlint // a wrapped EOF is no body's end
	if whole && open && e.keepAlive && e.in.Buffered() == 0 {
		e.transport.idle.put(e.req.URL.Host, e.conn, usual.MaxIdleConns, usual.IdleConnTimeout)
	} else {
		_ = e.conn.Close()
	}
	if !whole && !open {
		err = context.Cause(e.req.Context())
	}
	spareBuffers.Put(e.buffers)
	e.buffers, e.body, e.err = nil, nil, err
	return err
}
