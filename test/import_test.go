package test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ipni/go-libipni/find/model"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestAnotherIndexersProvidersAreImported(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) {
		p.Argv = slices.DeleteFunc(p.Argv, func(arg string) bool { return arg == "--open" })
	}})
	var list []model.ProviderInfo
	listed := func(p, publisher *provider) *model.ProviderInfo {
		list = append(list, model.ProviderInfo{
			AddrInfo: peer.AddrInfo{ID: p.id}, LastAdvertisement: publisher.head,
			Publisher: &peer.AddrInfo{ID: publisher.id, Addrs: publisher.publisher.Addrs()},
		})
		return &list[len(list)-1]
	}
	named := func(name string) *provider { return newProvider(t, name, c.URLs(auth.Ingest)[0]) }
	own, served, publisher, broken, denied, inactive, unplaced := named("own"), named("served"), named("publisher"), named("broken"), named("denied"), named("inactive"), named("unplaced")
	hashes, removed := own.hashes(100), own.hashes(10)
	own.add("old", "m", removed)
	own.remove("old")
	for _, p := range []*provider{own, denied, inactive, unplaced} {
		p.add("c", "m", hashes)
	}
	ad := schema.Advertisement{Provider: served.id.String(), Addresses: served.addrs, Entries: publisher.entries(hashes), ContextID: []byte("c"), Metadata: []byte("m")}
	check(ad.Sign(publisher.key))
	publisher.extend(ad)
	link := broken.entries(hashes)
	broken.faults.Store(link, func() error { return errors.New("disk failure") })
	broken.extend(broken.draft("c", "m", link, false))
	listed(own, own)
	listed(served, publisher)
	listed(broken, broken)
	listed(denied, denied)
	listed(inactive, inactive).Inactive = true
	listed(unplaced, unplaced).Publisher = nil
	listed(named("empty"), named("empty"))
	indexer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/providers" {
			http.NotFound(w, r)
			return
		}
		check(json.NewEncoder(w).Encode(list))
	}))
	defer indexer.Close()
	succeed(t, "provider", "allow", denied.id.String(), "--dir", c.Dir)
	succeed(t, "provider", "deny", denied.id.String(), "--dir", c.Dir)

	imports := func(code int, want string, args ...string) {
		t.Helper()
		if o := hushdex(t, append([]string{"provider", "import", "--dir", c.Dir}, args...)...); o.code != code || !regexp.MustCompile("(?s)"+want).MatchString(o.stdout+o.stderr) {
			t.Fatalf("%q: want status %d and %q, got %+v", args, code, want, o)
		}
	}
	imports(2, "status 404", indexer.URL+"/elsewhere")
	imports(0, "Would allow "+served.id.String()+", published by "+publisher.id.String(), indexer.URL, "--dry-run")
	if known := succeed(t, "provider", "list", "--dir", c.Dir); strings.Contains(known, own.id.String()) {
		t.Fatalf("a dry run changed the policy:\n%s", known)
	}

	imports(1, "Left out "+denied.id.String()+".*Left out "+inactive.id.String()+".*Waiting "+broken.id.String()+".*Waiting "+unplaced.id.String()+
		".*must announce.*Not ready for readers.*3 of 5 providers complete", indexer.URL, "--stuck-after", "2s")
	r := readerOf(t, c)
	r.expect(hashes, own.record("c", "m"), served.record("c", "m"))
	r.expect(removed)
	imports(0, "Ready for readers, by --enough", indexer.URL, "--enough", "60")

	broken.faults.Delete(link)
	unplaced.announce()
	imports(0, "Ready for readers: all 5 providers", indexer.URL+"/providers")
	r.expect(hashes, own.record("c", "m"), served.record("c", "m"), broken.record("c", "m"), unplaced.record("c", "m"))
}
