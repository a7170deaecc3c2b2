package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

// The index fills a reader's link with one answer, and fails another lookup in some way. The tries of that must be as on a free link.
func TestAJammedLinkMovesNoTryOnAStream(t *testing.T) { testJammedLink(t, streams) }

func TestAJammedLinkMovesNoTryOfAPOST(t *testing.T) { testJammedLink(t, posts) }

func testJammedLink(t *testing.T, way carrier) {
	for how, fault := range map[string]responder{
		"answered": lie(func(a []lookup.Answer) []lookup.Answer { return a }), "held": faults["frozen"].respond, "refused": refuse(lookup.Unavailable),
	} {
		var seen [2][]time.Duration
		for i, perKiB := range []time.Duration{0, 64 * time.Millisecond} { // 128 kbit/s
			synctest.Test(t, func(t *testing.T) {
				g := newFakeGateway(t)
				g.manyServers = true
				g.noStreams.Store(way == posts)
				c := g.readerBehind(&middlebox{network: g.network, perKiB: perKiB}, &middlebox{network: g.network}, true, g.pin(3, 8).String())
				g.wantTruth(c, 2)
				time.Sleep(time.Until(time.Now().Add(2 * time.Second).Truncate(time.Second)))
				began := time.Now()
				g.fail(func(x *fakeIndex, w http.ResponseWriter, r *http.Request, queries []lookup.Query) {
					if queries[0].Key != index.Bucket(key(1), 8).First {
						g.send(w, honest(queries))
						w.Write(make([]byte, 100<<10))
						return
					}
					g.change(func() { seen[i] = append(seen[i], time.Since(began).Round(time.Millisecond)) })
					fault(x, w, r, queries)
				}, 0)
				c.FindAsync(hash(0), func([]Record, error) {})
				time.Sleep(100 * time.Millisecond)
				c.FindAsync(hash(1), func([]Record, error) {})
				time.Sleep(MaxDefaultTimeout)
			})
		}
		if len(seen[0]) == 0 || !slices.Equal(seen[0], seen[1]) {
			t.Errorf("%s: tries at %v on a free link, and at %v on a full one", how, seen[0], seen[1])
		}
	}
}

func TestABurstOnAStreamCrossesANarrowLinkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		c := g.readerBehind(&middlebox{network: g.network, perKiB: 64 * time.Millisecond}, &middlebox{network: g.network}, true, g.pin(3, 8).String())
		if failed, took := burst(c); failed > 0 || len(g.seen) != 20 {
			t.Errorf("%d failed, after %v and %d requests", failed, took, len(g.seen))
		}
	})
}

// A proxy that serves as a relay may pass a WebSocket on. The index would see on it which lookups are one reader's.
func TestAStreamThatEndsAtTheIndexIsNotUsed(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		synctest.Test(t, func(t *testing.T) {
			g := newFakeGateway(t)
			var opened atomic.Int32
			posts := web.Standard(g, 0)
			behind := g.serveRelay(web.Config{MaxBody: ohttp.MaxRequestSize, TLS: g.network.TLS(), Handler: func(r *web.Request) {
				if !streamserver.Wanted(r) {
					posts(r)
					return
				}
				opened.Add(1)
				header := http.Header{ohttp.BindingHeader: {ohttp.Binding(r.Conn.NetConn(), r.Conn.NetConn().RemoteAddr())}}
				streamserver.Accept(r, header, func(*streamserver.Stream, []ohttp.StreamRequest, time.Time) bool {
					t.Error("the index got a lookup on a reader's own stream")
					return false
				})
			}})
			transport := &http.Transport{DialContext: g.network.Dial, TLSClientConfig: g.network.TLS()}
			listener, proxy := g.network.Listen(), &http.Server{TLSConfig: g.network.TLS(), Handler: &httputil.ReverseProxy{
				Transport: transport, Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL = &url.URL{Scheme: "https", Host: behind, Path: "/"} },
			}}
			defer proxy.Close()
			if scheme == "https" {
				go proxy.ServeTLS(listener, "", "") //nolint:errcheck // it ends when it is closed
			} else {
				go proxy.Serve(listener) //nolint:errcheck // the same
			}
			c := g.client(0, Options{Relay: scheme + "://" + listener.Addr().String(), Pin: g.pin(3, 8).String(), Transport: transport})
			for i := range 20 {
				g.wantTruth(c, i)
				time.Sleep(time.Second)
			}
			if opened.Load() != 1 {
				t.Errorf("the index saw %d streams opened", opened.Load())
			}
		})
	}
}

func TestAReaderLeavesADeadRelayAndReturns(t *testing.T) {
	for _, fault := range []string{"refuses", "frozen", "cut off from the index"} {
		for _, way := range []carrier{posts, streams} {
			for _, pinned := range []bool{false, true} {
				t.Run(fmt.Sprint(fault, " ", way, " ", pinned), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { testDeadRelay(t, fault, way, pinned) })
				})
			}
		}
	}
}

func testDeadRelay(t *testing.T, fault string, way carrier, pinned bool) {
	g := newFakeGateway(t)
	var broken atomic.Bool
	var open sync.Map
	box := &middlebox{network: g.network}
	faulty := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if broken.Load() && fault != "frozen" {
			return nil, errors.New("connection refused")
		}
		conn, err := box.dial(ctx, network, addr)
		if open.Store(conn, true); broken.Load() {
			box.epoch.Add(1)
		}
		return conn, err
	}
	toIndex := g.network.Dial
	if fault == "cut off from the index" {
		toIndex = faulty
	}
	bad, carried := g.newRelay(toIndex)
	o := Options{Relay: bad, Relays: []string{g.relay}, Transport: &http.Transport{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if !strings.HasSuffix(bad, addr) && !strings.HasSuffix(g.relay, addr) {
			t.Errorf("the reader connected to %s", addr)
		}
		if strings.HasSuffix(bad, addr) && fault != "cut off from the index" {
			return faulty(ctx, network, addr)
		}
		return g.network.Dial(ctx, network, addr)
	}}}
	if way == posts {
		o.Transport = postsOnly{o.Transport.(*http.Transport)}
	}
	if g.onePin = true; pinned {
		o.Pin = g.pin(3, 8).String()
	}
	c := g.client(0, o)
	// lookUp makes a lookup every 100 ms for 20 s, and returns the longest of the second half.
	lookUp := func() time.Duration {
		var lookups sync.WaitGroup
		took := make([]time.Duration, 200)
		for i := range took {
			lookups.Go(func() {
				began := time.Now()
				g.wantTruth(c, i)
				took[i] = time.Since(began)
			})
			time.Sleep(100 * time.Millisecond)
		}
		lookups.Wait()
		return slices.Max(took[100:])
	}
	for _, down := range []bool{false, true, false} {
		if broken.Store(down); down && fault == "frozen" {
			box.epoch.Add(1)
		} else if down {
			open.Range(func(conn, _ any) bool { return conn.(net.Conn).Close() == nil })
		}
		before := carried()
		if longest := lookUp(); longest > 100*time.Millisecond || !down && carried()-before < 40 {
			t.Errorf("with the relay down %t, it carried %v lookups, and one took %v", down, carried()-before, longest)
		}
	}
}

func TestRelaysOfTwoIndexesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		first := g.relay
		g.url = g.network.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(lookup.ClusterHeader, "another")
			g.ServeHTTP(w, r)
		}))
		second, _ := g.newRelay(g.network.Dial)
		c := g.client(0, Options{Relays: []string{first, second}})
		for i := range 10 {
			if _, err := c.Find(t.Context(), hash(i)); !errors.Is(err, ErrMixedIndexes) {
				t.Fatalf("got %v", err)
			}
			time.Sleep(time.Second)
		}
	})
}

// The index holds back one gateway's updates, or spoils its copy. Its lookups must stay what another gateway's are, and none may be wrong.
func TestACopyThatIsOutOfStepChangesNothingThatIsSent(t *testing.T) {
	held := fakeRecords{}.Held().Mark
	span := func(cluster, epoch uint64, first, last index.Position) *lookup.Span {
		return &lookup.Span{Cluster: cluster, First: first, Ends: []lookup.EpochEnd{{Epoch: epoch, Last: last}}}
	}
	for name, test := range map[string]struct {
		span   *lookup.Span
		update []byte
	}{
		"too old":         {span: span(held.Cluster, held.Epoch, held.Position+1, held.Position+9)},
		"rolled back":     {span: span(held.Cluster, held.Epoch, 0, held.Position-1)},
		"another leader":  {span: span(held.Cluster, held.Epoch+1, 0, held.Position+9)},
		"another cluster": {span: span(held.Cluster+1, held.Epoch, 0, held.Position+9)},
		"begun again":     {span: span(held.Cluster, held.Epoch, 0, held.Position), update: []byte{1, 2}},
	} {
		for _, way := range []carrier{posts, streams} {
			synctest.Test(t, func(t *testing.T) {
				g := newFakeGateway(t)
				o := Options{Relay: g.relay, Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20, Transport: g.network.Transport()}
				if way == posts {
					o.Transport = postsOnly{g.network.Transport()}
				}
				c := g.client(0, o)
				time.Sleep(3 * time.Second)
				g.span.Store(span(held.Cluster, held.Epoch, held.Position, held.Position))
				g.distinct()
				g.wantTruth(c, 1)
				sound := g.distinct()
				if _, named := c.RecordsHeld(); !named || !strings.Contains(sound[0], `\x05\x01`) {
					t.Fatalf("the gateway sent %q", sound)
				}
				g.span.Store(test.span)
				g.update.Store(&test.update)
				for range 40 {
					time.Sleep(5 * time.Second)
					g.take()
					if found, err := c.Find(t.Context(), hash(1)); !errors.Is(err, ErrUnavailable) {
						t.Fatalf("%s: %v, %v", name, found, err)
					}
					if tries, sent := len(g.take()), g.distinct(); tries != 1 || !slices.Equal(sent, sound) {
						t.Fatalf("%s: %d tries of %q, want one of %q", name, tries, sent, sound)
					}
				}
				g.span.Store(span(held.Cluster, held.Epoch, held.Position, held.Position))
				g.update.Store(nil)
				time.Sleep(2 * time.Second)
				g.wantTruth(c, 1)
			})
		}
	}
}

func TestAStreamThatBreaksCostsItsLookupsOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.fail(stall(100*time.Millisecond), 0)
		var dials atomic.Int32
		c := g.client(0, Options{Relay: g.relay, Pin: g.pin(3, 8).String(), Transport: &http.Transport{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := g.network.Dial(ctx, network, addr)
			if dials.Add(1) == 1 {
				time.AfterFunc(50*time.Millisecond, func() { conn.Close() })
			}
			return conn, err
		}}})
		if failed, took := burst(c); failed > 0 || took > 200*time.Millisecond {
			t.Errorf("%d failed, after %v", failed, took)
		}
	})
}

// The index can tell one gateway's updates from another's. They must not show it when that gateway is taking a large answer.
func TestALargeAnswerHoldsUpNoUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.fail(func(_ *fakeIndex, w http.ResponseWriter, _ *http.Request, queries []lookup.Query) {
			g.send(w, honest(queries))
			w.Write(make([]byte, 500<<10))
		}, 0)
		g.span.Store(new(lookup.Span))
		eachConnection := &middlebox{network: g.network, perKiB: 10 * time.Millisecond}
		c := g.client(0, Options{Relay: g.relay, Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20, Transport: &http.Transport{DialContext: eachConnection.dial}})
		time.Sleep(5 * time.Second)
		c.FindAsync(hash(0), func([]Record, error) {})
		time.Sleep(30 * time.Second)
		var gaps []time.Duration
		g.change(func() {
			for i := 1; i < len(g.updatedAt); i++ {
				gaps = append(gaps, g.updatedAt[i].Sub(g.updatedAt[i-1]))
			}
		})
		if slices.Max(gaps) > 2*time.Second || slices.Max(gaps)-slices.Min(gaps) < time.Second/3 {
			t.Errorf("the updates were %v apart", gaps)
		}
	})
}
