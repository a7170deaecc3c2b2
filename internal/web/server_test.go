package web

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	"github.com/hushdex/hushdex/internal/platform/socket"
)

func TestWhoseRequestItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network *admission.Reader
		s := start(t, Config{
			TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")},
			Shares:         []Share{{netip.MustParsePrefix("203.0.113.128/25"), 7}},
			Handler:        func(r *Request) { network = r.Network(); answer(r) },
		}, false)
		for _, c := range []struct{ peer, forwardedFor, want string }{
			{"192.0.2.1", "198.51.100.7", "192.0.2.1"},
			{"10.0.0.1", "", "10.0.0.1"},
			{"10.0.0.1", "198.51.100.7", "198.51.100.7"},
			{"10.0.0.1", "203.0.113.9, 198.51.100.7", "198.51.100.7"},
			{"10.0.0.1", "203.0.113.9\r\nX-Forwarded-For: 198.51.100.7", "198.51.100.7"},
			{"10.0.0.1", "203.0.113.9,2001:db8::1, 10.0.0.2", "2001:db8::2"},
			{"10.0.0.1", "198.51.100.7:4711, 10.0.0.2:80", "198.51.100.7"},
			{"10.0.0.1", "[2001:db8::1]:4711", "2001:db8::2"},
			{"10.0.0.1", "[2001:db8::1]", "2001:db8::2"},
			{"10.0.0.1", "unknown", "10.0.0.1"},
			{"10.0.0.1", "203.0.113.200", "203.0.113.201"},
		} {
			s.dialAs(c.peer).send("GET /p HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: "+c.forwardedFor+"\r\n\r\n").want(200, "GET /p? ")
			if network != &s.networkOf(netip.MustParseAddr(c.want)).Reader {
				t.Errorf("%+v: it is another's", c)
			}
		}
		if network.Weight != 7 {
			t.Errorf("a share of 7 has the weight %d", network.Weight)
		}
	})
}

func (s *testServer) stop() (wait func()) {
	stopped := make(chan error, 1)
	go func() { stopped <- s.Shutdown(s.t.Context()) }()
	synctest.Wait()
	return func() {
		began := time.Now()
		if err := <-stopped; err != nil || time.Since(began) > 2*quietAfter {
			s.t.Errorf("stopped after %s: %v", time.Since(began), err)
		}
	}
}

func TestAStoppingServerDropsNoRequest(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		between, waiting, idle := s.dial(), s.dial().send(get("/after?3000")), s.dial()
		between.send(get("/p")).want(200, "GET /p? ")
		wait := s.stop()
		if _, err := s.dialFrom("192.0.2.1"); err == nil {
			t.Error("it still listens")
		}
		if !between.send(get("/noise?1000000")).want(200, string(noise[:1000000])) || !waiting.want(200, "late") {
			t.Error("a client was not told to leave")
		}
		idle.wantEnd(0)
		wait()
	})
	run(t, true, func(t *testing.T, s *testServer) {
		c := s.dialFrames()
		c.ask(1, "/after?3000", true)
		wait := s.stop()
		c.ask(3, "/p", true) // on its way meanwhile
		c.want(t, "goaway 2147483647:NO_ERROR|3:200|POST /p?|end")
		time.Sleep(3 * time.Second)
		wait()
		c.want(t, "1:200|late|end|goaway 3:NO_ERROR")
	})
}

func TestAStoppingServerServesAConnectionThatItHadAccepted(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		accepted := s.dial()
		synctest.Wait()
		wait := s.stop()
		conn := tls.Client(accepted.Conn, s.tls)
		accepted.Conn = conn
		accepted.in.Reset(conn)
		accepted.send(get("/p")).want(200, "GET /p? ")
		wait()
	})
}

func TestTheAddressWithMostConnectionsLosesItsIdlest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.1/32")}}, false)
		s.conns.limit = 100
		dial := func(address string) *rawClient { time.Sleep(time.Millisecond); return s.dialAs(address) }
		kept := []*rawClient{dial("192.0.2.1"), dial("192.0.2.1")}
		for range 60 {
			kept = append(kept, dial("10.0.0.1"))
		}
		busy, idlest := dial("2001:db8::1").send(get("/after?5000")), dial("2001:db8::1")
		for i := range 300 {
			dial(fmt.Sprint("2001:db8::", i))
		}
		for _, c := range append(kept, dial("192.0.2.2"), dial("2001:db8::1")) {
			c.send(get("/p")).want(200, "GET /p? ")
		}
		idlest.wantEnd(0)
		if busy.want(200, "late"); len(s.conns.list()) > s.conns.limit {
			t.Errorf("%d connections", len(s.conns.list()))
		}
	})
}

// A slowReader takes so many bytes a second.
type slowReader struct {
	io.Reader
	rate int
}

func (r slowReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p[:min(len(p), 4<<10)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(r.rate))
	return n, err
}

func TestReadersAtTenMegabitsOutlastThoseThatStall(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		var honest sync.WaitGroup
		for range 2 {
			c := s.dial().send(get("/noise?4000000"))
			c.in.Reset(slowReader{c.Conn, 10e6 / 8})
			honest.Go(func() { c.want(200, string(noise[:4000000])) })
		}
		for range 60 { // each holds less than an honest one, and has waited less long
			s.dial().send(get("/noise?700000"))
			if time.Sleep(50 * time.Millisecond); s.conns.held.Load() > s.conns.maxHeld {
				t.Fatalf("%d bytes are held", s.conns.held.Load())
			}
		}
		if honest.Wait(); len(s.conns.list()) > 40 {
			t.Error("too few were closed to show anything")
		}
		time.Sleep(writeTimeout + 2*time.Second)
		if n := len(s.conns.list()); n != 2 {
			t.Errorf("%d connections are left", n)
		}
	})
}

func TestAnAddressThatReadsSlowlyLeavesMemoryForOthers(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		var slow sync.WaitGroup
		for range 4 {
			c := s.dial().send(get("/large?2000000"))
			c.in.Reset(slowReader{c.Conn, 200_000})
			slow.Go(func() { c.want(200, string(noise[:2000000])) })
		}
		time.Sleep(2 * stallAfter)
		s.dial().send(get("/large?2000000")).want(429, "no memory\n")
		s.dialAs("198.51.100.7").send(get("/large?2000000")).want(200, string(noise[:2000000]))
		slow.Wait()
	})
}

func TestAConnectionThatWaitsForTheServerIsNotTakenForStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, Config{Handler: func(r *Request) {
			if c := r.Conn; r.Path == "/after" {
				c.Hold(3 << 20)
				time.AfterFunc(5*time.Second, func() { c.Hold(-3 << 20) })
			}
			answer(r)
		}}, false)
		busy := s.dial().send(get("/after?5000"))
		time.Sleep(3 * time.Second)
		s.dial().send(get("/noise?4000000"))
		time.Sleep(2 * stallAfter)
		s.dial().send(get("/large?9")).want(200, string(noise[:9]))
		busy.want(200, "late")
	})
}

type task func()

func (f task) Run(*admission.Pass) time.Duration                           { f(); return 0 }
func (task) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {}

func TestAConnectedReaderGoesBeforeAStormOfHandshakes(t *testing.T) {
	// With several workers, the others would go on while the kernel kept the reader's from its core.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var signed, signedFirst atomic.Int32
		s := start(t, Config{Handler: func(r *Request) {
			to := r.Response
			r.Submit(new(admission.Job), task(func() { signedFirst.Store(signed.Load()); to.Send(okHead, []byte("first"), true) }), RequestCost)
		}}, true)
		reader := s.dialFrames()
		s.config.TLS.Certificates, s.config.TLS.GetCertificate = nil, func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			signed.Add(1)
			return &s.tls.Certificates[0], nil
		}
		busy := make(chan struct{})
		s.config.Queue.Add(admission.CPU, &admission.Job{Ticket: patiently(new(admission.Reader), time.Now()), Task: task(func() { <-busy })}, nil)
		var storm sync.WaitGroup
		for range 100 {
			conn := tls.Client(s.dial().Conn, s.tls)
			storm.Go(func() { must(0, conn.Handshake()) })
			// On a real socket a hello may be there at once, and the connection then takes a turn before it reads it.
			early := s.newConn(socket.New(conn), s.networkOf(netip.MustParseAddr("192.0.2.1")))
			early.shaking = true
			storm.Go(func() { early.pace(time.Now().Add(time.Millisecond), admission.Stint); signed.Add(1) })
		}
		time.Sleep(time.Millisecond)
		reader.ask(1, "/p", true)
		synctest.Wait()
		close(busy)
		storm.Wait()
		if reader.want(t, "1:200|first|end"); signedFirst.Load() > 10 || signed.Load() != 200 {
			t.Errorf("%d of %d handshakes went first", signedFirst.Load(), signed.Load())
		}
	})
}

type resumed struct{ atomic.Bool }

func (r *resumed) Resume() { r.Store(true) }

func TestAWindowFullOfAnswersThatDoNotComeWidens(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		client := s.dial().send(get("/noise?1000000"))
		c, w := s.conns.list()[0], new(resumed)
		c.mu.Lock()
		c.reserved = 600_000
		c.mu.Unlock()
		if c.Reserve(1, 1, w) != 0 {
			t.Fatal("a full window has room")
		}
		if time.Sleep(time.Second); w.Load() {
			t.Fatal("it widened for a client that does not read")
		}
		client.want(200, string(noise[:1000000]))
		if time.Sleep(2 * heldUpAfter); !w.Load() || c.Reserve(1, 1, w) != 1 {
			t.Fatal("the rest are held up")
		}
		for w = new(resumed); c.Reserve(maxWindow, 1, w) > 0; {
		}
		c.Abort()
		if synctest.Wait(); !w.Load() {
			t.Error("a waiter outlives its connection")
		}
	})
}

func TestStandardHandlers(t *testing.T) {
	for _, secure := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			s := start(t, Config{Log: slog.New(slog.NewTextHandler(&log, nil)), Handler: Standard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Path {
				case "/panic":
					fmt.Fprint(w, "half")
					panic(r.URL.RawQuery)
				case "/file":
					http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(noise[:99]))
				case "/endless":
					for _, err := w.Write(noise); err == nil; _, err = w.Write(noise) {
					}
				default:
					w.WriteHeader(http.StatusAccepted)
					fmt.Fprint(w, r.Method, r.Host, r.RequestURI, r.RemoteAddr, r.Header.Get("Content-Type"), string(must(io.ReadAll(r.Body))))
				}
			}), RequestCost)}, secure)
			c, url := s.client()
			r, err := c.Get(url + "/panic?secret")
			wantResponse(t, r, err, 500, "The server has a bug, and has logged it.\n")
			if text := log.String(); !strings.Contains(text, "server_test.go") || strings.Contains(text, "secret") {
				t.Error("the log has ", text)
			}
			r, err = c.Post(url+"/p?q", "t", strings.NewReader("b"))
			wantResponse(t, r, err, 202, "POSTa/p?q192.0.2.9:1tb")
			r, err = c.Head(url + "/file")
			if wantResponse(t, r, err, 200, ""); r.ContentLength != 99 {
				t.Error("HEAD has the length ", r.ContentLength)
			}
			if r, err = c.Get(url + "/endless"); err == nil {
				t.Error("an endless response got ", r.Status, r.Body.Close())
			}
		})
	}
}

func (s *testServer) dialStream(target string) *websocket.Conn {
	dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return s.dial().Conn, nil }}
	stream, r, err := dialer.Dial("ws://a"+target, nil)
	wantResponse(s.t, r, err, 101, "")
	return stream
}

func TestAFrameSentWithTheHandshakeIsRefused(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		const handshake = "GET /stream?1 HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
		c := s.dial().send(handshake + "\x82\x81\x00\x00\x00\x00a")
		c.want(400, "A WebSocket's client must wait for the handshake's answer before it sends.\n")
	})
}

func TestStreams(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		s.dial().send(get("/stream")).want(400, "This path takes a WebSocket, over HTTP/1.1.\n")
		stream := s.dialStream("/stream?100000")
		must(0, stream.WriteMessage(websocket.PingMessage, nil))
		for _, message := range []string{"a", "bc", "bad"} {
			must(0, stream.WriteMessage(websocket.BinaryMessage, []byte(message)))
		}
		synctest.Wait()
		for _, message := range []string{"a", "bc"} {
			if _, got, err := stream.ReadMessage(); err != nil || string(got) != strings.Repeat(message, 100000) {
				t.Fatalf("%d bytes: %v", len(got), err)
			}
		}
		if _, _, err := stream.ReadMessage(); !strings.Contains(fmt.Sprint(err), "bad message") {
			t.Error("the stream ended with ", err)
		}
		stream = s.dialStream("/stream?1")
		must(0, stream.WriteMessage(websocket.BinaryMessage, noise[:1<<10+1]))
		if _, _, err := stream.ReadMessage(); !websocket.IsCloseError(err, websocket.CloseMessageTooBig) {
			t.Error("a long message got ", err)
		}
		s.dialStream("/stream?1")
		s.stop()()
	})
}

// FuzzStream wants a stream to end with nothing held, whatever frames it gets.
func FuzzStream(f *testing.F) {
	f.Add([]byte("\x02\x81\x00\x00\x00\x00a\x89\x80\x00\x00\x00\x00\x80\x81\x00\x00\x00\x00b\x88\x80\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		defer fuzzing.Bound(t, len(sent))()
		run(t, false, func(t *testing.T, s *testServer) {
			conn := s.dialStream("/stream?2").NetConn()
			go conn.Write(sent) //nolint:errcheck // the server may close first
			must(io.ReadAll(conn))
			if time.Sleep(lingerTimeout); len(s.conns.list()) > 0 {
				t.Error("the connection is still counted")
			}
		})
	})
}

func TestAConnectionIsUnprovenUntilItHasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var unproven bool
		c := start(t, Config{Handler: func(r *Request) { unproven = r.Unproven(); answer(r) }}, false).dial()
		for range 2 {
			if c.send(get("/noise?600000")).want(200, string(noise[:600000])); !unproven {
				t.Error("a connection that has read little is proven")
			}
		}
		if c.send(get("/p")).want(200, "GET /p? "); unproven {
			t.Error("a connection that has read over a megabyte is unproven")
		}
	})
}
