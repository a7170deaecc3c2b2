package serve

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var (
	low        = lookup.Query{Key: index.Key{0x00}, Bits: 8}
	high       = lookup.Query{Key: index.Key{0xf0}, Bits: 8}
	everything = lookup.Query{}
)

func TestAnyNodeAnswersAnyLookupThroughFaults(t *testing.T) {
	for name, fault := range map[string]func(nodes []*testNode){
		"none":             func([]*testNode) {},
		"no lease":         func(n []*testNode) { n[0].noLease.Store(true); n[3].noLease.Store(true); n[4].noLease.Store(true) },
		"in doubt":         func(n []*testNode) { n[0].inDoubt.Store(true); n[3].inDoubt.Store(true) },
		"two silent peers": func(n []*testNode) { n[3].cutOff.Store(true); n[5].cutOff.Store(true) },
		"a wrong map":      func(n []*testNode) { n[0].owned = index.Span{}; n[4].owned = n[1].owned },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			queries := c.fill(500)
			fault(c.nodes)
			for range 3 {
				c.nodes[0].wantTruth(queries...)
				c.nodes[1].wantTruth(queries...)
			}
		})
	}
}

func TestARequestFullOfDoubtIsNotReadTwice(t *testing.T) {
	c := newTestCluster(t, index.Compact)
	c.fill(500)
	var scans atomic.Int64
	count := func(r index.Range) {
		if r == low.Range() {
			scans.Add(1)
		}
	}
	c.nodes[0].beforeFind.Store(&count)
	c.nodes[0].inDoubt.Store(true)
	c.nodes[0].wantTruth(slices.Repeat([]lookup.Query{low}, 100)...)
	if n := scans.Load(); n > 102 {
		t.Errorf("%d scans for 100 lookups", n)
	}
}

func TestAnswersKeepTheirFormatWhenTheReplicaForgetsItsMap(t *testing.T) {
	c := newTestCluster(t, index.Compact)
	node := c.nodes[0]
	node.noMap.Store(true)
	if a := node.lookUp(low)[0]; a.Status != lookup.Unavailable {
		t.Errorf("before any map: %v", a.Status)
	}
	node.noMap.Store(false)
	forget := func(index.Range) { node.noMap.Store(true) }
	node.beforeFind.Store(&forget)
	node.lookUp(low)
	for _, q := range []lookup.Query{low, high} {
		if answers, header, _ := c.frame(node.post(q).Body); answers[0].Status != lookup.OK || header.Format != index.Compact {
			t.Errorf("got %v in format %q", answers[0].Status, header.Format)
		}
	}
}

func TestReplicaWithoutALeaseSaysSo(t *testing.T) {
	c := newTestCluster(t, index.Compact)
	c.nodes[0].noLease.Store(true)
	for i, n := range c.nodes[:2] {
		if behind := n.post().Header.Get(lookup.BehindHeader) != ""; behind != (i == 0) {
			t.Errorf("node %d: behind is %v", i, behind)
		}
	}
}

func TestLostGroupIsRefusedAndResumes(t *testing.T) {
	c := newTestCluster(t, index.Compact)
	c.fill(5000)
	node := c.nodes[0]
	for _, n := range c.nodes[3:] {
		n.cutOff.Store(true)
	}
	answers := node.lookUp(low, high, lookup.Query{})
	if answers[0].Status != lookup.OK || answers[1].Status != lookup.Unavailable || answers[2].Status != lookup.Unavailable {
		t.Errorf("got %v, %v, and %v for a bucket that is half lost", answers[0].Status, answers[1].Status, answers[2].Status)
	}
	if r := node.post(high); r.StatusCode != http.StatusServiceUnavailable || r.Header.Get("Retry-After") == "" {
		t.Errorf("got %s with %v", r.Status, r.Header)
	}
	c.nodes[4].cutOff.Store(false)
	c.eventually("the group answers", func() bool { return node.lookUp(high)[0].Status == lookup.OK })
	node.wantTruth(high, everything)
}

func TestSlowPeerIsNotTakenForDown(t *testing.T) {
	c := newTestCluster(t, index.Compact)
	c.fill(500)
	stall := func(index.Range) { time.Sleep(downAfter + 2*probeEvery) }
	for _, n := range c.nodes[3:] {
		n.beforeFind.Store(&stall)
	}
	c.nodes[0].wantTruth(high)
}

// The clock stands still here unless everything waits, so a message's timing follows from the rules alone.
func TestLookupsOfManyReadersShareMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		c.add(match(low.Key, 1, 1))
		front, readers := c.nodes[3], 2*maxBatch+11
		slow := func(index.Range) { time.Sleep(time.Microsecond) }
		for _, n := range c.nodes {
			n.beforeFind.Store(&slow)
		}
		ask := func(l query) {
			if a := front.ask(fromReader, []query{l}, time.Now())[0]; a.Status != lookup.OK || len(a.Entries) != 1 {
				t.Errorf("%v with %d entries", a.Status, len(a.Entries))
			}
		}
		began := time.Now()
		ask(query{Range: low.Range()})
		if time.Since(began) >= hold {
			t.Errorf("a lone lookup waited %v", time.Since(began))
		}
		var group sync.WaitGroup
		for range readers {
			group.Go(func() { ask(query{Range: low.Range()}) })
		}
		group.Wait()
		// The lone one; the first of the many; two full batches; the rest.
		if got := front.requests.Load(); got != 5 {
			t.Errorf("%d lookups took %d replies", readers+1, got)
		}
	})
}

func TestBusyGroupIsNotAskedEverythingTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		front, lookups := c.nodes[3], slices.Repeat([]query{{Range: low.Range()}}, 4*lookup.SecondTryBurst)
		for _, n := range c.nodes[:3] {
			n.open.Add(maxOpen)
			defer n.open.Add(-maxOpen)
		}
		for _, a := range front.ask(fromReader, lookups, time.Now()) {
			if a.Status != lookup.Overloaded {
				t.Fatalf("got %v", a.Status)
			}
		}
		// Without a budget, each of the three replicas would be asked for everything.
		if got, most := front.requests.Load(), (len(lookups)+2*lookup.SecondTryBurst)/maxBatch; got > int64(most) {
			t.Errorf("%d requests, want at most %d", got, most)
		}
	})
}

func TestLongQueueAtPeersIsShedAndAShortOneIsNot(t *testing.T) {
	for perRequest, wantShed := range map[int]bool{1: false, maxBatch: true} {
		synctest.Test(t, func(t *testing.T) {
			c := newQuietCluster(t, index.Compact)
			// However large a batch is, it takes three times what makes a request late.
			slow := func(r index.Range) {
				if r != low.Range() {
					time.Sleep(3 * shedAfter)
				}
			}
			for _, n := range c.nodes {
				n.beforeFind.Store(&slow)
			}
			lookups := append(slices.Repeat([]query{{Range: low.Range()}}, perRequest-1), query{Range: index.Exact(low.Key)})
			var shed atomic.Bool
			var group sync.WaitGroup
			for range 200 {
				time.Sleep(hold)
				group.Go(func() {
					if c.nodes[3].ask(fromReader, lookups, time.Now())[0].Status == lookup.Overloaded {
						shed.Store(true)
					}
				})
			}
			group.Wait()
			if shed.Load() != wantShed {
				t.Errorf("%d lookups a request: shed is %v", perRequest, shed.Load())
			}
		})
	}
}

func TestForwardingDoesNotLoop(t *testing.T) {
	c := newTestCluster(t, index.Compact)
	for _, n := range c.nodes {
		n.noLease.Store(true)
	}
	if a := c.nodes[0].ask(fromReader, []query{{Range: high.Range()}}, time.Now())[0]; a.Status != lookup.Unavailable {
		t.Errorf("got %v", a.Status)
	}
	for _, n := range c.nodes[3:] {
		if got := n.requests.Load(); got != 1 {
			t.Errorf("node %s got %d messages", n.name, got)
		}
	}
}

// crowdOut gives low's key many contexts of provider 1, and one older context of provider 2.
func (c *testCluster) crowdOut(contexts index.Generation) {
	matches := []store.Match{match(low.Key, 2, 0)}
	for g := range contexts {
		matches = append(matches, match(low.Key, 1, g+1))
	}
	c.add(matches...)
}

func TestNewestContextsOfEveryProvider(t *testing.T) {
	for _, contexts := range []int{lookup.MaxContexts, lookup.MaxContexts + 1, 26000} {
		c := newTestCluster(t, index.Compact)
		c.crowdOut(index.Generation(contexts))
		want := slices.Concat(c.matches[:1], c.matches[1+contexts-lookup.MaxContexts:])
		c.nodes[1].inDoubt.Store(true)
		for _, n := range []*testNode{c.nodes[0], c.nodes[0], c.nodes[1], c.nodes[3]} {
			entries := n.lookUp(low)[0].Entries
			if !slices.EqualFunc(entries, want, isMatch) || entries[0].More || entries[1].More != (contexts > lookup.MaxContexts) {
				t.Errorf("%d contexts gave %d entries", contexts, len(entries))
			}
			n.wantTruth(lookup.Query{Bits: 8, All: true}, high, lookup.Query{Bits: 96, All: true})
		}
	}
}

func TestCrowdedKeyDoesNotHoldUpItsRequest(t *testing.T) {
	c := newTestCluster(t, index.Compact)
	c.crowdOut(26000)
	node := c.nodes[0]
	node.lookUp(low)

	release := make(chan struct{})
	stall := func(r index.Range) {
		if r == low.Range() {
			<-release
		}
	}
	node.beforeFind.Store(&stall)
	body := node.post(low, lookup.Query{Key: index.Key{1}, Bits: 8}).Body
	first, _, _ := c.frame(body)
	close(release)
	second, _, _ := c.frame(body)
	if len(first) != 1 || first[0].ID != 1 || len(second) != 1 || len(second[0].Entries) != lookup.MaxContexts+1 {
		t.Errorf("frames of %d and %d answers", len(first), len(second))
	}
}

func TestCensusAndOversizedBuckets(t *testing.T) {
	c := newTestCluster(t, index.Compact)
	near := func(estimate uint64) bool { return estimate > 70_000 && estimate < 140_000 }
	c.nodes[0].awaitCensus(time.Now())
	c.fill(100_000)
	c.eventually("a refusal states the new size", func() bool {
		answers, header, _ := c.frame(c.nodes[0].post(everything).Body)
		if answers[0].Status != lookup.TooLarge {
			t.Fatalf("got %v", answers[0].Status)
		}
		return near(header.Keys)
	})

	c.nodes[1].noLease.Store(true)
	var layout lookup.Layout
	if err := json.NewDecoder(c.do(http.MethodGet, c.nodes[1].url+lookup.LayoutPath, "", nil).Body).Decode(&layout); err != nil {
		t.Fatal(err)
	}
	if layout.Check() != nil || !near(layout.Keys) || layout.Groups[1][0] != c.nodes[3].url {
		t.Errorf("layout %+v", layout)
	}
}

func TestGateShedsOnlyAStandingQueue(t *testing.T) {
	var g gate
	now := time.Now()
	// offer sends a request each millisecond, and returns how many were refused.
	offer := func(n int, waited func(i int) time.Duration) (refused int) {
		for i := range n {
			now = now.Add(time.Millisecond)
			if !g.admit(1, now.Add(-waited(i)), now) {
				refused++
			}
		}
		return refused
	}
	drains := func(i int) time.Duration { return time.Duration(100-i) * time.Millisecond }
	for range 10 {
		now = now.Add(time.Second)
		if n := offer(80, drains); n > 0 {
			t.Fatalf("%d refusals after a pause", n)
		}
	}
	now = now.Add(time.Second)
	if n := offer(1000, func(int) time.Duration { return 30 * time.Millisecond }); n != 800 {
		t.Errorf("%d refused when every request is late, want the 800 that follow the first 200 ms", n)
	}
	now = now.Add(time.Second)
	if n := offer(1000, func(i int) time.Duration { return time.Duration(i%4) * 30 * time.Millisecond }); n != 600 {
		t.Errorf("%d refused under a standing queue, want the 600 late ones that follow the first 200 ms", n)
	}
	if n := offer(1000, func(i int) time.Duration { return time.Duration(i%2) * 30 * time.Millisecond }); n != 500 {
		t.Errorf("%d refused while shedding, want the 500 late ones", n)
	}
	offer(300, func(int) time.Duration { return 0 })
	if n := offer(100, drains); n > 0 {
		t.Errorf("%d refusals after the overload ended", n)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(codec.AppendList(appendHead(1, requestMessage), []query{{Range: low.Range()}, {kind: byAlias}}, query.append)[1:])
	f.Add(new(lookup.Builder).AppendFrame(codec.AppendBytes(appendHead(1, replyMessage), "3"), lookup.Header{})[1:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := newQuietCluster(t, index.IPNI)
		c.nodes[0].Receive(loop.Message{From: "1", Payload: append([]byte{loop.ForwardProtocol}, payload...)})
	})
}
