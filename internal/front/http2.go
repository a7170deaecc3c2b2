package front

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	http2Name  = "h2"
	maxStreams = 128
)

// connectionOf takes one that was handed to the HTTP/2 server.
func connectionOf(c net.Conn) *connection { return c.(*tls.Conn).NetConn().(*tlsSocket).conn }

type connectionKey struct{}

func (h *HTTPServer) configureHTTP2() {
	connections := &h.server.connections
	h.http2 = http.Server{
		Handler:        http.HandlerFunc(h.handleHTTP2),
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeader,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 64 << 10,
			WriteByteTimeout: writeTimeout,
		},
		// Its messages name readers' addresses.
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connectionOf(c))
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				connections.remove(connectionOf(c))
			}
		},
	}
}

func (h *HTTPServer) handleHTTP2(w http.ResponseWriter, in *http.Request) {
	s := h.server
	conn := in.Context().Value(connectionKey{}).(*connection)
	if conn.aborted() {
		panic(http.ErrAbortHandler)
	}
	if isOperatorPath(in.URL.Path) {
		h.operator.ServeHTTP(w, in)
		return
	}
	r := request{method: in.Method, path: in.URL.Path, accept: in.Header.Get("Accept")}
	err := s.connections.await(conn, 0, func() (err error) {
		r.body, err = io.ReadAll(http.MaxBytesReader(w, in.Body, lookup.MaxRequestSize))
		return err
	})
	r.asker = h.begin(conn, func() string { return strings.Join(in.Header.Values("X-Forwarded-For"), ",") })
	defer conn.endRequest()
	out := malformed
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		out = bodyTooLarge
	} else if err == nil {
		out = s.respond(&r)
	}
	defer out.close()
	out.headers(w.Header().Set)
	if h.stopping.Load() { // a connection that came too late for the first GOAWAY gets one now
		w.Header().Set("Connection", "close")
	}
	if out.contentType != "" {
		w.Header().Set("Content-Type", out.contentType)
	}
	if out.rest == nil && len(out.body) > 0 {
		w.Header().Set("Content-Length", strconv.Itoa(len(out.body)))
	}
	w.WriteHeader(cmp.Or(out.code, http.StatusOK))
	if _, err := s.send(&out, conn, w, http.NewResponseController(w).Flush); err != nil && len(out.body) > 0 {
		panic(http.ErrAbortHandler) // so that a cut answer does not look whole
	}
}

// A handoff is a listener whose connections have been accepted elsewhere.
type handoff struct {
	conns  chan net.Conn
	closed <-chan struct{}
}

func (l *handoff) pass(c net.Conn) bool {
	select {
	case l.conns <- c:
		return true
	case <-l.closed:
		return false
	}
}

func (l *handoff) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoff) Close() error   { return nil }
func (l *handoff) Addr() net.Addr { return &net.TCPAddr{} }
