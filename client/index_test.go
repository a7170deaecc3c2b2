package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/seal"
)

// stored is how many hashes a fake index has, from 0. Hash i is in the context named i%10.
const stored = 4096

func hash(i int) multihash.Multihash {
	h, _ := multihash.Sum(fmt.Append(nil, i), multihash.SHA2_256, -1)
	return h
}

func key(i int) index.Key { return seal.ContentHash(hash(i)).Second().Key() }

var provider = seal.Provider{ID: peer.ID(hash(-1)), Addrs: []string{"/dns4/a.example/tcp/1"}}

func entry(format index.Format, i int, p seal.Provider, c seal.Context) lookup.Entry {
	sealer := seal.New(format, [32]byte{})
	entries, _ := sealer.Entries(p.ID, c.ID)
	value := entries.Append(nil, seal.ContentHash(hash(i)))[index.KeySize:]
	return lookup.Entry{Key: key(i), Value: value, Context: sealer.Context(p.ID, c), Provider: sealer.Provider(p)}
}

var allEntries = sync.OnceValue(func() (entries []lookup.Entry) {
	for i := range stored {
		e := entry(index.Compact, i, provider, seal.Context{ID: fmt.Append(nil, i%10), Metadata: []byte{0x80, 0x12}})
		e.Generation = index.Generation(i%10 + 1)
		entries = append(entries, e)
	}
	slices.SortFunc(entries, func(a, b lookup.Entry) int { return a.Key.Compare(b.Key) })
	return entries
})

// A fakeIndex is one group of three nodes, and a fourth that is not in its layout.
type fakeIndex struct {
	*testing.T
	network *memnet.Network
	urls    []string
	carrier carrier
	// noStreams refuses all upgrades. streamed counts the requests that came by stream.
	noStreams          atomic.Bool
	upgrades, streamed atomic.Int64
	upgradeTakes       time.Duration

	mu     sync.Mutex
	layout lookup.Layout
	seen   []seenRequest // probes aside
	// respond replaces honest.
	respond nodeResponder
}

type nodeResponder = func(w http.ResponseWriter, r *http.Request, node int, queries []lookup.Query)

type seenRequest struct {
	at      time.Time
	node    int
	bytes   string
	queries []lookup.Query
}

// newFakeIndex returns an index on a network in memory. Its clients need testing/synctest: a slow machine would make them hedge and time out.
func newFakeIndex(t *testing.T) *fakeIndex {
	x := &fakeIndex{T: t, network: memnet.New(t)}
	x.start(x.network.Serve)
	return x
}

// StartExampleIndex returns the URL of an index for the examples to ask.
func StartExampleIndex() (url string, stop func()) {
	x := new(fakeIndex)
	var servers []*httptest.Server
	x.start(func(h http.Handler) string {
		servers = append(servers, httptest.NewServer(h))
		return servers[len(servers)-1].URL
	})
	return x.urls[0], func() {
		for _, server := range servers {
			server.Close()
		}
	}
}

func (x *fakeIndex) start(serve func(http.Handler) (url string)) {
	allEntries() // or the first answer would take as long as sealing them all
	x.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
		x.send(w, honest(queries))
	}
	for node := range 4 {
		x.urls = append(x.urls, serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { x.serve(w, r, node) })))
	}
	x.layout = lookup.Layout{Keys: stored, MapVersion: 1, Groups: [][]string{x.urls[:3]}, Shards: []lookup.Shard{{Last: index.Slots - 1}}}
}

func (x *fakeIndex) serve(w http.ResponseWriter, r *http.Request, node int) {
	if r.URL.Path == lookup.StreamPath {
		time.Sleep(x.upgradeTakes)
		if x.upgrades.Add(1); x.noStreams.Load() {
			w.WriteHeader(http.StatusBadRequest)
		} else {
			x.serveStream(w, r, node)
		}
		return
	}
	body, _ := io.ReadAll(r.Body)
	var request lookup.Request
	if r.URL.Path == lookup.LookupPath && request.Parse(body) != nil {
		x.Errorf("malformed request %x", body)
	}
	queries := request.Queries
	x.mu.Lock()
	layout, respond := x.layout, x.respond
	x.mu.Unlock()
	if len(queries) > 0 || r.URL.Path == records.Path {
		respond = x.note(node, fmt.Sprint(r.URL, r.Header, string(body)), queries)
	}
	if r.URL.Path == lookup.LayoutPath {
		_ = json.NewEncoder(w).Encode(layout) // the client may have taken another node's
		return
	}
	if r.URL.Path == records.Path {
		update, err := records.Respond(nil, fakeRecords{}, body)
		if err != nil {
			x.Error(err)
		}
		w.Write(update)
		return
	}
	w.Header().Set("Content-Type", lookup.ContentType)
	if request.Protocol == lookup.Protocol2 {
		w = namingWriter{w, request.Held}
	}
	respond(w, r, node, queries)
}

// note records a request, and returns who is to answer it.
func (x *fakeIndex) note(node int, bytes string, queries []lookup.Query) nodeResponder {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.seen = append(x.seen, seenRequest{time.Now(), node, bytes, queries})
	return x.respond
}

func honest(queries []lookup.Query) (answers []lookup.Answer) {
	for id, q := range queries {
		entries := allEntries()
		from, _ := slices.BinarySearchFunc(entries, q.Range().First, func(e lookup.Entry, k index.Key) int { return e.Key.Compare(k) })
		to := from
		for to < len(entries) && q.Range().Contains(entries[to].Key) {
			to++
		}
		answers = append(answers, lookup.Answer{ID: id, Entries: slices.Clone(entries[from:to])})
	}
	return answers
}

func refused(queries []lookup.Query, why lookup.Status) (answers []lookup.Answer) {
	for id := range queries {
		answers = append(answers, lookup.Answer{ID: id, Status: why})
	}
	return answers
}

func (x *fakeIndex) send(w io.Writer, answers []lookup.Answer) {
	x.mu.Lock()
	header := lookup.Header{Format: index.Compact, MapVersion: x.layout.MapVersion, Keys: x.layout.Keys}
	x.mu.Unlock()
	if naming, ok := w.(namingWriter); ok {
		w.Write(naming.frame(header, answers)) //nolint:errcheck // the client may have gone
		return
	}
	var b lookup.Builder
	for _, a := range answers {
		b.Add(a)
	}
	_, _ = w.Write(b.AppendFrame(nil, header)) // the client may have gone
}

// A namingWriter takes the response to a request of protocol 2.
type namingWriter struct {
	http.ResponseWriter
	held lookup.Held
}

// frame names the records of every entry whose generation is held, or is one that the index never had.
func (w namingWriter) frame(h lookup.Header, answers []lookup.Answer) []byte {
	frame := lookup.BeginFrame(nil, h)
	for _, a := range answers {
		if stream, ok := w.ResponseWriter.(*streamResponse); ok {
			a.ID += stream.firstID
			stream.settled++
		}
		var bucket lookup.BucketWriter
		bucket.Begin(nil, 0)
		for _, e := range a.Entries {
			if len(e.Value) > 0 && (w.held.HasContext(e.Generation) || e.Generation > 10) {
				e.Context, e.Provider = nil, nil
			}
			bucket.Add(&e)
		}
		frame = lookup.Reply{ID: a.ID, Status: a.Status, Bucket: bucket.End()}.Append(frame)
	}
	lookup.EndFrame(frame)
	return frame
}

// fakeRecords are a fake index's ten contexts and one provider, which never change.
type fakeRecords struct{}

func (fakeRecords) Held() lookup.Held {
	return lookup.Held{Mark: lookup.Mark{Cluster: 1, Epoch: 1, Position: 1}, Providers: 1, Contexts: [lookup.MaxRanges]lookup.Generations{{End: 11}}}
}

func (fakeRecords) Knows(lookup.Mark) bool { return true }

func (fakeRecords) ContextChanged(index.Generation) index.Position { return 0 }

func (fakeRecords) ProviderChanged(index.ProviderNumber) index.Position { return 0 }

func (fakeRecords) Changed(index.Position) ([]index.Generation, []index.ProviderNumber, bool) {
	return nil, nil, true
}

func (fakeRecords) Contexts(after index.Generation, _ int) (contexts []index.Context, _ error) {
	for g := after + 1; g <= 10; g++ {
		e := allEntries()[slices.IndexFunc(allEntries(), func(e lookup.Entry) bool { return e.Generation == g })]
		contexts = append(contexts, index.Context{Generation: g, Provider: 1, Sealed: e.Context})
	}
	return contexts, nil
}

func (fakeRecords) Provider(n index.ProviderNumber) (index.Provider, bool) {
	return index.Provider{Number: 1, Sealed: allEntries()[0].Provider}, n == 1
}

// change runs f while no request reads the index's settings.
func (x *fakeIndex) change(f func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	f()
}

// take returns the requests seen since the last call.
func (x *fakeIndex) take() (seen []seenRequest) {
	x.change(func() { seen, x.seen = x.seen, nil })
	return seen
}

// unaskedIndex is the host of a relayed client's find URL.
const unaskedIndex = "index.invalid"

// forbidDirect returns a transport like t, which fails the test if it is used to reach unaskedIndex.
func (x *fakeIndex) forbidDirect(t http.RoundTripper) http.RoundTripper {
	dialing, ok := t.(*http.Transport)
	if !ok {
		return noDirect{x, t}
	}
	guarded := dialing.Clone() // A client opens streams only with an *http.Transport.
	guarded.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		x.checkNotDirect(addr)
		return dialing.DialContext(ctx, network, addr)
	}
	return guarded
}

func (x *fakeIndex) checkNotDirect(addr string) {
	if strings.HasPrefix(addr, unaskedIndex) {
		x.Error("a relayed client has gone to its find URL")
	}
}

type noDirect struct {
	index *fakeIndex
	next  http.RoundTripper
}

func (n noDirect) RoundTrip(r *http.Request) (*http.Response, error) {
	n.index.checkNotDirect(r.URL.Host)
	return n.next.RoundTrip(r)
}

// client returns a client that was given one node's URL.
func (x *fakeIndex) client(node int, options Options) *Client {
	if x.carrier == posts {
		options.Transport = inMemory{x}
	} else if options.Transport == nil {
		options.Transport = x.network.Transport()
	}
	urls := x.urls[node : node+1]
	if options.Relay != "" || len(options.Relays) > 0 { // which rule out a URL that may be a copy's
		urls = []string{"https://" + unaskedIndex}
		options.Transport = x.forbidDirect(options.Transport)
	}
	c, err := New(urls, options)
	if err != nil {
		x.Fatal(err)
	}
	if x.carrier == streams {
		c.requests.Store(0)
	}
	x.Cleanup(c.Close)
	return c
}

func (x *fakeIndex) check(i int, records []Record, err error) {
	x.Helper()
	if i >= stored && err == nil && len(records) == 0 {
		return
	}
	if err != nil || len(records) != 1 || records[0].Provider != provider.ID || string(records[0].ContextID) != fmt.Sprint(i%10) {
		x.Errorf("hash %d: %+v, %v", i, records, err)
	}
}

func (x *fakeIndex) wantTruth(c *Client, i int) {
	x.Helper()
	records, err := c.Find(context.Background(), hash(i))
	x.check(i, records, err)
}
