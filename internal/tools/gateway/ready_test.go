package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/client"
)

func TestAGatewayIsReadyWhileAnyLookupIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lookups int
		var outcome func(done func(error))
		r := &readiness{probe: func(done func(error)) {
			lookups++
			outcome(done)
		}}
		status := func() int {
			w := httptest.NewRecorder()
			r.ServeHTTP(w, nil)
			return w.Code
		}
		for cause, want := range map[error]int{nil: 200, client.ErrOverloaded: 200, client.ErrClientBusy: 503, client.ErrUnavailable: 503, client.ErrMixedIndexes: 503, client.ErrStalePin: 503} {
			outcome = func(done func(error)) { done(cause) }
			time.Sleep(readyFor)
			got := status()
			if lookups = 0; got != want || status() != want || lookups > 0 {
				t.Errorf("%v: got %d, and asking again made %d lookups", cause, got, lookups)
			}
		}
		time.Sleep(readyFor)
		outcome = func(done func(error)) {
			if lookups > 2 { // the others went to a frozen group
				done(nil)
			}
		}
		if got := status(); got != 200 {
			t.Errorf("with one group frozen, got %d", got)
		}
	})
}

// One encapsulated answer can stop a client with a plain pin. More lookups from then on would show the index whose answer that was.
func TestAGatewayThatHasStoppedSaysSoOnceAndChecksAsBefore(t *testing.T) {
	var lookups, logged atomic.Int64
	url := start(t, Gateway{
		Providers: func(_ multihash.Multihash, done func([]client.Record, error)) { done(nil, client.ErrMixedIndexes) },
		Probe:     func(done func(error)) { lookups.Add(1); done(client.ErrMixedIndexes) },
		Stopped:   func(error) { logged.Add(1) },
	})
	ready, err := http.Get(url + "/ready")
	if err != nil {
		t.Fatal(err)
	}
	if ready.Body.Close(); ready.StatusCode != http.StatusServiceUnavailable || lookups.Load() != 1 || logged.Load() != 1 {
		t.Errorf("/ready says %d, after %d lookups and %d lines of log", ready.StatusCode, lookups.Load(), logged.Load())
	}
	if r := send(t, "GET", url+providersDir+content.String(), ""); r.status != 502 || logged.Load() != 1 {
		t.Errorf("a lookup gets %d, after %d lines of log", r.status, logged.Load())
	}
}

func TestMetricsCountOutcomesAndAreNotForPages(t *testing.T) {
	url := start(t, Gateway{Providers: holding, Contexts: holding, Probe: func(done func(error)) { done(nil) }, Metrics: prometheus.NewRegistry()})
	for _, path := range []string{providersDir + content.String(), "/cid/" + content.String(), "/cid/" + absent.String()} {
		send(t, "GET", url+path, "")
	}
	get := func(path string, header http.Header) reply {
		request := must(http.NewRequest(http.MethodGet, url+path, nil))
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return reply{response.StatusCode, response.Header, string(must(io.ReadAll(response.Body)))}
	}
	if r := get("/ready", nil); r.status != 200 {
		t.Errorf("/ready says %s", r.body)
	}
	metrics := get("/metrics", nil)
	for _, line := range []string{`lookups_total{outcome="found"} 2`, `lookups_total{outcome="nobody"} 1`, "lookup_seconds_count 3", "lookups_under_way 0"} {
		if !strings.Contains(metrics.body, "hushdex_gateway_"+line+"\n") {
			t.Errorf("no %s in\n%s", line, metrics.body)
		}
	}
	if strings.Contains(metrics.body, "bafk") || metrics.header.Get("Access-Control-Allow-Origin") != "" {
		t.Errorf("the metrics hold a CID, or any page may read them: %v", metrics)
	}
	if r := get("/metrics", http.Header{"X-Forwarded-For": {"192.0.2.1"}}); r.status != 403 {
		t.Errorf("a stranger got %d", r.status)
	}
}
