package front

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func (h *HTTPServer) configureHTTP1() {
	operator := fasthttpadaptor.NewFastHTTPHandler(h.operator)
	h.http1 = fasthttp.Server{
		Handler:      func(c *fasthttp.RequestCtx) { h.handleHTTP1(c, operator) },
		ErrorHandler: handleUnreadable,
		// Its messages can quote a request, and so a key or a CID.
		Logger:                       silence{},
		ReadTimeout:                  readTimeout,
		WriteTimeout:                 writeTimeout,
		IdleTimeout:                  idleTimeout,
		Concurrency:                  2 * maxConnections,
		ReadBufferSize:               maxHeader,
		WriteBufferSize:              32 << 10, // a frame of a few buckets leaves in one message, also as a chunk or under TLS
		MaxRequestBodySize:           lookup.MaxRequestSize,
		ReduceMemoryUsage:            true, // an idle connection holds no buffer, and a busy one gets one that is in the processor's cache
		KeepHijackedConns:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
	}
}

type silence struct{}

func (silence) Printf(string, ...any) {}

func handleUnreadable(c *fasthttp.RequestCtx, err error) {
	r := malformed
	if _, silent := errors.AsType[net.Error](err); silent {
		// Clients open spare connections. One would take a reply to its silence for the answer to its next request.
		c.Conn().Close()
	} else if errors.Is(err, fasthttp.ErrBodyTooLarge) {
		r = bodyTooLarge
	}
	setHeaders(&c.Response.Header, &r)
	c.SetBody(r.body)
}

func setHeaders(h *fasthttp.ResponseHeader, r *response) {
	h.SetStatusCode(cmp.Or(r.code, http.StatusOK))
	h.SetContentType(r.contentType)
	r.headers(h.Add)
}

// An http1Conn is a connection for as long as fasthttp has it.
type http1Conn struct {
	*connection
	closed bool
	// hijacked gets the connection with the bytes that fasthttp has buffered, unless fasthttp closes it after all.
	hijacked chan net.Conn
}

func (c *http1Conn) Close() error {
	c.closed = true
	return c.connection.Close()
}

// serveHTTP1 serves a connection until it ends or is parked.
func (h *HTTPServer) serveHTTP1(conn *connection) {
	for {
		c := &http1Conn{connection: conn}
		_ = h.http1.ServeConn(c) // an error is the reader's, and its text can quote a request
		if c.closed {
			h.server.connections.remove(conn)
			return
		}
		if h.park(conn, <-c.hijacked) {
			return
		}
	}
}

func (h *HTTPServer) handleHTTP1(c *fasthttp.RequestCtx, operator fasthttp.RequestHandler) {
	served := c.Conn().(*http1Conn)
	conn := served.connection
	r := request{method: http.MethodPost, path: lookup.LookupPath, body: c.PostBody()} // the usual ones cost no allocation
	if !c.IsPost() {
		r.method = string(c.Method())
	}
	if path := c.Path(); string(path) != lookup.LookupPath {
		r.path, r.accept = string(path), string(c.Request.Header.Peek("Accept"))
	}
	r.asker = h.begin(conn, func() string { return string(bytes.Join(c.Request.Header.PeekAll("X-Forwarded-For"), []byte{','})) })
	if isOperatorPath(r.path) {
		operator(c)
		conn.endRequest()
	} else {
		body := bodies.Get().(*http1Body)
		*body = http1Body{h.server, conn, h.server.respond(&r)}
		setHeaders(&c.Response.Header, &body.response)
		size := len(body.body)
		if body.rest != nil {
			size = -1
		}
		c.SetBodyStream(body, size)
		if body.lone && r.arrived.Sub(conn.parkedAt) >= h.parkEvery && h.parks(conn, r.arrived) && isPlainLookup(&c.Request.Header) {
			served.hijacked = make(chan net.Conn, 1)
			c.Hijack(func(rest net.Conn) { served.hijacked <- rest })
		}
	}
	if h.stopping.Load() {
		c.SetConnectionClose()
	}
}

// An http1Body is a response as fasthttp takes it. fasthttp closes it however the request ends.
type http1Body struct {
	server *Server
	conn   *connection
	response
}

var bodies = sync.Pool{New: func() any { return new(http1Body) }}

func (b *http1Body) WriteTo(w io.Writer) (int64, error) {
	flush := func() error { return nil } // a chunk is sent as it is written
	if buffered, ok := w.(*bufio.Writer); ok {
		flush = buffered.Flush
	}
	return b.server.send(&b.response, b.conn, w, flush)
}

func (b *http1Body) SupportsBodyWriteTo() bool { return true }

func (b *http1Body) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (b *http1Body) Close() error {
	b.close()
	b.conn.endRequest()
	*b = http1Body{}
	bodies.Put(b)
	return nil
}
