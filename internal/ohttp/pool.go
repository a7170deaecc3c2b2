package ohttp

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	// HedgeAfter is how long a try may be silent before another starts beside it. It allows for two hops, one of them on a mobile network.
	HedgeAfter = time.Second
	// suspectAfter is shorter, so that the next try finds new connections.
	suspectAfter = HedgeAfter * 3 / 4
	// retiredFor outlasts the requests on a transport that has been replaced.
	retiredFor = time.Minute
)

// A Pool carries one hop's requests on kept connections. A middlebox may forget those without a word, and
// then usually all of them. So when a request on one fails or stays silent, later requests get new ones.
// Nothing is sent twice, and requests under way go on, since the silence may only be a slow answer.
type Pool struct {
	current atomic.Pointer[generation]
}

// A generation lasts until its connections are suspected, which all of its requests together do once.
type generation struct{ http.RoundTripper }

// NewPool returns a pool that starts with the given transport.
func NewPool(transport http.RoundTripper) *Pool {
	p := new(Pool)
	p.current.Store(&generation{transport})
	return p
}

func (p *Pool) RoundTrip(request *http.Request) (*http.Response, error) {
	g := p.current.Load()
	got := new(gotConn)
	suspect := func() {
		if conn := got.Load(); conn != nil && conn.Reused {
			secure, _ := conn.Conn.(*tls.Conn)
			p.renew(g, secure != nil && secure.ConnectionState().NegotiatedProtocol == "h2")
		}
	}
	defer time.AfterFunc(suspectAfter, suspect).Stop()
	trace := &httptrace.ClientTrace{GotConn: func(conn httptrace.GotConnInfo) { got.Store(&conn) }}
	ctx := httptrace.WithClientTrace(context.WithValue(request.Context(), gotConnKey{}, got), trace)
	response, err := g.RoundTrip(request.WithContext(ctx))
	if err != nil && got.Load() == nil {
		return nil, NotSentError{err}
	}
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		suspect()
	}
	return response, err
}

// A NotSentError is the failure of a request that got no connection. After any other, the request may have arrived.
type NotSentError struct{ error }

func (e NotSentError) Unwrap() error { return e.error }

type (
	gotConn    = atomic.Pointer[httptrace.GotConnInfo]
	gotConnKey struct{}
)

// Connected tells a dialer whether the pool's request for which it was called has meanwhile got another connection.
func Connected(ctx context.Context) bool {
	got, ok := ctx.Value(gotConnKey{}).(*gotConn)
	return ok && got.Load() != nil
}

// renew leaves a generation's connections. Those of HTTP/1.1 that are busy prove themselves by
// their answers. One of HTTP/2 takes requests while it is busy, so its whole transport must go.
func (p *Pool) renew(old *generation, multiplexed bool) {
	next := *old
	if transport, ok := old.RoundTripper.(*http.Transport); ok && multiplexed {
		next.RoundTripper = transport.Clone()
	}
	if p.current.CompareAndSwap(old, &next) {
		old.closeIdle()
		if multiplexed {
			time.AfterFunc(retiredFor, old.closeIdle)
		}
	}
}

// CloseIdleConnections is as http.Transport's.
func (p *Pool) CloseIdleConnections() { p.current.Load().closeIdle() }

func (g *generation) closeIdle() { (&http.Client{Transport: g.RoundTripper}).CloseIdleConnections() }
