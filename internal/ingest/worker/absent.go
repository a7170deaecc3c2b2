package worker

import (
	"context"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

// IPNI's own reader asks the ingest URLs in turn. One that refuses connections does no harm. One that hangs
// uses up the lookup's time, and the reader then says "nobody". So the workers tell the catalog of those.

// hangsAfter is how long an absent worker's URL may take to answer or fail.
const hangsAfter = time.Second

// watchAbsent keeps Worker.hanging up to date.
func (w *Worker) watchAbsent(ctx context.Context) {
	client := &http.Client{Timeout: hangsAfter, Transport: &http.Transport{DisableKeepAlives: true}}
	for tick := time.Tick(heartbeat); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		r := w.roster.Load()
		if r.Sealing.Format == "" { // the catalog has yet to answer
			continue
		}
		w.hanging.Store(new(slices.DeleteFunc(slices.Sorted(maps.Keys(r.Absent)), func(name string) bool {
			return r.Sealing.Format != index.IPNI || !hangs(ctx, client, r.Absent[name])
		})))
	}
}

func hangs(ctx context.Context, client *http.Client, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/providers", nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err == nil {
		err = response.Body.Close()
	}
	return os.IsTimeout(err)
}
