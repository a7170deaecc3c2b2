package front

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A path is a way for a reader to ask a node. What it returns may be called by many goroutines.
type path struct {
	secure bool
	open   func(*testNode) (ask func(lookup.Query) lookup.Answer)
}

func byPost(n *testNode) func(lookup.Query) lookup.Answer {
	return func(q lookup.Query) lookup.Answer { return n.lookUp(q)[0] }
}

var paths = map[string]path{
	"HTTP1":        {false, byPost},
	"HTTP2":        {true, byPost},
	"stream":       {false, func(n *testNode) func(lookup.Query) lookup.Answer { return n.openStream().ask }},
	"encapsulated": {false, func(n *testNode) func(lookup.Query) lookup.Answer { return n.askEncapsulated }},
}

func onEveryPath(t *testing.T, test func(*testCluster, path)) {
	for name, p := range paths {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(newClusterWith(t, index.Compact, p.secure), p) })
		})
	}
}

func (n *testNode) askEncapsulated(q lookup.Query) lookup.Answer {
	c, request := n.cluster, ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: lookup.AppendRequest(nil, []lookup.Query{q})}
	response, err := ohttp.RoundTrip(c.Context(), c.client.Transport, n.url+ohttp.GatewayPath, n.keyring().Offered, request)
	if errors.Is(err, ohttp.StatusError(http.StatusTooManyRequests)) {
		return lookup.Answer{Status: lookup.Overloaded}
	} else if err != nil {
		c.Fatal(err)
	}
	return c.allAnswers(1, nil, bytes.NewReader(response.Body))[0]
}

// A testStream is a reader's end of protocol 3. Unless it says that it holds records, its answers are whole.
type testStream struct {
	*websocket.Conn
	cluster *testCluster
	held    lookup.Held
	resolve func([]lookup.Entry) error
	// postponed counts the replies that say Later, and room is the last that was granted.
	postponed, room atomic.Int64

	mu      sync.Mutex
	waiting []chan lookup.Answer // by ID
	ended   bool
}

func (n *testNode) dialStream() *websocket.Conn {
	dialer := websocket.Dialer{NetDialContext: n.cluster.network.Dial, TLSClientConfig: n.cluster.secure}
	ws, response, err := dialer.Dial("ws"+strings.TrimPrefix(n.url, "http")+lookup.StreamPath, nil)
	if err != nil {
		n.cluster.Fatal(err)
	}
	response.Body.Close()
	n.cluster.Cleanup(func() { ws.Close() })
	return ws
}

func (n *testNode) openStream() *testStream {
	s := &testStream{Conn: n.dialStream(), cluster: n.cluster}
	go s.read()
	return s
}

func streamRequest(firstID int, held lookup.Held, queries ...lookup.Query) []byte {
	return (&lookup.Request{Protocol: lookup.Protocol2, Held: held, Queries: queries}).Append(lookup.AppendStreamRequest(nil, firstID))
}

// ask returns Unavailable if the stream ends.
func (s *testStream) ask(q lookup.Query) lookup.Answer {
	answered := make(chan lookup.Answer, 1)
	s.mu.Lock()
	if s.waiting = append(s.waiting, answered); s.ended {
		close(answered)
	}
	_ = s.WriteMessage(websocket.BinaryMessage, streamRequest(len(s.waiting)-1, s.held, q)) // read sees a failure too
	s.mu.Unlock()
	if a, ok := <-answered; ok {
		return a
	}
	return lookup.Answer{Status: lookup.Unavailable}
}

func (s *testStream) read() {
	for _, message, err := s.ReadMessage(); err == nil; _, message, err = s.ReadMessage() {
		var replies lookup.Replies
		s.room.Store(int64(replies.ResetStream(message, lookup.Later).Room))
		for r, ok := replies.Next(); ok; r, ok = replies.Next() {
			s.take(r)
		}
		if replies.Err() != nil {
			s.cluster.Error(replies.Err())
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = true
	for _, answered := range s.waiting {
		if answered != nil {
			close(answered)
		}
	}
}

func (s *testStream) take(r lookup.Reply) {
	entries, err := r.Bucket.AppendEntries(nil)
	if err == nil && s.resolve != nil {
		err = s.resolve(entries)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err != nil || r.ID >= len(s.waiting) || s.waiting[r.ID] == nil:
		s.cluster.Errorf("reply %d is not awaited, or %v", r.ID, err)
	case r.Status == lookup.Later:
		s.postponed.Add(1)
	default:
		s.waiting[r.ID] <- lookup.Answer{Status: r.Status, Entries: entries}
		s.waiting[r.ID] = nil
	}
}

func TestAWholeGroupInAnyStateGivesTheTruthOnEveryPath(t *testing.T) {
	onEveryPath(t, func(c *testCluster, p path) {
		c.fill(500)
		c.crowdOut(serve.LargeAt) // which makes the first query large
		owner, other := c.nodes[0], c.nodes[3]
		askOwner, askOther := p.open(owner), p.open(other)
		for state := range 4 {
			for _, n := range c.nodes[:3] {
				n.inDoubt.Store(state&1 != 0)
				n.cold.Store(state&2 != 0)
				n.readIndexTakes.Store(int64(300 * time.Millisecond))
			}
			for _, q := range distinct(20, 8) {
				owner.wantAnswer(q, askOwner(q))
				other.wantAnswer(q, askOther(q))
			}
		}
		if passed, asked := owner.metric("hushdex_lookups_forwarded_total"), owner.metric("hushdex_lookups_asked_total"); passed > 0 || asked < 2*19 {
			c.Errorf("the owner asked the catalog about %v lookups, and passed %v on", asked, passed)
		}
	})
}

func TestAStandingQueueIsRefusedOnEveryPathAndOthersAreServed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	onEveryPath(t, func(c *testCluster, p path) {
		c.fill(500)
		const takes = 8 * time.Millisecond
		node := c.nodes[0]
		node.beforeFind.Store(new(func(r index.Range) {
			if r.Span().First != r.Span().Last {
				time.Sleep(takes)
			}
		}))
		ask := p.open(node)
		node.wantAnswer(low, ask(low))
		node.lookUpAs("192.0.2.1", low)
		// On this clock, work on a connection's goroutine keeps no core from others. What is past a stride is always queued.
		var readers sync.WaitGroup
		for i := range 10 {
			readers.Go(func() { node.lookUpAs(fmt.Sprint("198.51.100.", i), append(distinct(serve.Stride, 16), low)...) })
		}
		time.Sleep(7 * takes)

		var answered, refused atomic.Int64
		began, queries := time.Now(), distinct(128, 8)
		for i := range 750 { // half as much again as it can do, for four seconds
			readers.Go(func() {
				q := queries[i%len(queries)]
				if a := ask(q); a.Status != lookup.Overloaded {
					node.wantAnswer(q, a)
					answered.Add(1)
				} else if refused.Add(1); time.Since(began) < admission.Patience {
					c.Errorf("a backlog was refused after %v", time.Since(began))
				}
			})
			if i%25 == 24 {
				readers.Go(func() {
					asked := time.Now()
					if status := node.lookUpAs("192.0.2.1", low); status != lookup.OK || time.Since(asked) > 3*takes {
						c.Errorf("a modest reader got %v after %v", status, time.Since(asked))
					}
				})
			}
			time.Sleep(takes * 2 / 3)
		}
		readers.Wait()
		if answered.Load() < 450 || refused.Load() < 250 {
			c.Errorf("%d were answered and %d refused", answered.Load(), refused.Load())
		}
		time.Sleep(time.Second)
		node.wantAnswer(low, ask(low))
	})
}

func TestAStreamIsToldOfItsRoomAndOfAnswersThatTakeAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		node := c.nodes[0]
		node.inDoubt.Store(true)
		node.readIndexTakes.Store(int64(time.Second))
		s := node.openStream()
		var doubted sync.WaitGroup
		doubted.Go(func() { node.wantAnswer(low, s.ask(low)) })
		synctest.Wait()
		began := time.Now()
		if node.wantAnswer(certain, s.ask(certain)); s.postponed.Load() != 1 || s.room.Load() != admission.MaxRoom || time.Since(began) > 0 {
			t.Errorf("%d were put off, the room is %d, and another lookup took %v", s.postponed.Load(), s.room.Load(), time.Since(began))
		}
		doubted.Wait()
	})
}

func TestABadRequestEndsItsStreamWithAReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		node, full := c.nodes[0], streamRequest(0, lookup.Held{}, distinct(lookup.MaxQueries, 16)...)
		node.inDoubt.Store(true)
		node.readIndexTakes.Store(int64(time.Second))
		for reason, messages := range map[string][][]byte{
			"a stream speaks 3": {lookup.AppendRequest(nil, []lookup.Query{low})},
			"past the end":      {{3, 0, 2, 0, 1, 4, 0xff}},
			"the limit is":      {streamRequest(0, lookup.Held{}, make([]lookup.Query, lookup.MaxQueries+1)...)},
			"no answer yet":     slices.Repeat([][]byte{full}, maxOpen/lookup.MaxQueries+1),
			"too big":           {make([]byte, lookup.StreamOverhead+lookup.MaxRequestSize+1)},
		} {
			ws := node.dialStream()
			go func() {
				for _, message := range messages {
					_ = ws.WriteMessage(websocket.BinaryMessage, message) // it may have ended already
				}
			}()
			var err error
			for err == nil {
				_, _, err = ws.ReadMessage()
			}
			if !strings.Contains(fmt.Sprint(err), reason) {
				t.Errorf("got %v, want %q", err, reason)
			}
		}
		node.wantTruth(low)
		time.Sleep(time.Minute)
	})
}
