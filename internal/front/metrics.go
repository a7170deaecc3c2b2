package front

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

type metrics struct {
	results                    [lookup.TooLarge + 1]prometheus.Counter
	refusals                   [causes]prometheus.Counter
	streams                    prometheus.Gauge
	namingProviders            prometheus.Counter
	forwarded, hedged          prometheus.Counter
	opened, unopened, replayed prometheus.Counter
	seconds                    prometheus.Histogram
}

func newMetrics(r prometheus.Registerer, s *Server) *metrics {
	factory := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, value func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	m := &metrics{
		namingProviders: counter("hushdex_lookups_naming_providers_total", "Lookups whose answers leave out the providers' records that their apps hold."),
		forwarded:       counter("hushdex_lookups_forwarded_total", "Lookups passed on to nodes."),
		hedged:          counter("hushdex_lookups_hedged_total", "Forwarded lookups sent again because a node was late."),
		streams:         factory.NewGauge(prometheus.GaugeOpts{Name: "hushdex_reader_streams", Help: "Readers' WebSockets. Gateways that cannot open one fall back to a POST for each batch."}),
		seconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "hushdex_lookup_request_seconds", Help: "Time from the arrival of a reader's request to its last answer.", Buckets: admission.Seconds,
		}),
	}
	results := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_lookups_total", Help: "Readers' lookups, by result.",
	}, []string{"result"})
	for status := range m.results {
		m.results[status] = results.WithLabelValues(lookup.Status(status).String())
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_lookup_refusals_total", Help: "Lookups refused to readers or to other processes, by cause. The asker may have had an answer elsewhere.",
	}, []string{"cause"})
	for why := unstated + 1; why < causes; why++ {
		m.refusals[why] = refusals.WithLabelValues(why.String())
	}
	encapsulated := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_sealed_requests_total", Help: "Oblivious HTTP requests. One does not open if its key is retired, or it is damaged.",
	}, []string{"result"})
	m.opened, m.unopened, m.replayed = encapsulated.WithLabelValues("opened"), encapsulated.WithLabelValues("unopened"), encapsulated.WithLabelValues("replayed")
	gauge("hushdex_lookups_open", "Lookups in the requests that are under way.", s.open.Load)
	gauge("hushdex_keys_estimate", "Distinct hashes in the whole index, as this process tells readers.", func() int64 { return int64(s.keys()) })
	return m
}
