package test

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

var idleStreams = flag.Duration("idle-streams", 4*time.Second, "how long streams through a balancer stay unused; servers close them after two minutes")

// A balancer is the plainest kind: it takes the nodes in turn, checks no health and retries nothing.
type balancer struct {
	url                       string
	requests, failed, refused atomic.Int64
}

func newBalancer(t *testing.T, nodes []string) *balancer {
	b := new(balancer)
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.Header.Del("Upgrade") // so that each request is balanced and counted
			r.SetURL(must(url.Parse(nodes[int(b.requests.Add(1)-1)%len(nodes)])))
		},
		ModifyResponse: func(r *http.Response) error {
			if r.StatusCode != http.StatusOK {
				b.refused.Add(1)
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			b.failed.Add(1)
			w.WriteHeader(http.StatusBadGateway)
		},
	})
	t.Cleanup(server.Close)
	b.url = server.URL
	return b
}

func TestOneAddressBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{})
	nodes := c.Role(auth.Node)
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, absent := p.hashes(120), p.hashes(30)
	p.add("c", "m", hashes)
	p.publish()

	b := newBalancer(t, c.URLs(auth.Node))
	r := &reader{t: t}
	for _, o := range []client.Options{{Candidates: 8}, {Exact: true}} {
		r.add([]string{b.url}, o)
	}
	expect := func(metadata string) {
		t.Helper()
		before := b.requests.Load()
		r.expect(hashes, p.record("c", metadata))
		r.expect(absent)
		if n := int(b.requests.Load() - before); n < len(hashes)+len(absent) {
			t.Fatalf("only %d requests went through the balancer", n)
		}
	}
	expect("m")
	// A client that tries again would in the end reach a node that has the shard.
	if refused, all := b.refused.Load(), b.requests.Load(); refused > all/5 {
		t.Errorf("the nodes refused %d of %d requests", refused, all)
	}

	t.Log("with one node killed")
	nodes[0].Kill()
	expect("m")
	p.add("c", "m2", nil)
	p.publish()
	expect("m2")
	if b.failed.Load() == 0 {
		t.Error("no request met the dead node")
	}

	t.Log("a new client succeeds though every other request goes to a dead or frozen node")
	find := func(fault string) {
		half := newBalancer(t, []string{nodes[0].URL, nodes[1].URL})
		if o := hushdex(t, "find", "--index", half.url, cidOf(hashes[0])); o.code != 0 {
			t.Errorf("with a %s node: %+v", fault, o)
		}
	}
	find("dead")
	check(nodes[0].Start())
	check(nodes[0].WaitReady(t.Context()))
	nodes[0].Freeze()
	defer nodes[0].Thaw()
	find("frozen")
}

// A balancerSite is what a shipped configuration leaves to the operator.
type balancerSite struct {
	dir, listen string
	servers     []string // URLs
	// roots is a file that vouches for the servers under name.
	roots, name string
}

func siteBefore(t testing.TB, port int, c *local.Cluster, role auth.Role) balancerSite {
	return balancerSite{t.TempDir(), loopback(port), c.URLs(role), c.CertificateFile(), "localhost"}
}

// fill returns a file of deploy/ with the site's addresses and folder in place of the examples.
func (s balancerSite) fill(name string) string {
	text := regexp.MustCompile(`(?m)^.*10\.0\.2\.2:.*\n`).ReplaceAllString(readFile("deploy/"+name), "")
	text = regexp.MustCompile(`(?m)^.*10\.0\.2\.1:.*\n`).ReplaceAllStringFunc(text, func(line string) (lines string) {
		for i, server := range s.servers {
			lines += strings.NewReplacer("10.0.2.1:443", strings.TrimPrefix(server, "https://"), "first", fmt.Sprint("server", i)).Replace(line)
		}
		return lines
	})
	return s.place(text)
}

func (s balancerSite) place(text string) string {
	return strings.NewReplacer("listen 443", "listen "+s.listen, "bind :443", "bind "+s.listen, "/etc/hushdex", s.dir,
		"/etc/ssl/certs/ca-certificates.crt", s.roots, "find.example", s.name).Replace(text)
}

// start runs a balancer with a configuration, and returns once it listens, with what trusts it.
func (s balancerSite) start(t testing.TB, program, config string) *tls.Config {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	trust := must(local.WriteCertificate(s.dir+"/find.crt", s.dir+"/find.key"))
	if program == "nginx" {
		var folders string
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			folders += kind + "_temp_path temp;"
		}
		config = "daemon off; pid pid; events {} http { access_log off; " + folders + "\n" + config + "}"
		startDaemon(t, program, "-p", s.dir, "-e", "stderr", "-c", s.write("nginx.conf", config))
	} else {
		s.write("find.pem", string(must(os.ReadFile(s.dir+"/find.crt")))+string(must(os.ReadFile(s.dir+"/find.key"))))
		startDaemon(t, program, "-db", "-n", "1000", "-f", s.write("haproxy.cfg", config))
	}
	localtest.Eventually(t, func() error {
		conn, err := tls.Dial("tcp", s.listen, trust)
		if err == nil {
			conn.Close()
		}
		return err
	})
	return trust
}

func (s balancerSite) write(name, text string) string {
	path := filepath.Join(s.dir, name)
	check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

// shippedBalancers gives each program's file in deploy/.
var shippedBalancers = map[string]string{"nginx": "nginx.conf", "haproxy": "haproxy.cfg"}

// A client would take a reply to its silence for the answer to its next request.
func TestTheShippedBalancersDoNotAnswerSilence(t *testing.T) {
	t.Parallel()
	hasten := strings.NewReplacer("timeout http-request 10s", "timeout http-request 300ms", "access_log off;", "client_header_timeout 300ms; access_log off;")
	port := reservePorts(t)
	for program, file := range shippedBalancers {
		dir := t.TempDir()
		s := balancerSite{dir, loopback(port + 1), []string{"https://" + loopback(port)}, dir + "/find.crt", "localhost"}
		port += 2
		conn := must(tls.Dial("tcp", s.listen, s.start(t, program, hasten.Replace(s.fill(file)))))
		defer conn.Close()
		if got, _ := io.ReadAll(conn); len(got) > 0 {
			t.Errorf("%s answers silence with %q", program, got)
		}
	}
}

// A strictTransport fails the test for each request that fails, which a client would hide by trying again.
// It lets a 429 pass, which a busy machine causes and a restart does not.
type strictTransport struct {
	*http.Transport
	fail func(error)
}

func (s strictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.Transport.RoundTrip(request)
	if err != nil && request.Context().Err() == nil {
		s.fail(err)
	} else if err == nil && response.StatusCode != http.StatusOK && response.StatusCode != http.StatusTooManyRequests {
		s.fail(errors.New(response.Status))
	}
	return response, err
}

// The test is not parallel, so that no lookup fails for want of a core.
func TestARollingRestartBehindTheShippedBalancersFailsNoLookup(t *testing.T) {
	c := localtest.Start(t, local.Options{Fronts: 2, TLS: true, Prepare: func(p *local.Process) {
		if p.Role == auth.Node || p.Role == local.Front {
			p.Argv = append(p.Argv, "--trusted-proxy", "127.0.0.1/32")
		}
	}})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(200)
	p.add("c", "m", hashes)
	p.publish()
	want := p.record("c", "m")

	load, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	answered, port := map[string]*atomic.Int64{}, reservePorts(t)
	for program, file := range shippedBalancers {
		for _, role := range []auth.Role{auth.Node, local.Front} {
			port++
			name, s := fmt.Sprintf("%s before %ss", program, role), siteBefore(t, port, c, role)
			trust := s.start(t, program, s.fill(file))
			web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
			localtest.Eventually(t, func() error {
				_, err := getJSONWith[any](web, "https://"+s.listen+lookup.LayoutPath)
				return err
			})
			if r := must(getWith(web, "https://"+s.listen+"/metrics")); r.StatusCode != http.StatusNotFound {
				t.Errorf("%s: /metrics gives %s", name, r.Status)
			}
			fail := func(err error) {
				t.Errorf("%s: %v", name, err)
				stop()
			}
			count := new(atomic.Int64)
			answered[name] = count
			for reader := range 4 {
				transport := &http.Transport{TLSClientConfig: trust.Clone(), ForceAttemptHTTP2: reader%2 == 0}
				app := must(client.New([]string{"https://" + s.listen}, client.Options{Transport: strictTransport{transport, fail}}))
				readers.Go(func() {
					defer app.Close()
					for i := reader; load.Err() == nil; i++ {
						records, err := app.Find(t.Context(), hashes[i%len(hashes)])
						if err != nil {
							fail(err)
						} else if r := records; len(r) != 1 || describe(r[0].Provider, r[0].ContextID, r[0].Metadata, r[0].Addrs) != want {
							fail(fmt.Errorf("got %v", records))
						}
						count.Add(1)
					}
				})
			}
		}
	}
	awaitLoad := func() {
		for name, count := range answered {
			goal := count.Load() + 50
			localtest.Eventually(t, func() error {
				if count.Load() < goal && load.Err() == nil {
					return fmt.Errorf("%s has stopped answering", name)
				}
				return nil
			})
		}
	}

	// Each is stopped the moment that the last is ready, sooner than any balancer can notice.
	for _, server := range slices.Concat(c.Role(auth.Node), c.Role(local.Front)) {
		server.Stop()
		awaitLoad()
		startAll(t, server)
	}
	t.Log("and a front that comes back with an empty disk")
	front := c.Role(local.Front)[0]
	front.Stop()
	check(os.RemoveAll(front.Dir))
	startAll(t, front)
	awaitLoad()
	for name, count := range answered {
		t.Logf("%s: %d lookups", name, count.Load())
	}
}

// The client falls back to POSTs without a word, so the test counts them.
func TestStreamsPassTheShippedBalancers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 2, TLS: true})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, fronts, port := p.hashes(100), c.Role(local.Front), reservePorts(t)
	p.add("c", "m", hashes)
	p.publish()
	type gateway struct {
		*reader
		program         string
		posts, upgrades atomic.Int64
	}
	var gateways []*gateway
	for program, file := range shippedBalancers {
		port++
		s, g := siteBefore(t, port, c, local.Front), &gateway{reader: &reader{t: t}, program: program}
		count := func(r *http.Request) (*url.URL, error) {
			switch r.URL.Path {
			case lookup.LookupPath:
				g.posts.Add(1)
			case lookup.StreamPath:
				g.upgrades.Add(1)
			}
			return nil, nil
		}
		trust := s.start(t, program, s.fill(file))
		g.add([]string{"https://" + s.listen}, client.Options{Transport: &http.Transport{TLSClientConfig: trust, Proxy: count}}) // HTTP/2 would go past count
		gateways = append(gateways, g)
	}
	awaitStreams := func() {
		for _, g := range gateways {
			localtest.Eventually(t, func() error {
				before := g.posts.Load() + g.upgrades.Load()
				if g.expect(hashes, p.record("c", "m")); g.posts.Load()+g.upgrades.Load() > before {
					return fmt.Errorf("through %s, lookups still take POSTs or new streams", g.program)
				}
				return nil
			})
		}
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLSConfig()}}
	streamsAt := func(front *local.Process) string {
		return regexp.MustCompile(`(?m)^hushdex_reader_streams (\d+)`).FindStringSubmatch(string(must(getWith(web, front.URL+"/metrics")).body))[1]
	}
	awaitStreams()

	t.Log("they may idle for longer than a POST may take")
	before := streamsAt(fronts[0]) + " " + streamsAt(fronts[1])
	time.Sleep(*idleStreams)
	if after := streamsAt(fronts[0]) + " " + streamsAt(fronts[1]); after != before {
		t.Errorf("the fronts had %s streams, and now have %s", before, after)
	}

	t.Log("no lookup fails while a front that has some is killed")
	doomed := fronts[0]
	if streamsAt(doomed) == "0" {
		doomed = fronts[1]
	}
	var readers sync.WaitGroup
	var made atomic.Int64
	var killed atomic.Bool
	for _, g := range slices.Repeat(gateways, 4) {
		readers.Go(func() {
			for i, left := 0, 100; left > 0; i++ {
				if records, err := g.clients[0].Find(t.Context(), hashes[i%len(hashes)]); len(records) != 1 && !errors.Is(err, client.ErrOverloaded) {
					t.Errorf("through %s: %v, %v", g.program, records, err)
					return
				}
				if made.Add(1); killed.Load() {
					left--
				}
			}
		})
	}
	for made.Load() < 200 && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	doomed.Kill()
	killed.Store(true)
	readers.Wait()
	awaitStreams()
}
