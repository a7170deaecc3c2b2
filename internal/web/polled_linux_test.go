package web

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sys/unix"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/memnet"
)

// patience is for what happens at once unless the server is wrong.
const patience = 30 * time.Second

// A socketServer is a server on real sockets, which a poller takes.
type socketServer struct {
	*Server
	t    *testing.T
	addr string
	tls  *tls.Config
}

// A queuedAnswer answers in its turn, as lookups are.
type queuedAnswer struct {
	job  admission.Job
	to   Response
	body []byte
}

func (q *queuedAnswer) Run(p *admission.Pass) time.Duration { p.Finally(q); return 0 }
func (q *queuedAnswer) Finish(*admission.Pass)              { q.to.Send(okHead, q.body, true) }

func (q *queuedAnswer) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {
	q.to.Send(okHead, []byte("refused"), true)
}

func answerInTurn(r *Request) {
	if r.Path == "/queued" {
		q := &queuedAnswer{to: r.Response, body: bytes.Clone(r.Body)}
		r.Submit(&q.job, q, RequestCost)
	} else if r.Path == "/noise" || r.Turn(RequestCost) {
		answer(r)
	}
}

// onSockets runs a test with TLS and without. With one processor the server has one loop, so whatever blocks that stops all.
func onSockets(t *testing.T, test func(*testing.T, *socketServer)) {
	for i, processors := range []int{1, 1, 4, 4} {
		secure := i%2 == 1
		t.Run(fmt.Sprint(processors, secure), func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processors))
			l, queue := must(net.Listen("tcp", "127.0.0.1:0")), admission.NewScheduler(nil)
			s := &socketServer{t: t, addr: l.Addr().String()}
			if secure {
				s.tls = memnet.New(t).TLS()
			}
			s.Server = NewServer(Config{Handler: answerInTurn, Queue: queue, TLS: s.tls, MaxBody: testMaxBody})
			served := make(chan error)
			go func() { served <- s.Serve(l) }()
			defer func() {
				s.Close()
				queue.Close()
				if err := <-served; err != nil {
					t.Error(err)
				}
				// A request that its client gave up holds memory until its handler answers, which may be after Close.
				eventually(t, "no memory is held", func() bool { return s.conns.held.Load() == 0 })
			}()
			test(t, s)
		})
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("it never came to be that", what)
		}
	}
}

// A choppyConn sends what is written in random pieces, with pauses.
type choppyConn struct {
	*net.TCPConn
	random *rand.Rand
}

func (c choppyConn) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := len(rest)
		if c.random != nil && c.random.IntN(2) == 0 {
			n = 1 + c.random.IntN(min(n, 1<<c.random.IntN(12)))
		}
		if _, err := c.TCPConn.Write(rest[:n]); err != nil {
			return 0, err
		}
		if rest = rest[n:]; len(rest) > 0 {
			time.Sleep(time.Duration(c.random.IntN(3)) * 100 * time.Microsecond)
		}
	}
	return len(p), nil
}

// dial returns a connection, and the socket under it. It is choppy if random is set.
func (s *socketServer) dial(protocol string, random *rand.Rand) (net.Conn, *net.TCPConn) {
	raw := must(net.Dial("tcp", s.addr)).(*net.TCPConn)
	s.t.Cleanup(func() { raw.Close() })
	must(0, raw.SetDeadline(time.Now().Add(patience)))
	if s.tls == nil {
		return choppyConn{raw, random}, raw
	}
	config := s.tls.Clone()
	if config.NextProtos = []string{protocol}; random != nil && random.IntN(2) == 0 {
		config.MaxVersion = tls.VersionTLS12
	}
	return tls.Client(choppyConn{raw, random}, config), raw
}

func queued(body string) string {
	return fmt.Sprintf("POST /queued HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func bodyOf(r *http.Response, err error) string {
	must(0, err)
	defer r.Body.Close()
	return string(must(io.ReadAll(r.Body)))
}

func readBody(in *bufio.Reader) string { return bodyOf(http.ReadResponse(in, nil)) }

// echoer connects by one of the protocols. Its function sends all the bodies before it reads, if the client can, and returns the answers joined.
func (s *socketServer) echoer(protocol int, random *rand.Rand) (echo func(bodies ...string) string, raw *net.TCPConn) {
	var conn net.Conn
	var send func(string)
	var receive func(string) string
	if protocol%3 == 0 && s.tls != nil {
		conn, raw = s.dial(http2Name, random)
		client := http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}}
		send, receive = func(string) {}, func(body string) string {
			return bodyOf(client.Post("https://a/queued", "", strings.NewReader(body)))
		}
	} else if conn, raw = s.dial("http/1.1", random); protocol%3 == 1 {
		dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return conn, nil }}
		stream, response, err := dialer.Dial("ws://a/stream?1", nil)
		bodyOf(response, err)
		send = func(body string) { must(0, stream.WriteMessage(websocket.BinaryMessage, []byte(body))) }
		receive = func(string) string {
			_, message, err := stream.ReadMessage()
			return string(must(message, err))
		}
	} else {
		in := bufio.NewReader(conn)
		send, receive = func(body string) { must(io.WriteString(conn, queued(body))) }, func(string) string { return readBody(in) }
	}
	return func(bodies ...string) (answers string) {
		for _, body := range bodies {
			send(body)
		}
		for _, body := range bodies {
			answers += receive(body)
		}
		return answers
	}, raw
}

// serverGoroutines counts those that are reading a connection.
func serverGoroutines() int {
	stacks := make([]byte, 8<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("(*socketOwner).Readable("))
}

func TestAnIdleConnectionHasNoGoroutineAndIsStillClosed(t *testing.T) {
	onSockets(t, func(t *testing.T, s *socketServer) {
		var echoers []func(...string) string
		var sockets []*net.TCPConn
		for i := range 30 {
			echo, raw := s.echoer(i, nil)
			echoers, sockets = append(echoers, echo), append(sockets, raw)
		}
		for range 2 {
			for _, echo := range echoers {
				if got := echo("a"); got != "a" {
					t.Fatalf("got %q", got)
				}
			}
			eventually(t, "no connection has a goroutine", func() bool { return serverGoroutines() == 0 })
		}
		for i, raw := range sockets[:12] {
			must(0, raw.SetLinger(i%2-1)) // half of them reset it
			raw.Close()
		}
		eventually(t, "the server has seen clients leave", func() bool { return s.conns.count.Load() == 18 })
		for i, c := range s.conns.list() {
			if c.used.Store(1); i%2 == 0 {
				c.Abort()
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if err := s.Shutdown(ctx); err != nil || s.conns.count.Load() != 0 {
			t.Errorf("%d connections are left: %v", s.conns.count.Load(), err)
		}
	})
}

func TestRequestsInAnyPiecesGetTheirOwnAnswersWhileDescriptorsAreReused(t *testing.T) {
	sockets := func() (n int) {
		for _, file := range must(os.ReadDir("/proc/self/fd")) {
			if name, _ := os.Readlink("/proc/self/fd/" + file.Name()); strings.HasPrefix(name, "socket:") {
				n++
			}
		}
		return n
	}
	onSockets(t, func(t *testing.T, s *socketServer) {
		var clients sync.WaitGroup
		before := sockets()
		for client := range 24 {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(client)))
				for range 4 {
					echo, raw := s.echoer(random.Int(), rand.New(rand.NewPCG(2, random.Uint64())))
					for range 5 {
						bodies := make([]string, 1+random.IntN(3))
						for i := range bodies {
							bodies[i] = strings.Repeat(fmt.Sprint(random.Uint64()), 1+random.IntN(50))
						}
						if got, want := echo(bodies...), strings.Join(bodies, ""); got != want {
							t.Errorf("got %.40q, want %.40q", got, want)
						}
					}
					raw.Close()
					leaver, raw := s.dial("http/1.1", nil) // whose answer comes when another has its descriptor
					must(io.WriteString(leaver, get("/after?3")))
					time.Sleep(time.Millisecond)
					must(0, raw.SetLinger(0))
					raw.Close()
				}
			})
		}
		clients.Wait()
		eventually(t, "all sockets are closed", func() bool { return sockets() <= before })
	})
}

func TestAConnectionThatMustWaitHoldsUpNoOther(t *testing.T) {
	large := string(noise[:2<<20])
	onSockets(t, func(t *testing.T, s *socketServer) {
		echo, _ := s.echoer(2, nil)
		for _, waits := range []struct{ first, rest, want string }{
			{queued("abc")[:20], queued("abc")[20:] + queued("d"), "abcd"},
			{queued("a") + strings.TrimSuffix(queued("bc"), "c"), "c", "abc"},
			{get("/noise?2097152") + queued("a"), "", large + "a"},
			{get("/after?3600000") + queued("a"), "", ""},
			{"GET /noise?2097152 HTTP/1.0\r\n\r\n", "", ""},
		} {
			conn, _ := s.dial("http/1.1", nil)
			in := bufio.NewReader(conn)
			must(io.WriteString(conn, queued("so that it is parked")))
			readBody(in)
			echo("a")
			must(io.WriteString(conn, waits.first))
			if got := echo("b") + echo("c"); got != "bc" {
				t.Fatalf("beside %q another got %q", waits.first, got)
			}
			if must(io.WriteString(conn, waits.rest)); waits.want != "" && readBody(in)+readBody(in) != waits.want {
				t.Errorf("%q got other answers", waits.first)
			}
		}
	})
}

func TestALoopThatIsStuckBehindALockIsRelieved(t *testing.T) {
	onSockets(t, func(t *testing.T, s *socketServer) {
		if runtime.GOMAXPROCS(0) == 1 {
			t.Skip("whoever holds such a lock is using the one processor")
		}
		conn, _ := s.dial("http/1.1", nil)
		must(io.WriteString(conn, queued("a")))
		readBody(bufio.NewReader(conn))
		eventually(t, "the connection is parked", func() bool { return serverGoroutines() == 0 })
		stuck := s.conns.list()[0]
		stuck.writing.Lock()
		defer stuck.writing.Unlock()
		eventually(t, "its request has ended", func() bool { return stuck.requests.Load() == 0 })
		must(io.WriteString(conn, get("/noise?1")))
		eventually(t, "its next is read", func() bool { return stuck.requests.Load() == 1 })
		if echo, _ := s.echoer(2, nil); echo("b")+echo("c") != "bc" {
			t.Error("another got other answers")
		}
	})
}

// A read stops short of the end of the input, and of urgent data, although no later event tells of the rest.
func TestWhatArrivesWithARequestIsNotMissed(t *testing.T) {
	onSockets(t, func(t *testing.T, s *socketServer) {
		for _, urgent := range []bool{false, true} {
			conn, raw := s.dial("http/1.1", nil)
			control := func(call func(fd int) error) {
				must(0, must(raw.SyscallConn()).Control(func(fd uintptr) { must(0, call(int(fd))) }))
			}
			in := bufio.NewReader(conn)
			must(io.WriteString(conn, queued("so that it is parked")))
			readBody(in)
			control(func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
			if must(io.WriteString(conn, queued("a"))); urgent {
				control(func(fd int) error { return unix.Sendto(fd, []byte("!"), unix.MSG_OOB, nil) })
			}
			if must(io.WriteString(conn, queued("b"))); urgent {
				control(func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_CORK, 0) })
			} else {
				must(0, raw.CloseWrite())
			}
			if got := readBody(in) + readBody(in); got != "ab" || !urgent && len(must(io.ReadAll(in))) > 0 {
				t.Errorf("got %q", got)
			}
		}
	})
}
