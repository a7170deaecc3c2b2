package worker_test

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipni/go-libipni/maurl"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/ingest/worker"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// behindNAT has p's new connections cut while full is set. While refused is not 0, it refuses all requests, and counts them in that.
func (p *provider) behindNAT(t *testing.T, full *atomic.Bool, refused *atomic.Int64) {
	relay := httputil.NewSingleHostReverseProxy(must(maurl.ToURL(p.addr)))
	nat := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refused.Load() == 0 {
			relay.ServeHTTP(w, r)
			return
		}
		refused.Add(1)
		w.WriteHeader(http.StatusForbidden)
	}))
	nat.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew && full.Load() {
			_ = conn.Close()
		}
	}
	nat.Start()
	t.Cleanup(nat.Close)
	p.addr = must(maurl.FromURL(must(url.Parse(nat.URL))))
}

func TestOnlyANewConnectionShowsThatTheWorkersLinkWorks(t *testing.T) {
	t.Parallel()
	c, connected, cut := ledgertest.New(t, index.Compact), newProvider(t, 1), newProvider(t, 2)
	var full atomic.Bool
	var refused atomic.Int64
	connected.behindNAT(t, &full, new(atomic.Int64))
	cut.behindNAT(t, new(atomic.Bool), &refused)
	w := startWorker(t, c, "w", func(cfg *worker.Config) {
		cfg.Timing = chain.Timing{Poll: 20 * time.Millisecond, Hide: time.Millisecond}
	})
	for n, p := range []*provider{connected, cut} {
		p.publish(p.draft("a", n))
		must(0, p.announce(w))
		w.await(p.head, wire.Acknowledged)
	}
	full.Store(true)
	refused.Store(1)
	for _, tries := range []int64{0, 100} { // until it counts as silent, and then for some polls more
		tries += refused.Load()
		localtest.Eventually(t, func() error {
			if len(must(c.Client(auth.Admin).Silent(t.Context()))) == 0 || refused.Load() < tries {
				return errors.New("the publisher is not yet silent")
			}
			return nil
		})
	}
	wantFound(t, c, 1, "a=m@/dns4/p.example/tcp/1")

	full.Store(false)
	localtest.Eventually(t, func() error {
		if len(c.Find(hash(1))) > 0 {
			return errors.New("the publisher is not yet hidden, though another takes new connections")
		}
		return nil
	})
}
