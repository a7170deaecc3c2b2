package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp/streamserver"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	relayserver "github.com/hushdex/hushdex/internal/tools/relay"
	"github.com/hushdex/hushdex/internal/web"
)

// A middlebox carries connections until it forgets them. From then on it drops what is sent on them.
type middlebox struct {
	network *memnet.Network
	epoch   atomic.Int32
	// perKiB slows what the dialer reads.
	perKiB time.Duration
}

type boxedConn struct {
	net.Conn
	box   *middlebox
	epoch int32
}

func (m *middlebox) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := m.network.Dial(ctx, network, addr)
	return boxedConn{conn, m, m.epoch.Load()}, err
}

func (c boxedConn) Write(p []byte) (int, error) {
	if c.epoch != c.box.epoch.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c boxedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1<<10)])
	time.Sleep(c.box.perKiB)
	return n, err
}

// readerBehind returns a reader of an HTTPS relay, with a middlebox on each hop.
func (g *fakeGateway) readerBehind(first, second *middlebox, http2 bool, pin string) *Client {
	toIndex := relayserver.NewTransport(nil)
	toIndex.Proxy, toIndex.DialContext = nil, second.dial
	handler, err := relayserver.New([]string{g.url}, "", toIndex, nil)
	if err != nil {
		g.Fatal(err)
	}
	g.Cleanup(handler.Close)
	config := handler.Web()
	if own := config.Handler; g.noStreams.Load() {
		config.Handler = func(r *web.Request) {
			if streamserver.Wanted(r) {
				r.Method = http.MethodPut
			}
			own(r)
		}
	}
	config.TLS = g.network.TLS()
	addr := g.serveRelay(config)
	g.Cleanup(func() { time.Sleep(2 * time.Minute) }) // for the relay's requests on forgotten connections
	toRelay := &http.Transport{
		DialContext: first.dial, ForceAttemptHTTP2: http2, MaxIdleConnsPerHost: maxPosting,
		TLSClientConfig: config.TLS.Clone(),
	}
	return g.client(0, Options{Relay: "https://" + addr, Pin: pin, Transport: toRelay})
}

func TestForgottenConnectionsCostARelayedLookupOnlyTime(t *testing.T) {
	for _, hops := range []string{"first", "second", "first and second"} {
		for _, http2 := range []bool{false, true} {
			for _, pinned := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, http2 %t, pinned %t", hops, http2, pinned), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { testForgetting(t, hops, http2, pinned, posts) })
					synctest.Test(t, func(t *testing.T) { testForgetting(t, hops, http2, pinned, streams) })
				})
			}
		}
	}
}

func testForgetting(t *testing.T, hops string, http2, pinned bool, way carrier) {
	g := newFakeGateway(t)
	g.noStreams.Store(way == posts)
	g.change(func() {
		g.respond = func(w http.ResponseWriter, _ *http.Request, _ int, q []lookup.Query) {
			time.Sleep(time.Millisecond) // so that lookups overlap, and leave many connections
			g.send(w, honest(q))
		}
	})
	boxes, pin := map[string]*middlebox{"first": {network: g.network}, "second": {network: g.network}}, ""
	if pinned {
		pin = g.pin(3, 8).String()
	}
	c := g.readerBehind(boxes["first"], boxes["second"], http2, pin)
	var lookups sync.WaitGroup
	for i := range 20 {
		lookups.Go(func() { g.wantTruth(c, i) })
	}
	lookups.Wait()
	time.Sleep(10 * time.Second)
	for hop := range strings.SplitSeq(hops, " and ") {
		boxes[hop].epoch.Add(1)
	}
	for i := range 20 {
		lookups.Go(func() {
			began := time.Now()
			g.wantTruth(c, i)
			if took := time.Since(began); took > 2100*time.Millisecond || i >= 12 && took > 100*time.Millisecond {
				t.Errorf("by %v, lookup %d took %s", way, i, took)
			}
		})
		time.Sleep(200 * time.Millisecond)
	}
	lookups.Wait()
}

func TestASlowReaderAsksOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		c := g.readerBehind(&middlebox{network: g.network, perKiB: 40 * time.Millisecond}, &middlebox{network: g.network}, true, g.pin(3, 3).String())
		began := time.Now()
		g.wantTruth(c, 1)
		if took, asked := time.Since(began), len(g.take()); took < 2*time.Second || asked != 1 {
			t.Errorf("in %s the index was asked %d times", took, asked)
		}
	})
}
