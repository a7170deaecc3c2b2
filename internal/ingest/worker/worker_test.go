package worker_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/storage/memstore"
	"github.com/ipni/go-libipni/announce"
	"github.com/ipni/go-libipni/announce/httpsender"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/ipni/go-libipni/maurl"
	"github.com/ipni/go-libipni/pcache"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/budget"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/ingest/worker"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/ipnibatch"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func hash(n int) multihash.Multihash {
	return must(multihash.Sum(fmt.Append(nil, n), multihash.SHA2_256, -1))
}

// silentMesh loses every message, which may cost a heartbeat and nothing more.
type silentMesh struct{}

func (silentMesh) Send(loop.Addr, loop.Lane, []byte) {}

type runningWorker struct {
	t       *testing.T
	url     string
	metrics *prometheus.Registry
	stop    func()
	ready   func() error
}

func startWorker(t *testing.T, c *ledgertest.Catalog, name string, edit ...func(*worker.Config)) *runningWorker {
	metrics := prometheus.NewRegistry()
	cfg := worker.Config{
		Self: control.Worker{Name: name, Mesh: loop.Addr(name)}, Catalog: ledgertest.Conn{Catalog: c, Role: auth.Ingest}, Mesh: silentMesh{},
		Publishers: fetch.NewNetwork(fetch.Options{AllowPrivate: true, Timeout: time.Hour}),
		Open:       true, Timing: chain.DefaultTiming,
		Budget: budget.For(2<<30, 1<<20), FS: vfs.NewMem(), Dir: "spool", KeysDir: "keys", Log: slog.New(slog.DiscardHandler), Metrics: metrics,
	}
	for _, f := range edit {
		f(&cfg)
	}
	w := worker.New(cfg)
	server := httptest.NewServer(w.Handler())
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := w.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	stop := sync.OnceFunc(func() { server.Close(); cancel(); running.Wait(); cfg.Publishers.Close(); c.Leave(name) })
	t.Cleanup(stop)
	return &runningWorker{t, server.URL, metrics, stop, w.Ready}
}

func (w *runningWorker) request(method, path, body string) (code int, answer string) {
	resp, err := http.DefaultClient.Do(must(http.NewRequest(method, w.url+path, strings.NewReader(body))))
	if err != nil {
		w.t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

func (w *runningWorker) await(ad cid.Cid, want wire.State) (status worker.AdStatus) {
	w.t.Helper()
	localtest.Eventually(w.t, func() error {
		_, body := w.request(http.MethodGet, "/sync/status/ad/"+ad.String(), "")
		status = worker.AdStatus{}
		if json.Unmarshal([]byte(body), &status) != nil || status.State != want || status.Indexed != (want == wire.Acknowledged) {
			return fmt.Errorf("want %s, got %s", want, body)
		}
		if (status.IndexedTime == "") == status.Indexed || (status.SkippedTime == "") == (want == wire.Rejected || want == wire.Skipped) {
			return fmt.Errorf("the times are wrong in %s", body)
		}
		return nil
	})
	return status
}

func (w *runningWorker) gauge(name string) int {
	for _, family := range must(w.metrics.Gather()) {
		if family.GetName() == "hushdex_ingest_"+name {
			return int(family.Metric[0].GetGauge().GetValue())
		}
	}
	return -1
}

// A provider publishes with go-libipni's own publisher.
type provider struct {
	key   crypto.PrivKey
	id    peer.ID
	addr  multiaddr.Multiaddr
	links ipld.LinkSystem
	stock *ipnisync.Publisher
	head  cid.Cid
	// mu covers the blocks. A request for the block hangs is never answered.
	mu    sync.RWMutex
	hangs atomic.Value
	hung  atomic.Bool
	// batches is whether it offers them.
	batches  atomic.Bool
	requests atomic.Int64
}

func newProvider(t *testing.T, seed byte) *provider {
	key, _, err := crypto.GenerateEd25519Key(rand.NewChaCha8([32]byte{seed}))
	p := &provider{key: key, id: must(peer.IDFromPrivateKey(must(key, err))), links: cidlink.DefaultLinkSystem()}
	store := &memstore.Store{}
	p.links.SetReadStorage(store)
	p.links.SetWriteStorage(store)
	p.stock = must(ipnisync.NewPublisher(p.links, key, ipnisync.WithStartServer(false)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == p.hangs.Load() {
			p.hung.Store(true)
			<-t.Context().Done()
			return
		}
		p.mu.RLock()
		defer p.mu.RUnlock()
		if p.requests.Add(1); p.batches.Load() {
			ipnibatch.Wrap(p.stock).ServeHTTP(w, r)
		} else {
			p.stock.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	p.addr = must(maurl.FromURL(must(url.Parse(server.URL))))
	return p
}

func (p *provider) put(node ipld.Node, err error) cidlink.Link {
	p.mu.Lock()
	defer p.mu.Unlock()
	return must(p.links.Store(ipld.LinkContext{}, schema.Linkproto, must(node, err))).(cidlink.Link)
}

// draft returns an advertisement with one chunk for each hash.
func (p *provider) draft(context string, hashes ...int) schema.Advertisement {
	ad := schema.Advertisement{
		Provider: p.id.String(), Addresses: []string{"/dns4/p.example/tcp/1"},
		ContextID: []byte(context), Metadata: []byte("m"), Entries: schema.NoEntries,
	}
	if p.head.Defined() {
		ad.PreviousID = cidlink.Link{Cid: p.head}
	}
	var next ipld.Link
	for _, n := range hashes {
		next = p.put(schema.EntryChunk{Entries: []multihash.Multihash{hash(n)}, Next: next}.ToNode())
		ad.Entries = next
	}
	return ad
}

func (p *provider) serve(ad schema.Advertisement) cid.Cid {
	p.head = p.put(ad.ToNode()).Cid
	p.stock.SetRoot(p.head)
	return p.head
}

func (p *provider) publish(ad schema.Advertisement) cid.Cid {
	must(0, ad.Sign(p.key))
	return p.serve(ad)
}

func (p *provider) announce(w *runningWorker) error {
	sender := must(httpsender.New([]*url.URL{must(url.Parse(w.url))}, p.id))
	defer sender.Close()
	return announce.Send(context.Background(), p.head, []multiaddr.Multiaddr{p.addr}, sender)
}

func wantFound(t *testing.T, c *ledgertest.Catalog, n int, want string) {
	t.Helper()
	if got := fmt.Sprint(c.Find(hash(n))); got != "["+want+"]" {
		t.Fatalf("hash %d is at %s, want %s", n, got, want)
	}
}

func TestStockPublisherAndProviderCache(t *testing.T) {
	c := ledgertest.New(t, index.IPNI)
	w, p, partner := startWorker(t, c, "w"), newProvider(t, 1), newProvider(t, 2)

	first := p.draft("a", 1, 2)
	first.Addresses = nil
	p.publish(first)
	tampered := p.draft("b", 3)
	must(0, tampered.Sign(p.key))
	tampered.Metadata = []byte("other")
	bad := p.serve(tampered)
	extend := func(signer crypto.PrivKey, addr string) cid.Cid {
		ad := p.draft("")
		ad.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{
			{ID: p.id.String(), Addresses: ad.Addresses}, {ID: partner.id.String(), Addresses: []string{addr}},
		}}
		must(0, ad.SignWithExtendedProviders(p.key, func(string) (crypto.PrivKey, error) { return signer, nil }))
		return p.serve(ad)
	}
	last, forged := extend(partner.key, "/dns4/partner.example/tcp/1"), extend(p.key, "/dns4/forged.example/tcp/1")
	must(0, p.announce(w))

	w.await(last, wire.Acknowledged)
	if a, b := w.await(bad, wire.Rejected).Reason, w.await(forged, wire.Rejected).Reason; !strings.Contains(a, "signature") || !strings.Contains(b, "extended provider") {
		t.Fatalf("reasons: %q, %q", a, b)
	}
	wantFound(t, c, 1, "a=m@/dns4/p.example/tcp/1")
	wantFound(t, c, 3, "")

	cache := must(pcache.New(pcache.WithSourceURL(w.url)))
	info := must(cache.Get(t.Context(), p.id))
	results := must(cache.GetResults(t.Context(), p.id, []byte("a"), []byte("m")))
	if info.LastAdvertisement != last || !info.Publisher.Addrs[0].Equal(p.addr) ||
		len(results) != 2 || results[1].Provider.Addrs[0].String() != "/dns4/partner.example/tcp/1" {
		t.Fatalf("the stock cache has %+v and %+v", info, results)
	}

	moved := p.draft("a")
	moved.Addresses = []string{"/dns4/moved.example/tcp/1"}
	p.publish(moved)
	must(0, p.announce(w))
	w.await(p.head, wire.Acknowledged)
	must(0, cache.Refresh(t.Context()))
	if info := must(cache.Get(t.Context(), p.id)); info.AddrInfo.Addrs[0].String() != moved.Addresses[0] {
		t.Fatalf("the stock cache kept %v", info.AddrInfo)
	}
}

func TestWorkersSharePublishersAndTakeOver(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	often := func(cfg *worker.Config) { cfg.Timing.Poll = 300 * time.Millisecond }
	a, b := startWorker(t, c, "a", often), startWorker(t, c, "b", often)
	var providers []*provider
	for n := range 24 {
		p := newProvider(t, byte(n))
		p.publish(p.draft("first", n))
		must(0, p.announce(a))
		providers = append(providers, p)
	}
	for _, p := range providers {
		b.await(p.head, wire.Acknowledged)
	}
	localtest.Eventually(t, func() error {
		if x, y := a.gauge("chains"), b.gauge("chains"); x+y != len(providers) || min(x, y) < len(providers)/4 {
			return fmt.Errorf("the workers follow %d and %d chains", x, y)
		}
		return nil
	})
	a.stop()
	for n, p := range providers {
		p.publish(p.draft("unannounced", 100+n))
	}
	for n, p := range providers {
		b.await(p.head, wire.Acknowledged)
		wantFound(t, c, 100+n, "unannounced=m@/dns4/p.example/tcp/1")
	}
}

func TestChainsGoToTheOneWorkerThatCanIngestThem(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	var cured atomic.Bool
	startWorker(t, c, "deaf", func(cfg *worker.Config) { cfg.Publishers = fetch.NewNetwork(fetch.Options{}) })
	full := startWorker(t, c, "full", func(cfg *worker.Config) {
		cfg.Timing.Poll = 300 * time.Millisecond
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && !cured.Load() {
				return errorfs.ErrInjected
			}
			return nil
		}))
	})
	sound := startWorker(t, c, "sound")
	var providers []*provider
	for n := range 9 {
		p := newProvider(t, byte(n))
		for range 40 { // more than a spool keeps in memory
			ad := p.draft("long")
			ad.Metadata = make([]byte, 1000)
			p.publish(ad)
		}
		p.publish(p.draft("a", n))
		must(0, p.announce(full))
		providers = append(providers, p)
	}
	for n, p := range providers {
		sound.await(p.head, wire.Acknowledged)
		wantFound(t, c, n, "a=m@/dns4/p.example/tcp/1")
	}
	cured.Store(true)
	localtest.Eventually(t, func() error {
		if back, kept := full.gauge("chains"), sound.gauge("chains"); back == 0 || back+kept != len(providers) || sound.gauge("chains_taken_over") == 0 {
			return fmt.Errorf("%d chains are back, and %d have stayed", back, kept)
		}
		return nil
	})
}

func TestAHangingDiskStallsNoChain(t *testing.T) {
	t.Parallel()
	c, thawed := ledgertest.New(t, index.Compact), make(chan struct{})
	frozen := startWorker(t, c, "frozen", func(cfg *worker.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				<-thawed
			}
			return nil
		}))
	})
	thaw := sync.OnceFunc(func() { close(thawed) })
	t.Cleanup(thaw)

	// Alone, it does without its file of keys.
	p, hashes := newProvider(t, 0), make([]multihash.Multihash, 1000)
	for n := range hashes {
		hashes[n] = hash(n)
	}
	large := p.draft("a")
	large.Entries = p.put(schema.EntryChunk{Entries: hashes}.ToNode()) // in one chunk, so that one step has enough for a file
	p.publish(large)
	must(0, p.announce(frozen))
	frozen.await(p.head, wire.Acknowledged)
	wantFound(t, c, 999, "a=m@/dns4/p.example/tcp/1")
	if frozen.ready() == nil {
		t.Fatal("it is ready")
	}

	// What needs a spool goes to another.
	for n := range 40 {
		ad := p.draft("long")
		for len(ad.Metadata) < 990 {
			ad.Metadata = append(ad.Metadata, hash(n*1000+len(ad.Metadata))...) // which cannot be compressed
		}
		p.publish(ad)
	}
	must(0, p.announce(frozen))
	frozen.awaitChain(t, p, "the disk hangs")
	startWorker(t, c, "sound").await(p.head, wire.Acknowledged)
	thaw()
	localtest.Eventually(t, frozen.ready)
}

func TestAWrappedStockPublisherIsReadInBatches(t *testing.T) {
	t.Parallel()
	c := ledgertest.New(t, index.Compact)
	w, p := startWorker(t, c, "a"), newProvider(t, 0)
	p.batches.Store(true)
	for n := range 300 {
		p.publish(p.draft(fmt.Sprint(n), n))
	}
	p.publish(p.draft("in chunks", 1000, 1001, 1002))
	must(0, p.announce(w))
	w.await(p.head, wire.Acknowledged)
	for n, context := range map[int]string{0: "0", 299: "299", 1000: "in chunks", 1002: "in chunks"} {
		wantFound(t, c, n, context+"=m@/dns4/p.example/tcp/1")
	}
	if n := p.requests.Load(); n > 100 {
		t.Errorf("604 blocks took %d requests", n)
	}
}

// A pausedCatalog answers no query until it is resumed.
type pausedCatalog struct {
	ledgertest.Conn
	resumed chan struct{}
	asked   *atomic.Int64
}

func (c pausedCatalog) Query(query []byte, done func(control.Answer, error)) {
	c.asked.Add(1)
	<-c.resumed
	c.Conn.Query(query, done)
}

func TestThousandsMayAnnounceAtOnceToOneWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := pausedCatalog{ledgertest.Conn{Catalog: ledgertest.New(t, index.Compact), Role: auth.Ingest}, make(chan struct{}), new(atomic.Int64)}
		handler := worker.New(worker.Config{Catalog: catalog, Open: true, FS: vfs.NewMem(), Metrics: prometheus.NewRegistry()}).Handler()
		var all sync.WaitGroup
		var taken atomic.Int64
		for n := range 5000 {
			all.Go(func() {
				addr, body := multiaddr.StringCast("/dns4/p.example/http/p2p/"+peer.ID(hash(n)).String()), &bytes.Buffer{}
				must(0, (&message.Message{Cid: cid.NewCidV1(cid.DagJSON, hash(n)), Addrs: [][]byte{addr.Bytes()}}).MarshalCBOR(body))
				r, answer := httptest.NewRequest(http.MethodPut, "/announce", body), httptest.NewRecorder()
				r.RemoteAddr = fmt.Sprintf("10.0.%d.%d:1", n/256, n%256)
				if handler.ServeHTTP(answer, r); answer.Code == http.StatusNoContent {
					taken.Add(1)
				}
			})
		}
		synctest.Wait()
		asked := catalog.asked.Load()
		close(catalog.resumed)
		if all.Wait(); taken.Load() != 5000 || asked > 1024 {
			t.Errorf("%d were taken, and %d were at the catalog at once", taken.Load(), asked)
		}
	})
}

// A memoGiver is a catalog that wants a memo kept, and passes on each heartbeat.
type memoGiver struct {
	ledgertest.Conn
	heard func(control.Joining)
}

func (g memoGiver) Join(j control.Joining, done func(control.Roster, error)) {
	g.heard(j)
	g.Conn.Join(j, func(r control.Roster, err error) { r.Memo.Commands = []byte("memo"); done(r, err) })
}

func TestASlowSyncDelaysNoHeartbeat(t *testing.T) {
	t.Parallel()
	c, synced := ledgertest.New(t, index.Compact), make(chan struct{})
	release := sync.OnceFunc(func() { close(synced) })
	var beats atomic.Int64
	var stored atomic.Bool
	startWorker(t, c, "slow", func(cfg *worker.Config) {
		cfg.MemoFile = "memo"
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				<-synced
			}
			return nil
		}))
		cfg.Catalog = memoGiver{ledgertest.Conn{Catalog: c, Role: auth.Ingest}, func(j control.Joining) {
			if j.DiskHangs {
				t.Error("a heartbeat has waited for the sync until its deadline")
			}
			if stored.Store(string(j.Memo.Commands) == "memo"); beats.Add(1) == 4 {
				release()
			}
		}}
	})
	t.Cleanup(release)
	localtest.Eventually(t, func() error {
		if !stored.Load() {
			return fmt.Errorf("the memo is not stored after %d heartbeats", beats.Load())
		}
		return nil
	})
}

// The fetches that hang here never time out, so any wait for them fails the test.
func TestHangingPublishersDelayNobody(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	w := startWorker(t, c, "w")
	var hanging []*provider
	var sound []cid.Cid
	for n := range 60 {
		p := newProvider(t, byte(n))
		before, ad := p.publish(p.draft("sound", n)), p.draft("hangs", 100)
		p.publish(ad)
		p.hangs.Store([]string{"head", p.head.String(), ad.Entries.String()}[min(n%5, 2)])
		if n%5 >= 2 {
			sound = append(sound, before)
		}
		must(0, p.announce(w))
		hanging = append(hanging, p)
	}
	localtest.Eventually(t, func() error {
		if slices.ContainsFunc(hanging, func(p *provider) bool { return !p.hung.Load() }) {
			return fmt.Errorf("not every publisher has been asked")
		}
		return nil
	})
	healthy := newProvider(t, 255)
	healthy.publish(healthy.draft("a", 1000))
	must(0, healthy.announce(w))
	for _, ad := range append(sound, healthy.head) {
		w.await(ad, wire.Acknowledged)
	}
}

func TestOperatorSeesAndSkipsAWaitingChain(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	w, p := startWorker(t, c, "w", func(cfg *worker.Config) { cfg.Open = false }), newProvider(t, 1)
	lost := p.draft("lost")
	lost.Entries = cidlink.Link{Cid: cid.NewCidV1(cid.DagJSON, hash(0))}
	blocked := p.publish(lost)
	p.publish(p.draft("a", 1))
	if err := p.announce(w); err == nil || !strings.Contains(err.Error(), "403") {
		t.Fatalf("an announce from off the allow list got %v", err)
	}
	asAdmin, ids := c.Client(auth.Admin), []peer.ID{p.id}
	must(asAdmin.Send(time.Now(), &operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Allowed})(t.Context()))
	must(0, p.announce(w))
	w.await(p.head, wire.Waiting)

	var list, show strings.Builder
	must(0, admin.List(t.Context(), asAdmin, &list, nil))
	must(0, admin.Show(t.Context(), asAdmin, &show, ids))
	_, public := w.request(http.MethodGet, "/sync/status/"+p.id.String(), "")
	for _, text := range []string{list.String(), show.String(), public} {
		if !strings.Contains(text, "waiting") || !strings.Contains(text, blocked.String()) {
			t.Errorf("this does not say what the chain waits for: %s", text)
		}
	}
	must(0, admin.Skip(t.Context(), asAdmin, io.Discard, ids[0], cid.Undef, false))
	w.await(blocked, wire.Skipped)
	w.await(p.head, wire.Acknowledged)
}

// A switchboard passes calls to whichever catalog is current.
type switchboard struct {
	atomic.Pointer[ledgertest.Catalog]
}

func (s *switchboard) conn() ledgertest.Conn {
	return ledgertest.Conn{Catalog: s.Load(), Role: auth.Ingest}
}

func (s *switchboard) Commit(step control.Step, done func(control.Receipt, error)) {
	s.conn().Commit(step, done)
}
func (s *switchboard) Query(q []byte, done func(control.Answer, error)) { s.conn().Query(q, done) }
func (s *switchboard) AwaitPublication(past index.Position, done func(struct{}, error)) {
	s.conn().AwaitPublication(past, done)
}
func (s *switchboard) Join(w control.Joining, done func(control.Roster, error)) {
	s.conn().Join(w, done)
}

func TestClusterMadeAnewBeneathAWorker(t *testing.T) {
	var catalog switchboard
	catalog.Store(ledgertest.New(t, index.Compact))
	w, p := startWorker(t, catalog.Load(), "w", func(cfg *worker.Config) { cfg.Catalog = &catalog }), newProvider(t, 1)
	p.publish(p.draft("a", 1))
	for n := range byte(2) {
		must(0, p.announce(w))
		w.await(p.head, wire.Acknowledged)
		wantFound(t, catalog.Load(), 1, "a=m@/dns4/p.example/tcp/1")
		next := ledgertest.New(t, index.Compact)
		next.Sealing.Secret[1] = n + 1
		catalog.Store(next)
	}
}

func TestBadRequests(t *testing.T) {
	w, stranger := startWorker(t, ledgertest.New(t, index.Compact), "w"), newProvider(t, 1).id.String()
	for _, test := range []struct {
		method, path, body string
		code               int
		answer             string
	}{
		{http.MethodGet, "/providers", "", 200, "[]"},
		{http.MethodGet, "/providers/" + stranger, "", 404, "/sync/status/"},
		{http.MethodGet, "/providers/x", "", 400, "peer ID"},
		{http.MethodGet, "/providers/1" + strings.Repeat("z", 8000), "", 400, "512 characters"},
		{http.MethodGet, "/sync/status/ad/z" + strings.Repeat("z", 8000), "", 400, "512 characters"},
		{http.MethodGet, "/sync/status", "", 204, ""},
		{http.MethodGet, "/sync/status/" + stranger, "", 204, ""},
		{http.MethodGet, "/sync/status/ad/x", "", 400, "CID"},
		{http.MethodGet, "/sync/status/ad/" + cid.NewCidV1(cid.DagJSON, hash(0)).String(), "", 200, `"Indexed":false,"State":"unknown"`},
		{http.MethodGet, "/sync/status/ad/" + cid.NewCidV1(cid.Raw, hash(0)).String(), "", 400, "hushdex find"},
		{http.MethodGet, "/sync/status/ad/" + cid.NewCidV0(hash(0)).String(), "", 400, "hushdex find"},
		{http.MethodPut, "/ingest/announce", "x", 400, ""},
		{http.MethodPut, "/announce", strings.Repeat("x", fetch.MaxAnnounceSize+1), 400, "limit"},
		{http.MethodGet, "/announce", "", 405, ""},
	} {
		if code, answer := w.request(test.method, test.path, test.body); code != test.code || !strings.Contains(answer, test.answer) {
			t.Errorf("%s %s: %d %s", test.method, test.path, code, answer)
		}
	}
}
