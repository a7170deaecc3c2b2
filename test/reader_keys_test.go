package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// These tests follow docs/readers.md.

func addReader(t *testing.T, c *local.Cluster, args ...string) (token string) {
	t.Helper()
	lines := strings.Fields(succeed(t, slices.Concat([]string{"reader", "add", "--dir", c.Dir}, args)...))
	return lines[len(lines)-1]
}

// withToken returns the command line of hushdex, with a token in its environment.
func withToken(t *testing.T, token string, args ...string) []string {
	return append([]string{"env", "HUSHDEX_TOKEN=" + token, localtest.Binary(t)}, args...)
}

func clientWith(t *testing.T, urls []string, o client.Options) *client.Client {
	c := must(client.New(urls, o))
	t.Cleanup(func() { c.Close() })
	return c
}

// publishOne returns a hash that the index has.
func publishOne(t *testing.T, c *local.Cluster) multihash.Multihash {
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(50)
	p.add("c", "m", hashes)
	p.publish()
	return hashes[0]
}

// statusOf makes a request with a token, if there is one. It is a POST unless the body is nil.
func statusOf(url, token string, body []byte) int {
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	request := must(http.NewRequest(method, url, bytes.NewReader(body)))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

var someLookup = (&lookup.Request{Protocol: lookup.Protocol1, Queries: []lookup.Query{{Bits: index.KeyBits}}}).Append(nil)

// wantTurnedAway tries every path that reads the index, at every server.
func wantTurnedAway(t *testing.T, c *local.Cluster, token string) {
	t.Helper()
	paths := map[string][]byte{
		lookup.LookupPath: someLookup, ohttp.GatewayPath: {1}, records.Path: {1}, records.ProvidersPath: {1}, records.SignedPath: {1},
		lookup.LayoutPath: nil, lookup.StreamPath: nil, "/encrypted/multihash/x": nil, "/metadata/x": nil,
	}
	urls := map[string][]byte{}
	for _, server := range append(c.URLs(auth.Node), c.URLs(local.Front)...) {
		for path, body := range paths {
			urls[server+path] = body
		}
	}
	for _, exporter := range c.URLs(local.Export) {
		urls[exporter+export.HeadPath], urls[exporter+export.SlotsPath], urls[exporter+"/"+export.Root+"x"] = []byte{1}, []byte{1}, nil
	}
	for url, body := range urls {
		patiently(t, func() error {
			got := statusOf(url, token, body)
			if got == http.StatusServiceUnavailable {
				return fmt.Errorf("%s is unavailable", url)
			} else if got != http.StatusUnauthorized {
				t.Errorf("%s gives %d", url, got)
			}
			return nil
		})
	}
}

func TestAPrivateIndexServesOnlyItsKeysAndOnlyUntilTheyAreRevoked(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1, Exporters: 1})
	hash, front := publishOne(t, c), c.URLs(local.Front)[0]
	content := cidOf(hash)
	early := clientWith(t, c.URLs(auth.Node), client.Options{})
	token := addReader(t, c, "gateway", "--floor", "100", "--cap", "100000")
	keyed := clientWith(t, []string{front}, client.Options{Token: token, RecordsBytes: 1 << 20})
	for range 40 { // after which both have streams
		findPatiently(t, early, hash)
		findPatiently(t, keyed, hash)
	}

	ends(t, 0, "turned away", "reader", "keyless", "refuse", "--dir", c.Dir)
	wantTurnedAway(t, c, "")
	if _, err := early.Find(t.Context(), hash); !errors.Is(err, client.ErrUnauthorized) {
		t.Errorf("a stream from before gives %v", err)
	}
	ends(t, 2, "HUSHDEX_TOKEN", "find", "--index", front, content)
	check(answerOf(t, withToken(t, token, "find", "--index", front, content)...).differs(0, content))

	const address = `http://127\.0\.0\.1:\d+`
	gateway := startDaemon(t, withToken(t, token, "gateway", "--listen", "127.0.0.1:0", "--index", front)...)
	awaitAnswer(t, gateway.await(address)+"/cid/"+content, http.StatusOK)

	// Neither a reader's relay nor a copy's cache is sent a token.
	var leaked atomic.Bool
	watching := func(behind string) string {
		forward := httputil.NewSingleHostReverseProxy(must(url.Parse(behind)))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "" {
				leaked.Store(true)
			}
			forward.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	relay := startDaemon(t, withToken(t, token, "relay", "--listen", "127.0.0.1:0", "--index", front)...)
	relayURL := watching(strings.TrimSpace(relay.await(`http://\S+\n`)))
	relayed := clientWith(t, nil, client.Options{Relay: relayURL, Token: token})
	for range 40 {
		findPatiently(t, relayed, hash)
	}
	exporter := c.URLs(local.Export)[0]
	copied := startDaemon(t, withToken(t, token, "gateway", "--listen", "127.0.0.1:0", "--copy-from", exporter, "--copy-files", watching(exporter), "--copy-dir", t.TempDir())...)
	if awaitAnswer(t, copied.await(address)+"/cid/"+content, http.StatusOK); leaked.Load() {
		t.Error("a token went to a relay or a cache")
	}
	if n := metric(front, `hushdex_reader_lookups_total{reader="gateway"}`); n < 82 {
		t.Errorf("the front has counted %v of the key's lookups", n)
	}

	ends(t, 2, "give its name", "reader", "revoke", token, "--dir", c.Dir)
	ends(t, 0, "revoked", "reader", "revoke", "gateway", "--dir", c.Dir)
	wantTurnedAway(t, c, token)
	if _, err := keyed.Find(t.Context(), hash); !errors.Is(err, client.ErrUnauthorized) {
		t.Errorf("the revoked key's stream gives %v", err)
	}
	if _, err := relayed.Find(t.Context(), hash); err == nil {
		t.Error("the relay still gets answers")
	}
	check(filepath.WalkDir(c.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(token)) { // It may be a folder, or have gone.
			t.Errorf("%s has the token", path)
		}
		return nil
	}))
	for _, d := range []*daemon{gateway, relay, copied} {
		if bytes.Contains(must(os.ReadFile(d.log)), []byte(token)) {
			t.Errorf("%s has logged the token", d.cmd.Args[3])
		}
	}
}

func TestACapHoldsOverTheClusterAndChangesLive(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	publishOne(t, c)
	token, nodes := addReader(t, c, "app", "--cap", "6"), c.URLs(auth.Node)
	// ask offers each node up to 50 lookups a second.
	ask := func(token string, length time.Duration) (answered, refused int) {
		for began, i := time.Now(), 0; time.Since(began) < length; i++ {
			switch time.Sleep(time.Second / 150); statusOf(nodes[i%3]+lookup.LookupPath, token, someLookup) {
			case http.StatusOK:
				answered++
			case http.StatusTooManyRequests:
				refused++
			}
		}
		return answered, refused
	}
	localtest.Eventually(t, func() error { // With a cap for each node, it would be 36.
		if answered, refused := ask(token, 2*time.Second); answered < 6 || answered > 18 || refused == 0 {
			return fmt.Errorf("in 2 s, %d were answered and %d refused", answered, refused)
		}
		return nil
	})
	if _, refused := ask("", time.Second/4); refused > 0 {
		t.Errorf("%d lookups without a key were refused", refused)
	}
	localtest.Eventually(t, func() error {
		var got control.ReadersStatus
		check(json.Unmarshal([]byte(succeed(t, "reader", "list", "--json", "--dir", c.Dir)), &got))
		if len(got.Keys) != 1 || got.Keys[0].OverCap == 0 || got.Keys[0].Lookups <= got.Keys[0].OverCap || got.Keyless.Lookups == 0 || got.Peak == 0 {
			return fmt.Errorf("the list is %+v", got)
		}
		return nil
	})

	ends(t, 2, "above the cap", "reader", "set", "app", "--floor", "7", "--dir", c.Dir)
	ends(t, 0, "floors add up to 1000000", "reader", "set", "app", "--floor", "1000000", "--cap", "0", "--dir", c.Dir)
	if answered, refused := ask(token, time.Second/2); answered == 0 || refused > 0 {
		t.Errorf("without a cap, %d were answered and %d refused", answered, refused)
	}
	ends(t, 0, `app +1000000 +- `, "reader", "list", "--dir", c.Dir)
	if o := hushdex(t, "status", "--dir", c.Dir); !strings.Contains(o.stdout, "floors add up to 1000000") {
		t.Errorf("status does not warn: %+v", o)
	}
}

func TestAServerThatMissedARevocationAnswersNobodyByItsOldList(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1, Exporters: 1})
	publishOne(t, c)
	token := addReader(t, c, "gone")
	missed := []*local.Process{c.Role(auth.Node)[0], c.Role(local.Front)[0], c.Role(local.Export)[0]}
	for _, p := range missed {
		p.Kill()
	}
	succeed(t, "reader", "revoke", "gone", "--dir", c.Dir)
	succeed(t, "reader", "keyless", "refuse", "--dir", c.Dir)

	// The other two nodes go on answering, and these three cannot hear the list from the catalog.
	for _, p := range c.Role(auth.Catalog) {
		p.Kill()
	}
	for _, p := range missed {
		check(p.Start())
		awaitAnswer(t, p.URL+"/health", http.StatusOK)
	}
	for range 20 {
		for _, p := range missed {
			for path, body := range map[string][]byte{lookup.LookupPath: someLookup, records.ProvidersPath: {}, export.PinPath: nil} {
				if statusOf(p.URL+path, "", body) == http.StatusOK || statusOf(p.URL+path, token, body) == http.StatusOK {
					t.Fatalf("%s answers at %s", p.Name, path)
				}
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
	startAll(t, c.Role(auth.Catalog)...)
	wantTurnedAway(t, c, token)
}

func TestARestoreKeepsReadersKeysAndTheirRevocations(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	hash, backup := publishOne(t, c), filepath.Join(t.TempDir(), "backup")
	revoked := addReader(t, c, "revoked")
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	kept := addReader(t, c, "kept")
	succeed(t, "reader", "revoke", "revoked", "--dir", c.Dir)

	processes := slices.Concat(c.Role(auth.Catalog), c.Role(auth.Node))
	destroy(processes...)
	restore := []string{"catalog", "restore", "--nodes-stopped", backup, "--dir", processes[0].Dir, "--keep", filepath.Join(c.Dir, "credentials", "admin", "orders")}
	ends(t, 2, "--reindex", restore...)
	succeed(t, append(restore, "--reindex")...)
	for _, p := range processes {
		check(p.Start())
	}
	localtest.Eventually(t, func() error { return hushdex(t, "catalog", "open", "--dir", c.Dir).differs(0, "is open") })
	if found := findPatiently(t, clientWith(t, c.URLs(auth.Node), client.Options{Token: kept}), hash); len(found) != 1 {
		t.Errorf("the key from after the backup finds %v", found)
	}
	wantTurnedAway(t, c, revoked)
}
