package worker

import (
	"context"
	"iter"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/dial"
)

// IPNI's own reader asks the ingest URLs in turn. One that refuses connections does no harm. One that hangs
// uses up the lookup's time, and the reader then says "nobody". So the workers tell the catalog of those.

const (
	// absentHangsAfter is how long an absent worker's URL may take to answer or fail.
	absentHangsAfter = time.Second
	// A running worker's URL is tried less often, and has time for a lost packet to be sent again.
	runningTriedEvery, runningHangsAfter = time.Second, 2 * time.Second
)

// triedURLs is the outcome of trying some workers' URLs.
type triedURLs struct {
	// hanging names the workers whose URLs hung, and prompt has the others' URLs by name.
	hanging []string
	prompt  map[string]string
}

// watchAbsent keeps Worker.absentURLs up to date. It asks for the providers, since such a worker may only be cut off from the catalog.
func (w *Worker) watchAbsent(ctx context.Context) {
	for r := range w.rosterEvery(ctx, heartbeat) {
		if r.Sealing.Format == index.IPNI {
			w.absentURLs.Store(tryURLs(ctx, r.Absent, "/providers", absentHangsAfter))
		} else {
			w.absentURLs.Store(&triedURLs{prompt: r.Absent}) // no reader asks there
		}
	}
}

// watchRunning keeps Worker.runningURLs up to date.
func (w *Worker) watchRunning(ctx context.Context) {
	for r := range w.rosterEvery(ctx, runningTriedEvery) {
		urls := map[string]string{}
		for _, worker := range r.Workers {
			if r.Sealing.Format == index.IPNI {
				urls[worker.Name] = worker.URL
			}
		}
		w.runningURLs.Store(tryURLs(ctx, urls, "/health", runningHangsAfter))
	}
}

// rosterEvery yields the roster once in a period, from the catalog's first answer until ctx ends.
func (w *Worker) rosterEvery(ctx context.Context, period time.Duration) iter.Seq[*roster] {
	return func(yield func(*roster) bool) {
		for tick := time.Tick(period); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			if r := w.roster.Load(); r.Sealing.Format != "" && !yield(r) {
				return
			}
		}
	}
}

// tryURLs takes URLs by name, and tries them all at once.
func tryURLs(ctx context.Context, urls map[string]string, path string, limit time.Duration) *triedURLs {
	client := &http.Client{Timeout: limit, Transport: &http.Transport{DialContext: dial.Default.DialContext, DisableKeepAlives: true}}
	defer client.CloseIdleConnections() // which ends the dials that have outlasted their requests
	names := slices.Sorted(maps.Keys(urls))
	hung := make([]bool, len(names))
	var tries sync.WaitGroup
	for i, name := range names {
		tries.Go(func() { hung[i] = hangs(ctx, client, urls[name]+path) })
	}
	tries.Wait()
	tried := &triedURLs{prompt: maps.Clone(urls)}
	for i, name := range names {
		if hung[i] {
			tried.hanging = append(tried.hanging, name)
			delete(tried.prompt, name)
		}
	}
	return tried
}

func hangs(ctx context.Context, client *http.Client, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err == nil {
		err = response.Body.Close()
	}
	return os.IsTimeout(err)
}
