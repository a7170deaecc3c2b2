package front

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A testCluster is real servers over fake replicas. Nodes 0-2 own the lower half of the keys, and 3-5 the upper.
type testCluster struct {
	testing.TB
	shards  *index.Map
	built   atomic.Bool // until then no node has the map
	nodes   []*testNode
	log     bytes.Buffer
	client  *http.Client
	network *memnet.Network
	// intercept, if set, returns true for the messages that it takes.
	intercept func(from, to *testNode, payload []byte) bool

	largestControl atomic.Int64

	keys    atomic.Int64
	mu      sync.Mutex
	matches []store.Match // sorted; replaced, never changed
}

type testNode struct {
	*Server
	cluster *testCluster
	public  *HTTPServer
	url     string
	owned   index.Span

	noMap, noLease, inDoubt, cutOff, noEstimate atomic.Bool
	// fronts makes this a front.
	fronts                                          []index.Node
	readings, requests, forwardedTo, readIndexTakes atomic.Int64
	// beforeFind, if set, runs inside each scan, and beforeLarge inside each that has the largest budget.
	beforeFind, beforeLarge atomic.Pointer[func(index.Range)]
	// recordsOf, if set, is the replica whose records this one holds.
	recordsOf atomic.Pointer[replicatest.Node]
}

func TestMain(m *testing.M) {
	new(fasthttp.ResponseHeader).Header() // starts a goroutine that never ends, which must not be one of a simulated clock
	m.Run()
}

// newTestCluster returns a cluster whose nodes serve HTTP in memory. Like every
// test cluster, it needs testing/synctest: a slow machine would pass its timeouts.
func newTestCluster(t testing.TB, format index.Format) *testCluster {
	return newClusterWith(t, format, nil)
}

// newSecureCluster returns a cluster that is reached by HTTP/2.
func newSecureCluster(t testing.TB, format index.Format) *testCluster {
	donor := &httptest.Server{Listener: memnet.New(t).Listen(), Config: new(http.Server)}
	donor.EnableHTTP2 = true
	donor.StartTLS()
	donor.Close()
	secure := &tls.Config{Certificates: donor.TLS.Certificates}
	c := newClusterWith(t, format, secure)
	c.client = donor.Client()
	transport := c.client.Transport.(*http.Transport)
	transport.DialContext, transport.TLSClientConfig.ServerName = c.network.Dial, "example.com"
	return c
}

func newClusterWith(t testing.TB, format index.Format, secure *tls.Config) *testCluster {
	c := buildCluster(t, format)
	defer c.built.Store(true)
	c.network = memnet.New(t)
	c.client = &http.Client{Transport: c.network.Transport()}
	for i, n := range c.nodes {
		listener := c.network.Listen()
		n.url = "http://" + listener.Addr().String()
		if secure != nil {
			n.url = "https://" + listener.Addr().String()
		}
		c.shards.Groups[i/3].Nodes[i%3].URL = n.url
		n.public = n.NewHTTPServer(http.NotFoundHandler(), secure)
		go n.public.Serve(listener) //nolint:errcheck // a failure shows as refused connections
		t.Cleanup(func() {
			c.client.CloseIdleConnections()
			if err := n.public.Shutdown(context.Background()); err != nil {
				t.Error(err)
			}
		})
	}
	return c
}

// newQuietCluster returns a cluster without HTTP.
func newQuietCluster(t testing.TB, format index.Format) *testCluster {
	c := buildCluster(t, format)
	c.built.Store(true)
	return c
}

func buildCluster(t testing.TB, format index.Format) *testCluster {
	halves := []index.Span{{First: 0, Last: 0x7fff}, {First: 0x8000, Last: 0xffff}}
	c := &testCluster{TB: t, shards: &index.Map{Version: 1, Format: format}}
	log := slog.New(slog.NewTextHandler(&c.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	for g, half := range halves {
		group := index.Group{ID: index.GroupID(g + 1)}
		for range 3 {
			name := fmt.Sprint(len(c.nodes))
			n := &testNode{cluster: c, owned: half}
			n.start(name, n, log)
			c.nodes, group.Nodes = append(c.nodes, n), append(group.Nodes, index.Node{Name: name, Mesh: name})
		}
		c.shards.Groups, c.shards.Shards = append(c.shards.Groups, group), append(c.shards.Shards, index.Shard{Span: half, Owner: group.ID})
	}
	return c
}

func (n *testNode) start(name string, network loop.Network, log *slog.Logger) {
	metrics := prometheus.NewRegistry()
	local := serve.New(serve.Config{Replica: n, Network: network, Metrics: metrics, Log: log})
	n.Server = New(Config{Name: name, Replica: n, Local: local, Network: network, Metrics: metrics, Log: log})
	n.cluster.Cleanup(n.stop)
}

func (n *testNode) stop() {
	n.Close()
	n.local.Close()
	if readings, open, held := n.readings.Load(), n.open.Load()+n.forwarder.open.Load(), n.connections.held.Load(); readings != 0 || open != 0 || held != 0 {
		n.cluster.Errorf("node %s leaked %d readings, %d lookups and %d bytes", n.name, readings, open, held)
	}
	if n.greedyTurns.free != greedyAtOnce || n.defaultTurns.free != largeAtOnce {
		n.cluster.Errorf("node %s leaked a turn", n.name)
	}
}

func (n *testNode) Send(to loop.Addr, lane loop.Lane, payload []byte) {
	if size := int64(len(payload)); lane == loop.Control && size > n.cluster.largestControl.Load() {
		n.cluster.largestControl.Store(size)
	}
	if peer := n.cluster.named(to); !n.cutOff.Load() && !peer.cutOff.Load() {
		if c := n.cluster; c.intercept != nil && c.intercept(n, peer, payload) {
			return
		}
		if request, err := forward.ParseRequest(payload); err == nil {
			peer.forwardedTo.Add(int64(len(request.Queries)))
		}
		peer.requests.Add(1)
		go peer.Receive(loop.Message{From: loop.Addr(n.name), Role: auth.Node, Payload: payload})
	}
}

func (n *testNode) Map() *index.Map {
	if n.noMap.Load() || !n.cluster.built.Load() {
		return nil
	}
	return n.cluster.shards
}

func (n *testNode) Records() *replica.Records {
	if keeper := n.recordsOf.Load(); keeper != nil {
		return keeper.Records()
	}
	return nil
}

func (n *testNode) IsFront() bool        { return n.fronts != nil }
func (n *testNode) Fronts() []index.Node { return n.fronts }

func (n *testNode) KeyEstimate() uint64 {
	if n.noEstimate.Load() {
		return 0
	}
	return uint64(n.cluster.keys.Load()) + 1
}

func (n *testNode) Begin() (serve.Reading, error) { return n.reading(n.inDoubt.Load()) }

func (n *testNode) ReadIndex(done func(serve.Reading, error)) {
	if wait := n.readIndexTakes.Load(); wait > 0 {
		time.AfterFunc(time.Duration(wait), func() { done(n.reading(false)) })
	} else {
		done(n.reading(false))
	}
}

func (n *testNode) reading(inDoubt bool) (serve.Reading, error) {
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

func (v testReading) Append(dst []byte, _ *scan.Scanner, q lookup.Query, _ *lookup.Held, budget int) ([]byte, error) {
	r := q.Range()
	if f := v.node.beforeFind.Load(); f != nil {
		(*f)(r)
	}
	if f := v.node.beforeLarge.Load(); f != nil && budget == scan.MaxBudget {
		(*f)(r)
	}
	matches := within(v.matches, r)
	switch {
	case !(index.Spans{v.node.owned}).Covers(r.Span()):
		return dst, replica.ErrNotHeld
	case v.inDoubt && r != certain.Range():
		return dst, replica.ErrInDoubt
	case len(matches) > budget:
		return dst, scan.ErrOverBudget
	}
	var w lookup.BucketWriter
	w.Begin(dst, int(q.Bits))
	for _, m := range matches {
		w.Add(&lookup.Entry{Key: m.Key, Value: m.Value, Context: m.Context, Provider: v.Provider(m.Provider)})
	}
	return w.End(), nil
}

func within(matches []store.Match, r index.Range) []store.Match {
	from, _ := slices.BinarySearchFunc(matches, r.First, func(m store.Match, k index.Key) int { return m.Key.Compare(k) })
	n, _ := slices.BinarySearchFunc(matches[from:], r.Last, func(m store.Match, k index.Key) int { return 2*m.Key.Compare(k) - 1 })
	return matches[from : from+n]
}

func (v testReading) Provider(n index.ProviderNumber) []byte { return fmt.Append(nil, "provider ", n) }

// Alias finds generation 1 under an alias of zeros.
func (v testReading) Alias(alias []byte, _ *store.Fetch) (index.Context, bool, error) {
	return index.Context{Sealed: sealedContext(1)}, bytes.Equal(alias, make([]byte, 32)), nil
}

func (v testReading) Prefetch([]index.Range) {}

func (v testReading) Sparse() bool { return false }
func (v testReading) Cold() bool   { return false }

func (v testReading) Answered(int, time.Duration, bool) {}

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
	c.keys.Add(int64(n))
	return queries
}

// do returns a response whose body is closed when the test ends.
func (c *testCluster) do(method, url, accept string, body []byte) http.Response {
	request, _ := http.NewRequest(method, url, bytes.NewReader(body))
	request.Header.Set("Accept", accept)
	response, err := c.client.Do(request)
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
		n.wantAnswer(queries[i], a)
	}
}

func (n *testNode) wantAnswer(q lookup.Query, a lookup.Answer) {
	n.cluster.Helper()
	if a.Status != lookup.OK || !slices.EqualFunc(a.Entries, within(n.cluster.matches, q.Range()), isMatch) {
		n.cluster.Fatalf("node %s, prefix of %d bits: %v with %d entries", n.name, q.Bits, a.Status, len(a.Entries))
	}
}

func isMatch(e lookup.Entry, m store.Match) bool {
	return e.Key == m.Key && bytes.Equal(e.Value, m.Value) && bytes.Equal(e.Context, m.Context) &&
		bytes.Equal(e.Provider, testReading{}.Provider(m.Provider))
}

// ask makes a request without HTTP, on a connection that has had small answers.
func (n *testNode) ask(queries ...lookup.Query) []lookup.Answer {
	return n.askAs(admission.Reader{}, queries...)
}

func (n *testNode) askAs(reader admission.Reader, queries ...lookup.Query) []lookup.Answer {
	conn := new(connection)
	conn.answerSize.Store(100)
	answers := make([]lookup.Answer, len(queries))
	x := n.newExchange(asker{Reader: reader, conn: conn, arrived: time.Now()}, len(queries), lookup.Held{}, &visitor{visit: func(a lookup.Answer) {
		a.Entries = slices.Clone(a.Entries)
		answers[a.ID] = a
	}})
	defer x.close()
	for i, q := range queries {
		x.batch.Queries[i].Query = q
	}
	for !x.done() {
		x.advance()
	}
	return answers
}

func (c *testCluster) eventually(what string, holds func() bool) {
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("timed out waiting until ", what)
		}
	}
}

func (c *testCluster) named(name loop.Addr) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.name == string(name) })]
}
