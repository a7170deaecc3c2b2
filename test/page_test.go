package test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/announce"
	findclient "github.com/ipni/go-libipni/find/client"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

const phoneWidth, desktopWidth = 320, 1100

// A troubledProvider serves its chain through a proxy that can be slow, or fail.
type troubledProvider struct {
	*provider
	addr    multiaddr.Multiaddr
	latency atomic.Int64
	failing atomic.Bool
}

func newTroubledProvider(t *testing.T, name, ingest string) *troubledProvider {
	p := &troubledProvider{provider: newProvider(t, name, ingest)}
	proxy := httputil.NewSingleHostReverseProxy(must(maurl.ToURL(p.publisher.Addrs()[0])))
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Duration(p.latency.Load()))
		if p.failing.Load() {
			http.Error(w, "out of order", http.StatusInternalServerError)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	p.addr = must(maurl.FromURL(must(url.Parse(server.URL))))
	return p
}

// advertise adds so many advertisements, and announces the last.
func (p *troubledProvider) advertise(ads int) {
	for range ads {
		p.add(fmt.Sprintf("%x", p.bytes(8)), "m", p.hashes(5))
	}
	localtest.Eventually(p.t, func() error {
		return announce.Send(p.t.Context(), p.head, []multiaddr.Multiaddr{p.addr}, p.sender("/announce"))
	})
}

type explanation struct {
	State, Cause, Estimate, Next string
	History                      []struct{ Lags []int }
}

// awaitBlame waits until every worker's URL, the command and the metrics all name a cause, which may be "".
func awaitBlame(t *testing.T, c *local.Cluster, p *provider, cause string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		var named []string
		for _, ingest := range c.URLs(auth.Ingest) {
			if e, err := getJSON[explanation](ingest + "/explain/" + p.id.String()); err != nil || e.Cause != cause || e.History == nil {
				return fmt.Errorf("%s says %+v (%w), want %q", ingest, e, err, cause)
			}
			for line := range strings.Lines(string(must(get(ingest + "/metrics")).body)) {
				if strings.HasPrefix(line, "hushdex_ingest_publisher_delayed") && strings.Contains(line, p.id.String()) {
					named = append(named, line)
				}
			}
		}
		word, want := "none", []string(nil)
		if cause != "" {
			word, want = cause+".", []string{fmt.Sprintf("hushdex_ingest_publisher_delayed{cause=%q,publisher=%q} 1\n", cause, p.id)}
		}
		if !slices.Equal(named, want) {
			return fmt.Errorf("the metrics have %q, want %q", named, want)
		}
		o := hushdex(t, "provider", "status", p.id.String(), "--dir", c.Dir)
		if o.code != 0 || !strings.Contains(strings.Join(strings.Fields(o.stdout), " "), "Cause of delay "+word) {
			return fmt.Errorf("the command gave %+v, want %q", o, word)
		}
		return nil
	})
}

func TestThePageTheCommandAndTheMetricsBlameTheSameCause(t *testing.T) {
	t.Parallel()
	b, c := openTab(t), localtest.Start(t, local.Options{Nodes: 3})
	workers := c.URLs(auth.Ingest)
	slow, broken, full, sound := newTroubledProvider(t, "slow", workers[0]), newTroubledProvider(t, "broken", workers[0]),
		newTroubledProvider(t, "full", workers[1]), newTroubledProvider(t, "sound", workers[1])
	quota := func(hashes string) {
		if o := hushdex(t, "provider", "quota", full.id.String(), "--hashes", hashes, "--dir", c.Dir); o.code != 0 {
			t.Fatalf("%+v", o)
		}
	}
	sound.advertise(1)
	sound.await(sound.head, "acknowledged")
	slow.latency.Store(int64(1500 * time.Millisecond))
	slow.advertise(200)
	broken.failing.Store(true)
	broken.advertise(1)
	quota("12")
	full.advertise(30)

	for i, blamed := range []struct {
		*troubledProvider
		cause, advice string
	}{{full, "quota", "raise your quota"}, {broken, "publisher-errors", "Check that your publisher is running"}, {slow, "publisher-latency", "replies take 1."}} {
		awaitBlame(t, c, blamed.provider, blamed.cause)
		b.visit(workers[i%2]+"/#"+blamed.id.String(), desktopWidth)
		b.await(blamed.cause, blamed.advice)
		b.screenshot(blamed.cause)
	}
	b.await("Behind by", "Advertisements behind") // in the middle of the walk
	b.screenshot("walking")
	awaitBlame(t, c, sound.provider, "")

	slow.latency.Store(0)
	broken.failing.Store(false)
	broken.advertise(0)
	quota("1000")
	b.await("Indexed") // without being loaded again
	b.screenshot("caught-up")
	if e := must(getJSON[explanation](workers[0] + "/explain/" + slow.id.String())); slices.Max(e.History[0].Lags) == 0 {
		t.Errorf("the history shows no lag: %+v", e)
	}
	awaitBlame(t, c, full.provider, "")
	awaitBlame(t, c, broken.provider, "")

	// The catalog goes on committing, and nothing can be acknowledged.
	for _, node := range c.Role(auth.Node) {
		node.Freeze()
		defer node.Thaw()
	}
	sound.advertise(1)
	awaitBlame(t, c, sound.provider, "index")
	b.visit(workers[0]+"/#"+sound.id.String(), phoneWidth)
	b.await("Being indexed", "The index itself is slow", "Advertisements behind")
	b.screenshot("index")
	if b.complaints != nil {
		t.Errorf("the browser complains: %q", b.complaints)
	}
}

func TestAChainThatIsCatchingUpHasAnEstimate(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	workers := c.URLs(auth.Ingest)
	p := newProvider(t, "", workers[0])
	for i := range 2000 {
		entries := p.entries(p.hashes(1))
		p.faults.Store(entries, func() error { time.Sleep(1500 * time.Millisecond); return nil })
		p.extend(p.draft(fmt.Sprint(i), "m", entries, false))
	}
	p.announce()
	for _, asked := range []string{workers[0] + "/explain/" + p.id.String(), workers[1] + "/explain/" + p.head.String()} {
		localtest.Eventually(t, func() error {
			e, err := getJSON[explanation](asked)
			if err == nil && (e.Cause != "publisher-latency" || !strings.HasPrefix(e.Estimate, "About ")) {
				err = fmt.Errorf("%s says %+v", asked, e)
			}
			return err
		})
	}
}

func TestThePageWarnsBeforeItSendsACIDAndLooksContentUpPrivately(t *testing.T) {
	t.Parallel()
	b, c := openTab(t), localtest.Start(t, local.Options{})
	ingest := c.URLs(auth.Ingest)[0]
	p := newProvider(t, "", ingest)
	const markup = `<img src=x onerror=document.title=1>`
	p.addrs = []string{"/dns4/" + strings.Repeat("long", 40) + markup + "/tcp/1"}
	hashes := p.hashes(300)
	indexed := p.add(markup, "m", hashes)
	p.publish()
	forged := p.draft("forged", "m", p.entries(nil), false)
	forged.Provider = markup
	rejected := p.extend(forged)
	p.announce()
	p.await(rejected, "rejected")

	localtest.Eventually(t, func() error {
		stats, err := must(findclient.New(ingest)).GetStats(t.Context())
		if err == nil && (stats.EntriesCount != 300 || stats.EntriesEstimate != 300) {
			err = fmt.Errorf("IPNI's client gets %+v", stats)
		}
		return err
	})
	b.visit(ingest, phoneWidth)
	b.await("300 entries")
	b.screenshot("empty")
	fits := func(name string) {
		t.Helper()
		b.screenshot(name)
		if width := b.eval("document.documentElement.scrollWidth"); width != fmt.Sprint(phoneWidth) {
			t.Errorf("%s: the page is %s pixels wide", name, width)
		}
		if n := b.eval("document.querySelectorAll('main img').length"); n != "0" {
			t.Errorf("%s: the provider's text has become an element", name)
		}
	}

	b.enter("#subject", newProvider(t, "stranger", ingest).id.String())
	b.await("Not announced")
	for ad, shown := range map[cid.Cid][]string{indexed: {"Indexed"}, rejected: {"Rejected", "<img src=x"}} {
		b.enter("#subject", ad.String())
		b.await("This may be content")
		fits("warning")
		if b.hasSent(ad.String()) {
			t.Fatal("a CID was sent before the visitor agreed")
		}
		b.press("Send it to the index")
		b.await(shown...)
		fits(shown[0])
	}

	// Content in the wrong field, whether it is pasted or comes in a link
	for i, content := range []cid.Cid{cid.NewCidV0(hashes[0]), cid.NewCidV1(cid.Raw, hashes[1]), cid.NewCidV1(cid.DagCBOR, hashes[2])} {
		if i == 0 {
			b.enter("#subject", content.String())
		} else {
			b.visit(ingest+"/#"+content.String(), phoneWidth)
		}
		b.await("This may be content")
		b.press("Look it up privately")
		b.await("Found at 1 provider", p.id.String(), p.addrs[0], "\n"+markup)
		fits("found")
		if b.hasSent(content.String()) || b.hasSent(content.Hash().B58String()) {
			t.Fatalf("content was sent: %q", b.requests)
		}
	}
	b.enter("#content", cid.NewCidV1(cid.Raw, p.hashes(1)[0]).String())
	b.await("No provider has advertised it")
	for _, request := range b.requests {
		toNode := slices.ContainsFunc(c.URLs(auth.Node), func(node string) bool { return strings.HasPrefix(request, node+"/") })
		if toWorker := strings.HasPrefix(request, ingest+"/"); !toNode && (!toWorker || strings.Contains(request, "/hushdex/v1")) {
			t.Errorf("the page has asked %s", request)
		}
	}
	if b.complaints != nil {
		t.Errorf("the browser complains: %q", b.complaints)
	}

	// The browser enforces what the script keeps to.
	for _, attempt := range []string{"document.body.innerHTML = '<b>'", fmt.Sprintf("await fetch(%q)", c.URLs(auth.Ingest)[1]+"/stats")} {
		if got := b.eval("(async () => { %s })().then(() => 'allowed', () => 'refused')", attempt); got != "refused" {
			t.Errorf("%s is %s", attempt, got)
		}
	}

	given, other := c.URLs(auth.Node)[0], c.Role(auth.Ingest)[1]
	other.Stop()
	other.SetFlags("--page-find-url", given)
	check(errors.Join(other.Start(), other.WaitReady(t.Context())))
	b.visit(other.URL, desktopWidth)
	b.requests = nil
	b.enter("#content", cid.NewCidV0(hashes[3]).String())
	b.await("Found at 1 provider")
	if !b.hasSent(given) || slices.ContainsFunc(c.URLs(auth.Node)[1:], b.hasSent) {
		t.Errorf("with --page-find-url, the page has asked %q", b.requests)
	}

	// A private index does not even say where its lookups go.
	succeed(t, "reader", "keyless", "refuse", "--dir", c.Dir)
	localtest.Eventually(t, func() error {
		if page := string(must(get(ingest)).body); strings.Contains(page, "http://") {
			return fmt.Errorf("the page has a URL: %s", page)
		}
		return nil
	})
	private := openTab(t)
	private.visit(ingest+"/#"+p.id.String(), phoneWidth)
	private.enter("#content", cid.NewCidV0(hashes[3]).String())
	private.await("rejected", "Nothing was looked up", "This index is private")
	private.screenshot("private")

	// A failure must not look like content that nobody has.
	for _, node := range c.Role(auth.Node) {
		node.Kill()
	}
	b.enter("#content", cid.NewCidV0(hashes[3]).String())
	b.await("The lookup failed")
}
