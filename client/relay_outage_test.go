package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver/streamtest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

func TestALostRelayExtendsNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.fail(stall(100*time.Millisecond), 0)
		const timeout = 300 * time.Millisecond
		var dials atomic.Int32
		dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
			if dials.Add(1) > 1 {
				<-t.Context().Done()
				return nil, errors.New("no answer")
			}
			conn, err := g.network.Dial(ctx, network, addr)
			time.AfterFunc(50*time.Millisecond, func() { conn.Close() })
			return conn, err
		}
		c := g.client(0, Options{Relay: g.relay, Pin: g.pin(3, 8).String(), Timeout: timeout, Transport: &http.Transport{DialContext: dial}})
		began := time.Now()
		if _, err := c.Find(t.Context(), hash(1)); !errors.Is(err, ErrUnavailable) || time.Since(began) > timeout {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// relayWithFault returns another relay, whose only find URL has a fault while the flag is set.
func (g *fakeGateway) relayWithFault(fault http.HandlerFunc) (url string, faulty *atomic.Bool) {
	faulty, g.manyServers = new(atomic.Bool), true
	g.url = g.network.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if faulty.Load() {
			fault(w, r)
		} else {
			g.ServeHTTP(w, r)
		}
	}))
	url, _ = g.newRelay(g.network.Dial)
	return url, faulty
}

func TestAReaderLeavesARelayWhoseFrontsAreNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		other, faulty := g.relayWithFault(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
		o := Options{Relays: []string{other, g.relay}, Pin: g.pin(3, 8).String()}
		c := g.client(0, o)
		faulty.Store(true)
		failed := 0
		for i := range 200 {
			if _, err := c.Find(t.Context(), hash(i)); err != nil {
				failed++
			}
			time.Sleep(100 * time.Millisecond)
		}
		if failed > 1 {
			t.Errorf("%d lookups failed beside a sound relay", failed)
		}
		faulty.Store(false)
		time.Sleep(time.Second)
		o.Relays = o.Relays[:1]
		g.wantTruth(g.client(0, o), 1)
	})
}

func TestAnUpdateMovesOnFromARelayThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		other, faulty := g.relayWithFault(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
		g.client(0, Options{Relays: []string{other, g.relay}, Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20})
		time.Sleep(10 * time.Second)
		faulty.Store(true)
		time.Sleep(time.Minute)
		g.change(func() {
			g.updatedAt = append(g.updatedAt, time.Now())
			for i := 1; i < len(g.updatedAt); i++ {
				if gap := g.updatedAt[i].Sub(g.updatedAt[i-1]); gap > 5*time.Second {
					t.Errorf("two updates were %v apart", gap)
				}
			}
		})
	})
}

// A cutConn brings nothing more after the first full read at which cut was set.
type cutConn struct {
	net.Conn
	cut  *atomic.Bool
	dead bool
}

func (c *cutConn) Read(p []byte) (int, error) {
	if c.dead {
		_, _ = io.Copy(io.Discard, c.Conn) // until it is closed
		return 0, io.EOF
	}
	const full = 1 << 10
	n, err := c.Conn.Read(p[:min(len(p), full)])
	c.dead = n == full && c.cut.Swap(false)
	return n, err
}

func TestAnUpdateThatStopsHalfWayIsAskedForAgain(t *testing.T) {
	page, _ := records.Respond(nil, paddedRecords{each: 1000}, records.NewCopy(1<<20).Request())
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.update.Store(&page)
		var cut atomic.Bool
		cut.Store(true)
		dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := g.network.Dial(ctx, network, addr)
			return &cutConn{Conn: conn, cut: &cut}, err
		}
		c := g.client(0, Options{Relay: g.relay, Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20, Transport: &http.Transport{DialContext: dial}})
		time.Sleep(8 * time.Second)
		if size, _ := c.RecordsHeld(); size == 0 || cut.Load() {
			t.Errorf("the copy has %d bytes, and an update was cut: %t", size, !cut.Load())
		}
	})
}

func TestAPageOfRecordsMayTakeMinutesWhileItArrives(t *testing.T) {
	page, _ := records.Respond(nil, paddedRecords{each: 20_000}, records.NewCopy(1<<20).Request())
	for _, relayed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := newFakeGateway(t)
			g.update.Store(&page)
			link := &middlebox{network: g.network, perKiB: 400 * time.Millisecond}
			o := Options{Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20, Transport: &http.Transport{DialContext: link.dial}}
			urls := []string{g.network.Serve(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(page) }))}
			if relayed {
				urls, o.Relay = nil, g.relay
			}
			c, _ := New(urls, o)
			time.Sleep(2 * time.Minute)
			if size, _ := c.RecordsHeld(); size == 0 {
				t.Errorf("relayed %t: no page has arrived", relayed)
			}
			c.Close()
			time.Sleep(time.Minute) // for the link's reads
		})
	}
}

// laterRecords are the same records, some steps on.
type laterRecords struct {
	fakeRecords
	steps index.Position
}

func (l laterRecords) Held() lookup.Held {
	held := l.fakeRecords.Held()
	held.Mark.Position += l.steps
	return held
}

func TestASlowAnswerIsOpenedWithTheCopyThatItsLookupBeganWith(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.nameRecords()
		g.manyServers = true
		c := g.client(0, Options{Relay: g.relay, Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20, Timeout: time.Minute})
		time.Sleep(5 * time.Second)
		g.fail(stall(14*time.Second), 0)
		var looking sync.WaitGroup
		looking.Go(func() { g.wantTruth(c, 1) })
		for step := range index.Position(40) {
			update, _ := records.Respond(nil, laterRecords{steps: 1 + step}, records.NewCopy(1<<20).Request())
			time.Sleep(500 * time.Millisecond)
			g.update.Store(&update)
		}
		looking.Wait()
	})
}

func TestFrozenRelaysAreWaitedForTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		sound := &http.Transport{DialContext: g.network.Dial}
		defer sound.CloseIdleConnections()
		transport := thawedOnly{g.relay, sound}
		for range 20 { // since each reader has an order of its own
			c := g.client(0, Options{Relays: []string{"http://127.0.0.1/a", "http://127.0.0.1/b", g.relay}, Pin: g.pin(3, 8).String(), Transport: transport})
			if _, err := c.Find(t.Context(), hash(1)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// thawedOnly lets only one relay respond.
type thawedOnly struct {
	relay string
	next  http.RoundTripper
}

func (o thawedOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if "http://"+r.URL.Host == o.relay {
		return o.next.RoundTrip(r)
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestSlowAnswersKeepNoLookupAtAFrozenRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
			time.Sleep(900 * time.Millisecond)
			g.send(w, honest(queries))
		}
		sound := &http.Transport{DialContext: g.network.Dial}
		defer sound.CloseIdleConnections()
		c := g.client(0, Options{Relays: []string{"http://127.0.0.1/a", g.relay}, Pin: g.pin(3, 8).String(), Transport: thawedOnly{g.relay, sound}})
		var looking sync.WaitGroup
		for i := range 50 {
			looking.Go(func() {
				if _, err := c.Find(t.Context(), hash(i)); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		looking.Wait()
	})
}

// The first try's answer is late, and the front refuses the copy, as through a relay of release 949f21bb.
func TestACopyThatAPlainRelayPassedOnFailsNoLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, from := newFakeGateway(t), time.Now().Add(time.Second)
		var had sync.Map
		plain := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodOptions {
				return
			}
			encapsulated, _ := io.ReadAll(r.Body)
			if _, again := had.LoadOrStore(string(encapsulated), true); again {
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			r.Body = io.NopCloser(bytes.NewReader(encapsulated))
			g.ServeHTTP(w, r)
		})
		relay := g.serveRelay(web.Config{MaxBody: ohttp.MaxRequestSize, Handler: func(r *web.Request) {
			conn := r.Conn.NetConn()
			streamtest.Web(plain, http.Header{ohttp.BindingHeader: {ohttp.Binding(conn, conn.RemoteAddr())}}).Handler(r)
		}})
		var dials atomic.Int32
		dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := g.network.Dial(ctx, network, addr)
			if dials.Add(1) == 1 {
				conn = starvedConn{conn, from, from.Add(3 * time.Second)}
			}
			return conn, err
		}
		c := g.client(0, Options{Relay: "http://" + relay, Pin: g.pin(3, 8).String(), Transport: &http.Transport{DialContext: dial}})
		g.wantTruth(c, 0)
		time.Sleep(time.Until(from) + time.Millisecond)
		g.wantTruth(c, 1)
		time.Sleep(time.Minute) // for the connection's read
	})
}
