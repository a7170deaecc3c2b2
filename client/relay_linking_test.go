package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

// mixed is how long the relay holds a request that comes at the start of its period.
const mixed = 4 * time.Millisecond

// fastLink gives a body 16 KiB at a time, at about 13 Mbit/s.
type fastLink struct{ http.RoundTripper }

func (l fastLink) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(r)
	if err == nil {
		response.Body = fastBody{response.Body}
	}
	return response, err
}

type fastBody struct{ io.ReadCloser }

func (b fastBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * 600)
	return n, err
}

// The index answers one lookup of a reader in some way, and watches when another is asked for again. That must be as if it were alone.
func TestTheIndexCannotLinkRelayedLookupsByHowItAnswers(t *testing.T) {
	const never = time.Hour
	for how, other := range map[string]struct {
		held  time.Duration
		large bool
	}{
		"never": {held: never}, "at once": {}, "within a second": {held: 900 * time.Millisecond},
		"between two tries": {held: 1900 * time.Millisecond}, "late": {held: 4 * time.Second}, "at length": {large: true},
	} {
		watch := func(t *testing.T) {
			g, began := newFakeGateway(t), time.Now()
			g.manyServers = true
			var mu sync.Mutex
			var tries []time.Duration
			g.respond = func(w http.ResponseWriter, r *http.Request, _ int, queries []lookup.Query) {
				held := other.held
				if queries[0].Key == index.Bucket(seal.ContentHash(hash(1)).Second().Key(), 8).First {
					mu.Lock()
					tries, held = append(tries, time.Since(began).Round(time.Millisecond)), never
					mu.Unlock()
				}
				select {
				case <-time.After(held):
				case <-r.Context().Done():
					return
				}
				if g.send(w, honest(queries)); other.large {
					w.Write(make([]byte, 3<<20))
				}
			}
			c := g.client(0, Options{Relay: g.relay, Pin: g.pin(3, 8).String(), Transport: fastLink{g.network.Transport()}})
			c.FindAsync(hash(0), func([]Record, error) {})
			if _, err := c.Find(context.Background(), hash(1)); err == nil {
				t.Error("a lookup without an answer succeeded")
			}
			mu.Lock()
			defer mu.Unlock()
			if want := []time.Duration{mixed, time.Second, 2 * time.Second, 3 * time.Second}; !slices.Equal(tries, want) {
				t.Errorf("tries at %v, want %v", tries, want)
			}
		}
		t.Run(how, func(t *testing.T) { synctest.Test(t, watch) })
	}
}

// A large answer puts off the other lookups' timeouts. The index must not see that by a try that would otherwise be too late.
func TestNoRelayedTryBeginsInTimeThatALargeAnswerGave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		var tries atomic.Int32
		g.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
			tries.Add(1)
			g.send(w, honest(queries))
		}
		c := g.reader(Options{Pin: g.pin(3, 8).String()})
		late := newLookup(c, hash(0), false, func([]Record, error) {})
		time.Sleep(DefaultTimeout + time.Second)
		c.lag.Note(late.begun, time.Now())
		c.begin(late)
		time.Sleep(MaxDefaultTimeout)
		if tries.Load() > 0 {
			t.Error("the index saw a try after the lookup's own timeout")
		}
	})
}

// Another relay may pass on the index's headers, and its reader's hanging up. The index must learn nothing by holding one answer back.
func TestTheIndexMovesNothingThroughARelayThatHidesLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newFakeGateway(t), time.Now()
		var seen []time.Duration
		note := func() { g.change(func() { seen = append(seen, time.Since(began).Round(time.Second)) }) }
		g.manyServers = true
		var requests atomic.Int32
		relay := g.network.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				w.WriteHeader(http.StatusMethodNotAllowed)
				return
			}
			if n := requests.Add(1); n == 1 || n == 3 { // the first lookup's
				time.Sleep(1900 * time.Millisecond)
				w.Header().Set("Hushdex-Index-Ms", "0")
				g.ServeHTTP(w, r)
				return
			}
			note()
			_, _ = io.Copy(io.Discard, r.Body) // so that the server notices a hang-up
			<-r.Context().Done()
			note()
		}))
		c := g.client(0, Options{Relay: relay, Pin: g.pin(3, 8).String(), Transport: postsOnly{g.network.Transport()}})
		c.FindAsync(hash(0), func([]Record, error) {})
		time.Sleep(10 * time.Millisecond)
		c.FindAsync(hash(1), func([]Record, error) {})
		time.Sleep(2 * MaxDefaultTimeout)
		g.change(func() {
			if want := []time.Duration{0, time.Second, 2 * time.Second, 3 * time.Second, MaxDefaultTimeout}; !slices.Equal(slices.Compact(seen), want) {
				t.Errorf("tries began and ended at %v, want %v", seen, want)
			}
		})
	})
}

// A starvedConn brings nothing for a while, as when another connection has all of the link.
type starvedConn struct {
	net.Conn
	from, until time.Time
}

func (c starvedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if time.Now().After(c.from) {
		time.Sleep(time.Until(c.until))
	}
	return n, err
}

// Nothing gets through from one relay for 4 s. If there is a second, its answers are what fills the link.
// The 20 lookups are split between the two in every way that gives the second any.
func TestAStarvedConnectionShowsTheIndexNoRepeat(t *testing.T) {
	const perStream = 14 // answers that the second's stream carries in MaxDefaultTimeout, at 4 s each
	for _, way := range []carrier{posts, streams} {
		for toSecond := range 21 {
			relays, mayFail := min(1+toSecond, 2), 0
			if way == streams {
				mayFail = max(toSecond-perStream, 0)
			}
			synctest.Test(t, func(t *testing.T) {
				g, from := newFakeGateway(t), time.Now().Add(time.Minute)
				other, _ := g.newRelay(g.network.Dial)
				narrow := &middlebox{network: g.network, perKiB: 250 * time.Millisecond}
				transport := &http.Transport{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
					if strings.HasSuffix(other, addr) {
						return narrow.dial(ctx, network, addr)
					}
					conn, err := g.network.Dial(ctx, network, addr)
					return starvedConn{conn, from, from.Add(4 * time.Second)}, err
				}}
				o := Options{Relays: []string{g.relay, other}[:relays], Pin: g.pin(3, 8).String(), Transport: transport}
				if way == posts {
					o.Transport = postsOnly{transport}
				}
				c := g.client(0, o)
				time.Sleep(time.Until(from) - time.Second)
				for _, r := range c.relays.all {
					if way == streams {
						r.streams.Get()
					}
				}
				time.Sleep(time.Until(from))
				var drawn atomic.Int64
				c.relays.shuffle = func(_ int, swap func(i, j int)) {
					if drawn.Add(1) <= int64(toSecond) {
						swap(0, 1)
					}
				}
				if failed, _ := burst(c); failed > mayFail || len(g.seen) != 20 {
					t.Errorf("by %v with %d through a second relay, %d failed, and the index saw %d requests", way, toSecond, failed, len(g.seen))
				}
				c.Close()
				time.Sleep(2 * MaxDefaultTimeout) // for the link's reads
			})
		}
	}
}

// The index has answered at once, and so knows that the repeat comes from a reader whose link it has filled.
func TestKnownIssueOtherRelaySoftwareShowsTheIndexARepeatFromAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, now := newFakeGateway(t), time.Now()
		g.manyServers = true
		transport := &http.Transport{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := g.network.Dial(ctx, network, addr)
			return starvedConn{conn, now.Add(-time.Second), now.Add(1500 * time.Millisecond)}, err
		}}
		defer transport.CloseIdleConnections()
		g.wantTruth(g.client(0, Options{Relay: g.network.Serve(g), Pin: g.pin(3, 8).String(), Transport: postsOnly{transport}}), 1)
		if len(g.take()) == 1 {
			t.Error("the bug is gone: take it out of docs/known-issues.md and of docs/privacy.md")
		}
	})
}
