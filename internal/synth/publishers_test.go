package synth

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/storage/memstore"
	selectorparse "github.com/ipld/go-ipld-prime/traversal/selector/parse"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/find/model"
	"github.com/libp2p/go-libp2p/core/peer"
)

// A stockIndex fetches whole chains with go-libipni's own client, as it is announced to.
type stockIndex struct {
	mu     sync.Mutex
	blocks memstore.Store
	heads  map[peer.ID]cid.Cid
}

func (x *stockIndex) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x.mu.Lock()
	defer x.mu.Unlock()
	var reply any
	switch ad, isStatus := strings.CutPrefix(r.URL.Path, "/sync/status/ad/"); {
	case isStatus:
		reply = map[string]bool{"Indexed": must(x.blocks.Has(r.Context(), must(cid.Decode(ad)).KeyString()))}
	case r.URL.Path == "/sync/status/ad":
		var asked struct{ Ads []string }
		var statuses []map[string]bool
		_ = json.NewDecoder(r.Body).Decode(&asked) // or there are none
		for _, ad := range asked.Ads {
			statuses = append(statuses, map[string]bool{"Indexed": must(x.blocks.Has(r.Context(), must(cid.Decode(ad)).KeyString()))})
		}
		reply = map[string]any{"Statuses": statuses}
	case r.URL.Path == "/providers":
		var infos []model.ProviderInfo
		for id, head := range x.heads {
			infos = append(infos, model.ProviderInfo{AddrInfo: peer.AddrInfo{ID: id}, LastAdvertisement: head})
		}
		reply = infos
	default:
		reply = x.sync(r)
	}
	if err, failed := reply.(error); failed {
		http.Error(w, err.Error(), http.StatusBadGateway)
	} else if err := json.NewEncoder(w).Encode(reply); err != nil {
		panic(http.ErrAbortHandler)
	}
}

func (x *stockIndex) sync(r *http.Request) error {
	var announce message.Message
	if err := announce.UnmarshalCBOR(r.Body); err != nil {
		return err
	}
	links := cidlink.DefaultLinkSystem()
	links.SetReadStorage(&x.blocks)
	links.SetWriteStorage(&x.blocks)
	client := ipnisync.NewSync(links, nil, ipnisync.ClientHTTPTimeout(time.Minute))
	defer client.Close()
	publisher := must(peer.AddrInfosFromP2pAddrs(must(announce.GetAddrs())...))[0]
	syncer := must(client.NewSyncer(publisher))
	head, err := syncer.GetHead(r.Context())
	if err != nil {
		return err
	}
	x.heads[publisher.ID] = head
	return syncer.Sync(r.Context(), head, selectorparse.CommonSelector_ExploreAllRecursively)
}

func startIndex(t *testing.T) string {
	x := &stockIndex{heads: map[peer.ID]cid.Cid{}}
	// The selector follows every link, also the one that stands for no entries.
	x.blocks.Bag = map[string][]byte{cid.MustParse("bafkreehdwdcefgh4dqkjv67uzcmw7oje").KeyString(): {}}
	server := httptest.NewServer(x)
	t.Cleanup(server.Close)
	return server.URL
}

func start(t *testing.T, c Config, o Options) (*World, *Publishers) {
	w := New(c)
	s := must(Start(w, o))
	t.Cleanup(func() { ok(t, s.Close()) })
	return w, s
}

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var small = Config{Seed: 5, Hashes: 500, Providers: 6, Stream: 200}

func TestPlayAndResume(t *testing.T) {
	down := httptest.NewServer(http.NotFoundHandler())
	defer down.Close()
	options := Options{Ingest: []string{down.URL, startIndex(t)}}
	w, s := start(t, small, options)
	ok(t, s.Load(t.Context(), w.Base))
	loaded := s.Stats()
	if loaded.Acknowledged != w.Base.Hashes() || len(loaded.Acks) != len(w.Base) {
		t.Fatalf("acknowledged %d hashes in %d advertisements", loaded.Acknowledged, len(loaded.Acks))
	}

	w, s = start(t, small, options)
	ok(t, s.Resume(t.Context()))
	ok(t, s.Load(t.Context(), w.Base))
	ok(t, s.Play(t.Context(), w.Stream, 10_000))
	ok(t, s.Wait(t.Context(), w.Stream))
	if got := s.Stats(); got.Offered != w.Stream.Hashes() || got.Acknowledged != got.Offered || got.Delay(0.5) <= 0 {
		t.Fatalf("after resuming: offered %d and acknowledged %d of %d", got.Offered, got.Acknowledged, w.Stream.Hashes())
	}

	shorter := small
	shorter.Stream = 0
	_, s = start(t, shorter, options)
	if s.Resume(t.Context()) == nil {
		t.Fatal("resumed against an index that is ahead of the whole workload")
	}
}

func TestHangingPublishersNeverAnswer(t *testing.T) {
	w, s := start(t, Config{Providers: 1, Hanging: 1}, Options{Ingest: []string{startIndex(t)}})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	s.Announce(w.Hanging)
	if err := call(ctx, s.client, http.MethodGet, s.URL()+"/1/ipni/v1/ad/head", nil, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
}

func TestReadersFollowParts(t *testing.T) {
	index := startIndex(t)
	var urls []string
	for i := range 2 {
		w, s := start(t, small, Options{Ingest: []string{index}, Part: Part{i, 2}})
		ok(t, s.Load(t.Context(), w.Base))
		s.progress.RaiseCeiling(w.Providers[i], w.Providers[i].Chain[len(w.Providers[i].Chain)-1].Done())
		urls = append(urls, s.URL())
	}
	if _, err := Follow(t.Context(), urls[:1]); err == nil {
		t.Fatal("followed only half of the providers")
	}
	a, b := must(Follow(t.Context(), urls)), must(Follow(t.Context(), urls))
	for _, ad := range a.progress.world.Base {
		if a.progress.Floor(ad.Provider, a.progress.Now()) < ad.Done() {
			t.Fatal("a reader did not learn of an acknowledgement")
		}
	}

	p, before := a.progress.world.Providers[0], b.progress.Now()
	seen := a.progress.Ceiling(p)
	a.progress.RaiseFloor(p, seen)
	ok(t, a.Refresh(t.Context()))
	ok(t, b.Refresh(t.Context()))
	if b.progress.Floor(p, b.progress.Now()) != seen || b.progress.Floor(p, before) >= seen {
		t.Fatal("what one reader saw must bind another's later lookups, and only those")
	}
}
