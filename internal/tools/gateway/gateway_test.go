package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	routing "github.com/ipfs/boxo/routing/http/client"
	"github.com/ipfs/boxo/routing/http/filters"
	"github.com/ipfs/boxo/routing/http/types"
	"github.com/ipfs/boxo/routing/http/types/iter"
	"github.com/ipfs/go-cid"
	ipni "github.com/ipni/go-libipni/find/client"
	"github.com/ipni/go-libipni/find/model"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
	"github.com/hushdex/hushdex/internal/web"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func hashOf(name string) multihash.Multihash {
	return must(multihash.Sum([]byte(name), multihash.SHA2_256, -1))
}

const (
	bitswap     = "\x80\x12"
	trustless   = "\xa0\x12\x00"
	tcpAddr     = "/ip4/192.0.2.1/tcp/4001"
	webAddr     = "/dns4/b.example/tcp/443/https"
	hostileAddr = "/dns4/\"\\\n<b>\u2028/tcp/1"
)

var (
	alice, bob = peer.ID(hashOf("alice")), peer.ID(hashOf("bob"))
	content    = cid.NewCidV1(cid.Raw, hashOf("content"))
	absent     = cid.NewCidV1(cid.Raw, hashOf("absent"))
	records    = []client.Record{
		{Provider: alice, Addrs: []string{tcpAddr, hostileAddr}, ContextID: []byte("one"), Metadata: []byte(bitswap)},
		{Provider: bob, Addrs: []string{webAddr + "/httpath/a"}, ContextID: []byte{0xff}, Metadata: []byte(trustless)},
		{Provider: alice, Addrs: []string{tcpAddr, webAddr}, ContextID: []byte("two"), Metadata: []byte(bitswap + trustless)},
	}
)

const textType = web.TextType

func holding(hash multihash.Multihash, done func([]client.Record, error)) {
	if string(hash) == string(content.Hash()) {
		go done(records, nil)
	} else {
		done(nil, nil)
	}
}

func start(t *testing.T, g Gateway) (url string) {
	return startOn(t, g, must(net.Listen("tcp", "127.0.0.1:0")))
}

func startOn(t *testing.T, g Gateway, listener net.Listener) (url string) {
	done := make(chan error)
	go func() { done <- g.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		http.DefaultClient.CloseIdleConnections()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return "http://" + listener.Addr().String()
}

type reply struct {
	status int
	header http.Header
	body   string
}

func send(t *testing.T, method, url, accept string) reply {
	req := must(http.NewRequestWithContext(t.Context(), method, url, nil))
	req.Header.Set("Accept", accept)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if h := resp.Header; h.Get("Cache-Control") != "no-store" || h.Get("Vary") != "Accept" || h.Get("Access-Control-Allow-Origin") != "*" || h.Get("Access-Control-Allow-Methods") != allowedMethods {
		t.Errorf("%s %s has headers %v", method, url, h)
	}
	return reply{resp.StatusCode, resp.Header, string(must(io.ReadAll(resp.Body)))}
}

func describePeers(found iter.ResultIter[types.Record]) (all []string) {
	defer found.Close()
	for _, r := range must(iter.ReadAllResults(found)) {
		p := r.(*types.PeerRecord)
		all = append(all, fmt.Sprint(p.ID, p.Addrs, p.Protocols))
	}
	slices.Sort(all)
	return all
}

// asking overrides the Accept header of a library's client.
type asking string

func (a asking) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("Accept", string(a))
	return http.DefaultClient.Do(r)
}

func TestBoxoGetsEachProviderOnce(t *testing.T) {
	url := start(t, Gateway{Providers: holding})
	both := []string{
		fmt.Sprint(&alice, []string{tcpAddr, hostileAddr, webAddr}, []string{"transport-bitswap", "transport-ipfs-gateway-http"}),
		fmt.Sprint(&bob, []string{webAddr + "/http-path/a"}, []string{"transport-ipfs-gateway-http"}),
	}
	for _, accept := range []asking{jsonType, ndjsonType} {
		for _, tc := range []struct {
			key              cid.Cid
			protocols, addrs []string
			want             []string
		}{
			{key: content, want: both},
			{key: cid.NewCidV0(content.Hash()), protocols: routing.DefaultProtocolFilter, want: both[:1]},
			{key: content, addrs: []string{"http-path", "!quic-v1"}, want: both[1:]},
			{key: absent},
		} {
			c := must(routing.New(url, routing.WithHTTPClient(accept), routing.WithDisabledLocalFiltering(true),
				routing.WithProtocolFilter(tc.protocols), routing.WithAddrFilter(tc.addrs)))
			if got := describePeers(must(c.FindProviders(t.Context(), tc.key))); !slices.Equal(got, slices.Sorted(slices.Values(tc.want))) {
				t.Errorf("%s, %v, %v: got\n%q, want\n%q", accept, tc.protocols, tc.addrs, got, tc.want)
			}
		}
	}
}

func TestFiltersAgreeWithBoxo(t *testing.T) {
	some := func(from ...string) *rapid.Generator[[]string] { return rapid.SliceOfN(rapid.SampledFrom(from), 0, 3) }
	decode := func(peers []peerRecord) iter.ResultIter[types.Record] {
		var list []types.Record
		for _, p := range peers {
			list = append(list, new(types.PeerRecord))
			must(0, json.Unmarshal(appendPeer(nil, p), list[len(list)-1]))
		}
		return iter.ToResultIter(iter.FromSlice(list))
	}
	rapid.Check(t, func(t *rapid.T) {
		records := []client.Record{{
			Provider: alice,
			Addrs:    some(tcpAddr, webAddr, "/ip6/::1/udp/1/quic-v1", "/dns4/tcp/udp/1").Draw(t, "addrs"),
			Metadata: []byte(strings.Join(some(bitswap, trustless).Draw(t, "metadata"), "")),
		}}
		protocols := strings.Join(some("transport-bitswap", "Transport-IPFS-Gateway-HTTP", "c", "unknown").Draw(t, "filter-protocols"), ",")
		addrs := strings.Join(some("tcp", "!tcp", "HTTPS", "!ip6", "udp", "unknown", "other", "!other").Draw(t, "filter-addrs"), ",")
		whole := peersOf(records, "", "", true)
		if len(whole) != 1 || len(whole[0].addrs) != len(slices.Compact(slices.Sorted(slices.Values(records[0].Addrs)))) {
			t.Fatalf("without a filter: %v", whole)
		}
		want := describePeers(filters.ApplyFiltersToIter(decode(whole), filters.ParseFilter(addrs), filters.ParseFilter(protocols)))
		q, _ := Gateway{}.parse(request{"GET", "/routing/v1/providers/" + content.String(), "filter-protocols=" + protocols + "&filter-addrs=" + addrs, ""})
		if got := describePeers(decode(peersOf(records, q.protocols, q.addrs, true))); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}

func TestIPNIClientGetsEveryContext(t *testing.T) {
	url := start(t, Gateway{Contexts: holding})
	c := must(ipni.New(url))
	if found := must(c.Find(t.Context(), absent.Hash())); len(found.MultihashResults) > 0 {
		t.Errorf("found %v", found)
	}
	whole := must(c.Find(t.Context(), content.Hash())).MultihashResults[0]
	lines := strings.Split(send(t, "GET", url+"/cid/"+content.String(), ndjsonType).body, "\n")
	if string(whole.Multihash) != string(content.Hash()) || len(whole.ProviderResults) != len(records) || len(lines) != len(records)+1 {
		t.Fatalf("got %v and %q", whole, lines)
	}
	streamed := make([]model.ProviderResult, len(records))
	for i := range streamed {
		must(0, json.Unmarshal([]byte(lines[i]), &streamed[i]))
	}
	for _, results := range [][]model.ProviderResult{whole.ProviderResults, streamed} {
		for i, want := range records {
			if !slices.ContainsFunc(results, func(got model.ProviderResult) bool {
				return fmt.Sprint(got.Provider.ID, got.Provider.Addrs) == fmt.Sprint(want.Provider, want.Addrs) &&
					bytes.Equal(got.ContextID, want.ContextID) && bytes.Equal(got.Metadata, want.Metadata)
			}) {
				t.Errorf("record %d is not in %v", i, results)
			}
		}
	}
}

func TestAnIndexErrorStaysAnError(t *testing.T) {
	for cause, status := range map[error]int{client.ErrOverloaded: 429, client.ErrUnavailable: 503, client.ErrBadAnswer: 502, errors.New("other"): 502} {
		failing := func(_ multihash.Multihash, done func([]client.Record, error)) { done(nil, cause) }
		url := start(t, Gateway{Providers: failing, Contexts: failing})
		for _, path := range []string{"/routing/v1/providers/", "/cid/"} {
			if r := send(t, "GET", url+path+content.String(), ndjsonType); r.status != status || (r.header.Get("Retry-After") == "") != (status == 502) {
				t.Errorf("%v at %s: %v", cause, path, r)
			}
		}
		_, routingErr := must(routing.New(url)).FindProviders(t.Context(), content)
		if _, ipniErr := must(ipni.New(url)).Find(t.Context(), content.Hash()); routingErr == nil || ipniErr == nil {
			t.Errorf("%v became %v and %v", cause, routingErr, ipniErr)
		}
	}
}

func TestStatusesAndTypes(t *testing.T) {
	url := start(t, Gateway{Providers: holding, Contexts: holding})
	found := "/routing/v1/providers/" + content.String()
	for _, tc := range []struct {
		method, path, accept string
		status               int
		contentType          string
	}{
		{"GET", found, "", 200, jsonType},
		{"HEAD", found, "", 200, jsonType},
		{"GET", found, "text/html, */*;q=0.8", 200, jsonType},
		{"GET", found, "application/json, application/x-ndjson", 200, ndjsonType},
		{"GET", found, "application/x-ndjson;q=0.5, application/json", 200, jsonType},
		{"GET", found, "application/x-ndjson;q=0", 400, textType},
		{"GET", found, "text/html", 400, textType},
		{"PUT", "/routing/v1/providers", "", 501, textType},
		{"POST", found, "", 501, textType},
		{"GET", "/routing/v1/ipns/k51", "", 501, textType},
		{"PUT", "/routing/v1/ipns/k51", "", 501, textType},
		{"GET", "/routing/v1/dht/closest/peers/" + alice.String(), "", 501, textType},
		{"GET", "/", "", 400, textType},
		{"PUT", "/elsewhere", "", 400, textType},
		{"GET", "/routing/v1/other/" + content.String(), "", 400, textType},
		{"GET", "/routing/v2/providers/" + content.String(), "", 400, textType},
		{"GET", found + "/more", "", 400, textType},
		{"GET", found, strings.Repeat("a", 8<<10), 431, textType},
		{"POST", "/multihash", "", 501, textType},
		{"POST", "/cid/" + content.String(), "", 405, textType},
		{"GET", "/routing/v1/providers/nonsense", "", 422, textType},
		{"GET", "/routing/v1/peers/" + alice.String(), "", 501, textType},
		{"GET", "/multihash/" + content.Hash().HexString(), "", 200, jsonType},
		{"GET", "/multihash/000161", "", 404, textType},
		{"GET", "/multihash/" + multihash.Multihash(append([]byte{0, 0x80, 8}, make([]byte, 1024)...)).B58String(), "", 400, textType},
		{"GET", "/multihash/", "", 400, textType},
		{"GET", "/cid/" + absent.String(), "", 404, textType},
		{"GET", "/health", "", 200, textType},
		{"GET", "/" + found, "", 200, jsonType},
	} {
		if r := send(t, tc.method, url+tc.path, tc.accept); r.status != tc.status || r.header.Get("Content-Type") != tc.contentType {
			t.Errorf("%v: got %v", tc, r)
		}
	}
	if r := send(t, "GET", url+"/routing/v1/providers/"+absent.String(), ""); r.status != 200 || r.body != `{"Providers":[]}`+"\n" {
		t.Errorf("absent content: %v", r)
	}
	if r := send(t, "OPTIONS", url+found, ""); r.status != 204 || !strings.Contains(r.header.Get("Access-Control-Allow-Methods"), "GET") {
		t.Errorf("preflight: %v", r)
	}
}

func TestSilenceGetsNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(t)
		listener := network.Listen()
		startOn(t, Gateway{}, listener)
		for _, sent := range []string{"", "GET /hea"} {
			conn := must(network.Dial(t.Context(), "tcp", listener.Addr().String()))
			defer conn.Close()
			must(io.WriteString(conn, sent))
			if got, _ := io.ReadAll(conn); len(got) > 0 {
				t.Errorf("after %q and silence, the gateway sent %q", sent, got)
			}
		}
	})
}

// encodeAnswer appends what a request gets if its lookup finds some records.
func encodeAnswer(e *encoder, r request, found []client.Record) {
	if q, refusal := (Gateway{}).parse(r); refusal.status == 0 && q.routing {
		e.peers(q.contentType, peersOf(found, q.protocols, q.addrs, true))
	} else if refusal.status == 0 {
		e.results(q.contentType, q.hash, orderRecords(found))
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add("/routing/v1/providers/"+content.String(), "application/json;q=1", "filter-protocols=unknown%2Ctransport-bitswap&filter-addrs=!tcp,https", hostileAddr, []byte(bitswap))
	f.Add("/multihash/"+content.Hash().B58String(), ndjsonType, "", "/httpath/%", []byte(trustless))
	f.Fuzz(func(t *testing.T, path, accept, rawQuery, addr string, metadata []byte) {
		defer fuzzing.Bound(t, len(path)+len(accept)+len(rawQuery)+len(addr)+len(metadata))()
		var e encoder
		encodeAnswer(&e, request{"GET", path, rawQuery, accept}, []client.Record{{Provider: alice, Addrs: []string{addr}, Metadata: metadata}})
		for line := range bytes.Lines(e.out) {
			if !json.Valid(line) {
				t.Fatalf("not JSON: %q", line)
			}
		}
	})
}

func BenchmarkAnswer(b *testing.B) {
	found := []client.Record{{Provider: alice, Addrs: []string{tcpAddr}, Metadata: []byte(bitswap)}, {Provider: bob, Addrs: []string{webAddr}, Metadata: []byte(bitswap)}}
	r := request{"GET", "/routing/v1/providers/" + content.String(), "filter-protocols=transport-bitswap,unknown", ndjsonType}
	var e encoder
	b.ReportAllocs()
	for b.Loop() {
		e.out = e.out[:0]
		encodeAnswer(&e, r, found)
	}
}

func TestAPanicInAQueuedJobEndsOnlyItsConnection(t *testing.T) {
	url := start(t, Gateway{Providers: func(multihash.Multihash, func([]client.Record, error)) { panic("a bug") }, Contexts: holding})
	if r, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, url+providersDir+content.String(), nil))); err == nil {
		t.Error("it got ", r.Status, r.Body.Close())
	}
	if r := send(t, http.MethodGet, url+"/cid/"+content.String(), ""); r.status != http.StatusOK {
		t.Errorf("the next request got %+v", r)
	}
}
