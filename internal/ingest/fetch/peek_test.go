package fetch

import (
	"bytes"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/proto/batch"
	"github.com/hushdex/hushdex/ipnibatch"
)

func cidsOf(ads []*Advertisement) (ids []cid.Cid) {
	for _, ad := range ads {
		ids = append(ids, ad.CID)
	}
	return ids
}

func TestBatchesGiveWhatSingleRequestsDo(t *testing.T) {
	for _, codec := range codecs {
		synctest.Test(t, func(t *testing.T) {
			c := newChain(codec)
			ads := []cid.Cid{c.extend(), c.extend(), c.extend()}
			if plain := bubbledClient(t, c, c.at(adPath)); plain.SendsAdBatches() || plain.SendsEntryBatches() {
				t.Error("a publisher that offers no batches would be asked for them")
			}
			client := bubbledClient(t, c, ipnibatch.Wrap(c.at(adPath)).ServeHTTP)
			if got := cidsOf(must(client.PeekBatch(t.Context(), ads[2], ads[0], 10))); !slices.Equal(got, []cid.Cid{ads[2], ads[1]}) {
				t.Errorf("the batch has %v", got)
			}
			roots := []cid.Cid{c.chunks(hashes(1), 1), c.chunks(hashes(5), 2), c.chunks(append(hashes(2), []byte("no multihash")), 3)}
			pieces := client.PeekEntries(t.Context(), append(roots, ads[0], c.chunks(hashes(2000), 2000)))
			for _, root := range roots {
				want := must(client.Entries(root, Retry).Read(t.Context(), nil))
				if got := pieces[root]; !sameHashes(got.Hashes, want.Hashes) || !bytes.Equal(got.Next, want.Next) {
					t.Errorf("got %v, want %v", got, want)
				}
			}
			if len(pieces) != len(roots) || !client.SendsAdBatches() || !client.SendsEntryBatches() {
				t.Errorf("there are %d pieces, or batches are no longer asked for", len(pieces))
			}
		})
	}
}

func TestOnlyTheRightBlocksOfABatchAreUsed(t *testing.T) {
	c := newChain(cid.DagJSON)
	a := []cid.Cid{c.extend(), c.extend(), c.extend()}
	e := []cid.Cid{c.chunks(hashes(1), 1), c.chunks(hashes(2), 2)}
	of := func(ids ...cid.Cid) (answer []byte) {
		for _, id := range ids {
			answer = batch.Append(answer, c.get(id))
		}
		return answer
	}
	for name, test := range map[string]struct {
		answer      []byte
		code        int
		delay       time.Duration
		ads, pieces int
	}{
		"empty":                {},
		"a web page":           {answer: []byte("<html>hello</html>")},
		"another start":        {answer: of(a[1], a[0])},
		"one left out":         {answer: of(a[2], a[0]), ads: 1},
		"an altered one":       {answer: append(of(a[2]), bytes.Replace(of(a[1], a[0]), []byte("4001"), []byte("4002"), 1)...), ads: 1},
		"cut short":            {answer: of(a[2], a[1])[:len(of(a[2]))+100], ads: 1},
		"a huge length":        {answer: append(of(a[2]), 0xff, 0xff, 0xff, 0xff, 1), ads: 1},
		"past the start":       {answer: of(a[2], a[1], a[0], a[2], cid.Undef), ads: 3},
		"entries out of order": {answer: of(e[1], e[0])},
		"one wrong chunk":      {answer: of(e[1], e[1]), pieces: 1},
		"too many chunks":      {answer: of(e[0], e[1], e[0]), pieces: 2},
		"too large":            {answer: append(of(a[2]), make([]byte, batch.MaxSize)...)},
		"not found":            {code: http.StatusNotFound},
		"an error":             {code: http.StatusInternalServerError},
		"too late":             {answer: of(a[2]), delay: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := bubbledClient(t, c, func(w http.ResponseWriter, r *http.Request) {
					if path.Base(r.URL.Path) != batch.Name {
						ipnibatch.Wrap(c.at(adPath)).ServeHTTP(w, r)
						return
					}
					select {
					case <-time.After(test.delay):
					case <-r.Context().Done():
					}
					w.WriteHeader(max(test.code, http.StatusOK))
					_, _ = w.Write(test.answer)
				})
				ads, _ := client.PeekBatch(t.Context(), a[2], e[0], 10)
				if want := []cid.Cid{a[2], a[1], a[0]}[:test.ads]; !slices.Equal(cidsOf(ads), want) || client.SendsAdBatches() != (test.ads > 0) {
					t.Errorf("got %v, want %v; it would ask again: %v", cidsOf(ads), want, client.SendsAdBatches())
				}
				pieces := client.PeekEntries(t.Context(), e)
				if len(pieces) != test.pieces || client.SendsEntryBatches() != (test.pieces > 0) || test.pieces > 0 && !sameHashes(pieces[e[1]].Hashes, hashes(2)) {
					t.Errorf("got %v; it would ask again: %v", pieces, client.SendsEntryBatches())
				}
				must(client.Advertisement(t.Context(), a[1]))
			})
		})
	}
}

func TestAPeekedHeadChangesNoStanding(t *testing.T) {
	c := newChain(cid.DagJSON)
	first := c.extend()
	client := c.serve(t)
	wantHead(t, client, first)
	second := c.extend()
	if got := must(client.PeekHead(t.Context())); got != second {
		t.Fatalf("the head is %v", got)
	}
	if !client.MayFork(t.Context(), first, false) || client.MayFork(t.Context(), second, true) {
		t.Error("the peek has changed which head the address is known to serve")
	}
	c.identity = newIdentity(2)
	_, err := client.PeekHead(t.Context())
	wantKind(t, err, ErrCorrupt)
}

func TestOnlyAFarAddressThatKeepsUpGetsMoreRequestsAtOnce(t *testing.T) {
	const trip = 80 * time.Millisecond
	for name, test := range map[string]struct {
		// takes is how long a block takes beside so many requests.
		head        time.Duration
		takes       func(active int32) time.Duration
		least, most int32
	}{
		"far":             {trip, func(int32) time.Duration { return trip }, 160, 160},
		"near and slow":   {time.Millisecond, func(int32) time.Duration { return trip }, 32, 32},
		"far and crowded": {trip, func(active int32) time.Duration { return trip + time.Duration(active)*2*time.Millisecond }, 32, 44},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newChain(cid.DagJSON)
				c.extend()
				var mu sync.Mutex
				var active atomic.Int32
				var most int32
				client := bubbledClient(t, c, func(w http.ResponseWriter, r *http.Request) {
					mu.Lock()
					now := active.Add(1)
					most = max(most, now)
					mu.Unlock()
					if path.Base(r.URL.Path) == "head" {
						time.Sleep(test.head)
					} else {
						time.Sleep(test.takes(now))
					}
					active.Add(-1)
					c.at(adPath)(w, r)
				})
				var wg sync.WaitGroup
				for range 2400 { // enough for the limit to reach its top, in whatever order they run
					wg.Go(func() { must(client.Advertisement(t.Context(), c.head)) })
				}
				if wg.Wait(); most < test.least || most > test.most {
					t.Errorf("it had %d requests at once", most)
				}
			})
		})
	}
}
