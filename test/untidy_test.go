package test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipni/go-libipni/announce"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/ingest/worker"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// Polls are an hour apart here, so each chain has only its announces to go by.
func TestUntidyChains(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) {
		if p.Role == auth.Ingest {
			p.Argv = append(p.Argv, "--poll", "1h")
		}
	}})
	for name, story := range map[string]func(*testing.T, *reader, *local.Cluster){
		"bad addresses":       badAddresses,
		"surplus fields":      surplusFields,
		"many addresses":      manyAddresses,
		"flaky publisher":     flakyPublisher,
		"unreadable entries":  unreadableEntries,
		"standing order":      standingOrder,
		"rejected chain":      rejectedChain,
		"nginx":               behindNginx,
		"lookups misdirected": lookupsMisdirected,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, readerOf(t, c), c)
		})
	}
}

func (p *provider) url() *url.URL { return must(maurl.ToURL(p.publisher.Addrs()[0])) }

// announceAt announces the head as served at these URLs.
func (p *provider) announceAt(urls ...string) {
	p.t.Helper()
	var addrs []multiaddr.Multiaddr
	for _, text := range urls {
		addrs = append(addrs, must(maurl.FromURL(must(url.Parse(text)))))
	}
	localtest.Eventually(p.t, func() error { return announce.Send(p.t.Context(), p.head, addrs, p.sender("/announce")) })
}

// proxy returns a URL that serves p's chain, except for the requests that intercept answers.
func (p *provider) proxy(intercept func(http.ResponseWriter, *http.Request) bool) string {
	forward := httputil.NewSingleHostReverseProxy(p.url())
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	p.t.Cleanup(server.Close)
	return server.URL
}

func badAddresses(t *testing.T, r *reader, c *local.Cluster) {
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	good, first, second := p.addrs, p.hashes(5), p.hashes(5)
	p.addrs = []string{"/ip4/0.0.0.0/tcp/4001", good[0], "/ip6/::/tcp/4001"}
	p.add("first", "m", first)
	p.addrs = []string{"store.example:4001"}
	p.add("second", "m", second)
	p.remove("first")
	p.publish()
	p.addrs = good
	r.expect(first)
	r.expect(second, p.record("second", "m"))
}

func surplusFields(t *testing.T, r *reader, c *local.Cluster) {
	p, extra := newProvider(t, "", c.URLs(auth.Ingest)[0]), newProvider(t, "extra", "")
	first, second, third := p.hashes(5), p.hashes(5), p.hashes(5)
	p.add("first", "m", first)
	p.add("second", "m", second)
	p.extend(p.draft("second", strings.Repeat("m", 2000), schema.NoEntries, true))
	p.addrs, extra.addrs = append(p.addrs, longAddrs(100)...), append(extra.addrs, longAddrs(100)...)
	p.remove("first")
	p.add("third", "m", third)
	p.extendWith("third", false, extra, "x")
	r.expect(append(first, second...))
	if records := r.find(third[0]); !offers(records, p, "m") || !offers(records, extra, "x") {
		t.Fatalf("found %v", records)
	}
}

func manyAddresses(t *testing.T, r *reader, c *local.Cluster) {
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, useless := p.hashes(5), p.proxy(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusForbidden)
		return true
	})
	var urls []string
	for i := range 11 {
		urls = append(urls, fmt.Sprint(useless, "/", i))
	}
	p.add("a", "m", hashes)
	p.announceAt(append(urls, p.url().String())...)
	p.await(p.head, "acknowledged")
	r.expect(hashes, p.record("a", "m"))
}

func flakyPublisher(t *testing.T, r *reader, c *local.Cluster) {
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(2000)
	for i := range hashes {
		p.add(strconv.Itoa(i), "m", hashes[i:i+1])
	}
	var requests atomic.Int64
	p.announceAt(p.proxy(func(w http.ResponseWriter, _ *http.Request) bool {
		fails := requests.Add(1)%50 == 0
		if fails {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	}))
	p.await(p.head, "acknowledged")
	for i := 0; i < len(hashes); i += 49 {
		r.expect(hashes[i:i+1], p.record(strconv.Itoa(i), "m"))
	}
}

func unreadableEntries(t *testing.T, r *reader, c *local.Cluster) {
	for name, answer := range map[string]http.HandlerFunc{
		"504":         func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGatewayTimeout) },
		"other bytes": func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>") },
		"never": func(_ http.ResponseWriter, r *http.Request) {
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
		},
	} {
		p := newProvider(t, name, c.URLs(auth.Ingest)[0])
		lost := map[string]bool{}
		for i := range 100 {
			link := p.entries(p.hashes(1))
			lost[link.String()] = true
			p.extend(p.draft(strconv.Itoa(i), "m", link, false))
		}
		last, kept := p.head, p.hashes(5)
		for i := range 100 {
			p.remove(strconv.Itoa(i))
		}
		p.add("kept", "m", kept)
		p.announceAt(p.proxy(func(w http.ResponseWriter, r *http.Request) bool {
			if lost[path.Base(r.URL.Path)] {
				answer(w, r)
			}
			return lost[path.Base(r.URL.Path)]
		}))
		defer func() {
			p.await(p.head, "acknowledged")
			p.await(last, "superseded")
			r.expect(kept, p.record("kept", "m"))
		}()
	}
}

func standingOrder(t *testing.T, r *reader, c *local.Cluster) {
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	var skipped []cid.Cid
	hashes := p.hashes(1)
	p.add("unreachable", "m", hashes)
	skipped = append(skipped, p.add("pruned", "m", hashes))
	p.blocks.Delete(linkTo(p.head))
	for i := range 50 {
		link := p.entries(p.hashes(1))
		p.blocks.Delete(link)
		skipped = append(skipped, p.extend(p.draft(strconv.Itoa(i), "m", link, false)))
	}
	p.add("kept", "m", hashes)
	p.announce()
	awaitAdvice := func(order string) {
		localtest.Eventually(t, func() error {
			if reason := p.await(p.head, "waiting").Reason; !strings.Contains(reason, "`hushdex provider "+order+"`") {
				return fmt.Errorf("the reason does not name the order: %s", reason)
			}
			return nil
		})
	}
	awaitAdvice("skip " + p.id.String() + " --drop-earlier")
	if out := hushdex(t, "provider", "skip", "--dir", c.Dir, "--drop-earlier", p.id.String(), p.id.String()); out.code != 0 {
		t.Fatalf("%+v", out)
	}
	awaitAdvice("skip-missing " + p.id.String())
	if out := hushdex(t, "provider", "skip-missing", "--dir", c.Dir); out.code == 0 || !strings.Contains(out.stderr, "--all") {
		t.Errorf("an order for nobody: %+v", out)
	}
	if out := hushdex(t, "provider", "skip-missing", "--dir", c.Dir, p.id.String()); out.code != 0 {
		t.Fatalf("%+v", out)
	}
	p.await(p.head, "acknowledged")
	for _, ad := range skipped {
		p.await(ad, "skipped")
	}
	r.expect(hashes, p.record("kept", "m"))
}

func rejectedChain(t *testing.T, _ *reader, c *local.Cluster) {
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	for range 3 {
		p.add("a", "", p.hashes(1))
	}
	p.announce()
	localtest.Eventually(t, func() error {
		status, err := getJSON[worker.ChainStatus](p.ingest + "/sync/status/" + p.id.String())
		if err == nil && (status.State != "rejected" || status.Rejected != 3 || !strings.Contains(status.Reason, "without metadata")) {
			return fmt.Errorf("the chain is %+v", status)
		}
		return err
	})
	for _, args := range [][]string{{"list"}, {"status", p.id.String()}} {
		if out := hushdex(t, append([]string{"provider", "--dir", c.Dir}, args...)...); !strings.Contains(out.stdout, "without metadata") {
			t.Errorf("provider %s does not say why: %+v", args[0], out)
		}
	}
}

// startNginx runs one server block with these directives in dir, and returns its URL.
func startNginx(t *testing.T, dir, httpLevel, location string) string {
	addr := loopback(reservePorts(t))
	config := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {}
http { access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
%s server { listen %s; location / { %s } } }`, httpLevel, addr, location)
	if os.Getuid() == 0 {
		config = "user root;" + config
	}
	check(os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	cmd := exec.Command("nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	cmd.Stderr = t.Output()
	check(cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Signal(syscall.SIGKILL); _ = cmd.Wait() })
	localtest.Eventually(t, func() error { _, err := get("http://" + addr); return err })
	return "http://" + addr
}

func behindNginx(t *testing.T, r *reader, c *local.Cluster) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("needs nginx on PATH")
	}
	for name, serve := range map[string]func(p *provider, dir string) (url string, upload func()){
		"files": func(p *provider, dir string) (string, func()) {
			folder := filepath.Join(dir, "ipni/v1/ad")
			check(os.MkdirAll(folder, 0o700))
			return startNginx(t, dir, "gzip on; gzip_types *;", "root .;"), func() {
				for link, block := range p.blocks.Range {
					check(os.WriteFile(filepath.Join(folder, link.(ipld.Link).String()), block.([]byte), 0o600))
				}
				// Every head has the same size and time, and so the same ETag.
				head := filepath.Join(folder, "head")
				check(os.WriteFile(head, must(get(p.url().String()+"/ipni/v1/ad/head")).body, 0o600))
				check(os.Chtimes(head, time.Time{}, time.Unix(1e9, 0)))
			}
		},
		"cache": func(p *provider, dir string) (string, func()) {
			return startNginx(t, dir, "proxy_cache_path cache keys_zone=c:1m;",
				"proxy_cache c; proxy_cache_valid any 1h; proxy_ignore_headers Cache-Control; proxy_pass "+p.url().String()+";"), func() {}
		},
		"rate limit": func(p *provider, dir string) (string, func()) {
			return startNginx(t, dir, "limit_req_zone $server_port zone=r:1m rate=50r/s;", "limit_req zone=r; proxy_pass "+p.url().String()+";"), func() {}
		},
	} {
		p := newProvider(t, name, c.URLs(auth.Ingest)[0])
		at, upload := serve(p, t.TempDir())
		publish := func() {
			upload()
			p.announceAt(at)
			p.await(p.head, "acknowledged")
		}
		hashes := p.hashes(40)
		for i := range hashes {
			p.add("a", "m", hashes[i:i+1])
		}
		publish()
		r.expect(hashes, p.record("a", "m"))
		p.remove("a")
		publish()
		r.expect(hashes)
	}
}

func lookupsMisdirected(t *testing.T, _ *reader, c *local.Cluster) {
	for _, base := range append(c.URLs(auth.Ingest), c.URLs(auth.Catalog)...) {
		for path := range strings.FieldsSeq(`/encrypted/multihash/x /encrypted/cid/x /metadata/x /multihash/x /cid/x /api/cid/x
			/routing/v1/providers/x /hushdex/v1/lookup /hushdex/v1/layout /.well-known/ohttp-gateway`) {
			if r := must(get(base + path)); r.StatusCode != http.StatusMisdirectedRequest || !strings.Contains(string(r.body), "find URL") {
				t.Errorf("%s%s: %s: %s", base, path, r.Status, r.body)
			}
		}
	}
}
