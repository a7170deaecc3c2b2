package status

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/platform/dial"
)

var fetcher = &http.Client{Transport: dial.NewTransport(), CheckRedirect: outside.StayOnServer}

// The metrics behind the charts.
const (
	lookupsMetric     = "hushdex_lookups_total"
	latencyMetric     = "hushdex_lookup_request_seconds"
	hashesMetric      = "hushdex_ingest_hashes_total"
	acknowledgeMetric = "hushdex_catalog_acknowledge_seconds"
)

const (
	scrapeTimeout  = 2 * time.Second
	maxMetricsSize = 4 << 20
)

// A histogram counts the observations up to each bound, as Prometheus does.
type histogram map[float64]float64

// A reading is one process's counters.
type reading struct {
	at                   time.Time
	started              float64 // tells one incarnation of the process from the next
	lookups, hashes      float64
	latency, acknowledge histogram
}

func scrape(ctx context.Context, url string) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return reading{}, err
	}
	response, err := fetcher.Do(request)
	if err != nil {
		return reading{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return reading{}, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxMetricsSize))
	return reading{
		at:      time.Now(),
		started: total(families["process_start_time_seconds"]),
		lookups: total(families[lookupsMetric]), hashes: total(families[hashesMetric]),
		latency: buckets(families[latencyMetric]), acknowledge: buckets(families[acknowledgeMetric]),
	}, err
}

func total(family *dto.MetricFamily) (sum float64) {
	for _, m := range family.GetMetric() {
		sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
	}
	return sum
}

func buckets(family *dto.MetricFamily) histogram {
	h := histogram{}
	for _, m := range family.GetMetric() {
		for _, b := range m.GetHistogram().GetBucket() {
			h[b.GetUpperBound()] += float64(b.GetCumulativeCount())
		}
	}
	return h
}

// A sample is the whole cluster between two rounds of readings. A quantile is NaN if nothing was timed.
type sample struct {
	lookups, hashes      float64 // a second
	latency, acknowledge float64 // p99, in seconds
}

// between leaves out a process that missed a round or restarted.
func between(before, after map[string]reading) (s sample) {
	latency, acknowledge := histogram{}, histogram{}
	for url, now := range after {
		then, ok := before[url]
		if !ok || then.started != now.started {
			continue
		}
		seconds := now.at.Sub(then.at).Seconds()
		s.lookups += (now.lookups - then.lookups) / seconds
		s.hashes += (now.hashes - then.hashes) / seconds
		latency.addGrowth(then.latency, now.latency)
		acknowledge.addGrowth(then.acknowledge, now.acknowledge)
	}
	s.latency, s.acknowledge = latency.quantile(0.99), acknowledge.quantile(0.99)
	return s
}

func (h histogram) addGrowth(before, after histogram) {
	for bound, count := range after {
		h[bound] += count - before[bound]
	}
}

// quantile interpolates inside a bucket. Past the last finite bound it returns that bound.
func (h histogram) quantile(q float64) float64 {
	rank := q * h[math.Inf(1)]
	if rank <= 0 {
		return math.NaN()
	}
	var low, below float64
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		if h[bound] >= rank && !math.IsInf(bound, 1) {
			return low + (bound-low)*(rank-below)/(h[bound]-below)
		}
		if !math.IsInf(bound, 1) {
			low, below = bound, h[bound]
		}
	}
	return low
}
