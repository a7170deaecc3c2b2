package web

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/memnet"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const testMaxBody = 200 << 10

var (
	okHead = NewHead(http.StatusOK, Field{"Content-Type", "test"})
	noise  = func() []byte {
		data := make([]byte, 4<<20)
		must(rand.NewChaCha8([32]byte{}).Read(data))
		return data
	}()
)

// answer is the handler of most tests. The query is a number for the paths that need one.
func answer(r *Request) {
	n, _ := strconv.Atoi(r.RawQuery)
	to := r.Response
	switch r.Path {
	case "/noise":
		to.Send(okHead, noise[:n], true)
	case "/large":
		if r.Conn.HasMemory() {
			to.Send(okHead, noise[:n], true)
		} else {
			r.Conn.server.fail(to, http.StatusTooManyRequests, "no memory")
		}
	case "/parts":
		to.Send(okHead, noise[:n/2], false)
		to.Send(nil, nil, false)
		to.Send(nil, noise[n/2:n], false)
		to.Send(nil, nil, true)
	case "/after":
		time.AfterFunc(time.Duration(n)*time.Millisecond, func() { to.Send(okHead, []byte("late"), true) })
	case "/empty":
		to.Send(NewHead(http.StatusNoContent), []byte("by mistake"), true)
	case "/field":
		to.Send(okHead, []byte(r.Header(r.RawQuery)), true)
	case "/stream":
		var s *Stream
		s = r.Upgrade(1<<10, nil, func(message []byte, _ time.Time) bool {
			if string(message) != "bad" {
				s.Send(bytes.Repeat(message, n))
				return true
			}
			s.Reject("bad message")
			s.Send([]byte("an answer that was under way"))
			return false
		})
	default:
		to.Send(okHead, fmt.Appendf(nil, "%s %s?%s %s", r.Method, r.Path, r.RawQuery, r.Body), true)
	}
}

// A testServer is a server on a network in memory. It needs testing/synctest.
type testServer struct {
	*Server
	net.Listener
	t       *testing.T
	network *memnet.Network
	tls     *tls.Config
	// from is the address of the next connection.
	from chan netip.Addr
}

// start fails the test if, once the server has closed, any memory or window is still counted.
func start(t *testing.T, c Config, secure bool) *testServer {
	s := &testServer{t: t, network: memnet.New(t), from: make(chan netip.Addr, 1)}
	if c.Handler == nil {
		c.Handler = answer
	}
	if secure {
		s.tls = s.network.TLS()
	}
	c.Queue, c.TLS, c.MaxBody, c.Log = admission.NewScheduler(nil), s.tls, testMaxBody, cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	s.Server, s.Listener = NewServer(c), s.network.Listen()
	s.conns.limit, s.conns.maxHeld = 1000, 16<<20
	served := make(chan error, 1)
	go func() { served <- s.Serve(listener{s.Listener, s.from}) }()
	t.Cleanup(func() {
		s.Server.Close()
		c.Queue.Close()
		time.Sleep(time.Hour) // for late answers
		if err, held := <-served, s.conns.held.Load(); err != nil || held != 0 {
			t.Errorf("%d bytes are still held: %v", held, err)
		}
	})
	return s
}

// run runs a test against a server of answer.
func run(t *testing.T, secure bool, test func(*testing.T, *testServer)) {
	synctest.Test(t, func(t *testing.T) { test(t, start(t, Config{}, secure)) })
}

type listener struct {
	net.Listener
	from chan netip.Addr
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return connFrom{conn, <-l.from}, nil
}

type connFrom struct {
	net.Conn
	from netip.Addr
}

func (c connFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 1))
}

func (s *testServer) dialFrom(address string) (net.Conn, error) {
	conn, err := s.network.Dial(s.t.Context(), "tcp", s.Addr().String())
	if err == nil {
		s.from <- netip.MustParseAddr(address)
	}
	return conn, err
}

// A rawClient speaks HTTP/1.1 in its own words.
type rawClient struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func (s *testServer) dial() *rawClient { return s.dialAs("192.0.2.1") }

func (s *testServer) dialAs(address string) *rawClient {
	conn := must(s.dialFrom(address))
	s.t.Cleanup(func() { conn.Close() })
	return &rawClient{conn, s.t, bufio.NewReader(conn)}
}

func get(target string) string { return "GET " + target + " HTTP/1.1\r\nHost: a\r\n\r\n" }

func (c *rawClient) send(text string) *rawClient {
	_, _ = io.WriteString(c, text) // a connection that has ended shows in the answer
	synctest.Wait()
	return c
}

// want reads a response, and reports whether it says that the connection closes.
func (c *rawClient) want(status int, body string) (closes bool) {
	c.t.Helper()
	r, err := http.ReadResponse(c.in, nil)
	wantResponse(c.t, r, err, status, body)
	return r.Close
}

func wantResponse(t *testing.T, r *http.Response, err error, status int, body string) {
	t.Helper()
	if err != nil {
		t.Fatalf("want %d, got %v", status, err)
	}
	defer r.Body.Close()
	if got, err := io.ReadAll(r.Body); err != nil || r.StatusCode != status || string(got) != body {
		t.Fatalf("got %d with %d bytes %.80q, %v; want %d with %d bytes %.80q", r.StatusCode, len(got), got, err, status, len(body), body)
	}
}

// wantEnd wants the connection to end within some time, without another byte.
func (c *rawClient) wantEnd(within time.Duration) {
	c.t.Helper()
	began := time.Now()
	if rest, _ := io.ReadAll(c.in); len(rest) > 0 || time.Since(began) > within {
		c.t.Fatalf("the connection ended after %s and %.80q", time.Since(began), rest)
	}
}

const (
	malformedText = "The request is malformed.\n"
	longText      = "A request's header may take 8 KiB.\n"
	tooLargeText  = "A request's body may take 204800 bytes.\n"
)
