package ipnibatch_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/storage/memstore"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/ipni/go-libipni/maurl"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/proto/batch"
	"github.com/hushdex/hushdex/ipnibatch"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A site is go-libipni's own publisher, wrapped.
type site struct {
	*ipnisync.Publisher
	store       memstore.Store
	links       ipld.LinkSystem
	key         crypto.PrivKey
	ads, chunks []cid.Cid
}

func newSite() *site {
	s := &site{links: cidlink.DefaultLinkSystem()}
	s.links.SetReadStorage(&s.store)
	s.links.SetWriteStorage(&s.store)
	s.key, _, _ = crypto.GenerateEd25519Key(nil)
	s.Publisher = must(ipnisync.NewPublisher(s.links, s.key, ipnisync.WithStartServer(false), ipnisync.WithHandlerPath("/below")))
	return s
}

func (s *site) publish(hashes int, addrs ...string) {
	var chunk schema.EntryChunk
	for i := range hashes {
		chunk.Entries = append(chunk.Entries, must(multihash.Sum(fmt.Append(nil, len(s.ads), i), multihash.SHA2_256, -1)))
	}
	entries := s.links.MustStore(ipld.LinkContext{}, schema.Linkproto, must(chunk.ToNode()))
	ad := schema.Advertisement{Provider: s.ID().String(), Addresses: addrs, Entries: entries, Metadata: []byte{1}}
	if n := len(s.ads); n > 0 {
		ad.PreviousID = cidlink.Link{Cid: s.ads[n-1]}
	}
	must(0, ad.Sign(s.key))
	id := s.links.MustStore(ipld.LinkContext{}, schema.Linkproto, must(ad.ToNode())).(cidlink.Link).Cid
	s.ads, s.chunks = append(s.ads, id), append(s.chunks, entries.(cidlink.Link).Cid)
	s.SetRoot(id)
}

// get asks on a clock that stands still, so that no answer is cut short on a busy machine.
func get(t *testing.T, h http.Handler, name string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	synctest.Test(t, func(*testing.T) { h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/below/ipni/v1/ad/"+name, nil)) })
	return w
}

// ask returns the CIDs of the blocks in a batch, with cid.Undef for each that is left out.
func ask(t *testing.T, h http.Handler, r batch.Request) (ids []cid.Cid) {
	w := get(t, h, "batch?"+r.Query())
	if w.Code != http.StatusOK || w.Body.Len() > batch.MaxSize {
		t.Fatalf("status %d with %d bytes", w.Code, w.Body.Len())
	}
	for _, block := range batch.Blocks(w.Body.Bytes()) {
		id := cid.Undef
		if len(block) > 0 {
			id = must(schema.Linkproto.Sum(block))
		}
		ids = append(ids, id)
	}
	return ids
}

func TestBatches(t *testing.T) {
	s := newSite()
	for _, hashes := range []int{1, 2, 2000, 3, 17_000, 4} {
		s.publish(hashes)
	}
	for range 3 {
		s.publish(1, strings.Repeat("x", 400<<10))
	}
	a, c, absent := s.ads, s.chunks, must(schema.Linkproto.Sum(nil))
	for name, test := range map[string]struct {
		batch.Request
		want []cid.Cid
	}{
		"to the start":         {batch.Request{From: a[2], Limit: 9}, []cid.Cid{a[2], a[1], a[0]}},
		"to the limit":         {batch.Request{From: a[4], Limit: 2}, []cid.Cid{a[4], a[3]}},
		"until a known one":    {batch.Request{From: a[4], Limit: 9, Until: a[1]}, []cid.Cid{a[4], a[3], a[2]}},
		"until it is full":     {batch.Request{From: a[8], Limit: 9}, []cid.Cid{a[8], a[7]}},
		"from an absent one":   {batch.Request{From: absent, Limit: 9}, nil},
		"from another block":   {batch.Request{From: c[0], Limit: 9}, c[:1]},
		"entries, with gaps":   {batch.Request{Entries: []cid.Cid{c[1], absent, c[2], c[0]}}, []cid.Cid{c[1], cid.Undef, cid.Undef, c[0]}},
		"entries, of too much": {batch.Request{Entries: c[3:6]}, c[3:4]},
	} {
		if got := ask(t, ipnibatch.Wrap(s), test.Request); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestSlowPublisherSendsWhatItHas(t *testing.T) {
	s := newSite()
	for range 10 {
		s.publish(1)
	}
	slow := ipnibatch.Wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(100 * time.Millisecond)
		s.ServeHTTP(w, r)
	}))
	for _, r := range []batch.Request{{From: s.ads[9], Limit: 10}, {Entries: s.chunks}} {
		if got := ask(t, slow, r); len(got) != 3 {
			t.Errorf("got %d blocks, want 3", len(got))
		}
	}
}

func TestPublishersRefusalHolds(t *testing.T) {
	s := newSite()
	s.publish(1)
	closed := ipnibatch.Wrap(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusForbidden) }))
	if got := ask(t, closed, batch.Request{From: s.ads[0], Limit: 1}); got != nil {
		t.Errorf("got %v", got)
	}
}

func TestBadRequests(t *testing.T) {
	s := newSite()
	s.publish(1)
	id := s.ads[0].String()
	for _, query := range []string{
		"", "from=x&limit=1", "from=" + id, "from=" + id + "&limit=0", "from=" + id + "&limit=4097", "from=" + id + "&limit=1&until=x",
		"from=" + id + "&limit=1&entries=" + id, "entries=", "entries=" + id + ",x", "entries=" + strings.Repeat(id+",", 64) + id,
	} {
		if w := get(t, ipnibatch.Wrap(s), "batch?"+query); w.Code != http.StatusBadRequest {
			t.Errorf("%.80q: status %d", query, w.Code)
		}
	}
}

func TestOtherIndexersSeeNoChange(t *testing.T) {
	s := newSite()
	s.publish(1)
	server := httptest.NewServer(ipnibatch.Wrap(s))
	defer server.Close()
	client := ipnisync.NewSync(cidlink.DefaultLinkSystem(), nil)
	defer client.Close()
	addr := must(maurl.FromURL(must(url.Parse(server.URL + "/below"))))
	if head, err := must(client.NewSyncer(peer.AddrInfo{ID: s.ID(), Addrs: []multiaddr.Multiaddr{addr}})).GetHead(t.Context()); head != s.ads[0] {
		t.Errorf("the head is %v: %v", head, err)
	}
	if got := must(io.ReadAll(get(t, ipnibatch.Wrap(s), s.ads[0].String()).Body)); !bytes.Equal(got, s.store.Bag[s.ads[0].KeyString()]) {
		t.Errorf("the block is %q", got)
	}
	if offer := get(t, ipnibatch.Wrap(s), "head").Header().Get("Hushdex-Batch"); offer != "1" {
		t.Errorf("the head offers batches of version %q", offer)
	}
}
