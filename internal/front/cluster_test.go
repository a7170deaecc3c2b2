package front

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/platform/socket"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/web"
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
	// transports has one for each address of lookUpAs.
	transports sync.Map
	// secure is for either end of the mesh.
	secure *tls.Config

	keys    atomic.Int64
	mu      sync.Mutex
	matches []store.Match // sorted; replaced, never changed
}

type testNode struct {
	versionsBehind atomic.Uint64
	// noRecords makes a real replica's store unfit.
	noRecords atomic.Bool

	*Server
	cluster  *testCluster
	public   *web.Server
	mesh     net.Listener
	url      string
	owned    index.Span
	registry *prometheus.Registry
	// real, if set, takes the fake replica's place.
	real *replica.Replica

	noMap, noLease, inDoubt, cutOff, noEstimate, notReady, noWorker, hearsOfDown atomic.Bool
	// oldMap, if set, is the map that it has.
	oldMap atomic.Pointer[index.Map]
	// keyedCopy makes this a local copy that has a reader's key.
	keyedCopy bool
	// fronts makes this a front.
	fronts []index.Node
	// messages counts what it has written on the mesh.
	readings, messages, scans, readIndexTakes atomic.Int64
	// position is how far it has followed the log.
	position atomic.Uint64
	// cold makes every scan's first try miss, and diskTakes is how long the read then takes.
	cold      atomic.Bool
	diskTakes atomic.Int64
	// serialDisk makes a read wait for those under way, which reads counts.
	serialDisk bool
	reads      atomic.Int64
	// fetched holds the queries that have missed.
	fetched sync.Map
	// beforeFind, if set, runs inside each scan, and beforeLarge inside each that has the largest budget.
	beforeFind, beforeLarge atomic.Pointer[func(index.Range)]
	// beforeState, if set, runs whenever it is asked for its position or its estimate.
	beforeState atomic.Pointer[func()]
	// dialed holds the addresses that it has connected to.
	dialed sync.Map
	// suspected holds the slots whose nodes it has failed to reach.
	suspected sync.Map
}

// newTestCluster returns a cluster whose nodes serve HTTP in memory. Like every
// test cluster, it needs testing/synctest: a slow machine would pass its timeouts.
func newTestCluster(t testing.TB, format index.Format) *testCluster {
	return newClusterWith(t, format, false)
}

// newSecureCluster returns a cluster that is reached by HTTP/2.
func newSecureCluster(t testing.TB, format index.Format) *testCluster {
	return newClusterWith(t, format, true)
}

func newClusterWith(t testing.TB, format index.Format, secure bool) *testCluster {
	halves := []index.Span{{First: 0, Last: 0x7fff}, {First: 0x8000, Last: 0xffff}}
	c := newEmptyCluster(t, format)
	defer c.built.Store(true)
	if secure {
		c.client.Transport = &http.Transport{DialContext: c.network.Dial, TLSClientConfig: c.secure.Clone(), ForceAttemptHTTP2: true}
	}
	for g, half := range halves {
		group := index.Group{ID: index.GroupID(g + 1)}
		for range 3 {
			n := c.start(&testNode{owned: half}, secure)
			group.Nodes = append(group.Nodes, index.Node{Name: n.name, Mesh: n.mesh.Addr().String(), URL: n.url})
		}
		c.shards.Groups, c.shards.Shards = append(c.shards.Groups, group), append(c.shards.Shards, index.Shard{Span: half, Owner: group.ID})
	}
	return c
}

func newEmptyCluster(t testing.TB, format index.Format) *testCluster {
	c := &testCluster{TB: t, shards: &index.Map{Version: 1, Format: format}, network: memnet.New(t)}
	c.client, c.secure = &http.Client{Transport: c.network.Transport()}, c.network.TLS()
	t.Cleanup(func() {
		c.client.CloseIdleConnections()
		for _, n := range c.nodes {
			n.cutOff.Store(false)
		}
		for _, n := range c.nodes {
			n.stop()
		}
	})
	return c
}

// start makes n a process of the cluster.
func (c *testCluster) start(n *testNode, secure bool) *testNode {
	metrics, log := prometheus.NewRegistry(), slog.New(slog.NewTextHandler(&c.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	queue, listener := admission.NewScheduler(metrics), c.network.Listen()
	n.cluster, n.registry, n.url = c, metrics, "http://"+listener.Addr().String()
	if n.mesh == nil {
		n.mesh = c.network.Listen()
	}
	own, local := Replica(n), serve.Replica(n)
	if n.real != nil {
		own, local = realReplica{n.real, n}, serve.ReplicaOf(n.real)
	}
	n.Server = New(Config{
		Name: fmt.Sprint(len(c.nodes)), Replica: own, Local: serve.New(local, queue, metrics), Queue: queue, Dial: n.dialMesh, TLS: c.secure, Metrics: metrics, Log: log,
		Copy: n.keyedCopy, Keyed: n.keyedCopy, ListenHost: "copy.example",
	})
	config := n.Web()
	config.Metrics = metrics
	config.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/32")}
	if secure {
		config.TLS, n.url = c.secure, "https://"+listener.Addr().String()
	}
	n.public, c.nodes = web.NewServer(config), append(c.nodes, n)
	go n.public.Serve(listener) //nolint:errcheck // a failure shows as refused connections
	go func() {
		for conn, err := n.mesh.Accept(); err == nil; conn, err = n.mesh.Accept() {
			raw := socket.New(meshConn{conn, n})
			go n.public.ServePeer(tls.Server(raw, c.secure), raw)
		}
	}()
	return n
}

func (n *testNode) stop() {
	n.public.Close()
	n.Close()
	n.queue.Close()
	n.local.Close() // which waits for every view
	if readings := n.readings.Load(); readings != 0 {
		n.cluster.Errorf("node %s leaked %d readings", n.name, readings)
	}
	n.cluster.eventually("no lookup is open and no memory held", n.holdsNothing)
}

func (n *testNode) holdsNothing() bool {
	return n.open.Load() == 0 && n.metric("hushdex_lookups_held_bytes") == 0
}

// metric adds up the series that have all the given label values. Of a histogram it takes the count.
func (n *testNode) metric(name string, values ...string) (sum float64) {
	families, err := n.registry.Gather()
	at := slices.IndexFunc(families, func(f *model.MetricFamily) bool { return f.GetName() == name })
	if err != nil || at < 0 {
		n.cluster.Fatal("no metric ", name, err)
	}
	for _, m := range families[at].GetMetric() {
		lacks := func(value string) bool {
			return !slices.ContainsFunc(m.GetLabel(), func(l *model.LabelPair) bool { return l.GetValue() == value })
		}
		if !slices.ContainsFunc(values, lacks) {
			sum += m.GetCounter().GetValue() + m.GetGauge().GetValue() + float64(m.GetHistogram().GetSampleCount())
		}
	}
	return sum
}

func (n *testNode) dialMesh(ctx context.Context, network, addr string) (net.Conn, error) {
	n.dialed.Store(addr, true)
	conn, err := n.cluster.network.Dial(ctx, network, addr)
	return meshConn{conn, n}, err
}

// A meshConn holds back all that a node sends or gets while it is cut off.
type meshConn struct {
	net.Conn
	node *testNode
}

func (c meshConn) awaitHealing() {
	for c.node.cutOff.Load() {
		time.Sleep(50 * time.Millisecond)
	}
}

func (c meshConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.awaitHealing()
	return n, err
}

func (c meshConn) Write(p []byte) (int, error) {
	c.awaitHealing()
	c.node.messages.Add(1)
	return c.Conn.Write(p)
}

func (n *testNode) Map() *index.Map {
	if n.noMap.Load() || !n.cluster.built.Load() {
		return nil
	}
	if old := n.oldMap.Load(); old != nil {
		return old
	}
	return n.cluster.shards
}

func (n *testNode) askedForState() {
	if f := n.beforeState.Load(); f != nil {
		(*f)()
	}
}

func (n *testNode) Published() index.Position {
	n.askedForState()
	return index.Position(n.position.Load())
}

func (n *testNode) Records() *replica.Records { return nil }

func (n *testNode) Ready() error {
	if n.notReady.Load() {
		return replica.ErrUnavailable
	}
	return nil
}

func (n *testNode) Suspect(slot index.Slot) { n.suspected.Store(slot, true) }

func (n *testNode) Down(index.Slot) bool { return n.hearsOfDown.Load() }

func (n *testNode) ReachesAllGroups() bool { return !n.hearsOfDown.Load() }

func (n *testNode) AwaitAllGroups(done func(bool)) { done(n.ReachesAllGroups()) }

func (n *testNode) WorkerUp() bool { return !n.noWorker.Load() }

func (n *testNode) AwaitWorker(done func(bool)) {
	time.AfterFunc(time.Second, func() { done(n.WorkerUp()) })
}

func (n *testNode) IsFront() bool        { return n.fronts != nil }
func (n *testNode) Fronts() []index.Node { return n.fronts }

func (n *testNode) ClusterVersion() uint64 { return version.Seventh - n.versionsBehind.Load() }

// A realReplica has the test's cluster version, since its catalog tells of none.
type realReplica struct {
	*replica.Replica
	node *testNode
}

func (r realReplica) ClusterVersion() uint64 { return r.node.ClusterVersion() }

func (r realReplica) Map() *index.Map { return cmp.Or(r.node.oldMap.Load(), r.Replica.Map()) }

func (r realReplica) Records() *replica.Records {
	if r.node.askedForState(); r.node.noRecords.Load() {
		return nil
	}
	return r.Replica.Records()
}

func (n *testNode) KnownURLs() []string { return nil }

func (n *testNode) Cluster() replication.ClusterID { return 1 }

func (n *testNode) KeyEstimate() uint64 {
	n.askedForState()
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
	if budget < scan.MaxBudget && v.node.misses(q) {
		return dst, store.ErrNotFetched
	}
	v.node.scans.Add(1)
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

// misses is true of every other try at the same thing, if the node is cold.
func (n *testNode) misses(what any) bool {
	if _, fetched := n.fetched.LoadAndDelete(what); fetched || !n.cold.Load() {
		return false
	}
	n.fetched.Store(what, true)
	return true
}

func within(matches []store.Match, r index.Range) []store.Match {
	from, _ := slices.BinarySearchFunc(matches, r.First, func(m store.Match, k index.Key) int { return m.Key.Compare(k) })
	n, _ := slices.BinarySearchFunc(matches[from:], r.Last, func(m store.Match, k index.Key) int { return 2*m.Key.Compare(k) - 1 })
	return matches[from : from+n]
}

func (v testReading) Provider(n index.ProviderNumber) []byte { return fmt.Append(nil, "provider ", n) }

// Alias finds generation 1 under an alias of zeros.
func (v testReading) Alias(alias []byte, _ *store.Fetch) (index.Context, bool, error) {
	if v.node.misses(string(alias)) {
		return index.Context{}, false, store.ErrNotFetched
	}
	return index.Context{Sealed: sealedContext(1)}, bytes.Equal(alias, make([]byte, 32)), nil
}

func (v testReading) Prefetch([]index.Range) {}

func (v testReading) Bound() index.Position { return v.node.Published() }

func (v testReading) Sparse() bool { return false }

func (v testReading) Fetch(fetches []*store.Fetch, done func([]*store.Fetch)) {
	for _, f := range fetches {
		takes := time.Duration(v.node.diskTakes.Load())
		if v.node.serialDisk {
			takes *= time.Duration(v.node.reads.Add(1))
		}
		time.AfterFunc(takes, func() {
			v.node.reads.Add(-1)
			done([]*store.Fetch{f})
		})
	}
}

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
func (n *testNode) lookUp(queries ...lookup.Query) []lookup.Answer {
	return n.cluster.allAnswers(len(queries), nil, n.post(queries...).Body)
}

// allAnswers adds the rest of a response to the answers so far, and puts them in the order of its queries.
func (c *testCluster) allAnswers(queries int, all []lookup.Answer, body io.Reader) []lookup.Answer {
	for answers, _, ok := c.frame(body); ok; answers, _, ok = c.frame(body) {
		all = append(all, answers...)
	}
	slices.SortFunc(all, func(a, b lookup.Answer) int { return a.ID - b.ID })
	for i := range max(len(all), queries) {
		if len(all) != queries || all[i].ID != i {
			c.Fatalf("%d queries did not get one answer each", queries)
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

// lookUpAs is lookUp from a reader at some address, on connections of its own. It checks what is answered, and returns the worst status.
func (n *testNode) lookUpAs(address string, queries ...lookup.Query) (worst lookup.Status) {
	request, _ := http.NewRequest(http.MethodPost, n.url+lookup.LookupPath, bytes.NewReader(lookup.AppendRequest(nil, queries)))
	request.Header.Set("X-Forwarded-For", address)
	own, _ := n.cluster.transports.LoadOrStore(address, n.cluster.client.Transport.(*http.Transport).Clone())
	response, err := own.(*http.Transport).RoundTrip(request)
	if err != nil {
		n.cluster.Fatal(err)
	}
	defer response.Body.Close()
	for i, a := range n.cluster.allAnswers(len(queries), nil, response.Body) {
		if worst = max(worst, a.Status); a.Status == lookup.OK {
			n.wantAnswer(queries[i], a)
		}
	}
	return worst
}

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

func (c *testCluster) eventually(what string, holds func() bool) {
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("timed out waiting until ", what)
		}
	}
}
