package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestARestoreKeepsLaterKeysAndPolicyOrNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c, files := localtest.Start(t, local.Options{Nodes: 3}), t.TempDir()
	good, bad := newProvider(t, "good", c.URLs(auth.Ingest)[0]), newProvider(t, "bad", c.URLs(auth.Ingest)[0])
	hashes := good.hashes(10)
	for _, p := range []*provider{good, bad} {
		p.add("c", "m", hashes)
		p.publish()
	}
	publish := []string{"publish", "--ingest", c.URLs(auth.Ingest)[0], "--dir", t.TempDir()}
	succeed(t, append(publish, "--context", "c", "--addr", "/dns4/a.invalid/tcp/1", exampleCID)...)
	orders, backup, stale := filepath.Join(c.Credentials(), "admin", "orders"), filepath.Join(files, "backup"), filepath.Join(files, "stale")
	change := func(args ...string) {
		t.Helper()
		ends(t, 0, "No backup has this change yet.*--keep "+orders, append(args, "--dir", c.Dir)...)
	}
	restores := func(code int, want string, flags ...string) {
		t.Helper()
		ends(t, code, want, append([]string{"catalog", "restore", "--nodes-stopped", backup, "--dir", c.Role(auth.Catalog)[0].Dir}, flags...)...)
	}
	change("provider", "allow", bad.id.String())
	check(os.WriteFile(stale, must(os.ReadFile(orders)), 0o600))
	change("provider", "allow-publisher", good.id.String(), bad.id.String())
	retired := pinOf(t, c)
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	began := time.Now()
	succeed(t, "catalog", "restore", backup, "--dir", t.TempDir(), "--keep", orders) // nothing has changed yet
	if took := time.Since(began); took < panel.DefaultOutlast {
		t.Fatalf("the restore ended after %v, while nodes that it does not know may still answer", took)
	}

	change("provider", "revoke-publisher", good.id.String(), bad.id.String())
	ends(t, 2, "takes --reindex", "catalog", "restore", backup, "--dir", t.TempDir(), "--keep", orders)
	change("key", "rotate")
	change("key", "retire")
	change("provider", "unlist", bad.id.String())
	change("provider", "deny", bad.id.String())
	change("provider", "skip-missing", good.id.String())
	change("provider", "quota", "--contexts", "77")
	published := pinOf(t, c)

	for range 2 { // the second time from the cluster that the first restore has founded
		destroy(c.Processes...)
		restores(2, "nothing was restored.*--keep.*--accept-rollback")
		restores(2, "nothing was restored", "--reindex")
		restores(2, "--keep is older", "--reindex", "--keep", stale)
		restores(0, "Keys and policy are those of "+orders, "--reindex", "--keep", orders)
		for _, p := range c.Processes {
			check(p.Start())
		}
		awaitReady(t, c.URLs(auth.Ingest)[0])
		succeed(t, publish...) // it is the same index, although it has none of the chain now
		localtest.Eventually(t, func() error { return hushdex(t, "catalog", "open", "--dir", c.Dir).differs(0, "is open") })
		expectFound(t, c, true, exampleCID)

		relay, r := plainRelay(t, c.URLs(auth.Node)[0]), &reader{t: t}
		r.add(nil, client.Options{Relay: relay, Pin: published})
		r.expect(hashes, good.record("c", "m"))
		r.add(nil, client.Options{Relay: relay, Pin: retired})
		if _, err := r.clients[1].Find(t.Context(), hashes[0]); !errors.Is(err, client.ErrStalePin) {
			t.Fatalf("the retired key gave %v", err)
		}
		ends(t, 0, `Allowed publishers +\[\].*1 of 77.*missing +skip`, "provider", "status", good.id.String(), "--dir", c.Dir)
		change("provider", "allow", good.id.String())
	}

	t.Log("a catalog that is started empty by mistake does not cost the file")
	kept := must(os.ReadFile(orders))
	destroy(c.Processes...)
	startAll(t, c.Processes...)
	ends(t, 0, "was not replaced.*another cluster(?s:.*)--keep "+orders+`\.[0-9a-f]{16}`, "provider", "allow", bad.id.String(), "--dir", c.Dir)
	ends(t, 2, "was not replaced.*another cluster", "catalog", "backup", backup, "--dir", c.Dir)
	ends(t, 2, "never restored", "catalog", "open", "--dir", c.Dir)
	if string(must(os.ReadFile(orders))) != string(kept) {
		t.Error("the lost cluster's keys and policy are gone")
	}
	aside := must(filepath.Glob(orders + ".????????????????"))
	ends(t, 2, "another cluster", "catalog", "restore", backup, "--dir", t.TempDir(), "--reindex", "--keep", aside[0])
	succeed(t, "catalog", "restore", "--nodes-stopped", backup, "--dir", t.TempDir(), "--reindex", "--keep", orders)
}
