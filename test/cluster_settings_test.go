package test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/ipni/go-libipni/announce"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestWhoMayPublishIsSettledInTheLog(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	workers, r := c.Role(auth.Ingest), readerOf(t, c)
	restartWithout(t, "--open", 0, workers[1])
	awaitStatus(t, c, 1, fmt.Sprintf(`disagree on --open \(false at %s; true at %s\)`, workers[1].Name, workers[0].Name))

	var providers []*provider
	for n := range 12 { // Some of these fall to the closed worker, and wait.
		p := newProvider(t, fmt.Sprint("p", n), workers[0].URL)
		p.add("c", "m", p.hashes(1))
		p.announce()
		providers = append(providers, p)
	}
	succeed(t, "settings", "set", "open", "true", "--dir", c.Dir)
	// From then on, the first attempt has the new outcome, at either worker.
	announceAt := func(worker *local.Process, name string) error {
		p := newProvider(t, name, worker.URL)
		return announce.Send(t.Context(), p.add("c", "m", p.hashes(1)), p.publisher.Addrs(), p.sender("/announce"))
	}
	if err := announceAt(workers[1], "welcome"); err != nil {
		t.Fatal(err)
	}
	for _, p := range providers {
		p.await(p.head, "acknowledged")
	}
	awaitStatus(t, c, 0, "Healthy")

	succeed(t, "settings", "set", "open", "false", "--dir", c.Dir)
	expectClosed := func() {
		t.Helper()
		if err := announceAt(workers[0], "late"); err == nil || !strings.Contains(err.Error(), "403") {
			t.Fatalf("a worker with --open, in a closed index: %v", err)
		}
	}
	expectClosed()
	for _, p := range c.Processes {
		p.Kill()
	}
	startAll(t, c.Processes...)
	awaitStatus(t, c, 0, "Healthy")
	expectClosed()
	allowed, hashes := providers[0], providers[0].hashes(2)
	succeed(t, "provider", "allow", allowed.id.String(), "--dir", c.Dir)
	allowed.add("d", "m", hashes)
	allowed.publish()
	r.expect(hashes, allowed.record("d", "m"))

	succeed(t, "settings", "unset", "open", "--dir", c.Dir)
	if err := announceAt(workers[0], "late"); err != nil {
		t.Fatal(err)
	}
	if got := succeed(t, "catalog", "history", "--dir", c.Dir); !strings.Contains(got, "settings set open false") || !strings.Contains(got, "settings unset open") {
		t.Fatalf("the history is\n%s", got)
	}
}

func TestSettingsChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 4, Prepare: func(p *local.Process) {
		if p.Name == "catalog-2" {
			p.SetFlags("--replace-after", "1h")
		}
	}})
	awaitStatus(t, c, 0, `Notice: processes disagree on --replace-after \(10m0s at \S+, \S+; 1h0m0s at \S+\)`)
	ingest := c.URLs(auth.Ingest)[0]
	steady, silent := newProvider(t, "steady", ingest), newProvider(t, "silent", ingest)
	steady.add("c", "m", steady.hashes(1))
	steady.publish()
	silent.add("c", "m", silent.hashes(1))
	silent.publishOnce()

	for _, setting := range [][2]string{{"poll", "200ms"}, {"hide-after", "1s"}, {"replace-after", "1s"}, {"log-budget", "64"}, {"archive-history", "1h0m0s"}} {
		succeed(t, "settings", "set", setting[0], setting[1], "--dir", c.Dir)
		if got := succeed(t, "settings", "--dir", c.Dir); !regexp.MustCompile(`(?m)^` + setting[0] + ` +the log +` + setting[1] + `$`).MatchString(got) {
			t.Fatalf("after setting %s:\n%s", setting, got)
		}
	}
	if o := awaitStatus(t, c, 0, "Healthy"); strings.Contains(o.stdout, "disagree") {
		t.Fatal(o.stdout)
	}
	localtest.Eventually(t, func() error {
		if got := must(get(ingest + "/providers/" + silent.id.String())); got.StatusCode != http.StatusNotFound {
			return fmt.Errorf("the silent provider gives %s", got.Status)
		}
		return nil
	})

	dead := reportOf(t, c).Map.Groups[0].Nodes[0].Name
	for _, p := range c.Role(auth.Node) {
		if p.Name == dead {
			p.Kill()
		}
	}
	localtest.Eventually(t, func() error {
		for _, node := range reportOf(t, c).Map.Groups[0].Nodes {
			if node.Name == dead {
				return fmt.Errorf("no spare has replaced %s", dead)
			}
		}
		return nil
	})
}
