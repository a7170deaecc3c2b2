package front

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// newRealCluster returns a node that owns everything and a spare, which acts as a front. Their replicas are real, and so is
// their clock. It returns once all that they have is in files, where every read misses.
func newRealCluster(t *testing.T) (c *testCluster, owner, front *testNode) {
	const contexts, providers = 600, 5
	var change index.Change
	var matches []store.Match
	for p := range index.ProviderNumber(providers) {
		change.Providers = append(change.Providers, index.Provider{Number: p + 1, Sealed: testReading{}.Provider(p + 1)})
	}
	random := rand.NewChaCha8([32]byte{})
	for g := index.Generation(1); g <= contexts; g++ {
		keys, p := make([]index.Key, 8), index.ProviderNumber(g%providers+1)
		for i := range keys {
			_, _ = random.Read(keys[i][:]) // never fails
		}
		run := storetest.MakeRun(g, 16, keys)
		change.Contexts, change.Runs = append(change.Contexts, index.Context{Generation: g, Provider: p, Class: 1, Sealed: sealedContext(g)}), append(change.Runs, run)
		for entry := range slices.Chunk(run.Data, run.Stride()) {
			matches = append(matches, store.Match{Key: index.Key(entry), Provider: p, Value: entry[index.KeySize:], Context: sealedContext(g)})
		}
	}

	var replicas [2]*replicatest.Node
	c = newEmptyCluster(t, index.Compact)
	mesh := c.network.Listen()
	catalog := replicatest.NewWithMap(t, &index.Map{
		Version: 1, Format: index.Compact, Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
		Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: "0", Mesh: mesh.Addr().String()}}}},
	})
	catalog.CacheBytes = 0
	for i := range replicas {
		replicas[i] = catalog.Start(fmt.Sprint(i))
	}
	catalog.Publish(change)
	c.add(matches...)
	owner, front = c.start(&testNode{real: replicas[0].Replica, mesh: mesh}, false), c.start(&testNode{real: replicas[1].Replica}, false)
	t.Cleanup(func() { front.stop(); owner.stop() }) // before their replicas
	c.eventually("both read from files", func() bool {
		time.Sleep(50 * time.Millisecond)
		front.lookUp(low)
		return owner.diskWaits() > 0 && front.diskWaits() > 0
	})
	return c, owner, front
}

func (n *testNode) diskWaits() float64 { return n.metric("hushdex_queue_wait_seconds", "disk") }

// holding returns a stream whose reader has as many of a node's records as fit in so many bytes.
func (n *testNode) holding(bytes int) *testStream {
	held, own := records.NewCopy(bytes), n.real.Records()
	defer own.Release()
	update, err := records.Respond(nil, own, held.Request())
	storetest.Must(n.cluster, err)
	_, err = held.Update(update)
	storetest.Must(n.cluster, err)
	s := &testStream{Conn: n.dialStream(), cluster: n.cluster, held: held.Current().Held(), resolve: held.Current().Resolve}
	go s.read()
	return s
}

func TestAFrontCompletesAnswersFromColdRecords(t *testing.T) {
	t.Parallel()
	c, owner, front := newRealCluster(t)
	some, all := front.holding(20_000), front.holding(1<<20)
	for name, test := range map[string]struct {
		ask   func(lookup.Query) lookup.Answer
		reads bool
	}{
		"a POST": {byPost(front), true}, "an encapsulated request": {front.askEncapsulated, true}, "a stream": {front.openStream().ask, true},
		"some records held": {some.ask, true}, "the owner": {byPost(owner), false},
	} {
		before, queries := front.diskWaits(), distinct(64, 7)
		for _, q := range queries {
			front.wantAnswer(q, test.ask(q))
		}
		if waits := front.diskWaits() - before; test.reads != (waits >= float64(len(queries))) {
			t.Errorf("%s: the front waited for its disk %v times", name, waits)
		}
	}
	front.wantTruth(append(distinct(256, 8), everything)...)
	c.eventually("a reader with all records gets the node's bucket unread", func() bool {
		before := front.diskWaits()
		front.wantAnswer(high, all.ask(high))
		return front.diskWaits() == before
	})
}

func TestManyAppsAtOnceGetTheirOwnAnswersAndLeaveNoRecordsPinned(t *testing.T) {
	t.Parallel()
	c, _, front := newRealCluster(t)
	for range 3 {
		var apps sync.WaitGroup
		for _, q := range slices.Repeat(distinct(256, 8), 2) {
			apps.Go(func() { front.wantTruth(q) })
		}
		apps.Wait()
	}
	c.eventually("nothing is held", front.holdsNothing)
}

// hangUp has many readers send batches by POST and by stream, and leave before they have all their answers.
func (n *testNode) hangUp(queries []lookup.Query) {
	var readers sync.WaitGroup
	for i := range 12 {
		readers.Go(func() {
			if i%2 == 0 {
				conn := n.dial()
				defer conn.Close()
				sendRequest(conn, queries...)
				_, _ = conn.Read(make([]byte, i/4)) // nothing, or the start
				return
			}
			ws := n.dialStream()
			defer ws.Close()
			storetest.Must(n.cluster, ws.WriteMessage(websocket.BinaryMessage, streamRequest(0, lookup.Held{}, queries...)))
			for range i / 4 {
				_, _, _ = ws.ReadMessage()
			}
		})
	}
	readers.Wait()
}

// stopUnderLoad stops a node while readers keep asking it. Until then, whatever is not refused must be the truth.
func (n *testNode) stopUnderLoad(queries []lookup.Query) {
	var readers sync.WaitGroup
	var answered atomic.Int64
	for range 4 {
		s := n.openStream()
		for i := range 16 {
			readers.Go(func() {
				for ; ; i += 16 {
					q := queries[i%len(queries)]
					a := s.ask(q)
					if a.Status == lookup.Unavailable {
						return
					}
					if a.Status == lookup.OK {
						n.wantAnswer(q, a)
						answered.Add(1)
					}
				}
			})
		}
	}
	n.cluster.eventually("it is under load", func() bool { return answered.Load() > 300 })
	n.stop()
	readers.Wait()
}

func TestNoViewLeaksWhenReadersHangUpOrTheServerCloses(t *testing.T) {
	t.Parallel()
	c, owner, front := newRealCluster(t)
	queries := append(distinct(256, 8), lookup.Query{Bits: 1})
	for _, n := range []*testNode{front, owner} {
		n.hangUp(queries)
		c.eventually("nothing is held", func() bool { return front.holdsNothing() && owner.holdsNothing() })
		n.wantTruth(low, high, queries[len(queries)-1])
		n.stopUnderLoad(queries)
	}
}

func TestNoLookupLeaksWhereverItWaitsWhenItsReaderOrItsServerGoes(t *testing.T) {
	for name, harm := range map[string]func(*testNode){
		"the disk":    func(n *testNode) { n.cold.Store(true); n.diskTakes.Store(int64(20 * time.Millisecond)) },
		"the catalog": func(n *testNode) { n.inDoubt.Store(true); n.readIndexTakes.Store(int64(20 * time.Millisecond)) },
		"a large slot": func(n *testNode) {
			n.beforeLarge.Store(new(func(index.Range) { time.Sleep(20 * time.Millisecond) }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, index.Compact)
				c.fill(500)
				c.crowdOut(serve.LargeAt)
				for _, n := range c.nodes {
					harm(n)
				}
				node, queries := c.nodes[0], append(distinct(256, 8), everything)
				node.hangUp(queries)
				time.Sleep(2 * answerTimeout)
				for _, n := range c.nodes {
					if !n.holdsNothing() || n.readings.Load() != 0 {
						t.Errorf("node %s has %d lookups open, and %d readings", n.name, n.open.Load(), n.readings.Load())
					}
				}
				node.stopUnderLoad(queries)
				time.Sleep(2 * answerTimeout)
			})
		})
	}
}

// A window that kept a little of each lookup would shut after some thousands.
func TestAConnectionsWindowIsGivenBackWhateverBecomesOfALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		c.crowdOut(serve.LargeAt)
		c.keys.Store(1000 << 8) // so that each lookup takes half a megabyte of it
		node := c.nodes[0]
		s := node.openStream()
		ask := func(q lookup.Query, want lookup.Status) {
			t.Helper()
			for i := range 80 {
				limit := time.AfterFunc(time.Minute, func() { s.Close() })
				if a := s.ask(q); !limit.Stop() || a.Status != want {
					t.Fatalf("lookup %d got %v, want %v", i, a.Status, want)
				}
			}
		}
		ask(certain, lookup.OK)
		ask(high, lookup.OK)
		ask(low, lookup.OK)
		ask(everything, lookup.TooLarge)
		node.inDoubt.Store(true)
		node.cold.Store(true)
		ask(lookup.Query{Key: index.Key{1}, Bits: 8}, lookup.OK)
		for _, n := range c.nodes {
			n.noLease.Store(true)
		}
		ask(certain, lookup.Unavailable)
	})
}
