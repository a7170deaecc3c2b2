package front

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// wantStatuses checks the status of every request that draws readers to a server, or keeps them there.
func (n *testNode) wantStatuses(key ohttp.KeyConfig, ready bool) {
	c := n.cluster
	encapsulated, _, _ := key.Encapsulate(ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: lookup.AppendRequest(nil, []lookup.Query{low})})
	dialer := websocket.Dialer{NetDialContext: c.network.Dial}
	ws, upgrade, err := dialer.Dial("ws"+strings.TrimPrefix(n.url, "http")+lookup.StreamPath, nil)
	if upgrade.Body.Close(); err == nil {
		ws.Close()
	}
	for what, status := range map[string]int{
		"a stream":                upgrade.StatusCode,
		"the layout":              c.do(http.MethodGet, n.url+lookup.LayoutPath, "", nil).StatusCode,
		"the key":                 c.do(http.MethodGet, n.url+ohttp.GatewayPath, "", nil).StatusCode,
		"an encapsulated request": c.do(http.MethodPost, n.url+ohttp.GatewayPath, "", encapsulated).StatusCode,
	} {
		if ready && status > http.StatusOK || !ready && status != http.StatusServiceUnavailable {
			c.Errorf("ready is %v, and %s got %d", ready, what, status)
		}
	}
}

func TestAFrontThatIsNotReadyTurnsItsReadersAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		front, key := c.start(&testNode{fronts: []index.Node{}}, false), c.nodes[0].keyring().Offered
		for range 2 {
			front.notReady.Store(false)
			time.Sleep(2 * upkeepEvery)
			front.wantStatuses(key, true)
			stream := front.openStream()
			front.wantAnswer(low, stream.ask(low))
			front.notReady.Store(true)
			time.Sleep(2 * time.Second)
			front.wantStatuses(key, false)
			stream.ask(low)
			synctest.Wait()
			stream.mu.Lock()
			if !stream.ended {
				t.Error("its stream is still open")
			}
			stream.mu.Unlock()
		}
	})
}

func TestANodeThatIsCopyingItsFirstShardsTakesStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		n, before := c.nodes[3], *c.shards
		before.Shards = []index.Shard{c.shards.Shards[0], {Span: n.owned, Owner: 1, MoveTarget: 2}}
		n.oldMap.Store(&before)
		n.notReady.Store(true)
		time.Sleep(2 * unfitAfter)
		n.wantAnswer(low, n.openStream().ask(low))
	})
}

func TestAWipedFrontAnswersNothingBeforeItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		front := &testNode{fronts: []index.Node{}}
		front.noMap.Store(true)
		front.notReady.Store(true)
		c.start(front, false)
		for range 3 {
			front.wantStatuses(c.nodes[0].keyring().Offered, false)
			if a := front.lookUp(low)[0]; a.Status != lookup.Unavailable {
				t.Errorf("a lookup got %v", a.Status)
			}
			for _, path := range []string{encryptedPath + "multihash/5620" + strings.Repeat("00", 32), metadataPath + strings.Repeat("1", 32)} {
				if r := c.do(http.MethodGet, front.url+path, "", nil); r.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("%s got %s", path, r.Status)
				}
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAnEncapsulatedBucketAcrossShardsHasTheBudgetOfAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(600)
		c.nodes[0].wantAnswer(everything, c.nodes[0].askEncapsulated(everything))
		for i := range 2000 {
			c.add(match(index.Key(bytes.Repeat([]byte{7}, index.KeySize)), index.ProviderNumber(i), 1))
		}
		if a := c.nodes[0].askEncapsulated(everything); a.Status != lookup.TooLarge {
			t.Errorf("past its budget it got %v", a.Status)
		}
	})
}

func TestAServerThatStopsLetsStockLookupsEndAndBeginsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		n, drained := c.nodes[0], make(chan time.Time)
		first := n.url + encryptedPath + "multihash/5620" + strings.Repeat("00", 32)
		c.do(http.MethodGet, first, "", nil)
		go func() {
			n.Drain(t.Context())
			drained <- time.Now()
		}()
		for range 4 {
			time.Sleep(stockPause / 2)
			begun, followed := c.do(http.MethodGet, first, "", nil), c.do(http.MethodGet, n.url+metadataPath+strings.Repeat("1", 32), "", nil)
			if begun.StatusCode != http.StatusServiceUnavailable || followed.StatusCode != http.StatusOK {
				t.Errorf("a first request got %s, and a later one %s", begun.Status, followed.Status)
			}
		}
		if last := time.Now(); (<-drained).Sub(last) != stockPause {
			t.Error("it did not wait for the last request")
		}
	})
}

func TestAStockLookupThatFindsProvidersBeginsOnlyWhileAWorkerCanDescribeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		c.add(match(index.Key(bytes.Repeat([]byte{7}, index.KeySize)), 1, 1))
		n := c.nodes[0]
		want := func(path string, code int) {
			t.Helper()
			if r := c.do(http.MethodGet, n.url+path, "", nil); r.StatusCode != code {
				t.Errorf("%s got %s, not %d", path, r.Status, code)
			}
		}
		stored := encryptedPath + "multihash/5620" + strings.Repeat("07", 32)
		n.noWorker.Store(true)
		want(stored, http.StatusServiceUnavailable)
		want(encryptedPath+"multihash/5620"+strings.Repeat("08", 32), http.StatusNotFound)
		want(metadataPath+strings.Repeat("1", 32), http.StatusOK)
		time.AfterFunc(time.Second/2, func() { n.noWorker.Store(false) })
		want(stored, http.StatusOK)
	})
}

func TestABalancerIsToldNotToRepeatOnlyALookupOfAGroupThatIsKnownToBeDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		front := c.start(&testNode{fronts: []index.Node{}}, false)
		for _, n := range c.nodes[:3] {
			n.cutOff.Store(true)
		}
		want := func(header string, code int) {
			t.Helper()
			time.Sleep(time.Second)
			native, _ := http.NewRequest(http.MethodPost, front.url+lookup.LookupPath, bytes.NewReader(lookup.AppendRequest(nil, []lookup.Query{low})))
			stock, _ := http.NewRequest(http.MethodGet, front.url+encryptedPath+"multihash/5620"+strings.Repeat("00", 32), nil)
			for _, request := range []*http.Request{native, stock} {
				request.Header.Set(header, "1")
				r, err := c.client.Do(request)
				if err != nil {
					t.Fatal(err)
				}
				if r.Body.Close(); r.StatusCode != code {
					t.Errorf("with %s, %s got %s", header, request.Method, r.Status)
				}
			}
		}
		want(repeatsHeader, http.StatusServiceUnavailable)
		front.hearsOfDown.Store(true)
		want("Other", http.StatusServiceUnavailable)
		want(repeatsHeader, http.StatusGatewayTimeout)
		if _, suspected := front.suspected.Load(low.Key.Slot()); !suspected {
			t.Error("the replica has not heard of the failures")
		}
	})
}
