package test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ipni/go-libipni/find/model"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// askGateway returns a gateway's records for a hash, sorted. It waits out refusals, which a busy machine may cause.
func askGateway(t *testing.T, gateway string, hash multihash.Multihash) (records []string) {
	t.Helper()
	r := getAnswer(t, gateway+"/multihash/"+hash.B58String())
	if r.StatusCode == http.StatusNotFound {
		return nil
	}
	found, err := model.UnmarshalFindResponse(r.body)
	if err != nil {
		t.Fatalf("%s: %s", r.Status, r.body)
	}
	for _, result := range found.MultihashResults[0].ProviderResults {
		var addrs []string
		for _, a := range result.Provider.Addrs {
			addrs = append(addrs, a.String())
		}
		records = append(records, describe(result.Provider.ID, result.ContextID, result.Metadata, addrs))
	}
	slices.Sort(records)
	return records
}

func TestAGatewayThatHoldsRecordsSeesEveryChangeAtOnce(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Fronts: 2})
	if o := hushdex(t, "catalog", "small-contexts", "0", "--dir", c.Dir); o.code != 0 { // since only large ones are held
		t.Fatalf("%+v", o)
	}
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, bulky := p.hashes(8), strings.Repeat("m", 900)
	p.add("steady", bulky, hashes)
	p.add("c", "m", hashes)
	p.publish()

	// The balancer takes the fronts in turns, measures answers, and can hold the gateway's copy back.
	var turn, lastSize, streams atomic.Int64
	var behind atomic.Bool
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(must(url.Parse(c.URLs(local.Front)[turn.Add(1)%2])))
		},
		ModifyResponse: func(r *http.Response) error {
			if r.Request.URL.Path == lookup.LookupPath {
				lastSize.Store(r.ContentLength)
			} else if r.StatusCode == http.StatusSwitchingProtocols {
				streams.Add(1)
			}
			return nil
		},
	}
	// One gateway may open streams. The other asks last and by POSTs, which can be measured.
	var gateways []string
	for _, passesStreams := range []bool{true, false} {
		balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if behind.Load() && strings.HasSuffix(r.URL.Path, "/records") {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			if !passesStreams {
				r.Header.Del("Upgrade")
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(balancer.Close)
		gateways = append(gateways, startDaemon(t, localtest.Binary(t), "gateway", "--index", balancer.URL, "--listen", "127.0.0.1:0", "--exact").await(`http://127\.0\.0\.1:\d+`))
	}

	// expect takes the metadata of context c, or none if it is removed.
	expect := func(metadata ...string) {
		t.Helper()
		var want []string
		for _, m := range metadata {
			want = append(want, p.record("c", m))
		}
		want = append(want, p.record("steady", bulky))
		for _, hash := range hashes {
			for _, gateway := range gateways {
				if got := askGateway(t, gateway, hash); !slices.Equal(got, want) {
					t.Fatalf("got\n%.200q, want\n%.200q", got, want)
				}
			}
		}
	}
	expectUntilNamed := func(metadata ...string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			expect(metadata...)
			if size := lastSize.Load(); size <= 0 || size > 150 {
				return fmt.Errorf("an answer of %d bytes does not name all its records", size)
			}
			return nil
		})
	}
	expectUntilNamed("m")
	for _, held := range []bool{false, true} {
		for _, step := range []struct {
			change func()
			want   []string
		}{
			{func() { p.add("c", "other", nil) }, []string{"other"}},
			{func() { p.addrs = p.newAddrs(); p.add("c", "other", nil) }, []string{"other"}},
			{func() { p.remove("c") }, nil},
			{func() { p.add("c", "m", hashes) }, []string{"m"}},
		} {
			behind.Store(held)
			step.change()
			p.publish()
			expect(step.want...)
			if !held {
				expectUntilNamed(step.want...)
			}
		}
	}
	if streams.Load() == 0 {
		t.Error("no gateway opened a stream")
	}
	behind.Store(false)
	expectUntilNamed("m")
}

func TestAFrontStopsWithoutDroppingARequest(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 2, TLS: true})
	fronts := c.Role(local.Front)
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(100)
	p.add("c", "m", hashes)
	p.publish()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(c.CertificateFile())))

	load, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	// served counts the first front's responses by their version of HTTP, and left the readers that it has turned away.
	var served [3]atomic.Int64
	var left atomic.Int64
	errNoConnection := errors.New("no connection")
	const count = 8
	for reader := range count {
		var refused atomic.Bool
		dialer := tls.Dialer{Config: &tls.Config{RootCAs: roots, NextProtos: []string{"h2", "http/1.1"}[reader%2:]}}
		transport := &http.Transport{ForceAttemptHTTP2: true, DialTLSContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, addr)
			if err != nil {
				return nil, errors.Join(errNoConnection, err)
			}
			return conn, nil
		}}
		app := must(client.New([]string{fronts[0].URL}, client.Options{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			r.Header.Del("Idempotency-Key") // or net/http would hide a dropped request by sending it again
			response, err := transport.RoundTrip(r)
			switch {
			case load.Err() != nil || r.URL.Path != lookup.LookupPath || "https://"+r.URL.Host != fronts[0].URL:
			case err == nil:
				served[response.ProtoMajor].Add(1)
			case !errors.Is(err, errNoConnection):
				t.Errorf("a request was dropped: %v", err)
			case refused.CompareAndSwap(false, true):
				left.Add(1)
			}
			return response, err
		})}))
		awaitFrontsInLayout(t, transport, fronts[0].URL, 2)
		readers.Go(func() {
			defer app.Close()
			for i := reader; load.Err() == nil; i++ {
				r, err := app.Find(t.Context(), hashes[i%len(hashes)])
				if err != nil || len(r) != 1 || describe(r[0].Provider, r[0].ContextID, r[0].Metadata, r[0].Addrs) != p.record("c", "m") {
					t.Errorf("got %v, %v", r, err)
					return
				}
			}
		})
	}
	localtest.Eventually(t, func() error {
		if served[1].Load() < 200 || served[2].Load() < 200 {
			return fmt.Errorf("%d responses by HTTP/1.1, and %d by HTTP/2", served[1].Load(), served[2].Load())
		}
		return nil
	})
	fronts[0].Stop()
	localtest.Eventually(t, func() error {
		if n := left.Load(); n < count {
			return fmt.Errorf("%d readers have found the front gone", n)
		}
		return nil
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func awaitFrontsInLayout(t *testing.T, transport http.RoundTripper, url string, want int) {
	t.Helper()
	localtest.Eventually(t, func() error {
		layout, err := getJSONWith[lookup.Layout](&http.Client{Transport: transport}, url+lookup.LayoutPath)
		if err == nil && len(layout.Groups) != want {
			return fmt.Errorf("the layout names %q", layout.Groups)
		}
		return err
	})
}

func TestReadersCannotTakeANodesLastFileDescriptor(t *testing.T) {
	t.Parallel()
	const limit = 400
	c := localtest.Start(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) {
		if p.Role == auth.Node {
			p.Argv = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}, p.Argv...)
		}
	}})
	node := c.Role(auth.Node)[0]
	for range 2 * limit {
		conn := must(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
		t.Cleanup(func() { conn.Close() })
	}
	// This request is accepted after them all.
	if open := metric(node.URL, "hushdex_reader_connections"); open > limit*3/4 {
		t.Errorf("readers have %v of %d descriptors", open, limit)
	}
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(20)
	p.add("c", "m", hashes)
	p.publish()
	newReader(t, []string{node.URL}).expect(hashes, p.record("c", "m"))
	if log := must(os.ReadFile(node.Log)); strings.Contains(string(log), "too many open files") {
		t.Errorf("the node logged:\n%s", log)
	}
}

func TestFindRefusesTheURLsOfTwoIndexes(t *testing.T) {
	t.Parallel()
	nodes, fronted := localtest.Start(t, local.Options{Nodes: 3}), localtest.Start(t, local.Options{Nodes: 4, Fronts: 1})
	const absent = "bafkreigh2akiscaildcqabsyg3dfr6chu3fgpregiymsck7e7aqa4s52zy"
	node, front := fronted.URLs(auth.Node)[0], fronted.PublicURLs()[0]
	if o := hushdexFind(t, "--index", node, "--index", front, absent); o.code != 1 {
		t.Errorf("a node and a front of one index: %+v", o)
	}
	for _, other := range append(fronted.URLs(auth.Node), front) { // one is a spare
		// A busy machine may keep one of them silent for longer than the client waits.
		patiently(t, func() error {
			if o := hushdex(t, "find", "--index", nodes.PublicURLs()[0], "--index", other, absent); o.code != 2 || !strings.Contains(o.stderr, "different indexes") {
				return fmt.Errorf("%+v", o)
			}
			return nil
		})
	}
}
