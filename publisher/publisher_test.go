package publisher

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
)

// openFor returns a publisher whose index gives the state of each advertisement that is asked after in a batch.
func openFor(t testing.TB, dir string, state func(ad string) string) *Publisher {
	index := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked struct{ Ads []string }
		if r.Method != http.MethodPost || json.NewDecoder(r.Body).Decode(&asked) != nil {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		var answer struct{ Statuses []Status }
		for _, ad := range asked.Ads {
			answer.Statuses = append(answer.Statuses, Status{State: state(ad), Indexed: state(ad) == "acknowledged"})
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(index.Close)
	return must(Open(Config{Dir: dir, Ingest: index.URL, URL: "http://provider.example", Log: slog.New(slog.DiscardHandler)}))
}

func uploading(n int) Change {
	return Change{ContextID: fmt.Append(nil, n), Metadata: []byte{0x80, 0x12}, Hashes: Hashes(hashOf(n))}
}

func uploads(count int) (changes []Change) {
	for n := range count {
		changes = append(changes, uploading(n))
	}
	return changes
}

func TestCallsThatShareAWriteFailAloneAndMakeOneChain(t *testing.T) {
	const calls = 4 * packAfter
	first := openFor(t, t.TempDir(), nil)
	processes, ads := []*Publisher{first, must(Open(first.cfg))}, make([]cid.Cid, calls)
	var calling sync.WaitGroup
	for n := range calls {
		calling.Go(func() {
			changes := []Change{uploading(n)}
			if n%5 == 0 { // which is found only as it is signed
				changes = append(changes, Change{Addrs: []string{"/ip4/0.0.0.0/tcp/1"}})
			}
			receipts, err := processes[n%2].Publish(t.Context(), changes...)
			if (err != nil) != (n%5 == 0) {
				t.Errorf("call %d: %v", n, err)
			} else if err == nil {
				ads[n] = receipts[0].Ad()
			}
		})
	}
	calling.Wait()
	ads = slices.DeleteFunc(ads, func(ad cid.Cid) bool { return !ad.Defined() })
	reopened := must(Open(first.cfg))
	whole := must(reopened.chain.tailAfter(cid.Undef))
	for _, ad := range whole.ads {
		if !slices.Contains(ads, ad.CID) {
			t.Errorf("the chain has context %q of a call that failed", ad.ContextID)
		}
	}
	if _, packed, _ := reopened.chain.tip(); !packed || len(whole.ads) != len(ads) || reopened.Check() != nil {
		t.Errorf("%d calls made a chain of %d, packed: %v, %v", len(ads), len(whole.ads), packed, reopened.Check())
	}
}

func TestChangesInPacksOutlastAReplacementUnderWay(t *testing.T) {
	p := openFor(t, t.TempDir(), nil)
	must(p.Publish(t.Context(), uploads(packAfter+1)...))
	replacing := uploading(0)
	replacing.Replace, replacing.Hashes = true, counting(chunkHashes+1, nil)
	must(p.Publish(t.Context(), replacing))
	must(p.Publish(t.Context(), uploading(1)))
	for _, change := range []Change{uploading(0), {ContextID: replacing.ContextID, Metadata: []byte{0xa0, 0x12, 0}}, {ContextID: replacing.ContextID, Remove: true}} {
		if ads := must(must(Open(p.cfg)).Publish(t.Context(), change))[0].Ads; len(ads) != 2 {
			t.Errorf("%+v made %d advertisements, and so left out the temporary context", change, len(ads))
		}
	}
	must(0, p.Check())
}

func TestACopyOfABusyFolderHasAllThatWasSavedBeforeIt(t *testing.T) {
	p := openFor(t, t.TempDir(), nil)
	must(p.Publish(t.Context(), uploads(packAfter+1)...))
	var stop atomic.Bool
	var busy sync.WaitGroup
	busy.Go(func() {
		for n := 0; !stop.Load() && n < 500; n++ {
			must(p.Publish(t.Context(), uploading(n)))
		}
	})
	defer busy.Wait()
	defer stop.Store(true)
	for range 5 {
		before, cfg := must(p.Head()), p.cfg
		cfg.Dir = t.TempDir()
		must(0, os.CopyFS(cfg.Dir, os.DirFS(p.cfg.Dir)))
		if copied := must(Open(cfg)); copied.Check() != nil || !copied.Has(before) {
			t.Fatalf("the copy has the earlier head: %v, %v", copied.Has(before), copied.Check())
		}
	}
}

func TestWaitGivesEachAdvertisementsOwnVerdict(t *testing.T) {
	states := map[string]string{}
	p := openFor(t, t.TempDir(), func(ad string) string { return states[ad] })
	cases := []struct{ state, want string }{{"rejected", "was rejected"}, {"unknown", "gone past it"}, {"waiting", `state is "waiting"`}, {"acknowledged", "<nil>"}}
	receipts := must(p.Publish(t.Context(), uploads(len(cases))...))
	for i, c := range cases {
		states[receipts[i].Ad().String()] = c.state
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var waiting sync.WaitGroup
	for i, c := range cases {
		waiting.Go(func() {
			if err := p.Wait(ctx, receipts[i].Ad()); !strings.Contains(fmt.Sprint(err), c.want) {
				t.Errorf("one that is %s: %v", c.state, err)
			}
		})
	}
	for count := 0; count < len(cases); time.Sleep(time.Millisecond) {
		p.waiters.mu.Lock()
		count = len(p.waiters.list)
		p.waiters.mu.Unlock()
	}
	must(0, p.waiters.poll(ctx, p.index, p.Head))
	cancel()
	waiting.Wait()
	if err := p.Wait(t.Context(), cid.NewCidV1(cid.DagJSON, hashOf(0))); err == nil {
		t.Error("it waited for another chain's advertisement")
	}
}

func TestAChainGoesToNoOtherIndexUnasked(t *testing.T) {
	dir := t.TempDir()
	first, second := openFor(t, dir, nil), openFor(t, dir, nil)
	must(second.Publish(t.Context()))
	head := must(first.Publish(t.Context(), uploading(0)))[0].Ad()
	_, err := second.Publish(t.Context(), uploading(1))
	for _, err := range []error{err, (&announcer{Publisher: second}).announce(t.Context())} {
		if _, refused := errors.AsType[*Disclosure](err); !refused || must(second.Head()) != head {
			t.Errorf("the second index got the chain: %v", err)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	for _, callers := range []int{1, 256} {
		b.Run(fmt.Sprint(callers, " callers"), func(b *testing.B) {
			p := openFor(b, b.TempDir(), nil)
			var calling sync.WaitGroup
			for caller := range callers {
				calling.Go(func() {
					for n := caller; n < b.N; n += callers {
						must(p.Publish(b.Context(), uploading(n)))
					}
				})
			}
			calling.Wait()
		})
	}
}
