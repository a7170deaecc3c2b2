package front

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/access/bearer"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

// A sample is one request to an endpoint.
type sample struct {
	// answered makes it at a URL.
	answered func(n *testNode, url, token string) bool
	// lookups is what it takes of a cap.
	lookups uint64
}

func (n *testNode) transportOf(token string) http.RoundTripper {
	return bearer.Authorize(n.cluster.client.Transport, "Bearer "+token)
}

func plainSample(method, path string, body []byte, lookups uint64) sample {
	return sample{lookups: lookups, answered: func(n *testNode, url, token string) bool {
		request, _ := http.NewRequest(method, url+path, bytes.NewReader(body))
		response, err := n.transportOf(token).RoundTrip(request)
		if err != nil {
			n.cluster.Fatal(err)
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotFound // which tells of the index too
	}}
}

func encapsulatedSample(path string, body []byte, lookups uint64) sample {
	return sample{lookups: lookups, answered: func(n *testNode, url, token string) bool {
		response, err := ohttp.RoundTrip(n.cluster.Context(), n.transportOf(token), url+ohttp.GatewayPath, n.keyring().Offered, ohttp.Request{Method: http.MethodPost, Path: path, Body: body})
		return err == nil && response.Status == http.StatusOK
	}}
}

func answeredOnStream(n *testNode, url, token string) bool {
	dialer := websocket.Dialer{NetDialContext: n.cluster.network.Dial}
	ws, response, err := dialer.Dial("ws"+strings.TrimPrefix(url, "http")+lookup.StreamPath, http.Header{"Authorization": {"Bearer " + token}})
	if response.Body.Close(); err != nil {
		return false
	}
	defer ws.Close()
	s := &testStream{Conn: ws, cluster: n.cluster}
	go s.read()
	return s.ask(low).Status == lookup.OK
}

var (
	oneLookup  = lookup.AppendRequest(nil, []lookup.Query{low})
	allRecords = records.NewCopy(1 << 20).Request()
	// samples has every endpoint, by its method and path.
	samples = map[string][]sample{
		"POST " + lookup.LookupPath:     {plainSample("POST", lookup.LookupPath, oneLookup, 1)},
		"POST " + ohttp.GatewayPath:     {encapsulatedSample(lookup.LookupPath, oneLookup, 1), encapsulatedSample(records.Path, allRecords, 0)},
		"GET " + encryptedPath:          {plainSample("GET", encryptedPath+"multihash/5620"+strings.Repeat("07", 32), nil, 1)},
		"GET " + metadataPath:           {plainSample("GET", storedMetadata, nil, 1)},
		"POST " + records.Path:          {plainSample("POST", records.Path, allRecords, 0)},
		"POST " + records.ProvidersPath: {plainSample("POST", records.ProvidersPath, []byte{1, 0x80, 0x80, 0x40}, 0)},
		"POST " + records.SignedPath:    {plainSample("POST", records.SignedPath, records.RequestAfter(lookup.Held{}), 0)},
		"GET " + lookup.StreamPath:      {{answeredOnStream, 1}},
		"GET " + lookup.LayoutPath:      {plainSample("GET", lookup.LayoutPath, nil, 0)},
		"GET " + ohttp.GatewayPath:      {plainSample("GET", ohttp.GatewayPath, nil, 0)},
	}
)

// showList makes a list the replica's, which its server has yet to notice. The format has all endpoints.
func (n *testNode) showList(keys ...index.ReaderKey) {
	next := *n.replica.Map()
	next.Format, next.Readers = index.IPNI, index.Readers{KeysOnly: true, Keys: keys}
	n.oldMap.Store(&next)
}

func (n *testNode) lookupsOf(token string) uint64 {
	if use := n.accounts.Report(); use != nil {
		for _, r := range use.Readers {
			if r.ID == access.Hash(token).ID() {
				return r.Lookups
			}
		}
	}
	return 0
}

// listenWith returns a second URL of the node.
func (n *testNode) listenWith(handler web.Handler) string {
	config, listener := n.Web(), n.cluster.network.Listen()
	config.Handler, config.Metrics = handler, prometheus.NewRegistry()
	server := web.NewServer(config)
	n.cluster.Cleanup(func() { server.Close() })
	go server.Serve(listener) //nolint:errcheck // a failure shows as refused connections
	return "http://" + listener.Addr().String()
}

func TestEveryEndpointIdentifiesChargesAndChecksAgain(t *testing.T) {
	t.Parallel()
	c, owner, front := newRealCluster(t)
	for _, n := range []*testNode{owner, front} {
		c.eventually("it knows the index's size", func() bool { return n.keys() > 0 })
		var revokes atomic.Bool
		url := n.listenWith(func(r *web.Request) {
			if account, ok := n.letIn(r); ok {
				if revokes.Load() { // as in a server that has woken from a pause
					n.showList()
				}
				n.dispatch(r, account)
			}
		})
		for _, e := range endpoints {
			name := e.method + " " + e.path
			if len(samples[name]) == 0 {
				t.Errorf("%s has no sample", name)
			}
			for _, s := range samples[name] {
				token := access.NewToken()
				n.showList(index.ReaderKey{Name: "r", Hash: access.Hash(token)})
				revokes.Store(false)
				if s.answered(n, url, access.NewToken()) || s.answered(n, url, "") {
					t.Errorf("%s answers a stranger", name)
				}
				if !s.answered(n, url, token) || n.lookupsOf(token) != s.lookups {
					t.Errorf("%s does not answer a key, or counts %d lookups and not %d", name, n.lookupsOf(token), s.lookups)
				}
				if revokes.Store(true); s.answered(n, url, token) {
					t.Errorf("%s answers a key that was revoked after it had been let in", name)
				}
			}
		}
	}
}

func TestARelayPastItsCapStillGetsRecords(t *testing.T) {
	t.Parallel()
	_, n, _ := newRealCluster(t)
	token, kinds := access.NewToken(), samples["POST "+ohttp.GatewayPath]
	n.showList(index.ReaderKey{Name: "r", Hash: access.Hash(token), Cap: 1})
	for range 5 {
		kinds[1].answered(n, n.url, token)
	}
	if !kinds[0].answered(n, n.url, token) {
		t.Error("downloads have used up the cap")
	}
	n.cluster.eventually("a lookup is past the cap", func() bool { return !kinds[0].answered(n, n.url, token) })
	if !kinds[1].answered(n, n.url, token) {
		t.Error("a download is refused for the cap")
	}
}

func TestAKeyedCopyRefusesOtherSitesOnEveryEndpoint(t *testing.T) {
	c := newEmptyCluster(t, index.IPNI)
	n := c.start(&testNode{keyedCopy: true}, false)
	for _, e := range endpoints {
		for _, rebinds := range []bool{false, true} {
			request, _ := http.NewRequest(e.method, n.url+e.path, nil)
			if rebinds {
				request.Host = "site.example"
			} else {
				request.Header.Set("Origin", "https://site.example")
			}
			response, err := c.client.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			if response.Body.Close(); response.StatusCode != http.StatusForbidden {
				t.Errorf("%s %s gives %s", e.method, e.path, response.Status)
			}
		}
	}
}

func TestAKeyedCopyAnswersToTheNameThatItListensOn(t *testing.T) {
	c := newEmptyCluster(t, index.IPNI)
	request, _ := http.NewRequest(http.MethodGet, c.start(&testNode{keyedCopy: true}, false).url+lookup.LayoutPath, nil)
	request.Host = "copy.example:7380"
	response, err := c.client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.Header.Get(lookup.CopyHeader) == "" || response.Header.Get(lookup.KeyedHeader) == "" {
		t.Errorf("the layout's request gets %s, %v", response.Status, response.Header)
	}
}
