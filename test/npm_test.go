//go:build npm

// These tests need `npm ci` to have run in js/, and the npm registry.

package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-unixfsnode/data/builder"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/storage/memstore"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

var jsFolder = must(filepath.Abs("../js"))

// inFolder runs a command to its end, and returns its standard output.
func inFolder(t *testing.T, dir string, argv ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr = dir, &stderr
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", argv, err, output, &stderr)
	}
	return string(output)
}

func TestTheNpmPackage(t *testing.T) {
	app := t.TempDir()
	archive := strings.TrimSpace(inFolder(t, jsFolder, "npm", "pack", "--silent", "--pack-destination", app))
	inFolder(t, app, "npm", "init", "-y")
	inFolder(t, app, "npm", "install", "--prefer-offline", "--no-audit", "./"+archive)

	for _, format := range formats {
		t.Run("has the Go client's results in "+string(format), func(t *testing.T) {
			testSameResults(t, app, localtest.Start(t, local.Options{Format: format, Nodes: 3}))
		})
	}
	t.Run("fetches a file in Chromium", func(t *testing.T) { testVerifiedFetch(t, app) })
}

func testSameResults(t *testing.T, app string, c *local.Cluster) {
	hashes := publishVariety(t, c)
	relay, pin := startRelay(t, c.PublicURLs()...), pinOf(t, c)
	check(os.WriteFile(filepath.Join(app, "find.mjs"), must(os.ReadFile("testdata/find.mjs")), 0o600))
	for _, o := range []client.Options{{}, {Pin: pin}, {AllContexts: true, Exact: true}, {Relay: relay}, {Relay: relay, Pin: pin}} {
		urls := c.PublicURLs()
		if o.Relay != "" {
			urls = []string{}
		}
		options := map[string]any{"index": urls, "relay": o.Relay, "pin": o.Pin, "allContexts": o.AllContexts, "exact": o.Exact}
		for name, value := range options {
			if value == "" {
				delete(options, name)
			}
		}
		index := must(client.New(urls, o))
		defer index.Close()
		argv := []string{"node", "find.mjs", string(must(json.Marshal(options)))}
		var want strings.Builder
		for _, hash := range hashes {
			argv = append(argv, hash.B58String())
			check(json.NewEncoder(&want).Encode(asInJS(findPatiently(t, index, hash))))
		}
		if got := inFolder(t, app, argv...); got != want.String() || !strings.Contains(got, `"extended":true`) {
			t.Errorf("with %v, Node found\n%s\nand Go\n%s", options, got, &want)
		}
	}
}

// asInJS gives records the fields of the TypeScript client's, in their order.
func asInJS(records []client.Record) []any {
	converted := []any{}
	for _, r := range records {
		converted = append(converted, struct {
			Provider     string   `json:"provider"`
			Addrs        []string `json:"addrs"`
			ContextID    []byte   `json:"contextId"`
			Metadata     []byte   `json:"metadata"`
			Protocols    []string `json:"protocols"`
			Advertiser   string   `json:"advertiser"`
			Extended     bool     `json:"extended"`
			MoreContexts bool     `json:"moreContexts"`
		}{r.Provider.String(), r.Addrs, r.ContextID, r.Metadata, r.Protocols(), r.Advertiser.String(), r.Extended, r.MoreContexts})
	}
	return converted
}

// testVerifiedFetch runs the app of docs/web.md on a file of many blocks.
func testVerifiedFetch(t *testing.T, app string) {
	file := must(os.ReadFile("../README.md"))
	blocks, links := new(memstore.Store), cidlink.DefaultLinkSystem()
	links.SetWriteStorage(blocks)
	root, _, err := builder.BuildUnixFSFile(bytes.NewReader(file), "size-1024", &links)
	check(err)
	var served capture
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		served.add([]byte(r.URL.Path))
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Write(must(blocks.Get(r.Context(), cid.MustParse(strings.TrimPrefix(r.URL.Path, "/ipfs/")).KeyString())))
	}))
	defer provider.Close()

	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1})
	secrets := scanner{}
	publish := []string{
		"publish", "--ingest", c.URLs(auth.Ingest)[0], "--dir", t.TempDir(), "--context", "site", "--protocol", "http",
		"--addr", fmt.Sprintf("/ip4/127.0.0.1/tcp/%d/http", provider.Listener.Addr().(*net.TCPAddr).Port),
	}
	for key := range blocks.Bag {
		block := must(cid.Cast([]byte(key)))
		publish = append(publish, block.String())
		secrets.addHash(block.Hash())
	}
	if o := hushdex(t, publish...); o.code != 0 {
		t.Fatalf("%+v", o)
	}
	var atIndex, atRelay capture
	relay := atRelay.before(t, startRelay(t, atIndex.before(t, c.PublicURLs()[0])))

	source := regexp.MustCompile("(?s)Save this as `app.js`.*?```js\n(.*?)```").FindStringSubmatch(string(must(os.ReadFile("../docs/web.md"))))[1]
	source = regexp.MustCompile(`bafk\w+`).ReplaceAllString(source, root.String())
	source = strings.NewReplacer("http://127.0.0.1:7380", relay, "PIN", pinOf(t, c)).Replace(source)
	check(os.WriteFile(filepath.Join(app, "app.js"), []byte(source), 0o600))
	// Helia comes from the checkout, at the versions of its lock file.
	modules := filepath.Join(jsFolder, "node_modules")
	bundle := inFolder(t, app, "env", "NODE_PATH="+modules, filepath.Join(modules, ".bin", "esbuild"), "app.js", "--bundle", "--format=esm")

	if shown := runInChromium(t, bundle, relay, provider.URL); shown != string(file) {
		t.Errorf("the page shows %.500q", shown)
	}
	if secrets.find(served.all()) == "" || !bytes.Contains(atIndex.all(), []byte(ohttp.StreamProtocol)) || !bytes.Contains(atRelay.all(), []byte("Chrome")) {
		t.Fatal("the taps or the scanner do not see the traffic")
	}
	opened := bytes.Join(atIndex.openRequests(c), nil)
	for where, seen := range map[string][]byte{"the relay": atRelay.all(), "the index": atIndex.all(), "the opened requests": opened} {
		if leak := secrets.find(seen); leak != "" {
			t.Errorf("%s reached %s", leak, where)
		}
	}
	if !bytes.Contains(opened, []byte(lookup.LookupPath)) || bytes.Contains(append(atIndex.all(), opened...), []byte("Chrome")) {
		t.Error("the index opened no lookup, or learned the browser's name")
	}
}

// runInChromium returns the text of a page once its module has run. The page may connect only to the given origins.
func runInChromium(t *testing.T, module string, origins ...string) string {
	const page = `<!doctype html><link rel="icon" href="data:,"><body><script type="module">
const refused = []
addEventListener('securitypolicyviolation', (event) => refused.push(event.blockedURI))
const text = await import('/app.js').then(() => document.body.textContent, (error) => error.stack)
await fetch('/done', { method: 'POST', body: refused.length > 0 ? 'it also asked for ' + refused : text })
</script><iframe src="/hold"></iframe>`
	// Chromium ends once the page has loaded, so a frame is held until the script is done.
	ran, done := context.WithCancel(t.Context())
	defer done()
	texts := make(chan string, 1)
	site := http.NewServeMux()
	site.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Security-Policy", "connect-src 'self' "+strings.Join(origins, " "))
		fmt.Fprint(w, page)
	})
	site.HandleFunc("/app.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		fmt.Fprint(w, module)
	})
	site.HandleFunc("/done", func(_ http.ResponseWriter, r *http.Request) {
		texts <- string(must(io.ReadAll(r.Body)))
		done()
	})
	site.HandleFunc("/hold", func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-ran.Done():
		case <-r.Context().Done():
		}
	})
	origin := httptest.NewServer(site)
	defer origin.Close()
	render(t, origin.URL)
	select {
	case text := <-texts:
		return text
	default:
		return "nothing, since its script did not end"
	}
}

func TestNpmOhttpTsAsksTheIndex(t *testing.T) {
	inFolder(t, jsFolder, "npx", "--no-install", "tsc")
	inFolder(t, jsFolder, "npx", "--no-install", "tsc", "-p", "test")
	testAnotherClient(t, func(gateway, relay string, request []byte) (status int, contentType string, body []byte) {
		var inHex string
		must(fmt.Sscan(inFolder(t, jsFolder, "node", "build/stock.js", gateway, relay, hex.EncodeToString(request)), &status, &contentType, &inHex))
		return status, contentType, must(hex.DecodeString(inHex))
	})
}

// Helia's own code reads the gateway's answers, and those of our router.
func TestNpmHeliaLosesNoProvider(t *testing.T) {
	inFolder(t, jsFolder, "npx", "--no-install", "tsc")
	c := localtest.Start(t, local.Options{Nodes: 3})
	var hash multihash.Multihash
	var want []string
	for i, odd := range []string{
		"/unix/tmp/ipfs.sock", "/ip4/192.0.2.1/tcp/1/plaintextv2", "/dns4/a.example/https/http-path/%FF", "/dns4/a.example/https/httpath/%FF",
		"/dns4/a b/tcp/443/https", "/dns4/a.300/tcp/443/https", "/ip6/::ffff:192.0.2.1/tcp/01", "/memory/1", "/ip6zone/x/ip6/fe80::1/tcp/1",
		"/dns4/a b/tcp/443", "/dns4/a.0x7f/tls", "/dns4/xn--a.example/https", "/dns4/\u0301a.example/https",
		"/ip6zone/x/ip6/2001:4860::1/tcp/443/https", "/ip4/8.8.8.0/ipcidr/24/https",
		"/dns4/a.example/tcp/443/http-path/x", "/dns4/a.example/tls", "/dns4/a.example/tcp/443",
		"/dns4/a.example/tcp/443/p2p/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA",
	} {
		p, host := newProvider(t, odd, c.URLs(auth.Ingest)[0]), fmt.Sprintf("p%02d.example", i)
		if hash == nil {
			hash = p.hashes(1)[0]
		}
		p.addrs, want = []string{odd, "/dns4/" + host + "/tcp/443/https"}, append(want, "https://"+host)
		p.add("c", httpMetadata, []multihash.Multihash{hash})
		p.publish()
	}
	gateway := startGateway(t, c)
	askGateway(t, gateway, hash)
	script := string(must(os.ReadFile("testdata/helia.mjs")))
	for _, way := range [][]string{{"gateway", gateway}, {"filtered", gateway}, {"router", c.PublicURLs()[0]}} {
		if got := inFolder(t, jsFolder, "node", "--input-type=module", "-e", script, way[0], way[1], cidOf(hash)); !slices.Equal(strings.Fields(got), want) {
			t.Errorf("by %s, Helia would fetch from\n%swant %q", way[0], got, want)
		}
	}
}

// before returns a URL that leads to the same server as another, and captures all that passes.
func (c *capture) before(t *testing.T, server string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	serveTap(t, listener, must(url.Parse(server)).Host, func(in, out net.Conn) {
		go c.relay(out, in)
		c.relay(in, out)
	})
	return "http://" + listener.Addr().String()
}

// openRequests returns the encapsulated requests in a capture as the cluster's operator reads them.
func (c *capture) openRequests(cluster *local.Cluster) (opened [][]byte) {
	keys := must(cluster.Keyring(context.Background()))
	c.mu.Lock()
	defer c.mu.Unlock()
	open := func(encapsulated []byte) {
		message, _, err := keys.Open(encapsulated)
		opened = append(opened, must(message, err))
	}
	for _, stream := range c.streams {
		for _, request := range must(ohttp.ParseStreamRequests(unmasked(stream))) {
			open(request.Encapsulated)
		}
		requests := bufio.NewReader(bytes.NewReader(stream))
		for r, err := http.ReadRequest(requests); err == nil; r, err = http.ReadRequest(requests) {
			if encapsulated := must(io.ReadAll(r.Body)); r.Method == http.MethodPost {
				open(encapsulated)
			}
		}
	}
	return opened
}
