package gateway

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/client"
)

// The outcomes of lookups, and of requests to the fallback.
const (
	found       = "found"
	nobody      = "nobody"
	unlisted    = "unlisted"
	denied      = "denied"
	unavailable = "unavailable"
	overloaded  = "overloaded"
	failed      = "failed"
	answered    = "answered"
)

// metrics has only the constants above as labels, so none holds anything of a request.
type metrics struct {
	lookups, fallbacks *prometheus.CounterVec
	seconds            prometheus.Histogram
	underWay           prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer) metrics {
	with := promauto.With(registry)
	byOutcome := func(name, help string, outcomes ...string) *prometheus.CounterVec {
		counters := with.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"outcome"})
		for _, outcome := range outcomes {
			counters.WithLabelValues(outcome)
		}
		return counters
	}
	return metrics{
		lookups:   byOutcome("hushdex_gateway_lookups_total", "Lookups in the index, by outcome.", found, nobody, unlisted, denied, unavailable, overloaded, failed),
		fallbacks: byOutcome("hushdex_gateway_fallback_requests_total", "Requests for the fallback, by outcome.", answered, overloaded, failed),
		seconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "hushdex_gateway_lookup_seconds", Help: "Time from a request's arrival to the index's answer.", Buckets: prometheus.ExponentialBuckets(0.00125, 2, 17),
		}),
		underWay: with.NewGauge(prometheus.GaugeOpts{Name: "hushdex_gateway_lookups_under_way", Help: "Lookups that wait for the index."}),
	}
}

func outcomeOf(records []client.Record, err error) string {
	switch {
	case err == nil && len(records) > 0:
		return found
	case err == nil:
		return nobody
	case errors.Is(err, client.ErrDenied):
		return denied
	case errors.Is(err, client.ErrOverloaded):
		return overloaded
	case errors.Is(err, client.ErrUnavailable):
		return unavailable
	}
	return failed
}
