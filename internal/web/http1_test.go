package web

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

const post = "POST /p HTTP/1.1\r\nHost: a\r\n"

var http1Cases = []struct {
	name, request string
	status        int
	body          string
	closes        bool
}{
	{"a query", get("/a%20b?c=%20"), 200, "GET /a b?c=%20 ", false},
	{"a doubled slash", get("//a/./b/../c/"), 200, "GET /a/c/? ", false},
	{"an absolute target", get("http://b/a?c"), 200, "GET /a?c ", false},
	{"a length", post + "Content-Length: 2\r\n\r\nab", 200, "POST /p? ab", false},
	{"an empty line after a body", post + "Content-Length: 2\r\n\r\nab\r\n", 200, "POST /p? ab", false},
	{"many empty lines", strings.Repeat("\r\n", 20) + post + "Content-Length: 2\r\n\r\nab", 200, "POST /p? ab", false},
	{"no length", post + "\r\n", 200, "POST /p? ", false},
	{"a GET with a body", "GET /p HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab", 200, "GET /p? ab", false},
	{"chunks", post + "Transfer-Encoding: Chunked\r\n\r\n1;x=y\r\na\r\n2\r\nbc\r\n0\r\n\r\n", 200, "POST /p? abc", false},
	{"a trailer", "POST /field?x-a HTTP/1.1\r\nHost: a\r\nX-A: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX-A: 2\r\n\r\n", 200, "1", false},
	{"a field twice", "GET /field?x-a HTTP/1.1\r\nHost: a\r\nX-A: 1\r\nx-a: 2\r\n\r\n", 200, "1,2", false},
	{"the longest body", post + "Content-Length: 204800\r\n\r\n" + string(noise[:testMaxBody]), 200, "POST /p? " + string(noise[:testMaxBody]), false},
	{"a long answer", get("/noise?3000000"), 200, string(noise[:3000000]), false},
	{"an answer in parts", get("/parts?200000"), 200, string(noise[:200000]), false},
	{"an answer without a body", get("/empty"), 204, "", false},
	{"close", "GET /p HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n", 200, "GET /p? ", true},
	{"HTTP/1.0", "GET /p HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", 200, "GET /p? ", true},
	{"parts in HTTP/1.0", "GET /parts?200000 HTTP/1.0\r\n\r\n", 200, string(noise[:200000]), true},

	{"a length and chunks", post + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 400, malformedText, true},
	{"identity", post + "Transfer-Encoding: identity\r\n\r\n", 400, malformedText, true},
	{"another coding", post + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n", 400, malformedText, true},
	{"chunks in HTTP/1.0", "POST /p HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 400, malformedText, true},
	{"two lengths", post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", 400, malformedText, true},
	{"a signed length", post + "Content-Length: +2\r\n\r\nab", 400, malformedText, true},
	{"a space before a colon", post + "Content-Length : 2\r\n\r\nab", 400, malformedText, true},
	{"a folded line", post + "X: y\r\n Content-Length: 2\r\n\r\nab", 400, malformedText, true},
	{"a chunk that overruns", post + "Transfer-Encoding: chunked\r\n\r\n1\r\nab\r\n0\r\n\r\n", 400, malformedText, true},
	{"a line feed in a chunk's size", post + "Transfer-Encoding: chunked\r\n\r\n1;\na\r\n0\r\n\r\n", 400, malformedText, true},
	{"a line feed before a length", post + "X: y\nContent-Length: 2\r\n\r\nab", 400, malformedText, true},
	{"a line feed after the target", "GET /p HTTP/1.1\nHost: a\r\n\r\n", 400, malformedText, true},
	{"a line feed before the request", "\n" + get("/p"), 400, malformedText, true},
	{"a line feed that ends the header", post + "\n", 400, malformedText, true},
	{"a line feed that ends the chunks", post + "Transfer-Encoding: chunked\r\n\r\n0\r\n\n", 400, malformedText, true},
	{"line feeds in a trailer", post + "Transfer-Encoding: chunked\r\n\r\n0\r\nX: y\n\n", 400, malformedText, true},
	{"no host", "GET /p HTTP/1.1\r\n\r\n", 400, malformedText, true},
	{"a bad escape", get("/%zz"), 400, malformedText, true},
	{"a long header", post + "X: " + strings.Repeat("y", maxHeader) + "\r\n\r\n", 431, longText, true},
	{"endless empty lines", strings.Repeat("\r\n", maxHeader), 431, longText, true},
	{"a long body", post + "Expect: 100-continue\r\nContent-Length: 204801\r\n\r\n", 413, tooLargeText, true},
	{"a long chunk", post + "Transfer-Encoding: chunked\r\n\r\n32001\r\n", 413, tooLargeText, true},
}

func TestHTTP1(t *testing.T) {
	for _, tc := range http1Cases {
		t.Run(tc.name, func(t *testing.T) {
			run(t, false, func(t *testing.T, s *testServer) {
				c := s.dial().send(tc.request + get("/next"))
				if closes := c.want(tc.status, tc.body); closes != tc.closes {
					t.Errorf("closes is %v", closes)
				}
				if tc.closes {
					c.wantEnd(time.Second)
				} else {
					c.want(200, "GET /next? ")
				}
			})
		})
	}
}

func TestHeadGetsALengthAndNoBody(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		c := s.dial().send("HEAD /noise?9 HTTP/1.1\r\nHost: a\r\n\r\nHEAD /parts?9 HTTP/1.1\r\nHost: a\r\n\r\n" + get("/next"))
		for _, length := range []int64{9, -1} {
			r, err := http.ReadResponse(c.in, &http.Request{Method: http.MethodHead})
			if wantResponse(t, r, err, 200, ""); r.ContentLength != length {
				t.Errorf("the length is %d", r.ContentLength)
			}
		}
		c.want(200, "GET /next? ")
	})
}

func TestOnlyHTTP11IsToldToContinue(t *testing.T) {
	run(t, false, func(_ *testing.T, s *testServer) {
		const fields = "Host: a\r\nExpect: 100-Continue\r\nContent-Length: 2\r\n\r\n"
		c := s.dial().send("POST /p HTTP/1.1\r\n" + fields)
		c.want(100, "")
		c.send("ab").want(200, "POST /p? ab")
		c.send("POST /p HTTP/1.0\r\n"+fields).send("ab").want(200, "POST /p? ab")
	})
}

func TestAPipelinedRequestArrivesWhenItsTurnComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, Config{Handler: func(r *Request) {
			if waited := time.Since(r.Arrived); waited != 0 {
				t.Errorf("the queue is told of a wait of %s", waited)
			}
			answer(r)
		}}, false)
		c := s.dial().send(strings.Repeat(get("/after?500")+get("/p"), 5))
		for range 5 {
			c.want(200, "late")
			c.want(200, "GET /p? ")
		}
	})
}

func TestPipeliningWithoutReadingCostsOneWindow(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		c := s.dial().send(strings.Repeat(get("/noise?50000"), 200))
		if held := s.conns.held.Load(); held == 0 || held > 2*firstWindow {
			t.Errorf("%d bytes are held", held)
		}
		for range 200 {
			c.want(200, string(noise[:50000]))
		}
	})
}

func TestSilentConnectionsEndWithoutAWord(t *testing.T) {
	for sent, after := range map[string]time.Duration{
		"": idleTimeout, "\r\n\r\n": idleTimeout, strings.Repeat("\r\n", 20): readTimeout, "GET /p": readTimeout, post + "Content-Length: 2\r\n\r\na": readTimeout,
	} {
		run(t, false, func(t *testing.T, s *testServer) {
			c := s.dial().send(sent)
			time.Sleep(after - time.Second)
			if len(s.conns.list()) != 1 {
				t.Errorf("%q: closed early", sent)
			}
			c.wantEnd(3 * time.Second)
		})
	}
}

func TestAnotherProtocolIsRefusedAtItsFirstLine(t *testing.T) {
	run(t, false, func(_ *testing.T, s *testServer) { s.dial().send("SSH-2.0-x\r\n").want(400, malformedText) })
}

func TestPlainHTTPIsToldOfTLS(t *testing.T) {
	run(t, true, func(_ *testing.T, s *testServer) { s.dial().send(get("/p")).want(400, "This port speaks HTTPS.\n") })
}

func TestAClientMayCloseItsSideOrSendMoreThanIsRead(t *testing.T) {
	l, done := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	go func() { done <- Serve(t.Context(), l, Config{Handler: answer, MaxBody: testMaxBody}, 0) }()
	t.Cleanup(func() { must(0, <-done) })
	ask := func(request string) *rawClient {
		conn := must(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		must(io.WriteString(conn, request))
		must(0, conn.(*net.TCPConn).CloseWrite())
		return &rawClient{conn, t, bufio.NewReader(conn)}
	}
	c := ask(get("/after?20") + get("/noise?4000000"))
	c.want(200, "late")
	c.want(200, string(noise[:4000000]))
	c.wantEnd(time.Minute)
	ask(post+"Content-Length: 300000\r\n\r\n"+string(noise[:300000])).want(413, tooLargeText)
}

// FuzzHTTP1 wants every response to be whole, and every request that net/http also takes to have the same body there.
func FuzzHTTP1(f *testing.F) {
	for _, tc := range http1Cases {
		if len(tc.request) < 200 {
			f.Add([]byte(tc.request + get("/next")))
		}
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		defer fuzzing.Bound(t, len(sent))()
		synctest.Test(t, func(t *testing.T) {
			var methods, bodies []string
			s := start(t, Config{Handler: func(r *Request) {
				methods, bodies = append(methods, r.Method), append(bodies, string(r.Body))
				r.Response.Send(okHead, nil, true)
			}}, false)
			c := s.dial()
			go c.Write(sent) //nolint:errcheck // the server may close first
			got := string(must(io.ReadAll(c)))
			synctest.Wait()
			if n := strings.Count(got, "HTTP/1.1 200 OK\r\n"); n != len(bodies) {
				t.Fatalf("%d requests got %q", len(bodies), got)
			}
			in := bufio.NewReader(bytes.NewReader(sent))
			for i, body := range bodies {
				r, err := http.ReadRequest(in)
				if err != nil {
					return
				}
				if want, err := io.ReadAll(r.Body); err != nil {
					return
				} else if fmt.Sprint(r.Method, string(want)) != fmt.Sprint(methods[i], body) {
					t.Fatalf("request %d is %s %q, and for net/http %s %q", i, methods[i], body, r.Method, want)
				}
			}
		})
	})
}
