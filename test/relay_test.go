package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	openpcc "github.com/openpcc/ohttp"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// startRelay runs `hushdex relay` and returns its URL.
func startRelay(t *testing.T, findURLs ...string) string {
	relay := startDaemon(t, localtest.Binary(t), "relay", "--index", strings.Join(findURLs, ","), "--listen", "127.0.0.1:0")
	return strings.TrimSpace(relay.await(`http://\S+\n`))
}

// plainRelay returns the URL of a relay that does only what RFC 9458 asks.
func plainRelay(t *testing.T, findURL string) string {
	mux := http.NewServeMux()
	mux.Handle("POST /some/path", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL, r.Out.Header = must(url.Parse(findURL+ohttp.GatewayPath)), http.Header{"Content-Type": {ohttp.RequestType}}
	}})
	relay := httptest.NewServer(mux)
	t.Cleanup(relay.Close)
	return relay.URL + "/some/path"
}

func pinOf(t *testing.T, c *local.Cluster) (pin string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		o := hushdex(t, "status", "--dir", c.Dir)
		_, rest, _ := strings.Cut(o.stdout, "Pin: ")
		pin, _, _ = strings.Cut(rest, "\n")
		if _, err := ohttp.ParsePin(pin); err != nil {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	return pin
}

// publishVariety returns hashes with no record, with one, with extended providers, and with more contexts than an answer holds.
func publishVariety(t *testing.T, c *local.Cluster) []multihash.Multihash {
	ingest := c.URLs(auth.Ingest)[0]
	p, extra := newProvider(t, "main", ingest), newProvider(t, "extra", ingest)
	hashes := p.hashes(300)
	p.add("a", "\x80\x12\xa0\x12\x00", hashes[1:200])
	p.add("b", "\x90\x12\xa1\x61k\x82\x01\x41v\x80\x80\xc0\x01\x00", hashes[100:])
	for i := range 70 {
		p.add(fmt.Sprint(i), "\x80\x12", hashes[2:3])
	}
	p.extendWith("b", true, extra, "\xa0\x12\x00")
	return []multihash.Multihash{hashes[0], hashes[1], hashes[2], hashes[150], hashes[250]}
}

func (c *capture) add(stream []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.streams = append(c.streams, stream)
}

func TestLookupsThroughARelay(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 6, Fronts: 1})
	hashes, pin := publishVariety(t, c), pinOf(t, c)
	direct := must(client.New(c.URLs(auth.Node), client.Options{}))
	defer direct.Close()
	ways := []client.Options{{Relay: startRelay(t, c.PublicURLs()...)}}
	for _, findURL := range append(c.URLs(auth.Node), c.URLs(local.Front)...) {
		ways = append(ways, client.Options{Relay: plainRelay(t, findURL), Pin: pin})
	}
	for _, o := range ways {
		relayed := must(client.New(nil, o))
		defer relayed.Close()
		for i, hash := range hashes {
			if got, want := findPatiently(t, relayed, hash), findPatiently(t, direct, hash); !reflect.DeepEqual(got, want) || (len(got) == 0) != (i == 0) {
				t.Fatalf("hash %d through %s: %v, want %v", i, o.Relay, got, want)
			}
		}
	}

	t.Log("find and gateway take the relay, and leave the index's own address alone")
	untouched := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a reader contacted the index") }))
	defer untouched.Close()
	content := cid.NewCidV1(cid.Raw, hashes[1]).String()
	flags := []string{"--index", "https://index.invalid", "--relay", ways[0].Relay}
	watched := []string{"env", "HTTPS_PROXY=" + untouched.URL, "https_proxy=", localtest.Binary(t)} // the only way to that address
	provider := findPatiently(t, direct, hashes[1])[0].Provider.String()
	if o := answerOf(t, slices.Concat(watched, []string{"find", content, "--pin", pin}, flags)...); o.code != 0 || !strings.Contains(o.stdout, provider) {
		t.Errorf("%+v", o)
	}
	gateway := startDaemon(t, slices.Concat(watched, []string{"gateway", "--listen", "127.0.0.1:0"}, flags)...)
	for _, path := range []string{"/routing/v1/providers/", "/cid/"} {
		if r := getAnswer(t, strings.TrimSpace(gateway.await(`http://\S+\n`))+path+content); !bytes.Contains(r.body, []byte(provider)) {
			t.Errorf("%s: %s %s", path, r.Status, r.body)
		}
	}
	if o := run(t, append(watched, "find", content, "--index", "https://index.invalid", "--relay", ways[1].Relay)...); o.code != 2 || !strings.Contains(o.stderr, "no pin was given") {
		t.Errorf("with neither a pin nor a relay that passes the key on: %+v", o)
	}
	for _, command := range [][]string{{"find", content}, {"gateway", "--check"}} {
		ends(t, 2, "may be a local copy", append(command, "--index", untouched.URL, "--relay", ways[0].Relay)...)
	}
}

func TestARelayWithTLSOnBothSidesAndAShare(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, TLS: true, Prepare: func(p *local.Process) {
		if p.Role == auth.Node {
			p.Argv = append(p.Argv, "--relay-share", "127.0.0.0/8=100")
		}
	}})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(50)
	p.add("c", "m", hashes)
	p.publish()
	relay := startDaemon(t, "env", "SSL_CERT_FILE="+c.CertificateFile(), localtest.Binary(t), "relay", "--listen", "127.0.0.1:0",
		"--index", strings.Join(c.PublicURLs(), ","), "--tls-cert", c.CertificateFile(), "--tls-key", c.KeyFile())
	r := &reader{t: t}
	for _, http2 := range []bool{false, true} {
		transport := &http.Transport{TLSClientConfig: c.TLSConfig(), ForceAttemptHTTP2: http2}
		defer transport.CloseIdleConnections()
		r.add(nil, client.Options{Relay: strings.TrimSpace(relay.await(`https://\S+\n`)), Transport: transport})
	}
	r.expect(hashes, p.record("c", "m"))
	if o := hushdex(t, "front", "--relay-share", "127.0.0.1"); o.code != 2 || !strings.Contains(o.stderr, "number of readers") {
		t.Errorf("a share without its number: %+v", o)
	}
}

func TestAReaderWithNoPinFollowsTheIndex(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	p, r := newProvider(t, "", c.URLs(auth.Ingest)[0]), &reader{t: t}
	hashes := p.hashes(5000)
	r.add(nil, client.Options{Relay: startRelay(t, c.PublicURLs()...), Timeout: localtest.Timeout})
	r.expect(hashes[:1])
	p.add("c", "m", hashes)
	p.publish()
	r.expect(hashes[:1], p.record("c", "m"))
	succeed(t, "key", "rotate", "--dir", c.Dir)
	succeed(t, "key", "retire", "--dir", c.Dir)
	r.expect(hashes[:1], p.record("c", "m"))
}

func TestErrorsAreExplicitInsideTheEncapsulation(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	p.add("c", "m", p.hashes(3000))
	p.publish()
	var sizes capture
	gateway, key := c.URLs(local.Front)[0]+ohttp.GatewayPath, must(ohttp.ParsePin(pinOf(t, c))).Key
	ask := func(method, path string, queries ...lookup.Query) ohttp.Response {
		encapsulated, exchange, err := key.Encapsulate(ohttp.Request{Method: method, Path: path, Body: lookup.AppendRequest(nil, queries)})
		check(err)
		response, err := ohttp.Post(t.Context(), http.DefaultTransport, gateway, encapsulated)
		check(err)
		defer response.Body.Close()
		body := must(io.ReadAll(response.Body))
		if response.StatusCode != http.StatusOK {
			t.Fatalf("outside the encapsulation: %s %s", response.Status, body)
		}
		sizes.add(body)
		return must(exchange.OpenResponse(body))
	}
	one := lookup.Query{Bits: 20}
	for want, got := range map[int]ohttp.Response{
		http.StatusOK:                  ask(http.MethodPost, lookup.LookupPath, one),
		http.StatusBadRequest:          ask(http.MethodPost, lookup.LookupPath, one, one),
		http.StatusUnprocessableEntity: ask(http.MethodPost, lookup.LookupPath, lookup.Query{}),
		http.StatusNotFound:            ask(http.MethodGet, "/metrics"),
	} {
		if got.Status != want {
			t.Errorf("got %d %q, want %d", got.Status, got.Body, want)
		}
	}
	for _, node := range c.Role(auth.Node) {
		node.Kill()
	}
	if got := ask(http.MethodPost, lookup.LookupPath, one); got.Status != http.StatusServiceUnavailable || got.ContentType != lookup.ContentType || got.RetryAfter == "" {
		t.Errorf("with no node: %+v", got)
	}
	for _, body := range sizes.streams {
		if len(body) != len(sizes.streams[0]) {
			t.Errorf("the relay sees responses of %d and %d bytes", len(body), len(sizes.streams[0]))
		}
	}
}

func TestTheKeyRotatesWhileServing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 2})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(10)
	p.add("c", "m", hashes)
	p.publish()
	everywhere := append(c.URLs(auth.Node), c.URLs(local.Front)...)
	through := func(pin string) *reader {
		r := &reader{t: t}
		for _, findURL := range everywhere {
			r.add(nil, client.Options{Relay: plainRelay(t, findURL), Pin: pin})
		}
		return r
	}
	first := pinOf(t, c)
	old := through(first)
	old.add(nil, client.Options{Relay: startRelay(t, everywhere...)})

	rotated := keepFinding(t, func(i int) ([]client.Record, error) {
		records, err := old.clients[i%len(old.clients)].Find(t.Context(), hashes[0])
		if errors.Is(err, client.ErrUnavailable) || len(records) > 1 {
			t.Errorf("during the rotation: %v, %v", records, err)
		}
		return records, err
	})
	second := strings.TrimSpace(succeed(t, "key", "rotate", "--dir", c.Dir))
	rotated()
	if second == first || second != pinOf(t, c) {
		t.Fatalf("the pin went from %s to %s", first, second)
	}
	through(second).expect(hashes, p.record("c", "m"))
	old.expect(hashes, p.record("c", "m"))

	onlyTheSecondWorks := func() {
		t.Helper()
		through(second).expect(hashes, p.record("c", "m"))
		for _, reader := range old.clients[:len(everywhere)] {
			if _, err := reader.Find(t.Context(), hashes[0]); !errors.Is(err, client.ErrStalePin) {
				t.Fatalf("a retired key gave %v", err)
			}
		}
	}
	succeed(t, "key", "retire", "--dir", c.Dir)
	onlyTheSecondWorks()

	t.Log("pins outlast a restore that empties the index")
	backup, member := t.TempDir()+"/backup", c.Role(auth.Catalog)[0]
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	destroy(c.Processes...)
	succeed(t, "catalog", "restore", "--nodes-stopped", "--accept-rollback", backup, "--dir", member.Dir, "--reindex")
	for _, process := range c.Processes {
		check(process.Start())
	}
	localtest.Eventually(t, func() error {
		if o := hushdex(t, "catalog", "open", "--dir", c.Dir); o.code != 0 {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	onlyTheSecondWorks()
	var status struct{ Pin string }
	check(json.Unmarshal([]byte(hushdex(t, "status", "--json", "--dir", c.Dir).stdout), &status))
	if must(ohttp.ParsePin(status.Pin)).Key != must(ohttp.ParsePin(second)).Key {
		t.Errorf("the pin is now %s, and was %s", status.Pin, second)
	}
}

// testAnotherClient checks that software which gets the key from a gateway, and asks through a relay, gets a whole bucket.
func testAnotherClient(t *testing.T, ask func(gateway, relay string, request []byte) (status int, contentType string, body []byte)) {
	c := localtest.Start(t, local.Options{Nodes: 3})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	p.add("c", "m", p.hashes(20))
	p.publish()
	node := c.URLs(auth.Node)[0]
	status, contentType, body := ask(node+ohttp.GatewayPath, startRelay(t, node), lookup.AppendRequest(nil, []lookup.Query{{}}))
	var parser lookup.Parser
	parser.Reset(body)
	if answer, _ := parser.Next(); status != http.StatusOK || contentType != lookup.ContentType || parser.Err() != nil || len(answer.Entries) != 20 {
		t.Fatalf("%d %s with %d entries: %v", status, contentType, len(answer.Entries), parser.Err())
	}
}

func TestOpenPCCAsksTheIndex(t *testing.T) {
	t.Parallel()
	testAnotherClient(t, func(gateway, relay string, request []byte) (int, string, []byte) {
		var keys openpcc.KeyConfigs
		check(keys.UnmarshalBinary(must(get(gateway)).body))
		web := http.Client{Transport: must(openpcc.NewTransport(keys[0], relay))}
		response, err := web.Post("https://find.example"+lookup.LookupPath, "application/octet-stream", bytes.NewReader(request))
		check(err)
		defer response.Body.Close()
		return response.StatusCode, response.Header.Get("Content-Type"), must(io.ReadAll(response.Body))
	})
}

func TestARelayedGatewayKeepsNoCopyUnasked(t *testing.T) {
	t.Parallel()
	var posted sync.Map
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		posted.Store(r.URL.Path, true)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer relay.Close()
	for _, flags := range []string{"/default", "/asked --records-mib 8"} {
		startDaemon(t, append([]string{localtest.Binary(t)}, strings.Fields("gateway --listen 127.0.0.1:0 --relay "+relay.URL+flags)...)...).await(`http://\S+\n`)
	}
	localtest.Eventually(t, func() error {
		if _, downloads := posted.Load("/asked"); !downloads {
			return errors.New("the gateway that was given --records-mib asks for nothing")
		}
		return nil
	})
	if _, downloads := posted.Load("/default"); downloads {
		t.Error("an idle gateway with default options sent a request")
	}
}
