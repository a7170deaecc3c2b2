package fetch

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	maxHeaderSize = 64 << 10
	maxIdle       = 1024
	idleTimeout   = time.Minute
)

// A transport sends HTTP/1.1 GET requests, each on the goroutine that asks. A
// chain is walked one request after another, and http.Transport hands each of
// them to two other goroutines, which costs more than the request itself. It
// uses no proxy, which would hide addresses from the guard.
type transport struct {
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	timeout time.Duration
	roots   *x509.CertPool // nil means the system's

	mu    sync.Mutex
	idle  map[origin][]*conn // newest last; no list is empty
	count int
}

type origin struct{ scheme, host string }

type conn struct {
	net.Conn
	spinner
	origin origin
	// limit lies under r, and bounds a response's header.
	limit  io.LimitedReader
	r      *bufio.Reader
	w      *bufio.Writer
	expiry *time.Timer // runs while the connection is idle
}

var errStale = errors.New("no answer on this connection")

func (t *transport) RoundTrip(req *http.Request) (*http.Response, error) {
	to := origin{req.URL.Scheme, req.URL.Host}
	// A server may have closed a connection while it was idle.
	if c := t.take(to); c != nil {
		if resp, err := t.exchange(c, req); !errors.Is(err, errStale) {
			return resp, err
		}
	}
	c, err := t.connect(req)
	if err != nil {
		return nil, err
	}
	return t.exchange(c, req)
}

func (t *transport) connect(req *http.Request) (*conn, error) {
	u := req.URL
	port := map[string]string{"http": "80", "https": "443"}[u.Scheme]
	if port == "" || u.Hostname() == "" {
		return nil, errors.New("not an HTTP URL")
	}
	socket, err := t.dial(req.Context(), "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), port)))
	if err != nil {
		return nil, err
	}
	var spin spinner
	if tcp, ok := socket.(*net.TCPConn); ok {
		spin.socket, _ = tcp.SyscallConn() // it fails only on a nil connection
	}
	if u.Scheme == "https" { // the first write shakes hands
		socket = tls.Client(socket, &tls.Config{ServerName: u.Hostname(), RootCAs: t.roots})
	}
	c := &conn{Conn: socket, spinner: spin, origin: origin{u.Scheme, u.Host}, limit: io.LimitedReader{R: socket}, w: bufio.NewWriterSize(socket, 512)}
	c.r = bufio.NewReader(&c.limit)
	return c, nil
}

// exchange closes c if it fails. Otherwise the response's body owns c.
func (t *transport) exchange(c *conn, req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	// Setting a deadline fails only on a closed connection, and then so does what follows.
	_ = c.SetDeadline(time.Now().Add(t.timeout + extraWait(ctx)))
	b := &body{transport: t, conn: c, stop: context.AfterFunc(ctx, func() { _ = c.SetDeadline(time.Unix(1, 0)) })}
	resp, err := c.send(req)
	if err == nil {
		_ = c.SetDeadline(time.Time{})
	}
	if err = cmp.Or(ctx.Err(), err); err != nil { // after the deadline is cleared, so that no cancellation is lost
		b.Close()
		return nil, err
	}
	b.Reader, b.keep, b.drained = resp.Body, !resp.Close, resp.Body == http.NoBody
	resp.Body = b
	return resp, nil
}

func (c *conn) send(req *http.Request) (*http.Response, error) {
	c.limit.N = maxHeaderSize
	err := cmp.Or(req.Write(c.w), c.w.Flush())
	if err == nil {
		c.hurry(req.Context())
		_, err = c.r.Peek(1)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errStale, err)
	}
	for {
		switch resp, err := http.ReadResponse(c.r, req); {
		case err != nil && c.limit.N == 0:
			return nil, fmt.Errorf("a response's header may have %d bytes", maxHeaderSize)
		case err != nil:
			return nil, err
		case resp.StatusCode == http.StatusRequestTimeout: // what some servers say as they close
			return nil, errStale
		case resp.StatusCode >= http.StatusOK:
			c.limit.N = math.MaxInt64
			return resp, nil
		}
	}
}

// A body gives its connection back if it was read to the end. It never closes
// its Reader, which would read on to the end however far that is.
type body struct {
	io.Reader
	transport     *transport
	conn          *conn
	stop          func() bool
	keep, drained bool
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.drained = errors.Is(err, io.EOF)
	return n, err
}

func (b *body) Close() error {
	c := b.conn
	b.conn = nil
	if c == nil || b.stop() && b.keep && b.drained && c.r.Buffered() == 0 && b.transport.put(c) {
		return nil
	}
	return c.Close()
}

func (t *transport) put(c *conn) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count == maxIdle {
		return false
	}
	t.idle[c.origin] = append(t.idle[c.origin], c)
	t.count++
	c.expiry = time.AfterFunc(idleTimeout, func() {
		t.mu.Lock()
		i := slices.Index(t.idle[c.origin], c)
		if i >= 0 {
			t.remove(c.origin, i)
		}
		t.mu.Unlock()
		if i >= 0 {
			c.Close()
		}
	})
	return true
}

// take returns the connection to an origin that was used last, or nil.
func (t *transport) take(to origin) *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := len(t.idle[to]); n > 0 {
		return t.remove(to, n-1)
	}
	return nil
}

// remove needs t.mu.
func (t *transport) remove(from origin, i int) *conn {
	c := t.idle[from][i]
	c.expiry.Stop()
	t.idle[from] = slices.Delete(t.idle[from], i, i+1)
	if len(t.idle[from]) == 0 {
		delete(t.idle, from)
	}
	t.count--
	return c
}

// CloseIdleConnections is what http.Client's method of that name calls.
func (t *transport) CloseIdleConnections() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for from := range t.idle {
		for len(t.idle[from]) > 0 {
			t.remove(from, 0).Close()
		}
	}
}
