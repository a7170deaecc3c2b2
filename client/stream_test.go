package client

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A carrier is how a test's clients send their lookups.
type carrier string

const (
	// usual is POSTs at first, and streams once the client is busy.
	usual   carrier = ""
	posts   carrier = "posts"
	streams carrier = "streams"
)

// overBoth runs a test with each carrier, on a simulated clock.
func overBoth(t *testing.T, test func(*testing.T, *fakeIndex)) {
	for _, carrier := range []carrier{posts, streams} {
		t.Run(string(carrier), func(t *testing.T) { over(t, carrier, test) })
	}
}

func over(t *testing.T, carrier carrier, test func(*testing.T, *fakeIndex)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for responders that sleep
		x := newFakeIndex(t)
		x.carrier = carrier
		if test(t, x); (x.streamed.Load() > 0) != (carrier == streams) {
			t.Errorf("%d requests came by stream", x.streamed.Load())
		}
	})
}

// serveStream gives each request to the responder, as if it were a POST. Where that would end with queries unanswered, the stream ends.
func (x *fakeIndex) serveStream(w http.ResponseWriter, r *http.Request, node int) {
	ws, err := new(websocket.Upgrader).Upgrade(w, r, w.Header())
	if err != nil {
		return
	}
	defer ws.Close()
	life, end := context.WithCancel(context.Background())
	defer end()
	var writing sync.Mutex
	for _, message, err := ws.ReadMessage(); err == nil; _, message, err = ws.ReadMessage() {
		var request lookup.Request
		firstID, body, err := lookup.CutStreamRequest(message)
		if err != nil || request.Parse(body) != nil || request.Protocol != lookup.Protocol2 {
			x.Errorf("malformed message %x", message)
		}
		out := &streamResponse{ws: ws, writing: &writing, header: http.Header{}, firstID: firstID}
		if len(request.Queries) == 0 {
			x.send(namingWriter{out, request.Held}, nil)
			continue
		}
		x.streamed.Add(1)
		respond := x.note(node, fmt.Sprint(r.URL, r.Header.Values("User-Agent"), string(message)), request.Queries)
		go func() {
			if respond(namingWriter{out, request.Held}, r.WithContext(life), node, request.Queries); out.settled < len(request.Queries) {
				ws.Close()
			}
		}()
	}
}

// A streamResponse takes the frames for one request on a stream.
type streamResponse struct {
	ws               *websocket.Conn
	writing          *sync.Mutex
	header           http.Header
	firstID, settled int
	failed           bool
}

func (s *streamResponse) Header() http.Header  { return s.header }
func (s *streamResponse) WriteHeader(code int) { s.failed = code != http.StatusOK }

func (s *streamResponse) Write(frame []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.failed {
		return 0, net.ErrClosed
	}
	grant := lookup.Grant{Room: 2, Behind: s.header.Get(lookup.BehindHeader) != ""}
	return len(frame), s.ws.WriteMessage(websocket.BinaryMessage, append(grant.Append(nil), frame...))
}

func TestOnlyABusyClientOpensStreamsAndItFallsBackAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		x.noStreams.Store(true)
		c := x.client(0, Options{})
		// ask returns how many of some lookups came by stream. None may wait.
		ask := func(lookups int, every time.Duration) int64 {
			before := x.streamed.Load()
			for i := range lookups {
				began := time.Now()
				if x.wantTruth(c, i); time.Since(began) > 0 {
					t.Fatalf("a lookup took %v", time.Since(began))
				}
				time.Sleep(every)
			}
			return x.streamed.Load() - before
		}
		if ask(streamsFrom, 0); x.upgrades.Load() != 0 {
			t.Error("a client with few lookups tried a stream")
		}
		if n := ask(600, time.Second/2); n != 0 || x.upgrades.Load() < 3 || x.upgrades.Load() > 3*12 {
			t.Errorf("where none gets through it tried %d streams in five minutes, and used them %d times", x.upgrades.Load(), n)
		}
		x.noStreams.Store(false)
		ask(140, time.Second/2)
		if n := ask(100, 0); n != 100 {
			t.Errorf("a minute later, %d of 100 lookups came by stream", n)
		}
	})
}

// A forgettable connection sends nothing more once a middlebox has forgotten it.
type forgettable struct {
	net.Conn
	forgotten func() bool
}

func (c forgettable) Write(p []byte) (int, error) {
	if c.forgotten() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAMiddleboxThatForgetsEveryStreamCostsAQuarterOfASecond(t *testing.T) {
	for name, node := range map[string]int{"at the nodes": 0, "at one URL": 3} {
		t.Run(name, func(t *testing.T) {
			over(t, streams, func(t *testing.T, x *fakeIndex) {
				var era atomic.Int64
				transport := &http.Transport{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
					born := era.Load()
					conn, err := x.network.Dial(ctx, network, addr)
					return forgettable{conn, func() bool { return era.Load() > born }}, err
				}}
				defer transport.CloseIdleConnections()
				c := x.client(node, Options{Transport: transport})
				for range 4 {
					for i := range 200 {
						began := time.Now()
						if x.wantTruth(c, i); time.Since(began) > 400*time.Millisecond {
							t.Fatalf("a lookup took %v", time.Since(began))
						}
						time.Sleep(50 * time.Millisecond)
					}
					era.Add(1)
				}
			})
		})
	}
}

func TestAPostponedAnswerIsWaitedForAndNotHedged(t *testing.T) {
	over(t, streams, func(t *testing.T, x *fakeIndex) {
		x.fail(func(x *fakeIndex, w http.ResponseWriter, r *http.Request, q []lookup.Query) {
			x.send(w, refused(q, lookup.Later))
			stall(time.Second)(x, w, r, q)
		}, 0, 1, 2)
		x.wantTruth(x.client(0, Options{}), 1)
		if n := len(x.take()); n != 1 {
			t.Errorf("%d requests", n)
		}
	})
}

func TestNoStreamGoesRoundATransportsOwnDialer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		dial := func(network, addr string) (net.Conn, error) { return x.network.Dial(t.Context(), network, addr) }
		for _, transport := range []*http.Transport{
			{Dial: dial}, {DialContext: x.network.Dial, DialTLS: dial}, {DialContext: x.network.Dial, DialTLSContext: x.network.Dial}, //nolint:staticcheck // still in use
		} {
			c := x.client(0, Options{Transport: transport})
			if c.requests.Load() <= streamsFrom {
				t.Fatal("it would open streams by a dialer of its own")
			}
			for i := range 2 * streamsFrom {
				x.wantTruth(c, i)
			}
		}
	})
}

// pipes connects to one server, whatever the address. A pipe has no buffers, so nearly all memory is that of its two ends.
type pipes struct {
	conns chan net.Conn
	dials atomic.Int64
}

func (p *pipes) Close() error   { return nil }
func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p *pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	p.dials.Add(1)
	near, far := net.Pipe()
	p.conns <- far
	return near, nil
}

func heapInUse() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func goroutinesIn(code string) (n int) {
	all := make([]byte, 32<<20)
	for stack := range bytes.SplitSeq(all[:runtime.Stack(all, true)], []byte("\n\n")) {
		if strings.Contains(string(stack), code) {
			n++
		}
	}
	return n
}

func TestAClientOfAThousandNodesKeepsOneConnectionToEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groups, nodes = 333, 999
		x, network := newFakeIndex(t), &pipes{conns: make(chan net.Conn)}
		defer close(network.conns)
		go http.Serve(network, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { x.serve(w, r, 0) })) //nolint:errcheck // it ends with its listener
		x.layout.Groups, x.layout.Shards = nil, nil
		for g := range groups {
			x.layout.Groups = append(x.layout.Groups, []string{fmt.Sprint("http://a", g), fmt.Sprint("http://b", g), fmt.Sprint("http://c", g)})
			x.layout.Shards = append(x.layout.Shards, lookup.Shard{Last: index.Slot((g+1)*index.Slots/groups - 1), Group: g})
		}
		x.urls = x.layout.Groups[0]
		transport := &http.Transport{DialContext: network.dial}
		defer transport.CloseIdleConnections()
		before, c := heapInUse(), x.client(0, Options{Transport: transport, Exact: true})
		if x.wantTruth(c, 0); network.dials.Load() > 2 {
			t.Errorf("%d connections for one lookup", network.dials.Load())
		}
		for i := range 3 * stored {
			x.wantTruth(c, i)
		}
		x.change(func() { x.layout.MapVersion++ })
		time.Sleep(2 * maxLayoutAge)
		for i := range stored {
			x.wantTruth(c, i)
		}
		time.Sleep(time.Minute)
		x.take()
		streams, goroutines := x.upgrades.Load(), goroutinesIn("hushdex/internal/stream.")
		if streams < nodes*9/10 || streams > nodes || network.dials.Load() > streams+2*streamsFrom || goroutines != int(streams) {
			t.Errorf("%d connections, %d streams and %d goroutines", network.dials.Load(), streams, goroutines)
		}
		if each := (heapInUse() - before) / nodes; each > 24<<10 {
			t.Errorf("both ends of a stream take %d bytes", each)
		}
		c.Close()
		if n := goroutinesIn("hushdex/internal/stream."); n > 0 {
			t.Errorf("%d goroutines are left", n)
		}
	})
}
