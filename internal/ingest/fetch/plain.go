package fetch

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/idna"
)

// A plainTransport makes GETs without TLS on the caller's goroutine. net/http's passes each between three, and
// for a small block that costs as much again as the rest. A walk does nothing else. See journal/ingest-cpu.md.
type plainTransport struct {
	dial   dialFunc
	secure *http.Transport

	mu sync.Mutex
	// idle holds connections by address, the one used last at the end.
	idle  map[string][]*plainConn
	count int
}

type plainConn struct {
	net.Conn
	address string
	// limited is under in, and bounds a response's header.
	limited io.LimitedReader
	in      *bufio.Reader
	out     *bufio.Writer
	expiry  *time.Timer
}

// errStale is for a kept connection that the server had given up before the request.
var errStale = errors.New("the connection was closed")

// RoundTrip implements http.RoundTripper for requests without a body.
func (t *plainTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Scheme != "http" {
		return t.secure.RoundTrip(req)
	}
	host := req.URL.Hostname()
	if ascii, err := idna.Lookup.ToASCII(host); err == nil {
		host = ascii
	}
	address := net.JoinHostPort(host, cmp.Or(req.URL.Port(), "80"))
	if c := t.take(address); c != nil {
		if resp, err := t.exchange(c, req, true); !errors.Is(err, errStale) {
			return resp, err
		}
	}
	conn, err := t.dial(req.Context(), "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &plainConn{Conn: conn, address: address, limited: io.LimitedReader{R: conn}, out: bufio.NewWriter(conn)}
	c.in = bufio.NewReader(&c.limited)
	return t.exchange(c, req, false)
}

// exchange passes c on to the response's body, or closes it.
func (t *plainTransport) exchange(c *plainConn, req *http.Request, kept bool) (*http.Response, error) {
	ctx := req.Context()
	stop := context.AfterFunc(ctx, func() { c.Close() })
	resp, err := c.ask(req)
	if kept && (err != nil && c.limited.N == maxHeaderSize || err == nil && resp.StatusCode == http.StatusRequestTimeout) {
		err = errStale
	}
	if err != nil {
		stop()
		c.Close()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	c.limited.N = math.MaxInt64
	body := &plainBody{from: resp.Body, ended: resp.Body == http.NoBody}
	body.release = func() {
		if stop() && body.ended && !resp.Close && c.in.Buffered() == 0 {
			t.keep(c)
		} else {
			c.Close()
		}
	}
	resp.Body = body
	if strings.EqualFold(resp.Header.Get("Content-Encoding"), "gzip") {
		resp.Body, resp.ContentLength = &gzipBody{ReadCloser: body}, -1
	}
	return resp, nil
}

func (c *plainConn) ask(req *http.Request) (*http.Response, error) {
	c.limited.N = maxHeaderSize
	sent := *req
	sent.Header = req.Header.Clone()
	sent.Header.Set("Accept-Encoding", "gzip")
	if err := cmp.Or(sent.Write(c.out), c.out.Flush()); err != nil {
		return nil, err
	}
	for {
		resp, err := http.ReadResponse(c.in, req)
		if err != nil && c.limited.N == 0 {
			return nil, fmt.Errorf("the response's headers are past the limit of %d bytes", maxHeaderSize)
		}
		if err != nil || resp.StatusCode >= http.StatusOK {
			return resp, err
		}
	}
}

// A plainBody never reads to its end when it is closed, as net/http's own would.
type plainBody struct {
	from    io.Reader
	ended   bool
	release func()
}

func (b *plainBody) Read(p []byte) (int, error) {
	if b.release == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	n, err := b.from.Read(p)
	b.ended = b.ended || errors.Is(err, io.EOF)
	return n, err
}

func (b *plainBody) Close() error {
	if b.release != nil {
		b.release()
		b.release = nil
	}
	return nil
}

// A gzipBody reads nothing before it is read itself.
type gzipBody struct {
	io.ReadCloser
	plain *gzip.Reader
}

func (b *gzipBody) Read(p []byte) (n int, err error) {
	if b.plain == nil {
		if b.plain, err = gzip.NewReader(b.ReadCloser); err != nil {
			return 0, err
		}
	}
	return b.plain.Read(p)
}

func (t *plainTransport) take(address string) *plainConn {
	t.mu.Lock()
	defer t.mu.Unlock()
	conns := t.idle[address]
	if len(conns) == 0 {
		return nil
	}
	c := conns[len(conns)-1]
	t.remove(c, len(conns)-1)
	return c
}

// remove needs mu.
func (t *plainTransport) remove(c *plainConn, i int) {
	c.expiry.Stop()
	t.count--
	if t.idle[c.address] = slices.Delete(t.idle[c.address], i, i+1); len(t.idle[c.address]) == 0 {
		delete(t.idle, c.address)
	}
}

func (t *plainTransport) keep(c *plainConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count >= maxIdleConns {
		c.Close()
		return
	}
	t.idle[c.address], t.count = append(t.idle[c.address], c), t.count+1
	c.expiry = time.AfterFunc(idleTimeout, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if i := slices.Index(t.idle[c.address], c); i >= 0 {
			t.remove(c, i)
			c.Close()
		}
	})
}

// CloseIdleConnections is called by http.Client's.
func (t *plainTransport) CloseIdleConnections() {
	t.secure.CloseIdleConnections()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, conns := range t.idle {
		for _, c := range conns {
			c.expiry.Stop()
			c.Close()
		}
	}
	clear(t.idle)
	t.count = 0
}
