package stream

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

const (
	ms      = time.Millisecond
	silence = 2 * time.Second
)

// A rig is a pool with one target. A query is a byte, and its right answer a bucket of that byte.
type rig struct {
	*testing.T
	pool   *Pool[byte, *bool]
	router *route.Router[byte]
	target *route.Target[byte]

	// down refuses connections, and front, if set, is what stands before the server.
	down  atomic.Bool
	front atomic.Pointer[http.HandlerFunc]
	// respond returns the messages for one request.
	respond atomic.Pointer[func(firstID int, queries []byte) [][]byte]
	// kept counts the requests that have been encoded and not forgotten.
	dials, open, kept, frames, unsent atomic.Int64
}

var errUnsent = errors.New("unsent")

func newRig(t *testing.T, fallback bool) *rig {
	r, network := &rig{T: t}, memnet.New(t)
	r.setRespond(honest)
	r.router = route.New(route.Config[byte]{Send: func(request *route.Request[byte]) { r.pool.Send(request) }})
	r.pool = NewPool(Config[byte, *bool]{
		User: r, Router: r.router, Silence: silence, Fallback: fallback, LastStatus: lookup.Later,
		Dial: func(ctx context.Context, kind, addr string) (net.Conn, error) {
			if r.dials.Add(1); r.down.Load() {
				return nil, io.ErrClosedPipe
			}
			return network.Dial(ctx, kind, addr)
		},
	})
	r.target = r.pool.NewTarget(network.Serve(http.HandlerFunc(r.serve)))
	r.router.SetTable(&route.Table[byte]{Shards: []lookup.Shard{{Last: index.Slots - 1}}, Groups: [][]*route.Target[byte]{{r.target}}})
	t.Cleanup(func() {
		r.pool.Close()
		if time.Sleep(time.Hour); r.kept.Load() != 0 || r.open.Load() != 0 {
			t.Errorf("%d requests were never forgotten, and %d streams are open", r.kept.Load(), r.open.Load())
		}
	})
	return r
}

func (r *rig) setRespond(f func(int, []byte) [][]byte) { r.respond.Store(&f) }

func (r *rig) serve(w http.ResponseWriter, request *http.Request) {
	if front := r.front.Load(); front != nil {
		(*front)(w, request)
		return
	}
	ws, err := new(websocket.Upgrader).Upgrade(w, request, nil)
	if err != nil || request.URL.Path != lookup.StreamPath {
		r.Errorf("%s: %v", request.URL, err)
		return
	}
	r.open.Add(1)
	defer r.open.Add(-1)
	defer ws.Close()
	for _, message, err := ws.ReadMessage(); err == nil; _, message, err = ws.ReadMessage() {
		firstID, queries, err := lookup.CutStreamRequest(message)
		if err != nil {
			r.Error(err)
		}
		for _, reply := range (*r.respond.Load())(firstID, queries) {
			if reply == nil || ws.WriteMessage(websocket.BinaryMessage, reply) != nil {
				return
			}
		}
	}
}

func frame(replies ...lookup.Reply) []byte {
	f := lookup.BeginFrame(nil, lookup.Header{Format: index.Compact})
	for _, r := range replies {
		f = r.Append(f)
	}
	lookup.EndFrame(f)
	return append(lookup.Grant{Room: 4}.Append(nil), f...)
}

func answers(firstID int, queries []byte) (replies []lookup.Reply) {
	for i, q := range queries {
		replies = append(replies, lookup.Reply{ID: firstID + i, Bucket: lookup.Bucket{q}})
	}
	return replies
}

func honest(firstID int, queries []byte) [][]byte {
	return [][]byte{frame(answers(firstID, queries)...)}
}
func mute(int, []byte) [][]byte { return nil }

func (r *rig) Encode(dst, queries []byte, _ time.Time) ([]byte, *bool) {
	r.kept.Add(1)
	return append(dst, queries...), new(true)
}

func (r *rig) Forget(kept *bool) {
	if r.kept.Add(-1); !*kept {
		r.Error("a request was forgotten twice")
	}
	*kept = false
}

func (r *rig) Receive(f *Frame[byte, *bool]) error {
	r.frames.Add(1)
	for request, kept, reply := f.Next(); request != nil; request, kept, reply = f.Next() {
		for caller := range request.Answered(reply.ID) {
			l := caller.(*asked)
			if !*kept || string(reply.Bucket) != string([]byte{l.Query}) {
				r.Errorf("query %d got %x, and what was kept for it is still there: %v", l.Query, reply.Bucket, *kept)
			}
			l.Fail(nil)
		}
	}
	return nil
}

// Unsent refuses, so that the router does not try again.
func (r *rig) Unsent(request *route.Request[byte], why error) {
	if r.unsent.Add(1); !errors.Is(why, route.ErrUnavailable) || errors.Is(why, context.DeadlineExceeded) {
		r.Errorf("unsent because of %v", why)
	}
	request.End(errors.Join(errUnsent, route.ErrRefused))
}

type asked struct {
	route.Call[byte]
	ended chan error
}

func (l *asked) Fail(err error) { l.ended <- err; close(l.ended) }

func (r *rig) start(query byte) <-chan error {
	l := &asked{ended: make(chan error, 1)}
	l.Query, l.Slot, l.Deadline, l.Caller = query, index.Slot(query), time.Now().Add(10*time.Second), l
	r.router.Start(&l.Call, time.Now())
	r.router.Flush()
	return l.ended
}

func (r *rig) want(want error, within time.Duration) {
	r.Helper()
	began := time.Now()
	if err := <-r.start(1); !errors.Is(err, want) || time.Since(began) > within {
		r.Errorf("got %v after %v, want %v within %v", err, time.Since(began), want, within)
	}
}

func TestOneStreamCarriesAllRequestsAndRepliesInAnyOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, false)
		if synctest.Wait(); r.dials.Load() != 0 {
			t.Error("it connected before it had to")
		}
		// Each request's first query is put off, and answered among the next one's. An empty request ends that.
		var owed []lookup.Reply
		r.setRespond(func(firstID int, queries []byte) [][]byte {
			own := answers(firstID, queries)
			replies := slices.Concat(own[min(len(own), 1):], owed)
			if owed = own[:min(len(own), 1)]; len(own) > 0 {
				replies = append(replies, lookup.Reply{ID: firstID, Status: lookup.Later})
			}
			slices.Reverse(replies)
			return [][]byte{frame(replies[:len(replies)/2]...), frame(replies[len(replies)/2:]...)}
		})
		var readers sync.WaitGroup
		for i := range 3000 {
			readers.Go(func() {
				if err := <-r.start(byte(i)); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		r.pool.Ask(r.target)
		readers.Wait()
		time.Sleep(time.Minute)
		r.setRespond(honest)
		if r.want(nil, 0); r.dials.Load() != 1 {
			t.Errorf("%d connections", r.dials.Load())
		}
	})
}

func TestIDsWrapAround(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, false)
		r.want(nil, 0)
		synctest.Wait()
		l := r.target.Link.(*link[byte, *bool])
		l.mu.Lock()
		l.open.nextID = lookup.MaxFirstID - 2*route.MaxBatch
		l.mu.Unlock()
		for range 5 {
			r.want(nil, 0)
		}
	})
}

func TestABrokenStreamIsReplacedAndItsLookupsAskedAgain(t *testing.T) {
	always := func(message []byte) func(int, []byte) [][]byte {
		return func(int, []byte) [][]byte { return [][]byte{message} }
	}
	reply := func(offset int, status lookup.Status) func(int, []byte) [][]byte {
		return func(firstID int, _ []byte) [][]byte {
			return [][]byte{frame(lookup.Reply{ID: firstID + offset, Status: status})}
		}
	}
	for name, test := range map[string]struct {
		respond func(int, []byte) [][]byte
		within  time.Duration
	}{
		"an empty message":            {always([]byte{}), 0},
		"garbage":                     {always([]byte("HTTP/1.1 502")), 0},
		"a frame cut short":           {always(frame(lookup.Reply{})[:9]), 0},
		"an ID past its request's":    {reply(1, lookup.OK), 0},
		"an ID of no request":         {reply(1<<20, lookup.OK), 0},
		"a status that is not public": {reply(0, lookup.OverBudget), 0},
		"a vast message":              {always(make([]byte, lookup.MaxFrameSize+100)), 0},
		"it hangs up":                 {always(nil), 0},
		"it is silent":                {mute, silence + silence/looks},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, false)
				r.want(nil, 0)
				synctest.Wait()
				var once atomic.Bool
				r.setRespond(func(firstID int, queries []byte) [][]byte {
					if once.Swap(true) {
						return honest(firstID, queries)
					}
					return test.respond(firstID, queries)
				})
				r.want(nil, test.within)
				if synctest.Wait(); r.dials.Load() != 2 || r.open.Load() != 1 {
					t.Errorf("%d connections, of which %d are open", r.dials.Load(), r.open.Load())
				}
			})
		})
	}
}

func TestASecondAnswerEndsTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, false)
		r.setRespond(func(firstID int, queries []byte) [][]byte { return slices.Repeat(honest(firstID, queries), 2) })
		r.want(nil, 0)
		if synctest.Wait(); r.open.Load() != 0 {
			t.Error("it is still open")
		}
	})
}

func TestASlowTargetIsNotTakenForSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, false)
		r.setRespond(func(firstID int, queries []byte) [][]byte {
			time.Sleep(silence - ms)
			return honest(firstID, queries)
		})
		for range 5 {
			r.want(nil, silence)
		}
		if r.dials.Load() != 1 {
			t.Errorf("%d connections", r.dials.Load())
		}
	})
}

func TestATargetThatTalksAndNeverAnswersIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, false)
		r.setRespond(func(int, []byte) [][]byte { return [][]byte{frame()} })
		ended := r.start(1)
		for range 2 * abandonAfter / time.Second {
			time.Sleep(time.Second)
			r.pool.Ask(r.target)
		}
		if synctest.Wait(); !errors.Is(<-ended, route.ErrUnavailable) || r.kept.Load() != 0 || r.dials.Load() != 2 || r.frames.Load() < 100 {
			t.Errorf("%d requests are kept, after %d connections and %d frames", r.kept.Load(), r.dials.Load(), r.frames.Load())
		}
	})
}

func TestATargetThatIsDownIsTriedSparinglyAndFoundSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, true)
		r.down.Store(true)
		for range 1000 {
			r.want(errUnsent, 0)
			time.Sleep(ms)
		}
		if n := r.dials.Load(); n < 10 || n > int64(time.Second/redialAfter) {
			t.Errorf("%d tries in a second", n)
		}
		r.down.Store(false)
		time.Sleep(2 * redialAfter)
		r.want(nil, 0)
	})
}

func TestWhereNoStreamGetsThroughRequestsFallBackAndReturn(t *testing.T) {
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	for name, block := range map[string]func(*rig){
		"an old server": func(r *rig) { r.front.Store(new(status(http.StatusBadRequest))) },
		"a balancer":    func(r *rig) { r.front.Store(new(status(http.StatusBadGateway))) },
		"no response": func(r *rig) {
			r.front.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })))
		},
		"frames are dropped": func(r *rig) { r.setRespond(mute) },
		"frames close it":    func(r *rig) { r.setRespond(func(int, []byte) [][]byte { return [][]byte{nil} }) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, true)
				block(r)
				r.want(errUnsent, 2*silence)
				const every = 100 * ms
				for range 5 * time.Minute / every {
					if r.want(errUnsent, 0); t.Failed() {
						return
					}
					time.Sleep(every)
				}
				if n := r.dials.Load(); n > 12 {
					t.Errorf("%d tries in five minutes", n)
				}
				r.front.Store(nil)
				r.setRespond(honest)
				time.Sleep(maxRedialAfter + dialTimeout)
				r.want(errUnsent, 0)
				synctest.Wait()
				r.want(nil, 0)
			})
		})
	}
}

func TestCloseEndsAllThatIsUnderWay(t *testing.T) {
	for _, connected := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, false)
			if r.setRespond(mute); !connected {
				r.front.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })))
			}
			var all []<-chan error
			for i := range byte(100) {
				all = append(all, r.start(i))
			}
			synctest.Wait()
			began := time.Now()
			r.pool.Close()
			for _, ended := range append(all, r.start(0)) {
				if err := <-ended; err == nil || time.Since(began) > 0 {
					t.Fatalf("got %v after %v", err, time.Since(began))
				}
			}
		})
	}
}

func TestAPoolInUseConnectsToAGroupBeforeThatOwnsAShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, false)
		groups := [][]*route.Target[byte]{{r.target}, {r.pool.NewTarget(r.target.Addr)}}
		giveTo := func(owner int) {
			r.router.SetTable(&route.Table[byte]{Shards: []lookup.Shard{{Last: index.Slots - 1, Group: owner}}, Groups: groups})
			r.pool.ConnectAhead()
		}
		wantDials := func(when string, want int64) {
			t.Helper()
			if time.Sleep(2 * aheadEvery); r.dials.Load() != want {
				t.Fatalf("%s there were %d dials, want %d", when, r.dials.Load(), want)
			}
		}
		giveTo(0)
		wantDials("without lookups", 0)
		r.want(nil, ms)
		wantDials("after a lookup at the owner", 2)
		giveTo(1)
		r.want(nil, 0)
		wantDials("after the hand-over", 2)
	})
}
