package front

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// dial returns a connection that is closed when the test ends.
func (n *testNode) dial() net.Conn {
	conn, err := n.cluster.network.Dial(n.cluster.Context(), "tcp", strings.TrimPrefix(n.url, "http://"))
	if err != nil {
		n.cluster.Fatal(err)
	}
	n.cluster.Cleanup(func() { conn.Close() })
	return conn
}

func sendRequest(conn io.Writer, queries ...lookup.Query) {
	body := lookup.AppendRequest(nil, queries)
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", lookup.LookupPath, len(body), body)
}

// distinct returns n queries for buckets of 2^-bits of the keys, from the first on and round again.
func distinct(n int, bits uint8) (queries []lookup.Query) {
	for i := range n {
		slot := i << (16 - bits)
		queries = append(queries, lookup.Query{Key: index.Key{byte(slot >> 8), byte(slot)}, Bits: bits})
	}
	return queries
}

// waitsFor reports whether the node waits for a reader to take an answer.
func (n *testNode) waitsFor(reader net.Conn) bool {
	n.connections.mu.Lock()
	defer n.connections.mu.Unlock()
	for conn := range n.connections.open {
		if conn.RemoteAddr().String() == reader.LocalAddr().String() {
			bytes, _ := conn.stalls(time.Now())
			return bytes > 0
		}
	}
	return false
}

func TestReadersThatNeverReadCostLittleAndShutNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers = 700
		c := newTestCluster(t, index.Compact)
		// A bucket of 10 bits is 3 kB, so a full frame holds 85.
		c.fill(11_500)
		for i := range c.matches {
			c.matches[i].Value = make([]byte, 250)
		}
		var scans atomic.Int64
		count := func(index.Range) { scans.Add(1) }
		for _, n := range c.nodes {
			n.beforeFind.Store(&count)
		}
		node, queries := c.nodes[0], distinct(lookup.MaxQueries, 10)
		for i := range readers {
			if i%2 == 0 { // so that half begin with keys that must be forwarded
				slices.Reverse(queries)
			}
			reader := node.dial()
			sendRequest(reader, queries...)
			c.eventually("the reader is the one that keeps its request waiting", func() bool { return node.waitsFor(reader) })
			if held := node.connections.held.Load(); held > maxHeld {
				t.Fatalf("%d readers hold %d bytes", i+1, held)
			}
		}
		if n := scans.Load() / readers; n > 2*85 { // the small frames that the network takes, and a full one that is asked for
			t.Errorf("each reader cost %d scans", n)
		}
		if testutil.ToFloat64(node.metrics.evicted) == 0 {
			t.Error("no reader was dropped")
		}
		node.wantTruth(low, high, lookup.Query{Bits: 5})
	})
}

func TestTheAddressWithMostConnectionsLosesItsIdlest(t *testing.T) {
	cs := connections{limit: maxConnections, open: map[*connection]struct{}{}, evicted: func() {}}
	var all []*connection
	for i := range maxConnections + 1 {
		socket, _ := net.Pipe()
		c := newConnection(socket)
		c.used.Store(int64(i))
		c.address = netip.AddrFrom4([4]byte{10, 0, 0, byte(i / 200)})
		if i >= 10_000 {
			c.address = netip.AddrFrom16([16]byte{0x20, 1, 0x0d, 0xb8, 14: byte(i >> 8), 15: byte(i)})
		}
		cs.add(c)
		all = append(all, c)
	}
	for i, c := range all {
		if kept, want := !c.aborted(), i < 10_000 || i >= 10_000+328; kept != want {
			t.Fatalf("connection %d: kept is %v", i, kept)
		}
	}
}

func TestAConnectionThatIsAlwaysBusyIsNotTakenForStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cs := connections{limit: maxConnections, open: map[*connection]struct{}{}, evicted: func() {}}
		open := func() *connection {
			socket, _ := net.Pipe()
			c := newConnection(socket)
			cs.add(c)
			return c
		}
		wait := func(c *connection, bytes int, d time.Duration) {
			_ = cs.await(c, bytes, func() error { time.Sleep(d); return nil })
		}
		busy, stalled := open(), open()
		for i := range 1000 { // its streams overlap
			go wait(busy, 0, 3*time.Millisecond)
			if i == 500 {
				go wait(stalled, maxHeld, time.Second)
			}
			time.Sleep(time.Millisecond)
		}
		if busy.aborted() || !stalled.aborted() {
			t.Error("the wrong connection was closed")
		}
		time.Sleep(time.Minute)
	})
}

func TestAnyKindOfRequestMakesItsReaderWaitForOthers(t *testing.T) {
	batch := lookup.AppendRequest(nil, distinct(lookup.MaxQueries, 16))
	for name, r := range map[string]request{
		"batches":     {method: http.MethodPost, path: lookup.LookupPath, body: batch},
		"lone":        {method: http.MethodPost, path: lookup.LookupPath, body: lookup.AppendRequest(nil, []lookup.Query{low})},
		"bad lookups": {method: http.MethodPost, path: lookup.LookupPath},
		"layouts":     {method: http.MethodGet, path: lookup.LayoutPath},
		"preflights":  {method: http.MethodOptions},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := newQuietCluster(t, index.Compact).nodes[0]
			othersDone := make(chan struct{})
			node.pacer.Yield = func() { <-othersDone }
			var answered atomic.Int64
			ask := func(address string) {
				r := r
				r.asker = asker{Reader: admission.Reader{Address: netip.MustParseAddr(address)}, conn: new(connection), arrived: time.Now()}
				response := node.respond(&r)
				response.close()
				answered.Add(1)
			}
			const flood = 3000
			for range flood {
				go ask("192.0.2.1")
			}
			synctest.Wait()
			before := answered.Load()
			ask("192.0.2.2")
			if before > flood/2 {
				t.Errorf("%s: %d of %d went first", name, before, flood)
			}
			close(othersDone)
			time.Sleep(time.Minute)
			if answered.Load() != flood+1 {
				t.Errorf("%s: %d were answered in the end", name, answered.Load())
			}
		})
	}
}

func TestWhatAReaderSendsUnderTLSIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newQuietCluster(t, index.Compact).nodes[0]
		node.pacer.Yield = func() { time.Sleep(time.Millisecond) }
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			_, _ = far.Write(make([]byte, 1<<20))
		}()
		began := time.Now()
		n, err := io.Copy(io.Discard, node.socketUnderTLS(newConnection(near)))
		if n != 1<<20 || err != nil || time.Since(began) < 100*time.Millisecond {
			t.Errorf("read %d bytes in %v: %v", n, time.Since(began), err)
		}
	})
}
