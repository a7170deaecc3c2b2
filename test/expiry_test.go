package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipni/go-libipni/announce"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// appear announces p's head at a new port, which the caller closes to silence p. Closing
// go-libipni's publisher would leave its open connections served, so this is a proxy before it.
func (p *provider) appear() *httptest.Server {
	front := httptest.NewServer(httputil.NewSingleHostReverseProxy(must(maurl.ToURL(p.publisher.Addrs()[0]))))
	p.t.Cleanup(front.Close)
	addrs := []multiaddr.Multiaddr{must(maurl.FromURL(must(url.Parse(front.URL))))}
	localtest.Eventually(p.t, func() error { return announce.Send(p.t.Context(), p.head, addrs, p.sender("/announce")) })
	return front
}

func TestASilentProviderExpires(t *testing.T) {
	t.Parallel()
	const poll, hideAfter, deleteAfter = 200 * time.Millisecond, 3 * time.Second, 4 * time.Second
	for _, test := range []struct {
		name        string
		deleteAfter time.Duration
		// path answers with status once the provider has expired, which takes silence.
		path    string
		status  int
		silence time.Duration
		// reads is how often its entries are fetched, by the time that it is back.
		reads int64
	}{
		{"hidden", time.Hour, "/providers/", http.StatusNotFound, hideAfter, 1},
		{"deleted", deleteAfter, "/sync/status/", http.StatusNoContent, deleteAfter, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) {
				if p.Role == auth.Ingest {
					p.Argv = append(p.Argv, "--poll", poll.String(), "--hide-after", hideAfter.String(), "--delete-after", test.deleteAfter.String())
				}
			}})
			ingest, r := c.URLs(auth.Ingest)[0], readerOf(t, c)
			awaitStatus := func(p *provider, path string, want int) {
				t.Helper()
				localtest.Eventually(t, func() error {
					got, err := get(ingest + path + p.id.String())
					if err == nil && got.StatusCode != want {
						err = fmt.Errorf("%s gives status %d, want %d", path, got.StatusCode, want)
					}
					return err
				})
			}
			// A provider's status shows what is committed. A later acknowledgement shows that it is published too.
			other := newProvider(t, "other", ingest)
			awaitPublication := func() {
				other.add("c", "m", other.hashes(1))
				other.publish()
			}
			// steady announces before p does and never again, but goes on answering.
			steady, p := newProvider(t, "steady", ingest), newProvider(t, "p", ingest)
			shared, own := p.hashes(3), p.hashes(3)
			steady.add("c", "m", shared)
			steady.publish()
			entries := p.entries(slices.Concat(shared, own))
			p.extend(p.draft("c", "m", entries, false))
			var reads atomic.Int64
			p.faults.Store(entries, func() error { reads.Add(1); return nil })
			expectOwn := func(exit int, want ...string) {
				t.Helper()
				r.expect(own, want...)
				if o := hushdexFind(t, "--index", c.URLs(auth.Node)[0], own[0].B58String()); o.code != exit {
					t.Fatalf("want exit status %d: %+v", exit, o)
				}
			}
			front := p.appear()
			p.await(p.head, "acknowledged")
			r.expect(shared, steady.record("c", "m"), p.record("c", "m"))
			expectOwn(0, p.record("c", "m"))

			silenced := time.Now()
			front.Close()
			awaitStatus(p, test.path, test.status)
			// Silence counts from the last poll that was answered, and by at most two periods a poll.
			if took := time.Since(silenced); took < test.silence-2*poll {
				t.Fatalf("the provider expired after %v of silence, want %v", took, test.silence)
			}
			awaitPublication()
			r.expect(shared, steady.record("c", "m"))
			expectOwn(1)

			p.appear() // with the same head
			awaitStatus(p, "/providers/", http.StatusOK)
			p.await(p.head, "acknowledged")
			awaitPublication()
			r.expect(shared, steady.record("c", "m"), p.record("c", "m"))
			expectOwn(0, p.record("c", "m"))
			if got := reads.Load(); got != test.reads {
				t.Fatalf("the entries were fetched %d times, want %d", got, test.reads)
			}
		})
	}
}
