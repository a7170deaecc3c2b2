package publisher

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func hashOf(i int) multihash.Multihash {
	return must(multihash.Sum(fmt.Append(nil, i), multihash.SHA2_256, -1))
}

// counting yields n hashes, and then err if there is one.
func counting(n int, err error) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for i := range n {
			if !yield(hashOf(i), nil) {
				return
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

var noLog = slog.New(slog.DiscardHandler)

func open(dir string) *chain { return must(openChain(dir, must(ownKey(dir)), noLog)) }

func (c *chain) appendOne(ctx context.Context, change Change) (Receipt, error) {
	receipts, err := c.Append(ctx, nil, change)
	if err != nil {
		return Receipt{}, err
	}
	return receipts[0], nil
}

func adding(n int) Change {
	return Change{ContextID: []byte("context"), Metadata: []byte{0x80, 0x12}, Hashes: counting(n, nil)}
}

func fetcher(t *testing.T, c *chain) *fetch.Client {
	network := fetch.NewNetwork(fetch.Options{AllowPrivate: true})
	network.FetchFor("mine")
	must(0, c.saveAudience(audience{"url": {Name: "mine"}}))
	t.Cleanup(network.Close)
	return network.Client(c.ID, serve(t, c, nil))
}

// serve returns the address of a new server of c, which vouches for that one unless it is given another.
func serve(t *testing.T, c *chain, vouched multiaddr.Multiaddr) multiaddr.Multiaddr {
	server := httptest.NewUnstartedServer(nil)
	addr := must(maurl.FromURL(&url.URL{Scheme: "http", Host: server.Listener.Addr().String()}))
	if vouched == nil {
		vouched = addr
	}
	server.Config.Handler = c.Handler(*must(maurl.ToURL(vouched)))
	server.Start()
	t.Cleanup(server.Close)
	return addr
}

func TestServerVouchesForEachIndexsOwnPath(t *testing.T) {
	c := open(t.TempDir())
	must(c.appendOne(t.Context(), adding(1)))
	must(0, c.saveAudience(audience{"a": {OwnPath: true, Name: "a"}, "b": {OwnPath: true, Name: "b"}}))
	base := url.URL{Scheme: "http", Host: "p.example:3104", Path: "/under"}
	for _, index := range []string{"a", "b"} {
		answer, own := httptest.NewRecorder(), tag([]byte(index))
		c.Handler(base).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/"+own+"/ipni/v1/ad/head", nil))
		given := must(maurl.FromURL(must(url.Parse("http://p.example:3104/under/" + own))))
		if answer.Header().Get(fetch.VouchHeader) != must(fetch.Vouch(c.key, index, must(c.Head()), given)) {
			t.Errorf("index %s gets no word for %s", index, given)
		}
	}
}

func TestEarlierAdvertisementsAreCheckedManyAtOnce(t *testing.T) {
	ads := make([]cid.Cid, 2*checksAtOnce+3)
	for n := range ads {
		ads[n] = cid.NewCidV1(cid.DagJSON, hashOf(n))
	}
	skipped := ads[checksAtOnce+5]
	var together sync.WaitGroup
	together.Add(checksAtOnce)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	all := make(chan struct{})
	go func() { together.Wait(); close(all) }()
	index := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ad, _ := cid.Decode(path.Base(r.URL.Path)) // an announce names none
		if slices.Contains(ads[1:1+checksAtOnce], ad) {
			together.Done()
			select {
			case <-all:
			case <-r.Context().Done():
				cancel()
			}
		}
		_ = json.NewEncoder(w).Encode(Status{Indexed: ad != skipped, State: map[bool]string{true: "skipped"}[ad == skipped]})
	}))
	defer index.Close()
	checking := false
	err := open(t.TempDir()).Await(ctx, Index{must(url.Parse(index.URL))}, multiaddr.StringCast("/ip4/127.0.0.1/tcp/1/http"), ads,
		func(s Status) { checking = checking || s.Checking })
	if passed, ok := errors.AsType[*NotAppliedError](err); !ok || passed.Ad != skipped || !checking {
		t.Fatalf("it reported progress: %v, and ended with %v", checking, err)
	}
}

func TestServerVouchesForItsOwnAddressOnly(t *testing.T) {
	c, ctx := open(t.TempDir()), t.Context()
	must(c.appendOne(ctx, adding(1)))
	client := fetcher(t, c)
	must(client.Head(ctx, cid.Undef))
	home := client.Addrs()[0]

	// A folder with the same key and another chain, at another port, need not wait for the first to fall silent.
	again := must(openChain(t.TempDir(), c.key, noLog))
	must(again.appendOne(ctx, adding(2)))
	for _, test := range []struct {
		index   string
		vouched multiaddr.Multiaddr
		want    bool
	}{{"mine", home, false}, {"another", nil, false}, {"mine", nil, true}} {
		must(0, again.saveAudience(audience{"url": {Name: test.index}, "served": {Name: "mine", OwnPath: true}}))
		client.Offer(serve(t, again, test.vouched))
		client.OtherHeads(ctx, cid.Undef)
		if got := client.MayFork(ctx, must(again.Head()), true); got != test.want {
			t.Fatalf("a server that vouches for %v to %s may fork: %v", test.vouched, test.index, got)
		}
	}
}

func TestChainSurvivesReopeningAndServesEveryHash(t *testing.T) {
	const n = 2*chunkHashes + 1
	dir, ctx := t.TempDir(), t.Context()
	client := fetcher(t, open(dir))
	if head := must(client.Head(ctx, cid.Undef)); head.Defined() {
		t.Fatalf("an empty chain has head %s", head)
	}
	added := must(open(dir).appendOne(ctx, adding(n)))
	index := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	defer index.Close()
	knowledge := func(contextID string) string {
		return fmt.Sprint(open(dir).Metadata(ctx, Index{must(url.Parse(index.URL))}, []byte(contextID)))
	}
	held, stranger := knowledge("context"), knowledge("other")
	removed := must(open(dir).appendOne(ctx, Change{ContextID: []byte("context"), Remove: true}))
	if held != "[128 18] true <nil>" || stranger != "[] false <nil>" || knowledge("context") != "[] true <nil>" {
		t.Error("the chain is wrong about which contexts it holds")
	}
	last := must(client.Advertisement(ctx, must(client.Head(ctx, cid.Undef))))
	if last.CID != removed.Ads[0] || !last.Remove || last.Previous != added.Ads[0] || last.Verify() != nil {
		t.Fatalf("the head is %+v", last)
	}
	entries, got := client.Entries(must(client.Advertisement(ctx, added.Ads[0])).Entries, fetch.Retry), map[string]bool{}
	for at, more := fetch.Cursor(nil), true; more; more = len(at) > 0 {
		piece := must(entries.Read(ctx, at))
		for _, hash := range piece.Hashes {
			got[string(hash)] = true
		}
		at = piece.Next
	}
	for i := range n {
		hash := hashOf(i)
		if !got[string(hash)] || len(got) != n || added.Hashes != n {
			t.Fatalf("%s is missing, or %d and %d are not %d", hash, len(got), added.Hashes, n)
		}
	}
}

func TestRunsAtOnceMakeOneChain(t *testing.T) {
	const runs = 8
	dir := t.TempDir()
	var wg sync.WaitGroup
	for range runs {
		wg.Go(func() { must(open(dir).appendOne(t.Context(), adding(1))) })
	}
	wg.Wait()
	client, length := fetcher(t, open(dir)), 0
	for id := must(client.Head(t.Context(), cid.Undef)); id.Defined(); id = must(client.Advertisement(t.Context(), id)).Previous {
		length++
	}
	if length != runs {
		t.Fatalf("%d runs made a chain of %d", runs, length)
	}
}

func TestBadInputLeavesTheChainAsItWas(t *testing.T) {
	c := open(t.TempDir())
	head := must(c.appendOne(t.Context(), adding(1))).Ads[0]
	for reason, spoil := range map[string]func(*Change){
		"no blocks":       func(c *Change) { c.Hashes = counting(0, nil) },
		"bad line":        func(c *Change) { c.Hashes = counting(chunkHashes+1, errors.New("bad line")) },
		"not a multihash": func(c *Change) { c.Hashes = Hashes([]byte("text")) },
		"over 128 bytes":  func(c *Change) { c.Hashes = Hashes(append([]byte{0, 0x81, 1}, make([]byte, 129)...)) },
		"needs metadata":  func(c *Change) { c.Metadata = nil },
		"takes no hashes": func(c *Change) { c.Remove = true },
		"needs a context": func(c *Change) { c.ContextID = nil },
		"64 bytes":        func(c *Change) { c.ContextID = make([]byte, 65) },
		"not a multiaddr": func(c *Change) { c.Addrs = []string{"example.org"} },
	} {
		change := adding(1)
		spoil(&change)
		if _, err := c.appendOne(t.Context(), change); err == nil || !strings.Contains(err.Error(), reason) || must(c.Head()) != head {
			t.Errorf("%s: got %v", reason, err)
		}
	}
}

func TestReadKeyTakesAKuboConfig(t *testing.T) {
	dir := t.TempDir()
	key, config := must(ownKey(dir)), filepath.Join(dir, "config")
	must(0, os.WriteFile(config, must(json.Marshal(map[string]any{"Identity": map[string]any{"PrivKey": must(os.ReadFile(filepath.Join(dir, "key")))}})), 0o600))
	if !must(ReadKey(config)).Equals(key) {
		t.Error("the key differs")
	}
	must(0, os.WriteFile(filepath.Join(dir, "key"), []byte("damaged"), 0o600))
	if _, err := ownKey(dir); err == nil {
		t.Error("a damaged key was replaced")
	}
}

func TestAFolderGetsNoSecondProviderUnasked(t *testing.T) {
	dir := t.TempDir()
	given := must(openChain(dir, must(ownKey(t.TempDir())), noLog))
	must(given.appendOne(t.Context(), adding(1)))
	if _, _, err := FolderKey(dir); err == nil || !strings.Contains(err.Error(), given.ID.String()) {
		t.Errorf("beside another's chain: %v", err)
	}
	if _, err := os.Stat(filepath.Join(dir, "key")); err == nil {
		t.Error("a key was made")
	}
	must(open(dir).appendOne(t.Context(), adding(1)))
	if own, others, err := FolderKey(dir); err != nil || !own.Equals(open(dir).key) || len(others) != 1 || others[0] != given.ID.String() {
		t.Errorf("with both chains: %v, %v", others, err)
	}
}

func TestAwait(t *testing.T) {
	c, ad := open(t.TempDir()), cid.NewCidV0(hashOf(0))
	for name, tc := range map[string]struct {
		announce int
		statuses []string
		shown    string
		err      string
	}{
		"acknowledged":  {204, []string{`{"State":"queued"}`, `{"State":"queued"}`, `{"State":"acknowledged","Indexed":true}`}, "queued  false\nqueued  false\nacknowledged  true\n", ""},
		"after a fault": {204, []string{``, `{"Indexed":true}`}, "no status EOF false\n  true\n", ""},
		"rejected":      {204, []string{`{"State":"rejected","Reason":"\u001b[2J"}`}, "rejected \x1b[2J false\n", "was rejected"},
		"not allowed":   {403, nil, "", "403"},
	} {
		var asked atomic.Int32
		index := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/announce" {
				w.WriteHeader(tc.announce)
			} else if r.URL.Path == "/sync/status/ad/"+ad.String() {
				_, _ = io.WriteString(w, tc.statuses[asked.Add(1)-1])
			}
		}))
		var shown strings.Builder
		err := c.Await(context.Background(), Index{must(url.Parse(index.URL))}, multiaddr.StringCast("/dns4/a.example/https"), []cid.Cid{ad}, func(s Status) { fmt.Fprintln(&shown, s.State, s.Reason, s.Indexed) })
		index.Close()
		if shown.String() != tc.shown || (err == nil) != (tc.err == "") || !strings.Contains(fmt.Sprint(err), tc.err) {
			t.Errorf("%s: showed %q and returned %v", name, &shown, err)
		}
	}
}

func TestAnAdvertisementThatIsOnItsWayIsNotCalledUnheardOf(t *testing.T) {
	c, earlier, head := open(t.TempDir()), cid.NewCidV0(hashOf(0)), cid.NewCidV0(hashOf(1))
	const unheard, unfollowed = `{"State":"unknown","Reason":"never named"}`, `{"State":"unknown","Reason":"not under the head","Publisher":"p"}`
	for ofHead, want := range map[string]string{`{"State":"in-progress"}`: "in-progress ", unheard: "unknown " + notTakenUp, unfollowed: "unknown not under the head"} {
		index := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, cmp.Or(map[string]string{earlier.String(): unheard, head.String(): ofHead}[filepath.Base(r.URL.Path)], "null"))
		}))
		ctx, cancel := context.WithCancel(t.Context())
		var shown string
		_ = c.Await(ctx, Index{must(url.Parse(index.URL))}, multiaddr.StringCast("/dns4/a.example/https"), []cid.Cid{earlier, head}, func(s Status) {
			shown = s.State + " " + s.Reason
			cancel()
		})
		if index.Close(); shown != want {
			t.Errorf("with a head that is %s, it showed %q", ofHead, shown)
		}
	}
}

func TestTheBareURLAnswersOnlyIndexesThatTheChainIsFor(t *testing.T) {
	c := open(t.TempDir())
	first := must(c.appendOne(t.Context(), adding(1))).Ads[0]
	head := must(c.appendOne(t.Context(), adding(2))).Ads[0]
	another := must(must(openChain(t.TempDir(), c.key, noLog)).appendOne(t.Context(), adding(3))).Ads[0]
	must(0, c.saveAudience(audience{"url": {Name: "listed"}}))
	addr := serve(t, c, nil)
	for _, test := range []struct {
		index          string
		followed, want cid.Cid
	}{
		{"listed", cid.Undef, head}, {"listed", another, head}, {"unlisted", first, head}, {"", cid.Undef, head},
		{"unlisted", another, cid.Undef}, {"unlisted", cid.Undef, cid.Undef},
	} {
		network := fetch.NewNetwork(fetch.Options{AllowPrivate: true})
		if test.index != "" {
			network.FetchFor(test.index)
		}
		client := network.Client(c.ID, addr)
		client.RecallHead(test.followed)
		if got, err := client.Head(t.Context(), cid.Undef); got != test.want {
			t.Errorf("index %q, which follows %s, got %s: %v", test.index, test.followed, got, err)
		}
		network.Close()
	}
}
