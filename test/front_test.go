package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// awaitFronts returns the cluster's status once it shows just these fronts as serving.
func awaitFronts(t *testing.T, dir string, want ...string) (status control.Status) {
	t.Helper()
	localtest.Eventually(t, func() error {
		o := hushdex(t, "status", "--json", "--dir", dir)
		status = control.Status{}
		if err := json.Unmarshal([]byte(o.stdout), &status); err != nil {
			return fmt.Errorf("%+v: %w", o, err)
		}
		var serving []string
		for _, f := range status.Fronts {
			if f.State == "serving" {
				serving = append(serving, f.Name)
			}
		}
		if !slices.Equal(serving, want) {
			return fmt.Errorf("the fronts are %+v, want %q", status.Fronts, want)
		}
		return nil
	})
	return status
}

func TestFrontsAnswerAndComeAndGo(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Fronts: 3})
	fronts := c.Role(local.Front)
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(60)
	p.add("c", "m", hashes)
	p.publish()
	newReader(t, c.URLs(local.Front)).expect(hashes, p.record("c", "m"))

	status := awaitFronts(t, c.Dir, "front-1", "front-2", "front-3")
	if len(status.Nodes) != local.DefaultNodes {
		t.Errorf("the nodes are %+v", status.Nodes)
	}
	if o := hushdex(t, "group", "add", "--dir", c.Dir); o.code == 0 {
		t.Errorf("three fronts were taken for spares: %+v", o)
	}
	if o := hushdex(t, "status", "--dir", c.Dir); !strings.Contains(o.stdout, fronts[0].URL) {
		t.Errorf("status does not show %s: %+v", fronts[0].URL, o)
	}

	t.Log("with one frozen and one dead")
	fronts[0].Freeze()
	fronts[1].Kill()
	p.add("c", "m2", nil)
	p.publish()
	newReader(t, []string{fronts[2].URL}).expect(hashes, p.record("c", "m2"))
	awaitFronts(t, c.Dir, "front-3")

	t.Log("both come back, one with an empty disk")
	fronts[0].Thaw()
	check(os.RemoveAll(fronts[1].Dir))
	startAll(t, fronts[1])
	awaitFronts(t, c.Dir, "front-1", "front-2", "front-3")
	newReader(t, []string{fronts[0].URL, fronts[1].URL}).expect(hashes, p.record("c", "m2"))

	t.Log("a front's folder is not a node's, nor the reverse")
	node := c.Role(auth.Node)[0]
	for swap, owner := range map[string]*local.Process{"node": fronts[0], "front": node} {
		owner.Stop()
		argv := slices.Clone(owner.Argv)
		argv[1] = swap
		if o := run(t, argv...); o.code == 0 || !strings.Contains(o.stderr, "it belongs to "+string(owner.Role)) {
			t.Errorf("%q: %+v", argv, o)
		}
	}
}

func TestManyFrontsAnswerWhileRecordsChange(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 5})
	awaitFronts(t, c.Dir, "front-1", "front-2", "front-3", "front-4", "front-5")
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, url := p.hashes(60), c.URLs(local.Front)[0]
	r := newReader(t, []string{url})
	r.add([]string{url}, client.Options{OnlyGivenURLs: true, RecordsBytes: 1 << 20})
	p.add("c", "m", hashes)
	version := 0
	localtest.Eventually(t, func() error {
		version++
		metadata := strconv.Itoa(version)
		p.add("c", metadata, nil)
		p.publish()
		r.expect(hashes, p.record("c", metadata))
		if forwarded := metric(url, "hushdex_lookups_forwarded_total"); forwarded < 1000 {
			return fmt.Errorf("%v lookups went to nodes", forwarded)
		}
		return nil
	})
	if taken := metric(url, "go_memstats_sys_bytes"); taken > 1<<30 { // the limit of the lab's scenario overload
		t.Errorf("a front with next to no load has taken %.0f bytes", taken)
	}
}

func TestAFrontsLayoutNamesTheFrontsThatServeAndNoNode(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Fronts: 2})
	fronts := c.Role(local.Front)
	awaitLayout := func(want ...string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			layout, err := getJSON[lookup.Layout](fronts[0].URL + lookup.LayoutPath)
			named := slices.Compact(slices.Sorted(slices.Values(slices.Concat(layout.Groups...))))
			if slices.ContainsFunc(named, func(url string) bool { return slices.Contains(c.URLs(auth.Node), url) }) {
				t.Fatalf("the layout names a node: %q", named)
			}
			if err == nil && !slices.Equal(named, want) {
				return fmt.Errorf("the layout names %q, want %q", named, want)
			}
			return err
		})
	}
	for _, end := range []func(){fronts[1].Stop, fronts[1].Kill} {
		awaitLayout(c.URLs(local.Front)...)
		end()
		awaitLayout(fronts[0].URL)
		startAll(t, fronts[1])
	}
}

func TestFrontsServeTLS(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1, TLS: true})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(1)
	p.add("c", "m", hashes)
	p.publish()
	url := c.PublicURLs()[0]
	o := answerOf(t, "env", "SSL_CERT_FILE="+c.CertificateFile(), localtest.Binary(t), "find", "--index", url, cidOf(hashes[0]))
	if o.code != 0 || !strings.HasPrefix(url, "https://") {
		t.Errorf("through %s: %+v", url, o)
	}
}

func TestUpAddsFrontsToAFolderAndRemembersThem(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "cluster")
	base := []string{localtest.Binary(t), "up", "--dir", dir, "--nodes", "3", "--base-port", strconv.Itoa(reservePorts(t))}
	var nodes []string
	for _, step := range []struct {
		flags  []string
		fronts int
	}{{nil, 0}, {[]string{"--fronts", "2"}, 2}, {nil, 2}, {[]string{"--fronts", "0"}, 0}} {
		up := startDaemon(t, slices.Concat(base, step.flags)...)
		c := awaitClusterFile(t, dir)
		if len(c.Front) != step.fronts || len(c.Processes) != 8+step.fronts || nodes != nil && !slices.Equal(c.Find, nodes) {
			t.Fatalf("with %q, cluster.json holds %+v", step.flags, c)
		}
		nodes = c.Find
		for i, url := range c.Front {
			if r := must(get(url + "/ready")); r.StatusCode != http.StatusOK || c.Processes[8+i].Role != "front" {
				t.Errorf("%s is %s, and its process %+v", url, r.Status, c.Processes[8+i])
			}
		}
		check(up.stop(syscall.SIGTERM))
	}
}
