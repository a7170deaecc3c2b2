package status

import (
	"context"
	"math"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// A round of readings is at least minPeriod after the last, and perNode
	// more for each node, so that watching a large cluster stays cheap.
	minPeriod = 2 * time.Second
	perNode   = 10 * time.Millisecond
	// maxScrapes bounds the processes that are read at once.
	maxScrapes = 64
)

// A page watches a cluster, from the first time that somebody looks.
type page struct {
	gather  func(context.Context) (Report, error)
	wanted  chan struct{} // closed by the first request
	want    sync.Once
	shown   chan struct{} // closed once current is set
	current atomic.Pointer[view]
}

// Listen listens for a status page. Since the page has no login, the address must be on loopback.
func Listen(addr string) (net.Listener, error) {
	if host, _, err := net.SplitHostPort(addr); err != nil || !isLoopback(host) {
		return nil, &net.AddrError{Addr: addr, Err: "the status page has no login, so it listens only on loopback, such as 127.0.0.1:7430; ssh -L reaches it from elsewhere"}
	}
	return net.Listen("tcp", addr)
}

func isLoopback(host string) bool {
	addr, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && addr.IsLoopback()
}

// Serve serves the status page until ctx ends. It closes the listener.
func Serve(ctx context.Context, listener net.Listener, gather func(context.Context) (Report, error)) error {
	p := &page{gather: gather, wanted: make(chan struct{}), shown: make(chan struct{})}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", p)
	mux.Handle("GET /{table}", p)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return web.ServeStandard(ctx, listener, process.RefuseLookups("the status page", mux)) })
	tasks.Go(func() error {
		p.watch(ctx)
		return nil
	})
	return tasks.Wait()
}

func (p *page) watch(ctx context.Context) {
	select {
	case <-p.wanted:
	case <-ctx.Done():
		return
	}
	var samples []sample
	var before map[string]reading
	for {
		report, err := p.gather(ctx)
		v := newView(report, err, p.current.Load())
		var after map[string]reading
		if err == nil {
			after, v.Unread = readAll(ctx, report)
		}
		s := between(before, after)
		if len(before) == 0 || len(after) == 0 {
			s.lookups, s.hashes = math.NaN(), math.NaN()
		}
		samples, before = append(samples[max(0, len(samples)+1-maxSamples):], s), after

		period := minPeriod + perNode*time.Duration(len(report.Nodes))
		v.Charts, v.Span = charts(samples), (maxSamples * period).Round(time.Minute)
		if p.current.Swap(v) == nil {
			close(p.shown)
		}
		select {
		case <-time.After(period):
		case <-ctx.Done():
			return
		}
	}
}

// readAll reads the leader, the workers, the fronts and the nodes that may be up. It also counts those that do not answer.
func readAll(ctx context.Context, r Report) (map[string]reading, int) {
	var urls []string
	if r.Leader != "" {
		urls = append(urls, r.LeaderURL)
	}
	for _, w := range r.Workers {
		urls = append(urls, w.URL)
	}
	for _, f := range r.Fronts {
		urls = append(urls, f.URL)
	}
	for _, n := range r.Nodes {
		if n.Up || r.Leader == "" {
			urls = append(urls, n.URL)
		}
	}
	var mu sync.Mutex
	readings := map[string]reading{}
	var scrapes errgroup.Group
	scrapes.SetLimit(maxScrapes)
	for _, url := range urls {
		scrapes.Go(func() error {
			if got, err := scrape(ctx, url); err == nil {
				mu.Lock()
				defer mu.Unlock()
				readings[url] = got
			}
			return nil
		})
	}
	_ = scrapes.Wait() // none fails
	return readings, len(urls) - len(readings)
}

func (p *page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A site that points its own name at loopback must not read the page through the operator's browser.
	if !isLoopback((&url.URL{Host: r.Host}).Hostname()) {
		http.Error(w, "open this page as localhost or 127.0.0.1", http.StatusForbidden)
		return
	}
	p.want.Do(func() { close(p.wanted) })
	select {
	case <-p.shown:
	case <-r.Context().Done():
		return
	}
	shown, found := p.current.Load().show(r.PathValue("table"), r.URL.Query())
	if !found {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	w.Header().Set("Cache-Control", "no-store")
	_ = pageTemplate.Execute(w, shown) // fails only if the browser has gone
}
