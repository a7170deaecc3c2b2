package front

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/internal/admission"
)

const (
	readTimeout  = 10 * time.Second
	writeTimeout = 30 * time.Second
	idleTimeout  = 2 * time.Minute
	maxHeader    = 8 << 10

	// A stopping server closes a connection with its next answer, or once it has been unused for quietAfter.
	// Closing one that is in use between two requests would drop the request that is on its way.
	quietAfter = time.Second
)

// An HTTPServer serves a find URL: HTTP/1.1 with fasthttp, which costs a third of what net/http does,
// and HTTP/2, which fasthttp lacks, with net/http. A connection that brings lone lookups moves to an eventLoop.
type HTTPServer struct {
	server    *Server
	operator  http.Handler
	secure    *tls.Config // or nil
	http1     fasthttp.Server
	http2     http.Server
	handoff   handoff
	loops     eventLoops
	parkEvery time.Duration

	// waitsLong is set if a recent request was found to have waited.
	waitsLong atomic.Bool
	stopping  atomic.Bool
	// life ends when the listener is to close. The handoff outlasts it, for handshakes that are under way.
	life            context.Context
	end, endHandoff context.CancelFunc
	serving         sync.WaitGroup
}

// NewHTTPServer returns the server of the find URL. It leaves /health, /ready and /metrics to operator, and speaks TLS unless secure is nil.
func (s *Server) NewHTTPServer(operator http.Handler, secure *tls.Config) *HTTPServer {
	h := &HTTPServer{server: s, operator: operator, secure: secure.Clone(), parkEvery: parkEvery}
	if secure != nil {
		h.secure.NextProtos = []string{http2Name, "http/1.1"}
		// Small first records would each take a system call, and an answer is of no use until it is whole.
		h.secure.DynamicRecordSizingDisabled = true
	}
	h.life, h.end = context.WithCancel(context.Background())
	handingOff, endHandoff := context.WithCancel(context.Background())
	h.handoff, h.endHandoff = handoff{conns: make(chan net.Conn), closed: handingOff.Done()}, endHandoff
	h.configureHTTP1()
	h.configureHTTP2()
	h.serving.Add(1) // for Serve
	return h
}

// Serve answers on a listener until Shutdown or Close. It must be called once.
func (h *HTTPServer) Serve(l net.Listener) error {
	defer h.serving.Done()
	defer context.AfterFunc(h.life, func() { l.Close() })()
	h.serving.Go(func() { _ = h.http2.Serve(&h.handoff) }) // it ends only when h does
	for {
		c, err := l.Accept()
		switch {
		case err == nil:
			conn := newConnection(c)
			h.server.connections.add(conn) // before the next is accepted, or a flood would outrun the limit
			h.serving.Go(func() { h.serve(conn) })
		case errors.Is(err, net.ErrClosed):
			return nil
		default: // out of file descriptors
			h.server.connections.closeIdlest()
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (h *HTTPServer) serve(conn *connection) {
	if h.secure != nil {
		secure := tls.Server(h.server.socketUnderTLS(conn), h.secure)
		ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
		err := secure.HandshakeContext(ctx)
		cancel()
		if err != nil || secure.ConnectionState().NegotiatedProtocol == http2Name {
			if err != nil || !h.handoff.pass(secure) {
				secure.Close()
				h.server.connections.remove(conn)
			}
			return
		}
		conn.Conn, conn.underTLS.pacer = secure, nil // HTTP/1.1 has one request at a time, and that is paced
	}
	h.serveHTTP1(conn)
}

// Shutdown closes the listener, and waits for readers to finish and leave until ctx ends.
func (h *HTTPServer) Shutdown(ctx context.Context) error {
	h.stopping.Store(true)
	h.end()
	h.serving.Go(func() { _ = h.http2.Shutdown(ctx) }) // the loop below sees the same connections
	quiet := func(c *connection) bool {
		return c.requests.Load() == 0 && time.Since(time.Unix(0, c.used.Load())) > quietAfter
	}
	for h.server.connections.closeIf(quiet) > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
	return h.Close()
}

// Close closes the listener and every connection, and waits for their requests to end.
func (h *HTTPServer) Close() error {
	h.end()
	h.endHandoff()
	err := h.http2.Close()
	ended := make(chan struct{})
	go func() { h.serving.Wait(); close(ended) }()
	for { // a connection may have been accepted just before the listener closed
		h.server.connections.closeIf(func(*connection) bool { return true })
		select {
		case <-ended:
			h.loops.stop()
			return err
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// begin notes that a request on c has been read, and returns who it is from.
func (h *HTTPServer) begin(c *connection, forwardedFor func() string) asker {
	c.requests.Add(1)
	return asker{Reader: h.server.shareOf(h.server.reader(c, forwardedFor)), conn: c, arrived: time.Now().Add(-h.waited(c))}
}

// waited returns how long the kernel kept the request that was just read from c. Asking
// costs a system call, so while requests hardly wait, only one in eight is asked about.
func (h *HTTPServer) waited(c *connection) time.Duration {
	if !h.waitsLong.Load() && rand.Uint32()%8 != 0 {
		return 0
	}
	var d time.Duration
	c.socket.Control(func(fd int) { d = kernelWait(fd) })
	if long := d > admission.ShedAfter/2; long != h.waitsLong.Load() && (long || rand.Uint32()%8 == 0) {
		h.waitsLong.Store(long)
	}
	return d
}

func (c *connection) endRequest() {
	c.used.Store(time.Now().UnixNano())
	c.requests.Add(-1)
}
