package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipni/go-libipni/announce"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/publisher"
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
		// refetches is whether its entries are fetched again when it is back.
		refetches bool
	}{
		{"hidden", time.Hour, "/providers/", http.StatusNotFound, hideAfter, false},
		{"deleted", deleteAfter, "/sync/status/", http.StatusNoContent, deleteAfter, true},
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

			reads.Store(0)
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
			// A fetch is repeated if it is slow, or if the chain changes workers meanwhile. Only one may be committed.
			if got := reads.Load(); got > 0 != test.refetches {
				t.Fatalf("the entries were fetched %d more times", got)
			}
			page := must(must(publisher.NewIndex(ingest)).Contexts(t.Context(), p.id, ""))
			if len(page.Contexts) != 1 || page.Contexts[0].Hashes != 6 {
				t.Fatalf("the provider has %+v", page.Contexts)
			}
		})
	}
}

// publishOnce has p's head acknowledged, and leaves p silent.
func (p *provider) publishOnce() {
	front := p.appear()
	p.await(p.head, "acknowledged")
	front.Close()
}

func withWorkerFlags(flags ...string) local.Options {
	return local.Options{Nodes: 3, Prepare: func(p *local.Process) {
		if p.Role == auth.Ingest {
			p.SetFlags(flags...)
		}
	}}
}

func awaitSilentMetric(t *testing.T, worker *local.Process, p *provider) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if want := fmt.Sprintf("hushdex_ingest_provider_silent{provider=%q} 1", p.id); !strings.Contains(string(must(get(worker.URL+"/metrics")).body), want) {
			return fmt.Errorf("%s lacks %s", worker.Name, want)
		}
		return nil
	})
}

// restartWithout restarts workers without a flag, and the values that follow it.
func restartWithout(t *testing.T, flag string, values int, workers ...*local.Process) {
	for _, w := range workers {
		w.Kill()
		i := slices.Index(w.Argv, flag)
		w.Argv = slices.Delete(w.Argv, i, i+1+values)
	}
	startAll(t, workers...)
}

func TestSilenceCostsNothingWithoutAnOrder(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, withWorkerFlags("--poll", "200ms", "--hide-after", "500ms"))
	p, r := newProvider(t, "p", c.URLs(auth.Ingest)[0]), readerOf(t, c)
	// Only another publisher's answers show that it is not the workers' own firewall that refuses.
	steady := newProvider(t, "steady", c.URLs(auth.Ingest)[0])
	steady.add("c", "m", steady.hashes(1))
	steady.publish()
	hashes := p.hashes(3)
	p.add("c", "m", hashes)
	p.publishOnce()
	p.await(p.head, "hidden")
	r.expect(hashes)
	awaitStatus(t, c, 0, p.id.String()+" is silent, and hidden")

	restartWithout(t, "--hide-after", 1, c.Role(auth.Ingest)...)
	p.await(p.head, "acknowledged")
	r.expect(hashes, p.record("c", "m"))
	awaitStatus(t, c, 0, p.id.String()+" is silent, and its content stays")
	awaitSilentMetric(t, c.Role(auth.Ingest)[1], p)

	p.appear()
	localtest.Eventually(t, func() error {
		if report := reportOf(t, c); len(report.Notices)+len(report.Problems) > 0 {
			return fmt.Errorf("%q, %q", report.Notices, report.Problems)
		}
		return nil
	})
}

func TestChainsLeaveAWorkerThatReachesNoPublisher(t *testing.T) {
	t.Parallel()
	const hideAfter = 500 * time.Millisecond
	c := localtest.Start(t, withWorkerFlags("--poll", "200ms", "--hide-after", hideAfter.String()))
	cutOff, sound := c.Role(auth.Ingest)[0], c.Role(auth.Ingest)[1]
	var providers []*provider
	for n := range 8 {
		providers = append(providers, seededProvider(t, fmt.Sprint("moved ", n), cutOff.URL))
	}
	r, shared := readerOf(t, c), providers[0].hashes(1)
	var want []string
	advertise := func(context string) {
		for _, p := range providers {
			p.add(context, "m", shared)
			p.appear()
			want = append(want, p.record(context, "m"))
		}
		for _, p := range providers {
			p.await(p.head, "acknowledged")
		}
		r.expect(shared, want...)
	}
	advertise("before")

	restartWithout(t, "--allow-private", 0, cutOff) // every publisher is on loopback
	advertise("meanwhile")
	awaitStatus(t, c, 1, "worker "+cutOff.Name+" cannot fetch from")
	r.expect(shared, want...)

	nobodyIsHidden := func() {
		t.Helper()
		for _, p := range providers {
			awaitSilentMetric(t, cutOff, p)
		}
		for end := time.Now().Add(4 * hideAfter); time.Now().Before(end); time.Sleep(hideAfter / 10) {
			r.expect(shared, want...)
		}
	}
	t.Log("when the other is cut off too, that is still nobody's silence")
	restartWithout(t, "--allow-private", 0, sound)
	nobodyIsHidden()

	t.Log("nor when one is alone")
	sound.Kill()
	nobodyIsHidden()
}
