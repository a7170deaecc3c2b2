package worker

import (
	"context"
	"io"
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
	// stalled names those of hanging that do answer a small request.
	stalled []string
}

// watchAbsent keeps Worker.absentURLs up to date.
func (w *Worker) watchAbsent(ctx context.Context) {
	for r := range w.rosterEvery(ctx, heartbeat) {
		if r.Sealing.Format == index.IPNI {
			w.absentURLs.Store(tryURLs(ctx, r.Absent, samplePath, absentHangsAfter))
		} else {
			w.absentURLs.Store(&triedURLs{prompt: r.Absent}) // no reader asks there
		}
	}
}

// watchRunning keeps Worker.runningURLs up to date.
func (w *Worker) watchRunning(ctx context.Context) {
	for r := range w.rosterEvery(ctx, runningTriedEvery) {
		urls := map[string]string{}
		if r.Sealing.Format == index.IPNI {
			maps.Copy(urls, r.Stuck)
			for _, worker := range r.Workers {
				urls[worker.Name] = worker.URL
			}
		}
		if !r.risen() { // An old worker would fetch the whole list from the catalog for every try.
			w.runningURLs.Store(tryURLs(ctx, urls, "/health", runningHangsAfter))
			continue
		}
		small := make(chan *triedURLs, 1)
		go func() { small <- tryURLs(ctx, urls, "/health", runningHangsAfter) }()
		tried, silent := tryURLs(ctx, urls, samplePath, runningHangsAfter), (<-small).hanging
		tried.stalled = slices.DeleteFunc(slices.Clone(tried.hanging), func(name string) bool { return slices.Contains(silent, name) })
		w.runningURLs.Store(tried)
	}
}

// unlessStuck refuses in few bytes while this worker's large packets are lost, so that a reader goes on to another worker.
func (w *Worker) unlessStuck(e endpoint) endpoint {
	return func(r *http.Request) (any, error) {
		if _, stuck := w.roster.Load().Stuck[w.Self.Name]; stuck {
			return nil, fail(http.StatusServiceUnavailable, "this worker's network loses large packets: ask another worker")
		}
		return e(r)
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
	client := &http.Client{Timeout: limit, Transport: &http.Transport{DialContext: dial.Default.DialContext}}
	defer client.CloseIdleConnections() // which also ends the dials that have outlasted their requests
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
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, io.LimitReader(response.Body, sampleBytes))
	}
	return os.IsTimeout(err)
}
