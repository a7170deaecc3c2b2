package front

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// Event loops need real sockets, so these tests run on the real clock. They wait on conditions, and take a refusal for an answer.

// A loopNode is a node that serves on a real socket.
type loopNode struct {
	*testNode
	addr   string
	secure bool
}

// atOnce lets a connection go back to its loop whenever it can. It is negative since a request's arrival is only an estimate.
const atOnce = -time.Hour

// withLoopNode runs a test with TLS and without.
func withLoopNode(t *testing.T, parkEvery time.Duration, test func(*testing.T, loopNode)) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", secure), func(t *testing.T) {
			var config *tls.Config
			if secure {
				donor := httptest.NewTLSServer(nil)
				donor.Close()
				config = &tls.Config{Certificates: donor.TLS.Certificates}
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			n := newQuietCluster(t, index.Compact).nodes[0]
			n.public = n.NewHTTPServer(http.NotFoundHandler(), config)
			n.public.parkEvery = parkEvery
			go n.public.Serve(listener) //nolint:errcheck // a failure shows as refused connections
			t.Cleanup(func() {
				n.public.Close()
				if open, parked := n.connections.count(), n.connections.parked.Load(); open != 0 || parked != 0 {
					t.Errorf("%d connections are left, and %d parked", open, parked)
				}
			})
			test(t, loopNode{n, listener.Addr().String(), secure})
		})
	}
}

type testApp struct {
	net.Conn
	node loopNode
	in   *bufio.Reader
}

func (n loopNode) connect() *testApp {
	conn, err := net.Dial("tcp", n.addr)
	if err == nil {
		err = conn.(*net.TCPConn).SetReadBuffer(64 << 10)
	}
	if err != nil {
		n.cluster.Fatal(err)
	}
	n.cluster.Cleanup(func() { conn.Close() })
	if n.secure {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	return &testApp{conn, n, bufio.NewReader(conn)}
}

// parkedApp returns an app that a loop has, as it has those before.
func (n loopNode) parkedApp() *testApp {
	before, a := n.connections.parked.Load(), n.connect()
	a.lookUp(plain)
	n.wantParked(before + 1)
	return a
}

func (n loopNode) wantParked(count int64) {
	n.cluster.Helper()
	n.cluster.eventually(fmt.Sprint(count, " connections are parked"), func() bool { return n.connections.parked.Load() == count })
}

// plain is a lone lookup that node 0 answers itself.
var plain = lookup.Query{Key: index.Key{1, 2}, Bits: 16}

func requestOf(queries ...lookup.Query) []byte {
	var b bytes.Buffer
	sendRequest(&b, queries...)
	return b.Bytes()
}

func (a *testApp) send(b []byte) {
	if _, err := a.Write(b); err != nil {
		a.node.cluster.Error(err)
	}
}

func (a *testApp) receive() (http.Response, []byte) {
	r, err := http.ReadResponse(a.in, nil)
	if err != nil {
		a.node.cluster.Error(err)
		return http.Response{}, nil
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		a.node.cluster.Error(err)
	}
	return *r, body
}

// expect reads a response, in which each query must have the truth or a refusal.
func (a *testApp) expect(queries ...lookup.Query) http.Response {
	c := a.node.cluster
	r, body := a.receive()
	settled := 0
	for frames := bytes.NewReader(body); frames.Len() > 0; {
		answers, _, ok := c.frame(frames)
		if !ok {
			break
		}
		for _, got := range answers {
			refused := got.Status == lookup.Overloaded || got.Status == lookup.Unavailable
			if refused || got.Status == lookup.OK && slices.EqualFunc(got.Entries, within(c.matches, queries[got.ID].Range()), isMatch) {
				settled++
			}
		}
	}
	if settled != len(queries) {
		c.Errorf("%d of %d answers are right: %s, %.80q", settled, len(queries), r.Status, body)
	}
	return r
}

func (a *testApp) lookUp(queries ...lookup.Query) http.Response {
	a.send(requestOf(queries...))
	return a.expect(queries...)
}

// crowd gives a key so many entries of 250 bytes, and returns the query for it.
func (c *testCluster) crowd(key index.Key, entries int) lookup.Query {
	matches := make([]store.Match, entries)
	for i := range matches {
		matches[i] = match(key, 1, index.Generation(i))
		matches[i].Value = make([]byte, 250)
	}
	c.add(matches...)
	return lookup.Query{Key: key, Bits: index.KeyBits}
}

func TestAConnectionGetsRightAnswersWhateverItSendsBetweenLoneLookups(t *testing.T) {
	withLoopNode(t, atOnce, func(t *testing.T, n loopNode) {
		c := n.cluster
		c.fill(4000)
		// The first two are more than the kernel takes at once, and the others are large.
		crowded := []lookup.Query{c.crowd(index.Key{3}, 1000), c.crowd(index.Key{0xf3}, 1000), c.crowd(index.Key{4}, 2100), c.crowd(index.Key{0xf4}, 2100)}
		var apps sync.WaitGroup
		for seed := range uint64(8) {
			a, random := n.connect(), rand.New(rand.NewPCG(seed, 0))
			lone := func() lookup.Query { return lookup.Query{Key: index.Key{byte(5 + random.IntN(230))}, Bits: 8} }
			apps.Go(func() {
				for step := 0; step < 150 && !t.Failed(); step++ {
					q, other := lone(), lone()
					switch request := requestOf(q); random.IntN(16) {
					case 0:
						a.lookUp(q, other)
					case 1:
						a.lookUp(crowded[random.IntN(len(crowded))])
					case 2: // two at once
						a.send(append(request, requestOf(other)...))
						a.expect(q)
						a.expect(other)
					case 3: // the second before the first has its answer
						a.send(request)
						a.send(requestOf(other))
						a.expect(q)
						a.expect(other)
					case 4, 5: // in two pieces, of which the second may be the body
						cut := []int{1 + random.IntN(len(request)-1), bytes.Index(request, []byte("\r\n\r\n")) + 4}[random.IntN(2)]
						a.send(request[:cut])
						time.Sleep(time.Duration(random.IntN(2)) * time.Millisecond)
						a.send(request[cut:])
						a.expect(q)
					case 6:
						a.send([]byte("GET /other HTTP/1.1\r\nHost: a\r\n\r\n"))
						if r, _ := a.receive(); r.StatusCode != http.StatusBadRequest {
							t.Errorf("another path got %q", r.Status)
						}
					case 7:
						n.inDoubt.Store(random.IntN(2) == 0)
					default:
						a.lookUp(q)
					}
				}
			})
		}
		apps.Wait()
	})
}

func TestALoopAnswersInTheSameWordsAsFasthttp(t *testing.T) {
	withLoopNode(t, atOnce, func(t *testing.T, n loopNode) {
		n.cluster.fill(100)
		request := string(requestOf(plain))
		header, body, _ := bytes.Cut([]byte(request), []byte("\r\n\r\n"))
		with := func(field string) string { return fmt.Sprintf("%s\r\n%s\r\n\r\n%s", header, field, body) }
		line := "POST " + lookup.LookupPath
		for name, text := range map[string]string{
			"plain":        request,
			"closing":      with("Connection: close"),
			"two lengths":  with("Content-Length: 2"),
			"also chunked": with("Transfer-Encoding: gzip"),
			"continue":     with("Expect: 100-continue"),
			"chunked":      fmt.Sprintf("%s HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", line, len(body), body),
			"HTTP/1.0":     fmt.Sprintf("%s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", line, len(body), body),
			"no host":      fmt.Sprintf("%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", line, len(body), body),
			"bad lookup":   line + " HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n\x09\x09",
			"not HTTP":     "\x00\x01\r\n\r\n",
		} {
			var said [2]string
			for i, a := range [...]*testApp{n.parkedApp(), n.connect()} {
				a.send([]byte(text))
				r, body := a.receive()
				r.Header.Del("Date")
				said[i] = fmt.Sprint(r.Proto, r.Status, r.Header, r.Close, string(body))
				a.Close()
			}
			if said[0] != said[1] {
				t.Errorf("%s: the loop said %q, and fasthttp %q", name, said[0], said[1])
			}
			n.cluster.eventually("both are gone", func() bool { return n.connections.count() == 0 })
		}
	})
}

func TestALoopWaitsForNoReaderAndNoNode(t *testing.T) {
	withLoopNode(t, atOnce, func(t *testing.T, n loopNode) {
		c := n.cluster
		c.fill(100)
		long, forwarded := c.crowd(index.Key{3}, 1900), lookup.Query{Key: index.Key{0xf0}, Bits: 16}
		n.public.loop()
		var apps []*testApp // loops take connections in turn, so each gets one of every kind
		for range 3 * len(n.public.loops.all) {
			apps = append(apps, n.parkedApp())
		}
		third := len(apps) / 3
		deaf, waiting, others := apps[:third], apps[third:2*third], apps[2*third:]
		thaw := make(chan struct{})
		frozen := func(index.Range) { <-thaw }
		for _, node := range c.nodes[3:] {
			node.beforeFind.Store(&frozen)
		}
		for i := range third {
			deaf[i].send(requestOf(long))
			waiting[i].send(requestOf(forwarded))
		}
		for _, a := range deaf {
			c.eventually("the unsent answer counts as memory", func() bool { return n.waitsFor(a) })
		}
		for _, a := range others {
			a.lookUp(plain)
		}
		close(thaw)
		for i := range third {
			deaf[i].expect(long)
			waiting[i].expect(forwarded)
		}
	})
}

func TestAConnectionWithBatchesAmongItsLoneLookupsDoesNotKeepMoving(t *testing.T) {
	withLoopNode(t, time.Hour, func(t *testing.T, n loopNode) {
		a := n.parkedApp()
		a.lookUp(plain, plain)
		for range 10 {
			a.lookUp(plain)
			if n.connections.parked.Load() != 0 {
				t.Fatal("it was parked again")
			}
		}
	})
}

func TestParkedConnectionsEnd(t *testing.T) {
	withLoopNode(t, atOnce, func(t *testing.T, n loopNode) {
		each := func(f func(*connection)) {
			n.connections.closeIf(func(c *connection) bool { f(c); return false })
		}
		for name, end := range map[string]func(*testApp){
			"by the reader": func(a *testApp) { a.Close() },
			"with a lookup under way": func(a *testApp) {
				a.send(requestOf(lookup.Query{Key: index.Key{0xf0}, Bits: 16}))
				a.Close()
			},
			"by eviction": func(*testApp) { n.connections.closeIdlest() },
			"when idle":   func(*testApp) { each(func(c *connection) { c.used.Add(-int64(idleTimeout)) }) },
		} {
			a := n.parkedApp()
			end(a)
			if _, err := a.in.ReadByte(); err == nil {
				t.Errorf("%s: the connection is open", name)
			}
			n.wantParked(0)
			n.cluster.eventually("it is forgotten", func() bool { return n.connections.count() == 0 })
		}
	})
}

func TestAConnectionLeavesItsLoopForAColdStoreOrAStoppingServer(t *testing.T) {
	withLoopNode(t, atOnce, func(t *testing.T, n loopNode) {
		a := n.parkedApp()
		n.coldUntil.Store(time.Now().Add(time.Hour).UnixNano())
		a.lookUp(plain)
		n.wantParked(0)
		n.coldUntil.Store(0)
		a.lookUp(plain)
		n.wantParked(1)
		n.public.stopping.Store(true)
		if !a.lookUp(plain).Close {
			t.Error("the reader was not told to leave")
		}
	})
}
