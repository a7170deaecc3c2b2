package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/find/model"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// startIndexer answers as storetheindex does: it lists every provider, and has no page for one that is inactive or blocked.
func startIndexer(t *testing.T, list []model.ProviderInfo, blocked ...peer.ID) *httptest.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("/providers", func(w http.ResponseWriter, _ *http.Request) { check(json.NewEncoder(w).Encode(list)) })
	for _, info := range list {
		if !info.Inactive && !slices.Contains(blocked, info.AddrInfo.ID) {
			mux.HandleFunc("/providers/"+info.AddrInfo.ID.String(), func(w http.ResponseWriter, _ *http.Request) { check(json.NewEncoder(w).Encode(info)) })
		}
	}
	indexer := httptest.NewServer(mux)
	t.Cleanup(indexer.Close)
	return indexer
}

func listing(p, publisher *provider) model.ProviderInfo {
	return model.ProviderInfo{
		AddrInfo: peer.AddrInfo{ID: p.id}, LastAdvertisement: publisher.head,
		Publisher: &peer.AddrInfo{ID: publisher.id, Addrs: publisher.publisher.Addrs()},
	}
}

// addFor appends another provider's advertisement to p's chain.
func (p *provider) addFor(other, signer *provider, contextID string, hashes []multihash.Multihash) {
	ad := p.draft(contextID, "m", p.entries(hashes), false)
	ad.Provider, ad.Addresses = other.id.String(), other.addrs
	check(ad.Sign(signer.key))
	p.extend(ad)
}

func TestAnotherIndexersProvidersAreImported(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) {
		p.Argv = slices.DeleteFunc(p.Argv, func(arg string) bool { return arg == "--open" })
	}})
	var list []model.ProviderInfo
	listed := func(p, publisher *provider) *model.ProviderInfo {
		list = append(list, listing(p, publisher))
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
	publisher.addFor(served, publisher, "c", hashes)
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
	indexer := startIndexer(t, list)
	succeed(t, "provider", "allow", denied.id.String(), "--dir", c.Dir)
	succeed(t, "provider", "deny", denied.id.String(), "--dir", c.Dir)

	imports := func(code int, want string, args ...string) {
		t.Helper()
		ends(t, code, want, append([]string{"provider", "import", "--dir", c.Dir, "--earlier", "none"}, args...)...)
	}
	imports(2, "status 404", indexer.URL+"/elsewhere")
	imports(0, "Would allow "+served.id.String()+", published by "+publisher.id.String(), indexer.URL, "--dry-run")
	imports(0, `{"action":"allow","provider":"`+served.id.String()+`","publisher":"`+publisher.id.String()+`","addrs":\["/`, indexer.URL, "--dry-run", "--json")
	if known := succeed(t, "provider", "list", "--dir", c.Dir); strings.Contains(known, own.id.String()) {
		t.Fatalf("a dry run changed the policy:\n%s", known)
	}

	imports(1, "Left out "+denied.id.String()+".*Left out "+inactive.id.String()+".*Waiting "+broken.id.String()+".*Waiting "+unplaced.id.String()+
		".*must announce.*Not ready for readers.*3 of 5 providers complete", indexer.URL, "--stuck-after", "2s")
	r := readerOf(t, c)
	if records, err := r.clients[0].Find(t.Context(), hashes[0]); !isRefusal(err) {
		t.Fatalf("an index that is not ready answers %v, with error %v", records, err)
	}
	awaitStatus(t, c, 1, "lookups are refused until `hushdex provider import`")
	imports(0, "Ready for readers, by --enough", indexer.URL, "--enough", "60")
	r.expect(hashes, own.record("c", "m"), served.record("c", "m"))
	r.expect(removed)

	broken.faults.Delete(link)
	unplaced.announce()
	imports(0, "Ready for readers: all 5 providers", indexer.URL+"/providers")
	r.expect(hashes, own.record("c", "m"), served.record("c", "m"), broken.record("c", "m"), unplaced.record("c", "m"))
}

func TestAnImportCarriesBlocksOver(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3}) // which is open to all
	named := func(name string) *provider { return newProvider(t, name, c.URLs(auth.Ingest)[0]) }
	good, blocked, tenant, early, client := named("good"), named("blocked"), named("tenant"), named("early"), named("client")
	hashes := good.hashes(10)
	good.addFor(tenant, good, "c", hashes)
	blocked.addFor(client, blocked, "c", hashes)
	for _, p := range []*provider{good, blocked, early} {
		p.add("c", "m", hashes)
	}
	early.publish()
	list := []model.ProviderInfo{listing(good, good), listing(blocked, blocked), listing(tenant, good), listing(early, early), listing(client, blocked)}
	indexer := startIndexer(t, list, blocked.id, tenant.id, early.id)
	imports := func(code int, want string, args ...string) {
		t.Helper()
		ends(t, code, want, append([]string{"provider", "import", "--dir", c.Dir, "--earlier", "none", "--stuck-after", "1s"}, args...)...)
	}
	imports(2, "404 for every provider", startIndexer(t, list[:1], good.id).URL)
	imports(0, "Would deny "+blocked.id.String(), indexer.URL, "--dry-run")
	readerOf(t, c).expect(hashes, early.record("c", "m"))
	imports(1, "Denying "+blocked.id.String()+".*Waiting "+client.id.String()+": the other indexer blocks its publisher.*1 of 2 providers", indexer.URL)
	readerOf(t, c).expect(hashes, good.record("c", "m"))
	ends(t, 0, "Policy +denied", "provider", "status", blocked.id.String(), "--dir", c.Dir)
}

func TestAnImportIsNotReadyWithoutEarlierPublishers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	named := func(name string) *provider { return newProvider(t, name, c.URLs(auth.Ingest)[0]) }
	moved, service, rekeyed, oldKey, left, unlisted := named("moved"), named("service"), named("rekeyed"), named("old key"), named("left"), named("unlisted")
	old, gone, recent := moved.hashes(10), moved.hashes(10), moved.hashes(10)
	service.addFor(moved, service, "old", old)
	rekeyed.addFor(rekeyed, oldKey, "old", old)
	unlisted.addFor(left, unlisted, "old", old)
	unlisted.addFor(left, unlisted, "gone", gone)
	left.remove("gone")
	var list []model.ProviderInfo
	for _, p := range []*provider{moved, service, rekeyed, left} {
		p.add("recent", "m", recent)
		list = append(list, listing(p, p))
	}
	indexer := startIndexer(t, list)
	imports := func(code int, want string, earlier ...string) {
		t.Helper()
		args := []string{"provider", "import", indexer.URL, "--dir", c.Dir, "--stuck-after", "2s"}
		for _, text := range earlier {
			args = append(args, "--earlier", text)
		}
		ends(t, code, want, args...)
	}
	earlier := []string{
		fmt.Sprintf("%s=%s/p2p/%s", left.id, unlisted.publisher.Addrs()[0], unlisted.id),
		fmt.Sprintf("%s=%s", moved.id, service.id), fmt.Sprintf("%s=%s", rekeyed.id, oldKey.id),
	}
	imports(1, fmt.Sprintf("Waiting %s: .*publisher %s is not allowed.*Waiting %s: .*signed by %s.*Not ready for readers.* 2 of 4", moved.id, service.id, rekeyed.id, oldKey.id), earlier[0])
	imports(2, "remove what it added", earlier...)
	succeed(t, "provider", "allow-publisher", moved.id.String(), service.id.String(), "--dir", c.Dir)
	// moved and service may wait too, depending on the order in which the first import read their chains.
	imports(1, fmt.Sprintf("Waiting %s: [^\n]*provider reset.*Not ready for readers.* [13] of 4", rekeyed.id), earlier...)
	succeed(t, "provider", "reset", "--forget", rekeyed.id.String(), moved.id.String(), "--dir", c.Dir)
	imports(0, "Ready for readers", earlier...)
	r := readerOf(t, c)
	r.expect(old, moved.record("old", "m"), rekeyed.record("old", "m"), left.record("old", "m"))
	r.expect(gone)

	t.Log("a chain that nothing leads to cannot be ruled out, and must not come after a removal")
	o := hushdex(t, "provider", "import", indexer.URL, "--dir", c.Dir)
	if err := o.differs(1, "Caught up with the listed publishers, for 4 of 4.*--earlier none"); err != nil || strings.Contains(o.stdout, "Ready") {
		t.Errorf("%v: %+v", err, o)
	}
	imports(2, "bring back what it removed", fmt.Sprintf("%s=%s", left.id, service.id))
}

func TestAnEmptyIndexOpensOnlyOnceEveryImportIsComplete(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	indexerOf := func(name string) string {
		p := newProvider(t, name, c.URLs(auth.Ingest)[0])
		p.add("c", "m", p.hashes(1))
		return startIndexer(t, []model.ProviderInfo{listing(p, p)}).URL
	}
	first, second := indexerOf("first"), indexerOf("second")
	ends(t, 1, "not ready for readers", "provider", "import", first, "--dir", c.Dir)
	ends(t, 1, "another import", "provider", "import", second, "--earlier", "none", "--dir", c.Dir)
	ends(t, 0, "Ready for readers", "provider", "import", first+"/providers", "--earlier", "none", "--dir", c.Dir)
}

func TestAnImportClosesAnIndexWhoseTrialContentIsGone(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	trial, p := newProvider(t, "trial", c.URLs(auth.Ingest)[0]), newProvider(t, "p", c.URLs(auth.Ingest)[0])
	trial.add("c", "m", trial.hashes(1))
	trial.publish()
	trial.remove("c")
	trial.publish()
	p.add("c", "m", p.hashes(1))
	indexer := startIndexer(t, []model.ProviderInfo{listing(p, p)})
	ends(t, 0, "Lookups are refused until.*Ready for readers", "provider", "import", indexer.URL, "--earlier", "none", "--dir", c.Dir)
}

func TestAnImportLetsAPublisherSignOnlyWhereItHasSigned(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	named := func(name string) *provider { return newProvider(t, name, c.URLs(auth.Ingest)[0]) }
	host, signed, mixed, own, late := named("host"), named("signed"), named("mixed"), named("own"), named("late")
	hashes, forged := host.hashes(10), host.hashes(10)
	var list []model.ProviderInfo
	host.addFor(mixed, host, "first", hashes)
	for _, by := range [][2]*provider{{signed, host}, {mixed, mixed}, {own, own}, {late, late}} {
		host.addFor(by[0], by[1], "c", hashes)
		list = append(list, listing(by[0], host))
	}
	unreadable := host.head
	host.addFor(own, host, "after the list", forged)
	host.faults.Store(cidlink.Link{Cid: unreadable}, func() error { return errors.New("disk failure") })
	indexer := startIndexer(t, list)
	args := []string{"provider", "import", indexer.URL, "--dir", c.Dir, "--earlier", "none", "--stuck-after", "20s", "--enough", "75"}
	ends(t, 0, fmt.Sprintf("for %s, and to sign.*for %s, and to sign.*for %s, but not to sign.*Check %s: the chain of %s cannot be read",
		signed.id, mixed.id, own.id, late.id, host.id), append(args, "--dry-run")...)

	run := startDaemon(t, append([]string{localtest.Binary(t)}, args...)...)
	run.await("providers complete")
	host.faults.Delete(cidlink.Link{Cid: unreadable})
	host.announce()
	run.await(fmt.Sprintf("(?s)Waiting %s: [^\n]*not allowed to sign.*Ready for readers, by --enough", own.id))
	r := readerOf(t, c)
	r.expect(hashes, signed.record("c", "m"), mixed.record("first", "m"), mixed.record("c", "m"), own.record("c", "m"), late.record("c", "m"))
	r.expect(forged)
	for p, signs := range map[*provider]bool{signed: true, mixed: true, own: false, late: false} {
		if status := succeed(t, "provider", "status", p.id.String(), "--dir", c.Dir); strings.Contains(status, "Not allowed to sign") == signs {
			t.Errorf("the host may sign: %t, and the status is:\n%s", signs, status)
		}
	}

	succeed(t, "provider", "allow-publisher", signed.id.String(), host.id.String(), "--serve-only", "--dir", c.Dir)
	ends(t, 0, "Ready for readers", args...)
	ends(t, 0, "Not allowed to sign", "provider", "status", signed.id.String(), "--dir", c.Dir)
}
