package fetch

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

// stock serves c with go-libipni's publisher.
func (c *chain) stock(t *testing.T, opts ...ipnisync.PubOption) []multiaddr.Multiaddr {
	p := must(ipnisync.NewPublisher(c.links, c.key, opts...))
	t.Cleanup(func() { _ = p.Close() })
	p.SetRoot(c.head)
	return p.Addrs()
}

func (who identity) host(t *testing.T, addr string) host.Host {
	h := must(libp2p.New(libp2p.Identity(who.key), libp2p.ListenAddrStrings(addr), libp2p.DisableRelay()))
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func TestEveryAddressFormReachesTheChain(t *testing.T) {
	c := newChain(cid.DagJSON)
	first, second := c.extend(), c.extend()
	secure := httptest.NewTLSServer(c.at(adPath))
	defer secure.Close()
	// It speaks only HTTP/2, and only to those who ask for it by name.
	modern := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 && r.TLS.ServerName == "example.com" && strings.HasPrefix(r.Host, "example.com:") {
			c.at(adPath)(w, r)
		}
	}))
	modern.EnableHTTP2 = true
	modern.StartTLS()
	defer modern.Close()
	rewrite := func(addr multiaddr.Multiaddr, from, to string) multiaddr.Multiaddr {
		return multiaddr.StringCast(strings.Replace(addr.String(), from, to, 1))
	}
	overStream := func(addr string) multiaddr.Multiaddr {
		return c.stock(t, ipnisync.WithStreamHost(c.host(t, addr)))[0]
	}
	onLoopback := ipnisync.WithHTTPListenAddrs("127.0.0.1:0")
	for name, addr := range map[string]multiaddr.Multiaddr{
		"http":        listen(t, c.at(adPath)),
		"dns":         rewrite(listen(t, c.at(adPath)), "/ip4/127.0.0.1", "/dns4/localhost"),
		"https":       addrOf(secure),
		"tls/http":    rewrite(addrOf(secure), "/https", "/tls/http"),
		"sni, HTTP/2": rewrite(addrOf(modern), "/https", "/tls/sni/example.com/http"),
		"http-path":   rewrite(listen(t, c.at("/a/b"+adPath)), "/http", "/http/http-path/a%2Fb"),
		"httpath":     rewrite(listen(t, c.at("/a/b"+adPath)), "/http", "/http/httpath/a%2Fb"),
		"legacy":      listen(t, c.at("")),
		"legacy path": rewrite(listen(t, c.at("/a")), "/http", "/http/http-path/a"),
		"stock":       c.stock(t, onLoopback)[0],
		"well-known":  c.stock(t, onLoopback, ipnisync.WithHandlerPath("elsewhere"))[0],
		"libp2p tcp":  overStream("/ip4/127.0.0.1/tcp/0"),
		"libp2p quic": overStream("/ip4/127.0.0.1/udp/0/quic-v1"),
		"libp2p ws":   overStream("/ip4/127.0.0.1/tcp/0/ws"),
	} {
		t.Run(name, func(t *testing.T) {
			n := localNetwork(t)
			n.roots = secure.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
			n.web = n.httpClient(n.dialer.DialContext)
			wantHead(t, n.Client(c.id, addr), second)
			// A new client finds the path from a block too, and from many at once.
			client := n.Client(c.id, addr)
			var wg sync.WaitGroup
			for range 4 {
				wg.Go(func() {
					if ad, err := client.Advertisement(t.Context(), second); err != nil || ad.Previous != first || ad.Verify() != nil {
						t.Errorf("got %+v, %v", ad, err)
					}
				})
			}
			wg.Wait()
		})
	}
}

func TestHeadMustBeSignedByThePublisher(t *testing.T) {
	c := newChain(cid.DagJSON)
	wantHead(t, c.serve(t), cid.Undef)
	signed := c.extend()
	stranger := localNetwork(t).Client(newIdentity(2).id, listen(t, c.at(adPath)))
	if _, err := stranger.Head(t.Context(), cid.Undef); !errors.Is(err, ErrCorrupt) {
		t.Errorf("another publisher's head: %v", err)
	}
	forged := string(c.signedHead())
	forged = strings.Replace(forged, signed.String(), c.extend().String(), 1)
	if _, _, err := verifyHead([]byte(forged), c.id); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a head with its CID replaced: %v", err)
	}
}

func gzipped(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Encoding", "GZIP")
	z := gzip.NewWriter(w)
	_, _ = z.Write(body)
	_ = z.Close()
}

func TestGzipIsKnownByItsOlderNameToo(t *testing.T) {
	c := newChain(cid.DagJSON)
	wantHead(t, localNetwork(t).Client(c.id, listen(t, func(w http.ResponseWriter, _ *http.Request) {
		answer := httptest.NewRecorder()
		gzipped(answer, c.signedHead())
		w.Header().Set("Content-Encoding", "x-gzip")
		_, _ = answer.Body.WriteTo(w)
	})), c.extend())
}

func TestNewHeadWithTheSameETagIsSeen(t *testing.T) {
	c := newChain(cid.DagJSON)
	client := localNetwork(t).Client(c.id, listen(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"same"`)
		if r.Header.Get("If-None-Match") == `"same"` {
			w.WriteHeader(http.StatusNotModified)
		} else if r.Header.Get("Accept-Encoding") == "gzip" {
			gzipped(w, c.signedHead())
		}
	}))
	for range 2 {
		wantHead(t, client, c.extend())
	}
}

// cached keeps every answer for ever, by URL.
func cached(h http.HandlerFunc) http.HandlerFunc {
	var answers sync.Map
	return func(w http.ResponseWriter, r *http.Request) {
		fresh := httptest.NewRecorder()
		h(fresh, r)
		kept, _ := answers.LoadOrStore(r.RequestURI, fresh)
		w.WriteHeader(kept.(*httptest.ResponseRecorder).Code)
		_, _ = w.Write(kept.(*httptest.ResponseRecorder).Body.Bytes())
	}
}

func TestCacheHidesNeitherAnAnnouncedHeadNorALateBlock(t *testing.T) {
	c := newChain(cid.DagJSON)
	client := localNetwork(t).Client(c.id, listen(t, cached(c.at(adPath))))
	wantHead(t, client, cid.Undef)
	for range 2 {
		if head := c.extend(); must(client.Head(t.Context(), head)) != head {
			t.Fatal("got the cache's head")
		}
	}
	block := c.get(c.head)
	delete(c.store.Bag, c.head.KeyString())
	_, err := client.Advertisement(t.Context(), c.head)
	wantKind(t, err, ErrMissing)
	c.putBytes(block)
	must(client.Advertisement(t.Context(), c.head))
}

func TestServerThatTakesNoQueryStillServesItsHead(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	client := localNetwork(t).Client(c.id, listen(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		c.at(adPath)(w, r)
	}))
	if must(client.Head(t.Context(), linkFor(false))) != c.head {
		t.Fatal("got another head")
	}
	_, err := client.Advertisement(t.Context(), linkFor(false))
	wantKind(t, err, ErrMissing)
}

func status(code int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
}

func hang(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func wantKind(t *testing.T, err, want error) {
	t.Helper()
	for _, kind := range []error{ErrUnreachable, ErrRefused, ErrMissing, ErrCorrupt, ErrMalformed, ErrLimit} {
		if errors.Is(err, kind) != errors.Is(want, kind) {
			t.Fatalf("got %v; want only %v", err, want)
		}
	}
}

func TestFailuresAreToldApart(t *testing.T) {
	c := newChain(cid.DagJSON)
	id := c.extend()
	half := func(w http.ResponseWriter) {
		w.Header().Set("Content-Length", "100")
		_, _ = io.WriteString(w, "half")
		w.(http.Flusher).Flush()
	}
	for name, tc := range map[string]struct {
		want    error
		handler http.HandlerFunc
	}{
		"404":       {ErrMissing, status(404)},
		"410":       {ErrMissing, status(410)},
		"204":       {ErrMissing, status(204)},
		"503":       {ErrUnreachable, status(503)},
		"500":       {ErrRefused, status(500)},
		"429":       {ErrUnreachable, status(429)},
		"504":       {ErrUnreachable, status(504)},
		"silent":    {ErrUnreachable, hang},
		"stalled":   {ErrUnreachable, func(w http.ResponseWriter, r *http.Request) { half(w); hang(w, r) }},
		"cut short": {ErrUnreachable, func(w http.ResponseWriter, _ *http.Request) { half(w) }},
		"loop":      {ErrUnreachable, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/again", http.StatusFound) }},
		"long header": {ErrUnreachable, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("X", strings.Repeat("x", 2*maxHeaderSize))
		}},
		"408":       {ErrUnreachable, status(408)},
		"wrong":     {ErrCorrupt, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }},
		"endless":   {ErrCorrupt, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 2*MaxNodeSize)) }},
		"huge":      {ErrCorrupt, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "99999999999") }},
		"gzip bomb": {ErrCorrupt, func(w http.ResponseWriter, _ *http.Request) { gzipped(w, make([]byte, MaxNodeSize+1)) }},
	} {
		t.Run(name, func(t *testing.T) {
			opts := Options{AllowPrivate: true}
			if errors.Is(tc.want, ErrUnreachable) {
				opts.Timeout = 50 * time.Millisecond
			}
			n := NewNetwork(opts)
			defer n.Close()
			_, err := n.Client(c.id, listen(t, tc.handler)).Advertisement(t.Context(), id)
			wantKind(t, err, tc.want)
		})
	}
}

func TestConnectionsAreReusedAndReplaced(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusEarlyHints)
		c.at(adPath)(w, r)
	}))
	var opened atomic.Int32
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { opened.Add(1); return ctx }
	server.Start()
	defer server.Close()
	client := localNetwork(t).Client(c.id, addrOf(server))
	for round := int32(1); round <= 3; round++ {
		wantHead(t, client, c.head)
		_, err := client.Advertisement(t.Context(), linkFor(false))
		wantKind(t, err, ErrMissing)
		must(client.Advertisement(t.Context(), c.head))
		if opened.Load() != round {
			t.Fatalf("round %d ended with %d connections opened", round, opened.Load())
		}
		server.CloseClientConnections()
	}
}

func TestPublishersOnOneHostKeepTheirConnections(t *testing.T) {
	const publishers, waves = 8, 5
	c := newChain(cid.DagJSON)
	c.extend()
	var together sync.WaitGroup
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		together.Done()
		together.Wait()
		c.at(adPath)(w, r)
	}))
	var opened atomic.Int32
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { opened.Add(1); return ctx }
	server.Start()
	defer server.Close()
	n := NewNetwork(Options{AllowPrivate: true, Timeout: time.Hour})
	defer n.Close()
	for range waves {
		together.Add(publishers * usualConcurrent)
		var wg sync.WaitGroup
		for range publishers {
			client := n.Client(c.id, addrOf(server))
			for range usualConcurrent {
				wg.Go(func() { must(client.Advertisement(t.Context(), c.head)) })
			}
		}
		wg.Wait()
	}
	if opened.Load() > 2*publishers*usualConcurrent {
		t.Errorf("%d requests at once opened %d connections", publishers*usualConcurrent, opened.Load())
	}
}

func TestUnknownCertificateIsRefused(t *testing.T) {
	c := newChain(cid.DagJSON)
	server := httptest.NewTLSServer(c.at(adPath))
	defer server.Close()
	if _, err := localNetwork(t).Client(c.id, addrOf(server)).Head(t.Context(), cid.Undef); !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "certificate") {
		t.Fatal(err)
	}
}

func TestOnlyStrongLinksAreFollowed(t *testing.T) {
	for name, tc := range map[string]struct {
		codec, hash uint64
		size        int
		want        error
	}{
		"sha-256 cut to 16": {cid.DagJSON, multihash.SHA2_256, 16, nil},
		"blake2b":           {cid.DagJSON, multihash.BLAKE2B_MIN + 31, -1, nil},
		"blake3":            {cid.DagJSON, multihash.BLAKE3, 32, nil},
		"inline":            {cid.DagJSON, multihash.IDENTITY, -1, nil},
		"sha-256 cut to 8":  {cid.DagJSON, multihash.SHA2_256, 8, ErrMalformed},
		"sha-1":             {cid.DagJSON, multihash.SHA1, -1, ErrMalformed},
		"md5":               {cid.DagJSON, multihash.MD5, -1, ErrMalformed},
		"raw":               {cid.Raw, multihash.SHA2_256, -1, ErrMalformed},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(tc.codec)
			c.prefix.MhType, c.prefix.MhLength = tc.hash, tc.size
			_, err := c.serve(t).Entries(c.putBytes([]byte(`{"Entries":[]}`)), Retry).Read(t.Context(), nil)
			wantKind(t, err, tc.want)
		})
	}
}

func TestAnnouncedAddressNeverReplacesOneThatWorks(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	primary := httptest.NewServer(c.at(adPath))
	client := localNetwork(t).Client(c.id, addrOf(primary))
	wantHead(t, client, c.head)

	var asked atomic.Int32
	for range 2 * maxCandidates {
		client.Offer(listen(t, func(w http.ResponseWriter, r *http.Request) { asked.Add(1); hang(w, r) }))
	}
	spare := listen(t, c.at(adPath))
	client.Offer(spare)
	wantHead(t, client, c.extend())
	if addrs := client.Addrs(); asked.Load() > 0 || len(client.candidates) != maxCandidates || len(addrs) != 1 || !addrs[0].Equal(addrOf(primary)) {
		t.Fatalf("%d requests went to announced addresses; the list is %v", asked.Load(), addrs)
	}

	primary.Close()
	wantHead(t, client, c.head)
	client.Follow(c.head, true)
	if addrs := client.Addrs(); len(addrs) != 2 || !addrs[1].Equal(spare) {
		t.Fatalf("the address that delivered does not stand in: %v", addrs)
	}
}

func TestRefusalElsewhereDoesNotHideALostConnection(t *testing.T) {
	c := newChain(cid.DagJSON)
	drop := listen(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	_, err := localNetwork(t).Client(c.id, drop, listen(t, status(404))).Advertisement(t.Context(), c.extend())
	wantKind(t, err, ErrUnreachable)
	if !strings.Contains(err.Error(), "status 404") {
		t.Errorf("the other address's failure is missing from: %v", err)
	}
}

func TestPublisherThatLeftAStaleCopyIsFound(t *testing.T) {
	stale, moved := newChain(cid.DagJSON), newChain(cid.DagJSON)
	stale.extend()
	moved.extend()
	moved.extend()
	client := stale.serve(t)
	client.Offer(listen(t, status(404)), listen(t, moved.at(adPath)))
	wantHead(t, client, stale.head)
	if got := client.OtherHeads(t.Context(), cid.Undef); !slices.Equal(got, []cid.Cid{moved.head}) {
		t.Fatalf("other heads are %v", got)
	}
	must(client.Advertisement(t.Context(), moved.head))
	wantHead(t, client, stale.head) // a block earns an address nothing
}

func FuzzHead(f *testing.F) {
	c := newChain(cid.DagJSON)
	c.extend()
	f.Add(c.signedHead())
	for _, topic := range []string{"", "/indexer/ingest/mainnet"} {
		body := must(must(head.NewSignedHead(c.head, topic, c.key)).Encode())
		if _, ok := scanHead(body); !ok {
			f.Errorf("the scanner does not read %s", body)
		}
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		defer fuzzing.Bound(t, len(body))()
		if got, _, err := verifyHead(body, c.id); err == nil && got != c.head {
			t.Fatalf("accepted %v, which was never signed", got)
		}
		if scanned, ok := scanHead(body); ok {
			stock, err := head.Decode(bytes.NewReader(body))
			if err != nil || !reflect.DeepEqual(scanned, stock) {
				t.Fatalf("scanned %+v, where go-libipni has %+v and %v", scanned, stock, err)
			}
			got, _ := signerOfHead(scanned)
			if want, _ := stock.Validate(); got != want {
				t.Fatalf("the signer is %q, where go-libipni has %q", got, want)
			}
		}
	})
}
