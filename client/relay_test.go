package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver/streamtest"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	relayserver "github.com/hushdex/hushdex/internal/tools/relay"
	"github.com/hushdex/hushdex/internal/web"
)

// A fakeGateway opens requests for a fakeIndex, behind a real relay. It offers another key
// and prefix length each time that it is asked, and gives another size and map version in each answer.
type fakeGateway struct {
	*fakeIndex
	keys       *ohttp.Keyring
	replays    ohttp.Replays
	url, relay string
	told       atomic.Uint32
	// With manyServers it answers a request again, as another front would. With onePin it offers the same each time.
	manyServers, onePin bool
	// span goes with answers of protocol 5. update, if set, replaces each update of the records, and if it is nil refuses them.
	span      atomic.Pointer[lookup.Span]
	update    atomic.Pointer[[]byte]
	updatedAt []time.Time
	// signer goes with every answer, if it is set.
	signer atomic.Pointer[string]

	openedMu sync.Mutex
	opened   []string
}

func newFakeGateway(t *testing.T) *fakeGateway {
	g := &fakeGateway{fakeIndex: newFakeIndex(t)}
	var listed index.OHTTPKeys
	for id := range uint8(index.MaxOHTTPKeys) {
		listed.Keys = append(listed.Keys, index.OHTTPKey{ID: id})
	}
	g.keys, _ = ohttp.NewKeyring(auth.Secrets{auth.FirstSet: {}}, listed)
	g.url = "http://" + g.serveRelay(streamtest.Web(g, http.Header{lookup.ClusterHeader: {"one"}}))
	g.relay, _ = g.newRelay(g.network.Dial)
	return g
}

// newRelay returns the URL of another relay, and a count of the lookups that it has answered.
func (g *fakeGateway) newRelay(toIndex func(context.Context, string, string) (net.Conn, error)) (url string, answered func() float64) {
	metrics := prometheus.NewRegistry()
	handler, err := relayserver.New([]string{g.url}, "", &http.Transport{DialContext: toIndex, DisableCompression: true}, metrics)
	if err != nil {
		g.Fatal(err)
	}
	g.Cleanup(handler.Close)
	return "http://" + g.serveRelay(handler.Web()), func() float64 {
		families, _ := metrics.Gather()
		return families[len(families)-1].GetMetric()[0].GetCounter().GetValue() // the responses of status 200
	}
}

// serveRelay runs a relay until the test ends, and returns its address.
func (g *fakeGateway) serveRelay(relay web.Config) string {
	listener, done := g.network.Listen(), make(chan error)
	ctx, stop := context.WithCancel(context.Background())
	go func() { done <- web.Serve(ctx, listener, relay, 0) }()
	g.Cleanup(func() {
		stop()
		if err := <-done; err != nil {
			g.Error(err)
		}
	})
	return listener.Addr().String()
}

func (g *fakeGateway) pin(id, bits uint8) ohttp.Pin {
	keys, _ := ohttp.NewKeyring(auth.Secrets{auth.FirstSet: {}}, index.OHTTPKeys{Keys: []index.OHTTPKey{{ID: id}}})
	return ohttp.Pin{Key: keys.Offered, PrefixBits: bits}
}

func (g *fakeGateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n := g.told.Add(1)
	w.Header().Set("Set-Cookie", fmt.Sprint("reader=", n))
	if w.Header().Get(lookup.ClusterHeader) == "" {
		w.Header().Set(lookup.ClusterHeader, "one")
	}
	if r.Method == http.MethodGet {
		if g.onePin {
			n = 4
		}
		pin := g.pin(uint8(n%index.MaxOHTTPKeys), uint8(4+n%8))
		w.Header().Set("Content-Type", ohttp.KeysType)
		w.Header().Set(ohttp.PrefixBitsHeader, fmt.Sprint(pin.PrefixBits))
		w.Write(pin.Key.Keys())
		return
	}
	if r.URL.Path == records.SignedPath {
		g.signRecords(w, r)
		return
	}
	encapsulated, _ := io.ReadAll(r.Body)
	message, exchange, err := g.keys.Open(encapsulated)
	if err != nil {
		http.Error(w, ohttp.KeyProblem, http.StatusBadRequest)
		return
	}
	if g.replays.Seen(exchange) && !g.manyServers {
		g.Error("a sealed request came twice")
	}
	inner, _ := ohttp.ParseRequest(message)
	w.Header().Set("Content-Type", ohttp.ResponseType)
	if inner.Path == records.Path {
		w.Write(exchange.AppendResponse(nil, g.records(inner.Body)))
		return
	}
	for _, name := range []string{"Content-Length", "Content-Type"} { // which the relay adds to its own POSTs
		r.Header.Del(name)
	}
	g.openedMu.Lock()
	g.opened = append(g.opened, fmt.Sprintf("%v %x %d %q", r.Header, encapsulated[:7], len(encapsulated), message))
	g.openedMu.Unlock()
	g.change(func() { g.layout.Keys, g.layout.MapVersion = 1<<(n%40), uint64(n) })
	answer := httptest.NewRecorder()
	if protocol, q, _ := lookup.ParseEncapsulatedRequest(inner.Body); protocol == lookup.Protocol5 {
		answer.Body.Write(g.span.Load().Append(nil))
		inner.Body = (&lookup.Request{Protocol: lookup.Protocol2, Held: fakeRecords{}.Held(), Queries: []lookup.Query{q}}).Append(nil)
	}
	g.serve(answer, httptest.NewRequestWithContext(g.Context(), inner.Method, inner.Path, bytes.NewReader(inner.Body)), 0)
	signer := *cmp.Or(g.signer.Load(), new(string))
	w.Write(exchange.AppendResponse(nil, ohttp.Response{Status: answer.Code, ContentType: answer.Header().Get("Content-Type"), Signer: signer, Body: answer.Body.Bytes()}))
}

func (g *fakeGateway) records(request []byte) ohttp.Response {
	g.change(func() { g.updatedAt = append(g.updatedAt, time.Now()) })
	update, _ := records.Respond(nil, fakeRecords{}, request)
	if other := g.update.Load(); other != nil {
		update = *other
	}
	if update == nil {
		return ohttp.Response{Status: http.StatusTooManyRequests}
	}
	return ohttp.Response{Status: http.StatusOK, ContentType: records.ContentType, Body: update}
}

// distinct returns the different requests that were opened since the last call.
func (g *fakeGateway) distinct() []string {
	g.openedMu.Lock()
	defer g.openedMu.Unlock()
	opened := slices.Compact(slices.Sorted(slices.Values(g.opened)))
	g.opened = nil
	return opened
}

// onlyTo fails the test if a request goes anywhere but to one URL.
type onlyTo struct {
	*testing.T
	url  string
	next http.RoundTripper
}

func (o onlyTo) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.String() != o.url {
		o.Errorf("a reader contacted %s", r.URL)
	}
	return o.next.RoundTrip(r)
}

// postsOnly hides from a client how to dial, so that it opens no stream.
type postsOnly struct{ *http.Transport }

func (g *fakeGateway) reader(o Options) *Client {
	o.Relay, o.Transport = g.relay, onlyTo{g.T, g.relay, g.network.Transport()}
	return g.client(0, o)
}

// sharingABucket returns stored and absent hashes whose keys start with the same 12 bits.
func sharingABucket() (hashes []int) {
	for i := 0; len(hashes) < 6; i++ {
		if index.Bucket(key(0), 12).Contains(key(i)) {
			hashes = append(hashes, i)
		}
	}
	return hashes
}

func TestAServerThatTellsEachReaderSomethingElseTagsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		hashes := sharingABucket()
		for name, o := range map[string]Options{"pinned": {Pin: g.pin(3, 8).String()}, "with the relay's pin": {}} {
			for range 5 {
				c := g.reader(o)
				for _, i := range hashes {
					g.wantTruth(c, i)
				}
			}
			if requests := g.distinct(); len(requests) != 1 {
				t.Errorf("%s, one bucket was asked for in %d ways:\n%q", name, len(requests), requests)
			}
		}
	})
}

func TestFaultsThroughARelay(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newFakeGateway(t)
				g.manyServers = true
				g.change(func() {
					g.respond = func(w http.ResponseWriter, r *http.Request, _ int, q []lookup.Query) {
						fault.respond(g.fakeIndex, w, r, q)
					}
				})
				o := Options{Pin: g.pin(3, 8).String()}
				if errors.Is(fault.want, ErrUnavailable) {
					o.Timeout = 2 * time.Second
				}
				if records, err := g.reader(o).Find(t.Context(), hash(1)); records != nil || !errors.Is(err, fault.want) {
					t.Errorf("got %v, %v, want %v", records, err, fault.want)
				}
				if requests := g.distinct(); len(requests) > 1 {
					t.Errorf("the retries differ: %q", requests)
				}
			})
		})
	}
}

func TestAStalePinIsNeverReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		if _, err := g.reader(Options{Pin: g.pin(200, 8).String()}).Find(t.Context(), hash(1)); !errors.Is(err, ErrStalePin) {
			t.Errorf("got %v", err)
		}
		if requests := g.distinct(); len(requests) > 0 {
			t.Errorf("another key was used: %q", requests)
		}
	})
}

func TestAPinFixesThePrefixWithoutARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		for candidates, want := range map[int]uint8{0: 8, 64: 6, 1: 12} {
			c := g.client(0, Options{Pin: g.pin(1, 8).String(), Candidates: candidates})
			for _, claimed := range []uint64{1 << 40, 1, 1 << 20} {
				g.change(func() { g.layout.Keys = claimed })
				g.wantTruth(c, 1)
			}
			for _, request := range g.take() {
				if bits := request.queries[0].Bits; bits != want {
					t.Errorf("for %d candidates, a prefix of %d bits, want %d", candidates, bits, want)
				}
			}
		}
	})
}

func TestARefusalAsTooLargeChangesNoPinnedRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.fail(refuse(lookup.TooLarge), 0, 1, 2)
		g.change(func() { g.layout.Keys = 1 << 40 })
		o := Options{Pin: g.pin(1, 8).String()}
		for _, c := range []*Client{g.client(0, o), g.reader(o)} {
			if _, err := c.Find(t.Context(), hash(1)); !errors.Is(err, ErrTooLarge) {
				t.Errorf("got %v", err)
			}
			for _, request := range g.take() {
				if bits := request.queries[0].Bits; bits != 8 {
					t.Errorf("a prefix of %d bits", bits)
				}
			}
		}
	})
}
