package test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"html"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/internal/tools/status"
)

var screenshot = flag.String("screenshot", "", "absolute path of a PNG file to save the status page in")

// markup is what a provider might put in a field. A multiaddr has no room for a slash.
const markup = `"'><img src=x onerror=document.title=42><script>document.title=42`

// metric returns the value of one series, named as /metrics writes it.
func metric(url, series string) float64 {
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(must(get(url + "/metrics")).body)
	return must(strconv.ParseFloat(string(match[1]), 64))
}

func TestStatus(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{})
	ingest := c.URLs(auth.Ingest)[0]
	good, hostile := newProvider(t, "good", ingest), newProvider(t, "hostile", ingest)
	hashes := good.hashes(50)
	good.add("c", "m", hashes)
	good.publish()
	hostile.addrs = []string{"/dns4/" + markup + "\x1b[2J\u202e\n.invalid/tcp/1"}
	hostile.add(markup[:60], markup, hostile.hashes(10))
	hostile.publish()
	link := hostile.entries(hostile.hashes(10))
	hostile.faults.Store(link, func() error { return errors.New(markup) })
	hostile.extend(hostile.draft("stuck", "m", link, false))
	hostile.announce()
	hostile.await(hostile.head, "waiting")

	text := func(code int, want string) (o outcome) {
		localtest.Eventually(t, func() error {
			o = hushdex(t, "status", "--dir", c.Dir)
			if o.code != code || !strings.Contains(o.stdout, want) {
				return fmt.Errorf("%+v", o)
			}
			return nil
		})
		return o
	}
	if o := text(0, "Healthy"); !strings.Contains(o.stdout, markup+`\x1b[2J\u202e\n`) || strings.Count(o.stdout, "serving") != local.DefaultNodes {
		t.Errorf("status prints\n%s", o.stdout)
	}
	var report status.Report
	check(json.Unmarshal([]byte(hushdex(t, "status", "--dir", c.Dir, "--json").stdout), &report))
	if p := report.Providers; len(p) != 2 || p[0].ID != hostile.id || p[0].Lag != 1 || p[0].LastError == "" || p[1].Hashes != 50 || len(report.Map.Groups) != 2 {
		t.Errorf("the report is %+v", report)
	}

	if o := hushdex(t, "status", "--dir", c.Dir, "--listen", "0.0.0.0:0"); o.code != 2 || !strings.Contains(o.stderr, "loopback") {
		t.Errorf("a page for everyone: %+v", o)
	}
	page := startDaemon(t, localtest.Binary(t), "status", "--dir", c.Dir, "--listen", "127.0.0.1:0").await(`http://\S+/`)
	rebound := must(http.NewRequest(http.MethodGet, page, nil))
	rebound.Host = "elsewhere.invalid"
	refusal, err := http.DefaultClient.Do(rebound)
	check(err)
	defer refusal.Body.Close()
	if refusal.StatusCode != http.StatusForbidden {
		t.Errorf("under another site's name, the page gives %s", refusal.Status)
	}

	t.Log("every chart rises with traffic")
	r, risen := readerOf(t, c), regexp.MustCompile(`peak [0.]*[1-9]`)
	localtest.Eventually(t, func() error {
		r.expect(hashes, good.record("c", "m"))
		good.add("more", "m", good.hashes(50))
		good.publish()
		if body := must(get(page)).body; len(risen.FindAll(body, -1)) != 4 {
			return fmt.Errorf("the page is\n%s", body)
		}
		return nil
	})

	c.Role(auth.Node)[0].Kill()
	text(1, "node node-1 is down")
	localtest.Eventually(t, func() error {
		if body := string(must(get(page)).body); !strings.Contains(body, "node node-1 is down") {
			return fmt.Errorf("the page is\n%s", body)
		}
		return nil
	})

	t.Run("in a browser", func(t *testing.T) {
		var flags []string
		if *screenshot != "" {
			flags = append(flags, "--screenshot="+*screenshot)
		}
		dom := render(t, page, flags...)
		if strings.Contains(dom, "<img") || strings.Contains(dom, "<script") || !strings.Contains(dom, "<title>Hushdex status</title>") {
			t.Errorf("a provider's text became markup:\n%s", dom)
		}
		for _, want := range []string{markup, hostile.id.String(), good.addrs[0], "waiting", "node-6", `<path d="M`} {
			if !strings.Contains(html.UnescapeString(dom), want) {
				t.Errorf("the page lacks %q:\n%s", want, dom)
			}
		}
	})
}

// Healthy is the go-ahead to restart the next process.
func TestStatusIsNeverHealthyJustAfterADeath(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	awaitStatus(t, c, 0, "Healthy")
	for _, p := range append(c.Role(auth.Catalog), c.Role(auth.Node)[0]) {
		p.Kill()
		if o := hushdex(t, "status", "--dir", c.Dir); o.code == 0 || !regexp.MustCompile(`(`+p.Name+`|`+p.Mesh+`) is down`).MatchString(o.stdout) {
			t.Fatalf("just after %s died: %+v", p.Name, o)
		}
		check(p.Start())
		awaitStatus(t, c, 0, "Healthy")
	}
}

func TestStatusNamesANodeOfAnotherCluster(t *testing.T) {
	t.Parallel()
	ours, theirs := localtest.Start(t, local.Options{Nodes: 3}), localtest.Start(t, local.Options{Nodes: 3})
	stranger, node := theirs.Role(auth.Node)[0], ours.Role(auth.Node)[0]
	stranger.Stop()
	node.Stop()
	node.SetFlags("--dir", stranger.Dir)
	check(node.Start())
	awaitStatus(t, ours, 1, "node node-1: its data comes from another log.*empty folder")
}

func TestStatusMissesDeadFronts(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 2})
	fronts, members := c.Role(local.Front), c.Role(auth.Catalog)
	awaitStatus(t, c, 0, "(?s)front-1 +serving.*front-2 +serving")
	if o := hushdex(t, "front", "forget", "front-1", "--dir", c.Dir); o.code == 0 || !strings.Contains(o.stderr, "stop it first") {
		t.Errorf("forgetting a front that runs: %+v", o)
	}

	t.Log("although every member has restarted since")
	for _, p := range append(fronts, members...) {
		p.Kill()
	}
	startAll(t, members...)
	awaitStatus(t, c, 1, "(?s)no front is serving.*front-1 is down.*front forget front-2")
	succeed(t, "front", "forget", "front-2", "--dir", c.Dir)
	ends(t, 0, "forgotten already", "front", "forget", "front-2", "--dir", c.Dir)
	ends(t, 2, "no front named", "front", "forget", "front-3", "--dir", c.Dir)
	ends(t, 0, "front forget front-2", "catalog", "history", "--dir", c.Dir)
	check(os.RemoveAll(fronts[0].Dir))
	fronts[0].SetFlags("--name", "another")
	startAll(t, fronts[0])
	awaitStatus(t, c, 0, "another +serving")
}

func TestAPinCanBeSizedForAnIndexThatIsYetToGrow(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	awaitStatus(t, c, 0, `Pin: hdx1\.0\..*\n.*fails at about 1,000 hashes.*key size`)
	first := pinOf(t, c)
	for _, bad := range []string{"many", "NaN", "1.5", "1e30", ""} {
		if o := hushdex(t, "key", "size", bad, "--dir", c.Dir); o.code == 0 || !strings.Contains(o.stderr, "whole number") {
			t.Errorf("size %q: %+v", bad, o)
		}
	}
	sized := strings.TrimSpace(succeed(t, "key", "size", "1e6", "--dir", c.Dir))
	if o := hushdex(t, "status", "--dir", c.Dir); sized != strings.Replace(first, ".0.", ".16.", 1) || !strings.Contains(o.stdout, sized) || strings.Contains(o.stdout, "key size") {
		t.Errorf("the pin was %s, and is %s: %+v", first, sized, o)
	}
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(5000)
	p.add("c", "m", hashes)
	p.publish()
	r := &reader{t: t}
	r.add(nil, client.Options{Relay: startRelay(t, c.PublicURLs()...), Pin: sized})
	r.expect(hashes[:10], p.record("c", "m"))
	localtest.Eventually(t, func() error { // readers without a pin join the same crowd
		if pin, _, err := ohttp.FetchPin(t.Context(), http.DefaultTransport, c.PublicURLs()[0]+ohttp.GatewayPath); err != nil || pin.String() != sized {
			return fmt.Errorf("the index offers %v: %w", pin, err)
		}
		return nil
	})
	for _, verb := range []string{"rotate", "retire"} {
		if pin := succeed(t, "key", verb, "--dir", c.Dir); !strings.HasPrefix(pin, "hdx1.16.") {
			t.Errorf("after %s the pin is %s", verb, pin)
		}
	}
}

func TestStatusWarnsBeforeAPinInUseIsOutgrown(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, app := p.hashes(10), &reader{t: t}
	p.add("c", "m", hashes)
	p.publish()
	app.add(nil, client.Options{Relay: startRelay(t, c.PublicURLs()...), Pin: pinOf(t, c)})
	app.expect(hashes, p.record("c", "m"))
	p.add("more", "m", p.hashes(300))
	p.publish()
	awaitStatus(t, c, 0, `outgrown pin hdx1\.0\..* is at [234]\d% `)
	app.expect(hashes, p.record("c", "m"))
	if got := metric(c.PublicURLs()[0], "hushdex_outgrown_pin_ratio"); got < 0.2 {
		t.Errorf("the metric is %v", got)
	}

	p.add("many", "m", p.hashes(5000))
	p.publish()
	awaitStatus(t, c, 0, `outgrown pin hdx1\.0\..* is past the size`)
	localtest.Eventually(t, func() error {
		if _, err := app.clients[0].Find(t.Context(), hashes[0]); !errors.Is(err, client.ErrTooLarge) {
			return fmt.Errorf("the lookup gives %w", err)
		}
		return nil
	})
	if got := metric(c.PublicURLs()[0], `hushdex_lookup_refusals_total{cause="prefix_too_short"}`); got != 1 {
		t.Errorf("%v refusals are put down to the prefix", got)
	}

	t.Log("a refusal for want of nodes has another cause")
	direct := newReader(t, c.PublicURLs()).clients[0]
	destroy(c.Role(auth.Node)...)
	if _, err := direct.Find(t.Context(), hashes[0]); !errors.Is(err, client.ErrUnavailable) || metric(c.PublicURLs()[0], `hushdex_lookup_refusals_total{cause="nodes_silent"}`) == 0 {
		t.Errorf("the lookup gives %v, and the front does not blame the nodes", err)
	}
}

func TestStatusNamesANodeThatPauses(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, node := p.hashes(100), c.Role(auth.Node)[1]
	p.add("c", "m", hashes)
	p.publish()
	var pausing sync.WaitGroup
	defer pausing.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	pausing.Go(func() {
		for ctx.Err() == nil {
			node.Freeze()
			time.Sleep(400 * time.Millisecond)
			node.Thaw()
			time.Sleep(100 * time.Millisecond)
		}
	})
	t.Log("although no front asks it")
	awaitStatus(t, c, 0, `(?s)node node-2 is slow: it pauses.*node-2 +b +serving, slow: pauses`)
	if got := metric(node.URL, `hushdex_slow_ratio{cause="pauses"}`); got == 0 {
		t.Error("its metrics do not say so")
	}

	app := newReader(t, c.URLs(local.Front)).clients[0]
	defer keepFinding(t, func(i int) ([]client.Record, error) { return app.Find(t.Context(), hashes[i%len(hashes)]) })()
	localtest.Eventually(t, func() error {
		if body := string(must(get(c.URLs(local.Front)[0] + "/metrics")).body); !strings.Contains(body, `hushdex_target_late_ratio{node="node-2"}`) {
			return errors.New("the front does not name it")
		}
		return nil
	})
}
