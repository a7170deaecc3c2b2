package front

import (
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

var (
	low        = lookup.Query{Key: index.Key{0x00}, Bits: 8}
	high       = lookup.Query{Key: index.Key{0xf0}, Bits: 8}
	everything = lookup.Query{}
	// certain is never in doubt.
	certain = lookup.Query{Key: index.Key{0x10}, Bits: 8}
)

func TestAnyNodeAnswersAnyLookupThroughFaults(t *testing.T) {
	for name, fault := range map[string]func(nodes []*testNode){
		"none":     func([]*testNode) {},
		"no lease": func(n []*testNode) { n[0].noLease.Store(true); n[3].noLease.Store(true); n[4].noLease.Store(true) },
		"in doubt": func(n []*testNode) { n[0].inDoubt.Store(true); n[3].inDoubt.Store(true) },
		"cold": func(n []*testNode) {
			n[0].cold.Store(true)
			n[1].inDoubt.Store(true)
			n[1].cold.Store(true)
			n[3].cold.Store(true)
		},
		"two silent peers": func(n []*testNode) { n[3].cutOff.Store(true); n[5].cutOff.Store(true) },
		"a wrong map":      func(n []*testNode) { n[0].owned = index.Span{}; n[4].owned = n[1].owned },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, index.Compact)
				queries := c.fill(500)
				fault(c.nodes)
				for range 3 {
					c.nodes[0].wantTruth(queries...)
					c.nodes[1].wantTruth(queries...)
				}
			})
		})
	}
}

func TestLookupsInDoubtHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		for _, n := range c.nodes[:3] {
			n.inDoubt.Store(true)
			n.readIndexTakes.Store(int64(800 * time.Millisecond))
		}
		queries := append(slices.Repeat([]lookup.Query{low}, 10), certain, high)
		for _, n := range []*testNode{c.nodes[0], c.nodes[3]} {
			began := time.Now()
			body := n.post(queries...).Body
			first, _, _ := c.frame(body)
			if len(first) != 2 || time.Since(began) > 2*linger {
				t.Fatalf("node %s had %d answers after %v", n.name, len(first), time.Since(began))
			}
			for _, a := range c.allAnswers(len(queries), first, body) {
				n.wantAnswer(queries[a.ID], a)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestALookupInDoubtMayWaitOutALostNodesLease(t *testing.T) {
	for _, replicasLeft := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			c.fill(500)
			end := time.Now().Add(4200 * time.Millisecond)
			for i, n := range c.nodes[:3] {
				n.inDoubt.Store(true)
				n.cutOff.Store(i >= replicasLeft)
			}
			go func() {
				for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					for _, n := range c.nodes[:3] {
						n.readIndexTakes.Store(int64(time.Until(end)))
					}
					go c.nodes[3].lookUp(certain) // as other readers do
				}
			}()
			synctest.Wait()
			c.nodes[3].wantAnswer(low, c.nodes[3].lookUp(low)[0])
			time.Sleep(time.Minute)
		})
	}
}

func TestHundredsOfLookupsThatWaitHoldUpNoOthers(t *testing.T) {
	for name, harm := range map[string]func(*testNode){
		"in doubt": func(n *testNode) { n.inDoubt.Store(true); n.readIndexTakes.Store(int64(800 * time.Millisecond)) },
		"frozen":   func(n *testNode) { n.cutOff.Store(true) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			c.fill(500)
			c.keys.Store(16 << 16) // so that a window is full of the usual number of lookups
			for _, n := range c.nodes[:3] {
				harm(n)
			}
			other := lookup.Query{Key: high.Key, Bits: 16}
			queries, began := append(distinct(route.MaxBatch-1, 16), other), time.Now()
			body := c.nodes[3].post(queries...).Body
			first, _, _ := c.frame(body)
			if took := time.Since(began); len(first) != 1 || first[0].ID != len(queries)-1 || took > 30*time.Millisecond {
				t.Fatalf("%s: %d answers after %v", name, len(first), took)
			}
			for _, a := range c.allAnswers(len(queries), first, body) {
				if name == "in doubt" || queries[a.ID] == other {
					c.nodes[3].wantAnswer(queries[a.ID], a)
				} else if a.Status != lookup.Unavailable {
					t.Fatalf("a lookup of the frozen group got %v", a.Status)
				}
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAnswersKeepTheirFormatWhenTheReplicaForgetsItsMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
	})
}

func TestReplicaWithoutALeaseSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.nodes[0].noLease.Store(true)
		for i, n := range c.nodes[:2] {
			if behind := n.post().Header.Get(lookup.BehindHeader) != ""; behind != (i == 0) {
				t.Errorf("node %d: behind is %v", i, behind)
			}
		}
	})
}

func TestLostGroupIsRefusedAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
		time.Sleep(time.Second) // large lookups have streams of their own
		node.wantTruth(high, everything)
	})
}

func TestSlowPeerIsNotTakenForDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		stall := func(index.Range) { time.Sleep(700 * time.Millisecond) }
		for _, n := range c.nodes[3:] {
			n.beforeFind.Store(&stall)
		}
		c.nodes[0].wantTruth(high)
	})
}

func TestAppsOfANodeWithASlowDiskAreServedByTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		node := c.nodes[0]
		node.cold.Store(true)
		node.diskTakes.Store(int64(20 * time.Millisecond))
		node.serialDisk = true
		var apps sync.WaitGroup
		var late atomic.Int64
		for _, q := range slices.DeleteFunc(distinct(2000, 16), func(q lookup.Query) bool { return q.Key[0] >= 0x80 })[:500] {
			time.Sleep(2 * time.Millisecond)
			apps.Go(func() {
				asked := time.Now()
				if node.wantTruth(q); time.Since(asked) > 40*time.Millisecond {
					late.Add(1)
				}
			})
		}
		if apps.Wait(); late.Load() > 0 {
			t.Errorf("%d of 500 were late", late.Load())
		}
	})
}

// The clock stands still here unless everything waits, so a message's timing follows from the rules alone.
func TestLookupsOfManyReadersShareMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		front, queries := c.nodes[3], distinct(2*route.MaxBatch+11, 16)
		for _, n := range c.nodes[:3] {
			n.cold.Store(true)
			n.diskTakes.Store(int64(time.Microsecond))
		}
		began := time.Now()
		for i := range 3 {
			front.wantTruth(queries[64*i])
		}
		if time.Since(began) >= time.Millisecond {
			t.Errorf("lone lookups waited %v", time.Since(began))
		}
		before := front.messages.Load()
		var readers sync.WaitGroup
		for _, q := range queries {
			readers.Go(func() { front.wantTruth(q) })
		}
		readers.Wait()
		// Each replica gets as many lone lookups as it has room for, and the rest in one or two requests.
		if got := front.messages.Load() - before; got > 3*(admission.MaxRoom+2) {
			t.Errorf("%d lookups took %d requests", len(queries), got)
		}
	})
}

func TestForwardingDoesNotLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		for _, n := range c.nodes {
			n.owned = index.Span{}
		}
		if a := c.nodes[0].lookUp(high)[0]; a.Status != lookup.Unavailable {
			t.Errorf("got %v", a.Status)
		}
		for _, n := range c.nodes[3:] {
			if got := n.scans.Load(); got != 1 {
				t.Errorf("node %s got %d lookups", n.name, got)
			}
		}
	})
}

func TestAFrontWithAnOldMapIsAnsweredByWayOfTheFormerOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		queries := c.fill(500)
		front := &testNode{fronts: []index.Node{}}
		front.oldMap.Store(&index.Map{Format: index.Compact, Groups: c.shards.Groups[:1], Shards: []index.Shard{{Span: index.Everything, Owner: 1}}})
		c.start(front, false).wantTruth(append(queries, low, high)...)
	})
}

func TestAFrontSaysThatItIsBehindUntilItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		front := &testNode{fronts: []index.Node{}}
		front.notReady.Store(true)
		c.start(front, false)
		for _, ready := range []bool{false, false, true} {
			if r := front.post(low); r.StatusCode != http.StatusOK || (r.Header.Get(lookup.BehindHeader) == "") != ready {
				t.Errorf("ready is %v: %s with %v", ready, r.Status, r.Header)
			}
			time.Sleep(time.Second)
			front.notReady.Store(time.Since(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)) < 2*time.Second)
			time.Sleep(2 * upkeepEvery)
		}
	})
}

func TestReadersThatNeverReadCostLittleAndShutNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers = 300
		c := newTestCluster(t, index.Compact)
		c.fill(11_500) // a bucket of 10 bits is then 3 kB
		for i := range c.matches {
			c.matches[i].Value = make([]byte, 250)
		}
		node, queries := c.nodes[0], distinct(lookup.MaxQueries, 10)
		for i := range readers {
			sendRequest(node.dial(), slices.Concat(queries[i%2*512:], queries[:i%2*512])...)
		}
		time.Sleep(time.Second)
		// The node tries every lookup itself. Half go on to the other group, where some share a scan.
		scans, others := node.scans.Load(), c.nodes[3].scans.Load()+c.nodes[4].scans.Load()+c.nodes[5].scans.Load()
		// The network holds 128 KiB for each, and its window is a little more.
		if scans < readers || scans > 105*readers || others > scans/2 {
			t.Errorf("%d scans for each, and %d in the other group", scans/readers, others/readers)
		}
		node.wantTruth(queries...)
	})
}

// crowdOut gives low's key many contexts of provider 1, and one older context of provider 2.
func (c *testCluster) crowdOut(contexts index.Generation) {
	matches := []store.Match{match(low.Key, 2, 0)}
	for g := range contexts {
		matches = append(matches, match(low.Key, 1, g+1))
	}
	c.add(matches...)
}

func TestAKeyOfAnySizeIsAnsweredByAnyNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, contexts := range []int{serve.LargeAt - 1, serve.LargeAt, 26000} {
			c := newTestCluster(t, index.Compact)
			c.keys.Store(1)
			c.crowdOut(index.Generation(contexts))
			c.nodes[1].inDoubt.Store(true)
			c.nodes[2].noLease.Store(true)
			if c.nodes[1].wantTruth(low); c.nodes[1].metric("hushdex_lookups_forwarded_total") > 0 {
				t.Error("a lookup in doubt was passed on")
			}
			for _, n := range c.nodes[:4] {
				n.wantTruth(low, lookup.Query{Bits: 8, All: true}, high, lookup.Query{Bits: 96, All: true}, everything)
			}
		}
	})
}

func TestAnIdleNodeRefusesNoLargeLookupHoweverSlowItsScans(t *testing.T) {
	all := lookup.Query{Bits: 96, All: true}
	for _, takes := range []time.Duration{400 * time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			c.crowdOut(serve.LargeAt)
			slow := func(index.Range) { time.Sleep(takes) }
			node := c.nodes[0]
			node.beforeLarge.Store(&slow)
			ask := func(q lookup.Query, within time.Duration) {
				asked := time.Now()
				if node.wantTruth(q); time.Since(asked) > within {
					t.Errorf("with scans of %v, %+v took %v", takes, q, time.Since(asked))
				}
			}
			for _, q := range []lookup.Query{low, low, all, all} {
				ask(q, takes+time.Second)
			}
			var both sync.WaitGroup
			both.Go(func() { ask(low, takes) })
			time.Sleep(takes / 4)
			ask(all, 2*takes+time.Second)
			both.Wait()
			time.Sleep(time.Minute)
		})
	}
}

func TestLookupsOfALongBucketWaitForItsFirstReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		c.crowdOut(serve.LargeAt)
		var scans atomic.Int64
		c.nodes[0].beforeLarge.Store(new(func(index.Range) { scans.Add(1); time.Sleep(100 * time.Millisecond) }))
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() { c.nodes[0].wantTruth(distinct(1, 8)[0]) })
		}
		if time.Sleep(50 * time.Millisecond); scans.Load() != 1 {
			t.Errorf("%d scans began at once", scans.Load())
		}
		readers.Wait()
	})
}

func TestLookupsOfALongBucketShareReadingsThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		c.crowdOut(serve.LargeAt)
		node, q := c.nodes[0], distinct(1, 8)[0]
		node.inDoubt.Store(true)
		node.readIndexTakes.Store(int64(500 * time.Millisecond))
		var readers sync.WaitGroup
		for i := range 200 {
			readers.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				if asked := time.Now(); node.lookUpAs(fmt.Sprint("192.0.2.", i), q) != lookup.OK || time.Since(asked) > 1600*time.Millisecond {
					t.Errorf("reader %d was refused, or waited for %v", i, time.Since(asked))
				}
			})
		}
		readers.Wait()
		c.add(match(index.Key{11: 1}, 1, 1))
		node.wantTruth(q)
	})
}

func TestWideLookupsHoldUpNoDefaultOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(40_000)
		c.crowdOut(serve.LargeAt)
		const takes = 50 * time.Millisecond
		slow := func(index.Range) { time.Sleep(takes) }
		node := c.nodes[0]
		node.beforeLarge.Store(&slow)
		var greedy sync.WaitGroup
		for _, q := range distinct(16, 5) {
			greedy.Go(func() {
				for range 4 {
					if a := node.lookUp(q)[0]; a.Status != lookup.Overloaded {
						node.wantAnswer(q, a)
					}
				}
			})
		}
		for range 3 {
			time.Sleep(takes / 3)
			asked := time.Now()
			if node.wantTruth(low); time.Since(asked) > takes {
				t.Errorf("a default lookup took %v", time.Since(asked))
			}
		}
		greedy.Wait()
	})
}

func TestOneReaderOfACrowdedKeyLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.crowdOut(serve.LargeAt)
		const takes = 100 * time.Millisecond
		slow := func(index.Range) { time.Sleep(takes) }
		node := c.nodes[0]
		node.beforeLarge.Store(&slow)
		var flood sync.WaitGroup
		for range 200 {
			flood.Go(func() { node.lookUpAs("192.0.2.2", low) })
		}
		time.Sleep(takes / 2)
		asked := time.Now()
		if status := node.lookUpAs("192.0.2.1", low); status != lookup.OK || time.Since(asked) > 2*takes {
			t.Errorf("another reader got %v after %v", status, time.Since(asked))
		}
		flood.Wait()
	})
}

func TestLargeKeyDoesNotHoldUpItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
		node.beforeLarge.Store(&stall)
		body := node.post(low, lookup.Query{Key: index.Key{1}, Bits: 8}).Body
		first, _, _ := c.frame(body)
		close(release)
		second, _, _ := c.frame(body)
		if len(first) != 1 || first[0].ID != 1 || len(second) != 1 || len(second[0].Entries) != len(c.matches) {
			t.Errorf("frames of %d and %d answers", len(first), len(second))
		}
	})
}

func TestALargeAnswerLetsOthersRunWhileItIsPutTogether(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	entries := slices.Repeat([]lookup.Entry{{Context: []byte("context"), Provider: []byte("provider")}}, 3*serve.LargeAt)
	var ran atomic.Bool
	var b lookup.Builder
	go ran.Store(true)
	if !b.Add(lookup.Answer{Entries: entries}) || !ran.Load() {
		t.Error("it kept the core")
	}
}
