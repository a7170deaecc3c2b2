package test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2/storage"
	"github.com/ipld/go-ipld-prime"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/find/model"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/internal/tools/local/s3test"
)

// blocksOf returns the links of an advertisement and of its chunks.
func (p *provider) blocksOf(ad cid.Cid) []cid.Cid {
	links, next := []cid.Cid{ad}, must(schema.BytesToAdvertisement(ad, p.block(ad))).Entries
	for next != nil && next != ipld.Link(schema.NoEntries) {
		link := next.(cidlink.Link).Cid
		links, next = append(links, link), must(schema.BytesToEntryChunk(link, p.block(link))).Next
	}
	return links
}

func (p *provider) block(link cid.Cid) []byte {
	data, _ := p.blocks.Load(linkTo(link))
	return data.([]byte)
}

// lose makes the publisher answer 404 for some blocks.
func (p *provider) lose(links ...cid.Cid) {
	for _, link := range links {
		p.faults.Store(linkTo(link), func() error { return ipld.ErrNotExists{} })
	}
}

// carOf returns an advertisement's file as storetheindex writes it: a CARv2, compressed.
func (p *provider) carOf(ad cid.Cid) []byte {
	links, file := p.blocksOf(ad), must(os.Create(filepath.Join(p.t.TempDir(), "car")))
	defer file.Close()
	car := must(storage.NewWritable(file, links[:min(len(links), 2)]))
	for _, link := range links {
		check(car.Put(p.t.Context(), link.KeyString(), p.block(link)))
	}
	check(car.Finalize())
	var compressed bytes.Buffer
	w := gzip.NewWriter(&compressed)
	must(w.Write(must(os.ReadFile(file.Name()))))
	check(w.Close())
	return compressed.Bytes()
}

// A carFolder is laid out as storetheindex does by default.
type carFolder string

func newCARFolder(t *testing.T) carFolder {
	dir := t.TempDir()
	check(os.WriteFile(filepath.Join(dir, ".filestore-config.json"), []byte(`{"Version":"v1","PathSplit":[11,2]}`), 0o600))
	return carFolder(dir)
}

func (f carFolder) put(ad cid.Cid, data []byte) {
	name := ad.String()
	dir := filepath.Join(string(f), name[:11], name[11:13])
	check(os.MkdirAll(dir, 0o700))
	check(os.WriteFile(filepath.Join(dir, name+".car.gz"), data, 0o600))
}

// startTakingOver starts a cluster whose workers have more flags. It is open to all providers only if asked.
func startTakingOver(t *testing.T, open bool, env []string, flags ...string) *local.Cluster {
	return localtest.Start(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) {
		if p.Role == auth.Ingest {
			p.Argv = append(slices.DeleteFunc(p.Argv, func(arg string) bool { return arg == "--open" && !open }), flags...)
			p.Env = append(p.Env, env...)
		}
	}})
}

func TestContentThatOnlyACARMirrorHasArrives(t *testing.T) {
	t.Parallel()
	folder, forgeries := newCARFolder(t), newCARFolder(t)
	var down atomic.Bool
	served := newCARFolder(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			http.Error(w, "down", http.StatusBadGateway)
		} else {
			http.FileServer(http.Dir(served)).ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	c := startTakingOver(t, true, nil, "--car-mirror", string(forgeries), "--car-mirror", string(folder), "--car-mirror", server.URL)
	ingest, r := c.URLs(auth.Ingest)[0], readerOf(t, c)
	succeed(t, "provider", "skip-missing", "--all", "--dir", c.Dir)

	// The publisher has pruned the start of its chain, and has lost later entries, of which some only from the middle.
	p := newProvider(t, "", ingest)
	pruned, lost, torn, removed, forged := p.hashes(100), p.hashes(100), p.hashes(200), p.hashes(5), p.hashes(100)
	ads := []cid.Cid{p.add("pruned", "m", pruned), p.add("removed", "m", removed), p.add("lost", "m", lost), p.add("torn", "m", torn)}
	p.remove("removed")
	for i, ad := range ads {
		[]carFolder{folder, served}[i%2].put(ad, p.carOf(ad))
	}
	p.lose(slices.Concat(p.blocksOf(ads[0]), p.blocksOf(ads[1]), p.blocksOf(ads[2])[1:], p.blocksOf(ads[3])[3:5])...)
	// The first mirror lists other hashes under the right CID, and has a head that nobody signed.
	chunk := p.blocksOf(ads[2])[1]
	sound := p.block(chunk)
	p.blocks.Store(linkTo(chunk), p.block(p.entries(forged[:10]).(cidlink.Link).Cid))
	forgeries.put(ads[2], p.carOf(ads[2]))
	p.blocks.Store(linkTo(chunk), sound)
	forgeries.put(ads[0], []byte("no CAR file"))
	check(os.WriteFile(filepath.Join(string(forgeries), p.id.String()+".head"), []byte(ads[1].String()), 0o600))
	p.publish()
	r.expect(pruned, p.record("pruned", "m"))
	r.expect(lost, p.record("lost", "m"))
	r.expect(torn, p.record("torn", "m"))
	r.expect(slices.Concat(removed, forged))

	// While a mirror cannot be read, the publisher's 404 is not the last word.
	down.Store(true)
	later := p.hashes(50)
	ad := p.add("later", "m", later)
	served.put(ad, p.carOf(ad))
	p.lose(p.blocksOf(ad)[1:]...)
	p.announce()
	p.await(ad, "waiting")
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) { // past the 2 s in which entries are postponed
		if status := p.await(ad, "waiting"); !strings.Contains(status.Reason, "CAR mirror cannot be read") || strings.Contains(status.Reason, server.URL) {
			t.Fatalf("the reason is %q", status.Reason)
		}
	}
	down.Store(false)
	p.publish()
	r.expect(later, p.record("later", "m"))

	// The catalog keeps only the link to postponed entries, and the mirror's file is named by the advertisement.
	postponed := p.hashes(100)
	ad = p.add("postponed", "m", postponed)
	p.lose(p.blocksOf(ad)[1:]...)
	p.add("newest", "m", p.hashes(1))
	p.publish()
	p.await(ad, "skipped")
	folder.put(ad, p.carOf(ad))
	p.await(ad, "acknowledged")
	r.expect(postponed, p.record("postponed", "m"))

	// The mirror has these entries only under an older advertisement.
	repeated := p.hashes(100)
	entries := p.entries(repeated)
	ad = p.extend(p.draft("mirrored", "m", entries, false))
	folder.put(ad, p.carOf(ad))
	p.lose(p.blocksOf(ad)[1:]...)
	p.extend(p.draft("unmirrored", "m", entries, false))
	p.announce()
	p.await(p.head, "acknowledged")
	r.expect(repeated, p.record("mirrored", "m"), p.record("unmirrored", "m"))
}

func TestABucketsCARMirrorIsReadInPlaceOfASlowPublisher(t *testing.T) {
	t.Parallel()
	s3 := s3test.StartSeaweedFS(t)
	c := startTakingOver(t, true, s3.Environment(), "--car-mirror", s3.URL("cars"))
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	var hashes []multihash.Multihash
	// The publisher serves its head, and no block before the test is over.
	for range 20 {
		more := p.hashes(100)
		ad := p.add("c", "m", more)
		hashes = append(hashes, more...)
		s3.Put(t, "cars/"+ad.String()+".car.gz", p.carOf(ad))
		for _, link := range p.blocksOf(ad) {
			p.faults.Store(linkTo(link), func() error { <-t.Context().Done(); return io.EOF })
		}
	}
	p.publish()
	unmirrored := p.hashes(100)
	p.add("c", "m", unmirrored)
	p.publish()
	readerOf(t, c).expect(slices.Concat(hashes[:150], hashes[1900:], unmirrored), p.record("c", "m"))
}

func TestAPolicyIsImportedAndAnIndexersListIsFollowedUnderIt(t *testing.T) {
	t.Parallel()
	var list atomic.Pointer[[]model.ProviderInfo]
	indexer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { check(json.NewEncoder(w).Encode(list.Load())) }))
	defer indexer.Close()
	c := startTakingOver(t, false, nil, "--follow-indexer", indexer.URL, "--follow-every", "1s")
	ingest, r := c.URLs(auth.Ingest)[0], readerOf(t, c)
	named := func(name string) *provider { return newProvider(t, name, ingest) }
	own, hosted, host, signedFor, signer, stranger, thief := named("own"), named("hosted"), named("host"), named("signed for"), named("signer"), named("stranger"), named("thief")
	config := filepath.Join(t.TempDir(), "config")
	check(os.WriteFile(config, fmt.Appendf(nil, `{"Identity": {"PrivKey": "SECRET"}, "Discovery": {"Policy": {
		"Allow": false, "Except": [%q, %q, %q, %q, %q, %q], "Publish": true,
		"PublishersForProvider": [{"Provider": %[2]q, "Allow": false, "Except": [%[3]q]}],
		"SignersForProvider": [{"Provider": %[4]q, "Signers": [%[5]q]}]}}}`, own.id, hosted.id, host.id, signedFor.id, signer.id, thief.id), 0o600))
	imports := []string{"provider", "import-policy", config, "--dir", c.Dir}
	ends(t, 0, "Would allow "+host.id.String()+" to publish for "+hosted.id.String()+", but not to sign.*blanket permission: Publish lets any peer", append(imports, "--dry-run")...)
	ends(t, 0, `"provider":"`+hosted.id.String()+`","publisher":"`+host.id.String()+`","serve_only":true}`, append(imports, "--dry-run", "--json")...)
	ends(t, 0, "Allowing "+signer.id.String()+" to publish for "+signedFor.id.String()+", and to sign", imports...)
	ends(t, 0, "There is nothing to change", imports...)
	succeed(t, "settings", "set", "open", "true", "--dir", c.Dir)
	ends(t, 0, "Check this index: .* open to all", imports...)
	succeed(t, "settings", "set", "open", "false", "--dir", c.Dir)

	// None of them announces here.
	hashes, stolen := own.hashes(20), own.hashes(5)
	own.add("c", "m", hashes)
	stranger.add("c", "m", hashes)
	host.addFor(hosted, host, "unsigned", stolen)
	unsigned := host.head
	host.addFor(hosted, hosted, "c", hashes)
	signer.addFor(signedFor, signer, "c", hashes)
	thief.addFor(own, own, "stolen", stolen)
	lists := func() {
		list.Store(&[]model.ProviderInfo{listing(own, own), listing(hosted, host), listing(signedFor, signer), listing(stranger, stranger), listing(named("victim"), thief)})
	}
	lists()
	for _, p := range []*provider{own, host, signer} {
		p.await(p.head, "acknowledged")
	}
	host.await(unsigned, "rejected")
	thief.await(thief.head, "rejected")
	localtest.Eventually(t, func() error {
		want := `hushdex_ingest_followed_indexer_refused_publishers{indexer="1"} 1`
		if metrics := must(get(ingest + "/metrics")).body; !bytes.Contains(metrics, []byte(want)) {
			return fmt.Errorf("the metrics lack %s", want)
		}
		return nil
	})
	r.expect(hashes, own.record("c", "m"), hosted.record("c", "m"), signedFor.record("c", "m"))
	r.expect(stolen)

	succeed(t, "provider", "allow", stranger.id.String(), "--dir", c.Dir)
	own.remove("c")
	lists()
	stranger.await(stranger.head, "acknowledged")
	own.await(own.head, "acknowledged")
	r.expect(hashes, stranger.record("c", "m"), hosted.record("c", "m"), signedFor.record("c", "m"))
}

func TestAGatewayDropsPrivateAddressesAndTakesSeveralFallbacks(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	p, stranger := newProvider(t, "", c.URLs(auth.Ingest)[0]), newProvider(t, "stranger", "")
	const private, public = "/ip4/10.0.0.7/tcp/4001", "/dns4/example.org/tcp/4001"
	p.addrs = []string{private, public}
	hashes := p.hashes(2)
	p.add("c", "m", hashes[:1])
	p.publish()
	empty := httptest.NewServer(http.NotFoundHandler())
	defer empty.Close()
	second, third := startOtherRouter(t, stranger.id.String(), private), startOtherRouter(t, stranger.id.String(), public)
	flags := []string{"--index", strings.Join(c.URLs(auth.Node), ","), "--fallback", empty.URL, "--fallback", second.url, "--fallback", third.url}
	for _, drops := range []bool{false, true} {
		gateway := startGatewayWith(t, append(flags, fmt.Sprint("--public-addrs=", drops))...)
		for path, want := range map[string]string{
			"/cid/" + cidOf(hashes[0]):                  public,
			"/routing/v1/providers/" + cidOf(hashes[0]): public,
			"/routing/v1/providers/" + cidOf(hashes[1]): stranger.id.String(),
			"/routing/v1/peers/" + stranger.id.String(): stranger.id.String(),
		} {
			if got := string(getAnswer(t, gateway+path).body); !strings.Contains(got, want) || strings.Contains(got, private) == drops {
				t.Errorf("with --public-addrs=%v, %s gives %s", drops, path, got)
			}
		}
	}
	if third.wasAskedFor(cidOf(hashes[1])) {
		t.Error("a fallback was asked after an earlier one had answered")
	}
}

// TestTakingOverFromTheRealStoretheindex follows the manual, with the files and the list of the program that $STORETHEINDEX names.
// It sets up the mirror in the terms of commit f66194e7.
func TestTakingOverFromTheRealStoretheindex(t *testing.T) {
	program := os.Getenv("STORETHEINDEX")
	if program == "" {
		t.Skip("needs $STORETHEINDEX")
	}
	home, cars := t.TempDir(), t.TempDir()
	t.Setenv("STORETHEINDEX_PATH", home)
	var addrs, urls [4]string
	for i := range addrs {
		free := httptest.NewServer(nil)
		addrs[i], urls[i] = "/ip4/127.0.0.1/tcp/"+free.URL[strings.LastIndex(free.URL, ":")+1:], free.URL
		free.Close()
	}
	if o := run(t, program, "init", "--no-bootstrap", "--listen-finder", addrs[0], "--listen-ingest", addrs[1], "--listen-admin", addrs[2], "--listen-car-mirror", addrs[3]); o.code != 0 {
		t.Fatalf("%+v", o)
	}
	old, hosted, host, late, blocked := newProvider(t, "old", urls[1]), newProvider(t, "hosted", ""), newProvider(t, "host", urls[1]), newProvider(t, "late", urls[1]), newProvider(t, "blocked", "")
	config, settings := filepath.Join(home, "config"), fields{}
	check(json.Unmarshal(must(os.ReadFile(config)), &settings))
	in := func(path ...string) fields {
		section := settings
		for _, name := range path {
			section = section[name].(fields)
		}
		return section
	}
	in("Addresses")["P2PAddr"] = "/ip4/127.0.0.1/tcp/0"
	in("Ingest", "AdvertisementMirror")["Write"] = true
	in("Ingest", "AdvertisementMirror", "Storage")["Type"] = "local"
	in("Ingest", "AdvertisementMirror", "Storage", "Local")["BasePath"] = cars
	in("Discovery", "Policy")["Except"] = []string{blocked.id.String()}
	in("Discovery", "Policy")["PublishersForProvider"] = []fields{{"Provider": hosted.id.String(), "Except": []string{host.id.String()}}}
	check(os.WriteFile(config, must(json.Marshal(settings)), 0o600))
	daemon := exec.CommandContext(t.Context(), program, "daemon")
	check(daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() })

	// announce returns once storetheindex has mirrored the head, which the publisher then loses.
	announce := func(p *provider) {
		p.announce()
		localtest.Eventually(t, func() error {
			r, err := get(urls[3] + "/carmirror/" + p.head.String() + ".car.gz")
			if err == nil && r.StatusCode != http.StatusOK {
				err = fmt.Errorf("the mirror answers %s", r.Status)
			}
			return err
		})
		p.lose(p.blocksOf(p.head)...)
	}
	hashes, more := old.hashes(500), old.hashes(100)
	old.add("c", "m", hashes)
	announce(old)
	host.addFor(hosted, hosted, "c", hashes)
	announce(host)

	var clusters []*local.Cluster
	for _, mirror := range []string{cars, urls[3] + "/carmirror"} {
		c := startTakingOver(t, true, nil, "--car-mirror", mirror)
		ends(t, 0, "Denying "+blocked.id.String()+".*"+host.id.String()+" to publish for.*Allow admits any peer.*Publish lets any peer", "provider", "import-policy", config, "--dir", c.Dir)
		ends(t, 0, "Ready for readers: all 2", "provider", "import", urls[0], "--earlier", "none", "--dir", c.Dir)
		readerOf(t, c).expect(hashes, old.record("c", "m"), hosted.record("c", "m"))
		for _, worker := range c.Role(auth.Ingest) {
			worker.Stop()
			worker.SetFlags("--follow-indexer", urls[0], "--follow-every", "1s")
			check(worker.Start())
		}
		clusters = append(clusters, c)
	}
	late.add("c", "m", more)
	announce(late)
	for _, c := range clusters {
		late.ingest = c.URLs(auth.Ingest)[0]
		late.await(late.head, "acknowledged")
		readerOf(t, c).expect(more, late.record("c", "m"))
	}
}
