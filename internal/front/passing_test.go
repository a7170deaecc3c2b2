package front

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// newClusterBehind returns a quiet cluster with n fronts, which know of each other.
func newClusterBehind(t *testing.T, n int, intercept func(from, to *testNode, payload []byte) bool) (*testCluster, []*testNode) {
	c := buildCluster(t, index.Compact)
	c.intercept = intercept
	listed := make([]index.Node, n)
	for i := range listed {
		name := fmt.Sprint("front ", i)
		listed[i] = index.Node{Name: name, Mesh: name}
	}
	for _, l := range listed {
		f := &testNode{cluster: c, fronts: listed}
		f.start(l.Name, f, slog.New(slog.DiscardHandler))
		c.nodes = append(c.nodes, f)
	}
	c.built.Store(true)
	time.Sleep(2 * upkeepEvery)
	return c, c.nodes[6:]
}

// askFor fails unless the node answers every query in full, and returns how long that took.
func (n *testNode) askFor(queries ...lookup.Query) time.Duration {
	began := time.Now()
	for i, a := range n.ask(queries...) {
		n.wantAnswer(queries[i], a)
	}
	return time.Since(began)
}

func TestASlotsLookupsReachItsNodesFromThreeFrontsAtMost(t *testing.T) {
	for _, n := range []int{1, 3, 4, 12} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			senders := map[index.Slot]map[*testNode]bool{}
			c, fronts := newClusterBehind(t, n, func(from, to *testNode, payload []byte) bool {
				mu.Lock()
				defer mu.Unlock()
				if request, err := forward.ParseRequest(payload); err == nil && !to.IsFront() && !request.Large {
					for _, q := range request.Queries {
						if senders[q.Key.Slot()] == nil {
							senders[q.Key.Slot()] = map[*testNode]bool{}
						}
						senders[q.Key.Slot()][from] = true
					}
				}
				return false
			})
			queries := append(c.fill(2000), low, high, everything)
			c.crowdOut(serve.LargeAt)
			for _, f := range fronts {
				f.askFor(queries...)
				f.askFor(high)
			}
			mu.Lock()
			defer mu.Unlock()
			for slot, from := range senders {
				if len(from) != min(n, frontsPerSpan) {
					t.Errorf("of %d fronts, %d asked for slot %d", n, len(from), slot)
				}
			}
		})
	}
}

func TestLookupsGoRoundLostFronts(t *testing.T) {
	for lost, within := range map[int]time.Duration{1: 20 * time.Millisecond, frontsPerSpan: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, fronts := newClusterBehind(t, 8, nil)
			c.add(match(low.Key, 1, 1))
			span := int(low.Key.Slot()) * len(fronts) / index.Slots
			far := (span + 4) % len(fronts)
			for i := range lost {
				fronts[(span+(lookup.Preferred(low.Key.Slot(), frontsPerSpan)+i)%frontsPerSpan)%len(fronts)].cutOff.Store(true)
			}
			if took := fronts[far].askFor(low); took == 0 || took > within {
				t.Errorf("with %d fronts lost, the first lookup took %v", lost, took)
			}
			if took := fronts[far].askFor(low); took > 10*time.Millisecond {
				t.Errorf("with %d fronts lost, the next took %v", lost, took)
			}
		})
	}
}

// catchFrontsReplies takes the messages between fronts, and sends their answers to replies.
func catchFrontsReplies(replies chan<- lookup.Reply) func(from, to *testNode, payload []byte) bool {
	return func(from, to *testNode, payload []byte) bool {
		if !from.IsFront() || !to.IsFront() {
			return false
		}
		p := forward.ParseReply(payload)
		for a, ok := p.Next(); ok; a, ok = p.Next() {
			replies <- a
		}
		return true
	}
}

func TestAPassedLookupDoesNotWaitForAnotherGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies := make(chan lookup.Reply, 2)
		c, fronts := newClusterBehind(t, 4, catchFrontsReplies(replies))
		for _, n := range c.nodes[:3] {
			n.cutOff.Store(true)
		}
		began, request := time.Now(), forward.Request{Queries: []forward.Query{{Query: low}, {Query: high}}}
		fronts[0].Receive(loop.Message{From: loop.Addr(fronts[1].name), Payload: request.Encode()})
		if a := <-replies; a.ID != 1 || a.Status != lookup.OK || time.Since(began) > linger {
			t.Errorf("after %v came %+v", time.Since(began), a)
		}
		if a := <-replies; a.ID != 0 || a.Status != lookup.Unavailable {
			t.Errorf("then came %+v", a)
		}
	})
}

// The node's bucket names records as the second front holds them, and the first would fill in its own.
func TestABucketIsPassedBackOnlyToAFrontThatHasItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := replicatest.New(t, index.Compact)
		keeper := catalog.Start(replicatest.Owner)
		publish := func(record string) lookup.Held {
			catalog.Publish(index.Change{
				Providers: []index.Provider{{Number: 1, Sealed: []byte(record)}},
				Contexts:  []index.Context{{Generation: 1, Provider: 1, Sealed: []byte(record)}},
			})
			own := keeper.Records()
			defer own.Release()
			return own.Held()
		}
		older, baseline := publish("older"), publish("baseline")

		replies := make(chan lookup.Reply, 1)
		_, fronts := newClusterBehind(t, 4, catchFrontsReplies(replies))
		fronts[0].recordsOf.Store(keeper)
		time.Sleep(2 * upkeepEvery)
		newer := publish("newer")
		forked := newer
		forked.Mark.Epoch++

		for name, test := range map[string]struct {
			held lookup.Held
			want lookup.Status
		}{
			"nothing":          {lookup.Held{}, lookup.Unavailable},
			"an older version": {older, lookup.Unavailable},
			"another log's":    {forked, lookup.Unavailable},
			"the baseline":     {baseline, lookup.OK},
			"a newer version":  {newer, lookup.OK},
		} {
			request := forward.Request{Held: test.held, Queries: []forward.Query{{Query: low}}}
			fronts[0].Receive(loop.Message{From: loop.Addr(fronts[1].name), Payload: request.Encode()})
			if a := <-replies; a.Status != test.want {
				t.Errorf("a front that holds %s got %v", name, a.Status)
			}
		}
	})
}
