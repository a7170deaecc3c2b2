package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipni/go-libipni/find/model"
	"github.com/ipni/go-libipni/pcache"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestDenySucceedsOnlyOnceLookupsShowIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{})
	ingest, r := c.URLs(auth.Ingest)[0], readerOf(t, c)
	p, host := newProvider(t, "", ingest), newProvider(t, "host", ingest)
	hashes, hosted := p.hashes(50), host.hashes(5)
	p.add("c", "m", hashes)
	p.publish()
	host.add("c", "m", hosted)
	host.extendWith("", false, p, "all")
	host.extendWith("c", false, p, "one")
	state := func() string {
		return strings.Fields(succeed(t, "provider", "status", p.id.String(), "--dir", c.Dir))[1]
	}

	for _, id := range []string{hashes[0].B58String(), newProvider(t, "stranger", "").id.String()} {
		if o := hushdex(t, "provider", "deny", p.id.String(), id, "--dir", c.Dir); o.code == 0 || !strings.Contains(o.stderr, "nothing was denied") {
			t.Fatalf("denying %s: %+v", id, o)
		}
	}
	r.expect(hashes, p.record("c", "m"))

	var down []*local.Process
	for _, group := range reportOf(t, c).Map.Groups {
		for _, process := range c.Role(auth.Node) {
			if process.Name == group.Nodes[0].Name || process.Name == group.Nodes[1].Name {
				process.Kill()
				down = append(down, process)
			}
		}
	}
	for _, verb := range []string{"deny", "deny", "reset"} {
		args := map[string][]string{"deny": {p.id.String()}, "reset": {host.id.String(), "--forget"}}[verb]
		if o := hushdex(t, append([]string{"provider", verb, "--wait", "2s", "--dir", c.Dir}, args...)...); o.code == 0 || !strings.Contains(o.stderr, "lookups do not show it yet") {
			t.Fatalf("%s with no majority in any group: %+v", verb, o)
		}
	}
	if got := state(); got != "in-progress" {
		t.Fatalf("the provider is %s while lookups return it", got)
	}

	startAll(t, down...)
	host.publish()
	succeed(t, "provider", "deny", p.id.String(), "--dir", c.Dir)
	r.expect(hashes)
	r.expect(hosted, host.record("c", "m"))
	if got := state(); got != "hidden" {
		t.Fatalf("the provider is %s", got)
	}
	succeed(t, "provider", "allow", p.id.String(), "--dir", c.Dir)
	r.expect(hashes, p.record("c", "m"))
	r.expect(hosted, host.record("c", "m"), p.record("c", "all"), p.record("c", "one"))
}

func TestRepeatedAllowOfAnExtendedProviderWaitsToo(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	host, extra := newProvider(t, "host", c.URLs(auth.Ingest)[0]), newProvider(t, "extra", "")
	host.add("c", "m", host.hashes(1))
	host.extendWith("", false, extra, "x")
	succeed(t, "provider", "deny", extra.id.String(), "--dir", c.Dir)
	for _, node := range c.Role(auth.Node) {
		node.Kill()
	}
	for range 2 {
		ends(t, 2, "lookups do not show it yet", "provider", "allow", extra.id.String(), "--wait", "1s", "--dir", c.Dir)
	}
	succeed(t, "provider", "allow", host.id.String(), "--wait", "1s", "--dir", c.Dir) // which changes no answer
}

// go-libipni's reader expands extended providers from its own copy of /providers, which it replaces only with a later one.
func TestDenyReachesAStockReadersCopyOfExtendedProviders(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	ingest := c.URLs(auth.Ingest)[0]
	cache := must(pcache.New(pcache.WithSourceURL(ingest)))
	for _, contextID := range []string{"", "c"} {
		host, extra := newProvider(t, "host"+contextID, ingest), newProvider(t, "extra"+contextID, ingest)
		host.add("c", "m", host.hashes(1))
		host.extendWith(contextID, false, extra, "x")
		for _, verb := range []string{"allow", "deny", "allow"} {
			succeed(t, "provider", verb, extra.id.String(), "--dir", c.Dir)
			check(cache.Refresh(t.Context()))
			results := must(cache.GetResults(t.Context(), host.id, []byte("c"), []byte("m")))
			if listed := slices.ContainsFunc(results, func(r model.ProviderResult) bool { return r.Provider.ID == extra.id }); listed != (verb == "allow") {
				t.Fatalf("context %q, after %s: listed is %v", contextID, verb, listed)
			}
		}
	}
}

func TestResetDoesNotBringRemovedContentBack(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	p, r := newProvider(t, "", c.URLs(auth.Ingest)[0]), readerOf(t, c)
	hashes := p.hashes(600)
	var ads []cid.Cid
	for n := range hashes {
		ads = append(ads, p.add(fmt.Sprint(n), "m", hashes[n:n+1]))
	}
	newest := p.remove("0")
	p.publish()

	lost := p.entries(hashes[550:551])
	p.faults.Store(lost, func() error { return ipld.ErrNotExists{} })
	succeed(t, "provider", "reset", p.id.String(), "--dir", c.Dir)
	localtest.Eventually(t, func() error {
		return hushdex(t, "provider", "status", p.id.String(), "--dir", c.Dir).differs(0, "To be sent again +the entries of 1 advertisements")
	})
	p.await(ads[550], "acknowledged")
	r.expect(hashes[:1])
	r.expect(hashes[550:551], p.record("550", "m"))

	t.Log("nor does a head from before the removal")
	p.faults.Delete(lost)
	p.publish()
	p.head = ads[10]
	p.publisher.SetRoot(p.head)
	succeed(t, "provider", "reset", p.id.String(), "--dir", c.Dir)
	p.await(newest, "acknowledged")
	r.expect(hashes[:1])
	r.expect(hashes[599:], p.record("599", "m"))

	t.Log("nor does a rebuild, until the operator accepts that head")
	hushdex(t, "provider", "reset", p.id.String(), "--forget", "--wait", "1s", "--dir", c.Dir)
	localtest.Eventually(t, func() error {
		return hushdex(t, "provider", "status", p.id.String(), "--dir", c.Dir).differs(0, "provider accept")
	})
	r.expect(hashes[:1])
	succeed(t, "provider", "accept", p.id.String(), "--ad", p.head.String(), "--dir", c.Dir)
	succeed(t, "provider", "reset", p.id.String(), "--forget", "--dir", c.Dir)
	r.expect(hashes[:1], p.record("0", "m"))
	r.expect(hashes[599:])
	p.await(p.head, "acknowledged")
}
