package worker_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/maurl"
	"github.com/libp2p/go-libp2p"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/ingest/worker"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// overLibp2p moves p to a host of its own.
func (p *provider) overLibp2p(t *testing.T) {
	h := must(libp2p.New(libp2p.Identity(p.key), libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.DisableRelay()))
	p.stock = must(ipnisync.NewPublisher(p.links, p.key, ipnisync.WithStreamHost(h)))
	p.addr = h.Addrs()[0]
	t.Cleanup(func() { _, _ = p.stock.Close(), h.Close() })
}

func impatient(cfg *worker.Config) {
	cfg.Publishers.Close()
	cfg.Publishers = fetch.NewNetwork(fetch.Options{AllowPrivate: true, Timeout: time.Second})
}

func TestReplayAtAnotherAddressDoesNotReplaceTheChain(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	w, p, replay := startWorker(t, c, "w"), newProvider(t, 1), newProvider(t, 1)
	p.publish(p.draft("a", 1))
	must(0, p.announce(w))
	w.await(p.head, wire.Acknowledged)

	replay.publish(replay.draft("b", 2))
	removal := replay.draft("a")
	removal.IsRm = true
	replay.publish(removal)
	must(0, replay.announce(w))
	w.awaitChain(t, p, "has not confirmed")
	for n := range 3 { // each takes a round, in which the replay is tried again
		p.publish(p.draft("later", 10+n))
		must(0, p.announce(w))
		must(0, replay.announce(w))
		w.await(p.head, wire.Acknowledged)
	}
	wantFound(t, c, 1, "a=m@/dns4/p.example/tcp/1")
	wantFound(t, c, 2, "")
}

func TestProviderThatMovesIsFollowed(t *testing.T) {
	for name, move := range map[string]struct{ libp2p, newChain, namesAddress, oldStops bool }{
		"HTTP":                             {},
		"HTTP, new chain that names it":    {newChain: true, namesAddress: true},
		"HTTP, new chain that is accepted": {newChain: true, oldStops: true},
		"libp2p":                           {libp2p: true},
		"libp2p, new chain":                {libp2p: true, newChain: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ledgertest.New(t, index.Compact)
			w := startWorker(t, c, "w", impatient)
			old, moved := newProvider(t, 1), newProvider(t, 1)
			if move.libp2p {
				old.overLibp2p(t)
				moved.overLibp2p(t)
			}
			old.publish(old.draft("a", 1))
			if !move.newChain {
				moved.publish(moved.draft("a", 1))
			}
			must(0, old.announce(w))
			w.await(old.head, wire.Acknowledged)
			if move.oldStops {
				old.hangs.Store("head")
			}
			for n := 2; n <= 3; n++ {
				ad := moved.draft("b", n)
				if move.namesAddress {
					ad.Addresses = []string{moved.addr.String()}
				}
				moved.publish(ad)
				must(0, moved.announce(w))
				if move.oldStops && n == 2 {
					w.awaitChain(t, moved, "provider accept")
					must(0, admin.Accept(t.Context(), c.Client(auth.Admin), io.Discard, moved.id, moved.head))
				}
				w.await(moved.head, wire.Acknowledged)
				wantFound(t, c, n, "b=m@"+ad.Addresses[0])
			}
		})
	}
}

// awaitChain waits until the status of p's chain has a text.
func (w *runningWorker) awaitChain(t *testing.T, p *provider, text string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if _, status := w.request(http.MethodGet, "/sync/status/"+p.id.String(), ""); !strings.Contains(status, text) {
			return fmt.Errorf("the chain is %s", status)
		}
		return nil
	})
}

func TestAnOldServerThatStaysUpLeavesTheChainFollowed(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	w, old, moved := startWorker(t, c, "w", impatient), newProvider(t, 1), newProvider(t, 1)
	old.publish(old.draft("a", 1))
	moved.publish(moved.draft("a", 1))
	must(0, old.announce(w))
	w.await(old.head, wire.Acknowledged)
	moved.publish(moved.draft("b", 2))
	must(0, moved.announce(w))
	w.await(moved.head, wire.Acknowledged)

	moved.hangs.Store("head")
	must(0, moved.announce(w))
	w.awaitChain(t, old, `"unfollowed"`)
	moved.hangs.Store("")
	must(0, moved.announce(w))
	w.awaitChain(t, old, `"idle"`)
	w.awaitChain(t, old, `"Head":{"/":"`+moved.head.String())
}

func TestALateAnnounceDoesNotHoldUpANewChain(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	w := startWorker(t, c, "w", impatient)
	old, moved := newProvider(t, 1), newProvider(t, 1)
	old.publish(old.draft("a", 1))
	must(0, old.announce(w))
	w.await(old.head, wire.Acknowledged)
	moved.publish(moved.draft("b", 2))
	first := moved.head
	onItsHost := moved.draft("b", 3)
	onItsHost.Addresses = []string{"/ip4/127.0.0.1/tcp/4001"}
	moved.publish(onItsHost)
	must(0, moved.announce(w))
	w.awaitChain(t, old, "has not confirmed")

	late := newProvider(t, 1)
	late.addr, late.head = moved.addr, first
	must(0, late.announce(w))
	old.hangs.Store("head")
	w.await(moved.head, wire.Acknowledged)
}

func TestReplayInAnOutageChangesNothing(t *testing.T) {
	t.Parallel()
	c := ledgertest.New(t, index.Compact)
	w, p, replay := startWorker(t, c, "w", impatient), newProvider(t, 1), newProvider(t, 1)
	p.publish(p.draft("a", 1))
	must(0, p.announce(w))
	w.await(p.head, wire.Acknowledged)
	p.hangs.Store("head")

	replay.publish(replay.draft("b", 2))
	must(0, replay.announce(w))
	w.awaitChain(t, p, "--ad "+replay.head.String())
	removal := replay.draft("a")
	removal.IsRm = true
	replay.publish(removal)
	must(0, replay.announce(w))
	w.awaitChain(t, p, "--ad "+replay.head.String())
	wantFound(t, c, 2, "")
	wantFound(t, c, 1, "a=m@/dns4/p.example/tcp/1")
}

func TestAMovedAddressOutlastsAnnouncesAndARestore(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	w, old, moved := startWorker(t, c, "w", impatient), newProvider(t, 1), newProvider(t, 1)
	old.publish(old.draft("a", 1))
	moved.publish(moved.draft("a", 1))
	must(0, old.announce(w))
	w.await(old.head, wire.Acknowledged)
	must(0, moved.announce(w))
	localtest.Eventually(t, func() error {
		if copies := must(c.Client(auth.Ingest).Publisher(t.Context(), old.id, true)).Copies; len(copies) != 1 {
			return fmt.Errorf("the copies are %q", copies)
		}
		return nil
	})
	w.stop()

	flood := &wire.Announce{Publisher: old.id, Ad: old.head, Open: true}
	for n := range wire.MaxCandidates {
		flood.Addrs = append(flood.Addrs, fmt.Sprintf("/ip4/127.0.0.1/tcp/%s/http/http-path/%d", must(old.addr.ValueForProtocol(multiaddr.P_TCP)), n))
	}
	must(c.Client(auth.Ingest).Send(time.Now(), flood)(t.Context()))
	c.Reindex()
	c.Refresh()
	old.hangs.Store("head")
	w = startWorker(t, c, "w", impatient)
	w.await(moved.publish(moved.draft("b", 2)), wire.Acknowledged)
	wantFound(t, c, 1, "a=m@/dns4/p.example/tcp/1")
}

func TestAnErrorPageForEveryPublisherHidesNone(t *testing.T) {
	t.Parallel()
	c, p := ledgertest.New(t, index.Compact), newProvider(t, 1)
	var blocked atomic.Int64
	relay := httputil.NewSingleHostReverseProxy(must(maurl.ToURL(p.addr)))
	firewall := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if blocked.Load() == 0 {
			relay.ServeHTTP(w, r)
			return
		}
		blocked.Add(1)
		http.Error(w, "blocked by policy", http.StatusForbidden)
	}))
	t.Cleanup(firewall.Close)
	p.addr = must(maurl.FromURL(must(url.Parse(firewall.URL))))
	hasty := func(cfg *worker.Config) {
		cfg.Timing = chain.Timing{Poll: 20 * time.Millisecond, Hide: time.Millisecond}
	}
	w := startWorker(t, c, "a", hasty)
	startWorker(t, c, "b", hasty)
	p.publish(p.draft("a", 1))
	must(0, p.announce(w))
	w.await(p.head, wire.Acknowledged)

	blocked.Store(1)
	for _, asked := range []int64{0, 100} { // until all workers fail, and then for some polls more
		asked += blocked.Load()
		localtest.Eventually(t, func() error {
			if len(must(c.Client(auth.Admin).Silent(t.Context()))) == 0 || blocked.Load() < asked {
				return errors.New("the publisher is not yet silent")
			}
			return nil
		})
	}
	wantFound(t, c, 1, "a=m@/dns4/p.example/tcp/1")
}
