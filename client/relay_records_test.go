package client

import (
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/records/shared"
	relayserver "github.com/hushdex/hushdex/internal/tools/relay"
)

const sharedLimit = 1 << 20

// signRecords answers a relay's request for its copy, unless update says to stall it.
func (g *fakeGateway) signRecords(w http.ResponseWriter, r *http.Request) {
	request, _ := io.ReadAll(r.Body)
	if update, err := records.Respond(nil, fakeRecords{}, request); err == nil && g.update.Load() == nil {
		w.Write(records.Sign(g.keys.Signing, request, update))
	} else {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// newSharingRelay returns the URL of a relay that keeps a copy of the records, which the index vouches for.
func (g *fakeGateway) newSharingRelay() string {
	handler, err := relayserver.New([]string{g.url}, "", g.network.Transport(), nil)
	if err != nil {
		g.Fatal(err)
	}
	handler.ShareRecords(sharedLimit, nil)
	g.Cleanup(handler.Close)
	g.nameRecords()
	g.signer.Store(new(records.SignerOf(g.keys.Signing.Public().(ed25519.PublicKey))))
	return "http://" + g.serveRelay(handler.Web())
}

func (g *fakeGateway) follower(relay string, room int) *Client {
	return g.client(0, Options{Relay: relay, Pin: g.pin(3, 8).String(), SharedRecordsBytes: room})
}

func TestAGatewayAsksAsAppsDoUnlessItsRelaysCopyIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		relay := g.newSharingRelay()
		whole := g.sentBy(g.follower(relay, 0))
		gateways := []*Client{g.follower(relay, sharedLimit), g.follower(relay, 8*sharedLimit)}
		expect := func(when string, named bool) {
			t.Helper()
			g.distinct()
			for _, c := range gateways {
				g.wantTruth(c, 1)
			}
			if sent := g.distinct(); len(sent) != 1 || slices.Equal(sent, whole) == named {
				t.Errorf("%s, they send %q, and apps %q", when, sent, whole)
			}
		}
		expect("at first", false)
		time.Sleep(5 * time.Second)
		expect("once they have the copy", true)
		g.update.Store(new([]byte))
		time.Sleep(9 * time.Second)
		expect("while the index stalls the relay", false)
		g.update.Store(nil)
		time.Sleep(5 * time.Second)
		expect("afterwards", true)

		named := g.sentBy(gateways[0])
		g.signer.Store(new("another"))
		for range 2 {
			g.distinct()
			if _, err := gateways[0].Find(t.Context(), hash(1)); !errors.Is(err, shared.ErrNotVouched) || !slices.Equal(g.distinct(), named) {
				t.Errorf("an answer that vouches for another key gave %v, or changed what is sent", err)
			}
		}
		g.change(func() {
			if len(g.updatedAt) > 0 {
				t.Error("the index saw a gateway's own update")
			}
		})
	})
}

func TestAGatewayTakesNoCopyFromWhatMayNotBeTheRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		// The index could run a sharing relay behind a proxy that readers take for their relay.
		target, _ := url.Parse(g.newSharingRelay())
		proxy := &httputil.ReverseProxy{Transport: g.network.Transport(), Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }}
		var asked atomic.Int64
		other := g.network.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Content-Type") == shared.ContentType {
				asked.Add(1)
			}
			proxy.ServeHTTP(w, r)
		}))
		for name, relay := range map[string]string{"a proxy": other, "a relay that keeps no copy, as ab2859b0's": g.relay} {
			c, app := g.follower(relay, sharedLimit), g.follower(relay, 0)
			g.wantTruth(c, 1)
			time.Sleep(20 * time.Second)
			g.wantTruth(c, 1)
			if size, _ := c.RecordsHeld(); size > 0 || !slices.Equal(g.sentBy(c), g.sentBy(app)) {
				t.Errorf("through %s it holds %d bytes, or asks unlike an app", name, size)
			}
		}
		if asked.Load() > 0 {
			t.Errorf("the proxy was asked for a copy %d times", asked.Load())
		}

		replaced := g.follower(other, sharedLimit) // as if the proxy had taken the place of a relay
		replaced.relays.all[0].binding.Do(func() { close(replaced.relays.all[0].bound) })
		time.Sleep(20 * time.Second)
		if size, _ := replaced.RecordsHeld(); size > 0 || asked.Load() != 1 {
			t.Errorf("it holds %d bytes, after %d requests", size, asked.Load())
		}
	})
}

func TestEachRelayDecidesForTheLookupsThatGoThroughIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		c := g.client(0, Options{Relays: []string{g.relay, g.newSharingRelay()}, Pin: g.pin(3, 8).String(), SharedRecordsBytes: sharedLimit})
		for range 2 {
			time.Sleep(5 * time.Second)
			g.distinct()
			for range 40 {
				g.wantTruth(c, 1)
			}
		}
		if sent := g.distinct(); len(sent) != 2 {
			t.Errorf("want protocols %d and %d, and got %q", lookup.Protocol1, lookup.Protocol5, sent)
		}
	})
}
