package serve

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A testCluster is real servers over fake replicas. Nodes 0-2 own the lower half of the keys, and 3-5 the upper.
type testCluster struct {
	*testing.T
	shards *index.Map
	nodes  []*testNode
	log    bytes.Buffer

	mu      sync.Mutex
	matches []store.Match // sorted; replaced, never changed
}

type testNode struct {
	*Server
	cluster *testCluster
	url     string
	owned   index.Span

	noMap, noLease, inDoubt, cutOff atomic.Bool
	readings, requests              atomic.Int64
	// beforeFind, if set, runs inside each Find.
	beforeFind atomic.Pointer[func(index.Range)]
}

// newTestCluster returns a cluster whose nodes serve HTTP.
func newTestCluster(t *testing.T, format index.Format) *testCluster {
	c := newQuietCluster(t, format)
	for i, n := range c.nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		n.url = "http://" + listener.Addr().String()
		c.shards.Groups[i/3].Nodes[i%3].URL = n.url
		public := n.NewHTTPServer(http.NotFoundHandler())
		go public.Serve(listener) //nolint:errcheck // a failure shows as refused connections
		t.Cleanup(func() {
			http.DefaultClient.CloseIdleConnections()
			if err := public.Shutdown(context.Background()); err != nil {
				t.Error(err)
			}
		})
	}
	return c
}

func newQuietCluster(t *testing.T, format index.Format) *testCluster {
	halves := []index.Span{{First: 0, Last: 0x7fff}, {First: 0x8000, Last: 0xffff}}
	c := &testCluster{T: t, shards: &index.Map{Version: 1, Format: format}}
	log := slog.New(slog.NewTextHandler(&c.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	for g, half := range halves {
		group := index.Group{ID: index.GroupID(g + 1)}
		for range 3 {
			name := fmt.Sprint(len(c.nodes))
			n := &testNode{cluster: c, owned: half}
			n.Server = newServer(Config{Name: name, Network: n, Metrics: prometheus.NewRegistry(), Log: log}, n)
			t.Cleanup(n.stop)
			c.nodes, group.Nodes = append(c.nodes, n), append(group.Nodes, index.Node{Name: name, Mesh: name})
		}
		c.shards.Groups, c.shards.Shards = append(c.shards.Groups, group), append(c.shards.Shards, index.Shard{Span: half, Owner: group.ID})
	}
	return c
}

func (n *testNode) stop() {
	n.Close()
	if readings, open, held := n.readings.Load(), n.open.Load(), n.held.Load(); readings != 0 || open != 0 || held != 0 {
		n.cluster.Errorf("node %s leaked %d readings, %d lookups and %d bytes", n.name, readings, open, held)
	}
	n.cluster.eventually("no lookup counts as forwarded", func() bool { return n.forwarder.open.Load() == 0 })
}

func (n *testNode) Send(to loop.Addr, _ loop.Lane, payload []byte) {
	if peer := n.cluster.nodes[to[0]-'0']; !n.cutOff.Load() && !peer.cutOff.Load() {
		peer.requests.Add(1)
		go peer.Receive(loop.Message{From: loop.Addr(n.name), Role: auth.Node, Payload: payload})
	}
}

func (n *testNode) Map() *index.Map {
	if n.noMap.Load() {
		return nil
	}
	return n.cluster.shards
}

func (n *testNode) begin() (reading, error) { return n.reading(n.inDoubt.Load()) }

func (n *testNode) settle(done func(reading, error)) { done(n.reading(false)) }

func (n *testNode) reading(inDoubt bool) (reading, error) {
	if n.noLease.Load() {
		return nil, replica.ErrUnavailable
	}
	n.readings.Add(1)
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	return testReading{n, n.cluster.matches, inDoubt}, nil
}

type testReading struct {
	node    *testNode
	matches []store.Match
	inDoubt bool
}

func (v testReading) Find(r index.Range, maxKeys int, buf *store.Buffer) (bool, error) {
	if f := v.node.beforeFind.Load(); f != nil {
		(*f)(r)
	}
	if !(index.Spans{v.node.owned}).Covers(r.Span()) {
		return false, replica.ErrNotHeld
	}
	if v.inDoubt {
		return false, replica.ErrInDoubt
	}
	buf.Matches = buf.Matches[:0]
	for matches := range byKey(within(v.matches, r)) {
		maxKeys--
		if maxKeys < 0 {
			return true, nil
		}
		buf.Matches = append(buf.Matches, matches...)
	}
	return false, nil
}

func within(matches []store.Match, r index.Range) []store.Match {
	from, _ := slices.BinarySearchFunc(matches, r.First, func(m store.Match, k index.Key) int { return m.Key.Compare(k) })
	n, _ := slices.BinarySearchFunc(matches[from:], r.Last, func(m store.Match, k index.Key) int { return 2*m.Key.Compare(k) - 1 })
	return matches[from : from+n]
}

func (v testReading) Provider(n index.ProviderNumber) []byte { return fmt.Append(nil, "provider ", n) }

// Alias finds generation 1 under an alias of zeros.
func (v testReading) Alias(alias []byte) (index.Context, bool, error) {
	return index.Context{Sealed: sealedContext(1)}, bytes.Equal(alias, make([]byte, 32)), nil
}

func (v testReading) Prefetch([]index.Range) {}

func (v testReading) Sparse() bool { return false }

func (v testReading) Answered(int, time.Duration) {}

func (v testReading) Release() { v.node.readings.Add(-1) }

func sealedContext(g index.Generation) []byte {
	return envelope.Context{EntryNonce: []byte("twelve bytes"), Metadata: []byte("metadata"), Box: binary.BigEndian.AppendUint64(nil, uint64(g))}.Append(nil)
}

func match(key index.Key, p index.ProviderNumber, g index.Generation) store.Match {
	return store.Match{Key: key, Provider: p, Generation: g, Value: fmt.Append(nil, "value ", g), Context: sealedContext(g)}
}

func (c *testCluster) add(matches ...store.Match) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.matches = slices.Concat(c.matches, matches)
	slices.SortStableFunc(c.matches, func(a, b store.Match) int { return a.Key.Compare(b.Key) })
}

// fill adds n uniform keys, and returns queries for buckets of every size from exact to a few hundred keys.
func (c *testCluster) fill(n int) (queries []lookup.Query) {
	random := rand.NewChaCha8([32]byte{})
	matches := make([]store.Match, n)
	for i := range matches {
		var key index.Key
		_, _ = random.Read(key[:]) // never fails
		matches[i] = match(key, index.ProviderNumber(i%7), index.Generation(i%50))
		if bits := i; bits <= index.KeyBits && n>>bits < 1000 {
			queries = append(queries, lookup.Query{Key: key, Bits: uint8(bits)})
		}
	}
	c.add(matches...)
	return queries
}

// do returns a response whose body is closed when the test ends.
func (c *testCluster) do(method, url, accept string, body []byte) http.Response {
	request, _ := http.NewRequest(method, url, bytes.NewReader(body))
	request.Header.Set("Accept", accept)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { response.Body.Close() })
	return *response
}

// frame returns the answers of a response's next frame, or false at its end.
func (c *testCluster) frame(body io.Reader) (answers []lookup.Answer, h lookup.Header, ok bool) {
	var frame bytes.Buffer
	if lookup.ReadFrame(body, &frame) != nil {
		return nil, h, false
	}
	var p lookup.Parser
	p.Reset(frame.Bytes())
	for a, ok := p.Next(); ok; a, ok = p.Next() {
		a.Entries = slices.Clone(a.Entries)
		answers = append(answers, a)
	}
	if p.Err() != nil {
		c.Fatal(p.Err())
	}
	return answers, p.Header, true
}

func (n *testNode) post(queries ...lookup.Query) http.Response {
	return n.cluster.do(http.MethodPost, n.url+lookup.LookupPath, "", lookup.AppendRequest(nil, queries))
}

// lookUp returns the answers in the order of the queries.
func (n *testNode) lookUp(queries ...lookup.Query) (all []lookup.Answer) {
	body := n.post(queries...).Body
	for answers, _, ok := n.cluster.frame(body); ok; answers, _, ok = n.cluster.frame(body) {
		all = append(all, answers...)
	}
	slices.SortFunc(all, func(a, b lookup.Answer) int { return a.ID - b.ID })
	for i := range max(len(all), len(queries)) {
		if len(all) != len(queries) || all[i].ID != i {
			n.cluster.Fatalf("%d queries did not get one answer each", len(queries))
		}
	}
	return all
}

// wantTruth fails unless the node answers every query in full.
func (n *testNode) wantTruth(queries ...lookup.Query) {
	n.cluster.Helper()
	for i, a := range n.lookUp(queries...) {
		if a.Status != lookup.OK || !slices.EqualFunc(a.Entries, within(n.cluster.matches, queries[i].Range()), isMatch) {
			n.cluster.Fatalf("node %s, prefix of %d bits: %v with %d entries", n.name, queries[i].Bits, a.Status, len(a.Entries))
		}
	}
}

func isMatch(e lookup.Entry, m store.Match) bool {
	return e.Key == m.Key && bytes.Equal(e.Value, m.Value) && bytes.Equal(e.Context, m.Context) &&
		bytes.Equal(e.Provider, testReading{}.Provider(m.Provider))
}

func (c *testCluster) eventually(what string, holds func() bool) {
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("timed out waiting until ", what)
		}
	}
}
