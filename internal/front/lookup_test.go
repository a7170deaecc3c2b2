package front

import (
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/forward"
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
		"none":             func([]*testNode) {},
		"no lease":         func(n []*testNode) { n[0].noLease.Store(true); n[3].noLease.Store(true); n[4].noLease.Store(true) },
		"in doubt":         func(n []*testNode) { n[0].inDoubt.Store(true); n[3].inDoubt.Store(true) },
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
		c := newQuietCluster(t, index.Compact)
		c.fill(500)
		for _, n := range c.nodes[:3] {
			n.inDoubt.Store(true)
			n.readIndexTakes.Store(int64(800 * time.Millisecond))
		}
		queries := append(slices.Repeat([]lookup.Query{low}, 10), certain, high)
		for _, n := range []*testNode{c.nodes[0], c.nodes[3]} {
			began, times := time.Now(), make([]time.Duration, len(queries))
			x := n.newExchange(asker{conn: new(connection), arrived: began}, len(queries), lookup.Held{}, &visitor{visit: func(a lookup.Answer) {
				if a.Status != lookup.OK {
					t.Errorf("got %v", a.Status)
				}
				times[a.ID] = time.Since(began)
			}})
			for i, q := range queries {
				x.batch.Queries[i].Query = q
			}
			x.advance()
			if x.answered != 2 || time.Since(began) > 2*linger {
				t.Errorf("node %s had %d answers after %v", n.name, x.answered, time.Since(began))
			}
			for !x.done() {
				x.advance()
			}
			x.close()
		}
		time.Sleep(time.Minute)
	})
}

func TestHundredsOfLookupsThatWaitHoldUpNoOthers(t *testing.T) {
	for name, harm := range map[string]func(*testNode){
		"in doubt": func(n *testNode) { n.inDoubt.Store(true); n.readIndexTakes.Store(int64(800 * time.Millisecond)) },
		"frozen":   func(n *testNode) { n.cutOff.Store(true) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newQuietCluster(t, index.Compact)
			c.fill(500)
			for _, n := range c.nodes[:3] {
				harm(n)
			}
			queries, began := append(distinct(route.MaxBatch-1, 16), high), time.Now()
			x := c.nodes[3].newExchange(asker{conn: new(connection), arrived: began}, len(queries), lookup.Held{}, &visitor{visit: func(a lookup.Answer) {
				if took := time.Since(began); a.ID == len(queries)-1 && (a.Status != lookup.OK || took > 30*time.Millisecond) {
					t.Errorf("%s: the other group's lookup got %v after %v", name, a.Status, took)
				}
			}})
			for i, q := range queries {
				x.batch.Queries[i].Query = q
			}
			for !x.done() {
				x.advance()
			}
			x.close()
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
		node.wantTruth(high, everything)
	})
}

func TestSlowPeerIsNotTakenForDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		stall := func(index.Range) { time.Sleep(route.DownAfter + 200*time.Millisecond) }
		for _, n := range c.nodes[3:] {
			n.beforeFind.Store(&stall)
		}
		c.nodes[0].wantTruth(high)
	})
}

// The clock stands still here unless everything waits, so a message's timing follows from the rules alone.
func TestLookupsOfManyReadersShareMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		c.add(match(low.Key, 1, 1))
		front, readers := c.nodes[3], 2*route.MaxBatch+11
		slow := func(index.Range) { time.Sleep(time.Microsecond) }
		for _, n := range c.nodes {
			n.beforeFind.Store(&slow)
		}
		ask := func() {
			if a := front.ask(low)[0]; a.Status != lookup.OK || len(a.Entries) != 1 {
				t.Errorf("%v with %d entries", a.Status, len(a.Entries))
			}
		}
		began := time.Now()
		ask()
		if time.Since(began) >= time.Millisecond {
			t.Errorf("a lone lookup waited %v", time.Since(began))
		}
		var group sync.WaitGroup
		for range readers {
			group.Go(ask)
		}
		group.Wait()
		// The lone one. Then each replica of the three gets the first of its share, and the rest in one or two.
		if got := front.requests.Load(); got > 8 {
			t.Errorf("%d lookups took %d replies", readers+1, got)
		}
	})
}

func TestBusyGroupIsNotAskedEverythingTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		var asked atomic.Int64
		c.intercept = func(from, _ *testNode, payload []byte) bool {
			request, _ := forward.ParseRequest(payload)
			asked.Add(int64(len(request.Queries)))
			reply := forward.ReplyHead{Serial: request.Serial}.Append(nil)
			for id := range request.Queries {
				reply = lookup.Reply{ID: id, Status: lookup.Overloaded}.Append(reply)
			}
			go from.Receive(loop.Message{Payload: reply})
			return true
		}
		queries := distinct(4*route.SecondTryBurst, 16)
		for _, a := range c.nodes[3].ask(queries...) {
			if a.Status != lookup.Overloaded {
				t.Fatalf("got %v", a.Status)
			}
		}
		// Without a budget, each of the three replicas would be asked for everything.
		if got, most := asked.Load(), len(queries)+2*route.SecondTryBurst; got > int64(most) {
			t.Errorf("asked %d times, want at most %d", got, most)
		}
	})
}

func TestLongQueueAtPeersIsShedAndAShortOneIsNot(t *testing.T) {
	for perRequest, wantShed := range map[int]bool{1: false, route.MaxBatch: true} {
		synctest.Test(t, func(t *testing.T) {
			c := newQuietCluster(t, index.Compact)
			for _, n := range c.nodes[:3] {
				c.nodes[3].ask(lookup.Query{Key: index.Key{0, 64 * (n.name[0] - '0')}, Bits: 16})
			}
			// However large a batch is, it now takes three times what makes a request late.
			c.intercept = func(from, to *testNode, payload []byte) bool {
				if forward.IsReply(payload) {
					time.AfterFunc(3*admission.ShedAfter, func() { to.Receive(loop.Message{From: loop.Addr(from.name), Payload: payload}) })
				}
				return forward.IsReply(payload)
			}
			var shed atomic.Bool
			var group sync.WaitGroup
			for range 300 {
				time.Sleep(2 * time.Millisecond)
				group.Go(func() {
					if c.nodes[3].ask(distinct(perRequest, 16)...)[0].Status == lookup.Overloaded {
						shed.Store(true)
					}
				})
			}
			group.Wait()
			time.Sleep(time.Minute)
			if shed.Load() != wantShed {
				t.Errorf("%d lookups a request: shed is %v", perRequest, shed.Load())
			}
		})
	}
}

func TestAMalformedReplyIsNamedAndAnotherReplicaAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		c.add(match(low.Key, 1, 1))
		c.intercept = func(from, to *testNode, payload []byte) bool {
			if from == c.nodes[0] {
				go to.Receive(loop.Message{Payload: payload[:len(payload)-1]})
			}
			return from == c.nodes[0]
		}
		a := c.nodes[3].ask(low)[0]
		synctest.Wait()
		if a.Status != lookup.OK || len(a.Entries) != 1 || !strings.Contains(c.log.String(), "malformed") {
			t.Errorf("got %v with %d entries, and logged %q", a.Status, len(a.Entries), c.log.String())
		}
	})
}

func TestForwardingDoesNotLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		for _, n := range c.nodes {
			n.noLease.Store(true)
		}
		if a := c.nodes[0].ask(high)[0]; a.Status != lookup.Unavailable {
			t.Errorf("got %v", a.Status)
		}
		for _, n := range c.nodes[3:] {
			if got := n.forwardedTo.Load(); got != 1 {
				t.Errorf("node %s got %d lookups", n.name, got)
			}
		}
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
			c := newQuietCluster(t, index.Compact)
			c.crowdOut(serve.LargeAt)
			slow := func(index.Range) { time.Sleep(takes) }
			node := c.nodes[0]
			node.beforeLarge.Store(&slow)
			ask := func(q lookup.Query, within time.Duration) {
				asked := time.Now()
				if a := node.ask(q)[0]; a.Status != lookup.OK || time.Since(asked) > within {
					t.Errorf("with scans of %v, %+v got %v after %v", takes, q, a.Status, time.Since(asked))
				}
			}
			for _, q := range []lookup.Query{low, low, all, all} {
				ask(q, takes+time.Second)
			}
			var both sync.WaitGroup
			both.Go(func() { ask(low, takes) })
			time.Sleep(takes / 4)
			ask(all, 2*takes+time.Second) // it is next in line
			both.Wait()
			time.Sleep(time.Minute)
		})
	}
}

func TestWideLookupsGetAQuarterOfACoreAndDefaultOnesGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		c.fill(40_000)
		c.crowdOut(26000)
		const takes = 10 * time.Millisecond
		var scans atomic.Int64
		slow := func(index.Range) { scans.Add(1); time.Sleep(takes) }
		node := c.nodes[0]
		node.beforeLarge.Store(&slow)
		began := time.Now()
		var greedy sync.WaitGroup
		for _, q := range distinct(16, 5) {
			greedy.Go(func() {
				for time.Since(began) < 2*time.Second {
					node.ask(q)
				}
			})
		}
		time.Sleep(time.Second)
		if n := scans.Load(); n < 20 || n > 26 {
			t.Errorf("%d scans of 10 ms in a second", n)
		}
		for range 10 {
			asked := time.Now()
			if a := node.ask(low)[0]; a.Status != lookup.OK || time.Since(asked) > 2*takes {
				t.Errorf("a default lookup got %v after %v", a.Status, time.Since(asked))
			}
			time.Sleep(77 * time.Millisecond)
		}
		greedy.Wait()
		time.Sleep(time.Minute)
	})
}

func TestOneReaderOfACrowdedKeyLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		c.crowdOut(serve.LargeAt)
		const takes = 30 * time.Millisecond
		slow := func(index.Range) { time.Sleep(takes) }
		node := c.nodes[0]
		node.beforeLarge.Store(&slow)
		var flood sync.WaitGroup
		for bits := range uint8(80) { // no two of which share a scan
			flood.Go(func() { node.ask(lookup.Query{Key: low.Key, Bits: 16 + bits}) })
		}
		time.Sleep(takes)
		asked := time.Now()
		a := node.askAs(admission.Reader{Address: netip.MustParseAddr("192.0.2.1")}, low)[0]
		if a.Status != lookup.OK || time.Since(asked) > 5*takes {
			t.Errorf("another reader got %v after %v", a.Status, time.Since(asked))
		}
		flood.Wait()
		time.Sleep(time.Minute)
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
		node.connections.closeIf(func(conn *connection) bool {
			if size := conn.answerSize.Load(); size > usualAnswer {
				t.Errorf("the next request would be taken for one with answers of %d bytes, and be slowed to match", size)
			}
			return false
		})
	})
}

func FuzzReceive(f *testing.F) {
	f.Add((&forward.Request{Queries: []forward.Query{{Query: low}, {ByAlias: true}}}).Encode()[1:])
	f.Add(lookup.Reply{Bucket: []byte("bucket")}.Append(forward.ReplyHead{}.Append(nil))[1:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := newQuietCluster(t, index.IPNI)
		c.nodes[0].Receive(loop.Message{From: "1", Payload: append([]byte{loop.ForwardProtocol}, payload...)})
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

func TestLargeAnswersTravelApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		c.crowdOut(26000)
		if a := c.nodes[3].ask(low)[0]; len(a.Entries) != len(c.matches) {
			t.Fatalf("got %v", a.Status)
		}
		if size := c.largestControl.Load(); size > 1000 {
			t.Errorf("a message of %d bytes went in the lane of the small ones", size)
		}
	})
}
