package front

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

type metrics struct {
	results                    [lookup.TooLarge + 1]prometheus.Counter
	forwarded, hedged, evicted prometheus.Counter
	passed                     prometheus.Counter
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
		forwarded: counter("hushdex_lookups_forwarded_total", "Lookups passed on to nodes."),
		passed:    counter("hushdex_lookups_passed_total", "Forwarded lookups whose answers came through another front."),
		hedged:    counter("hushdex_lookups_hedged_total", "Forwarded lookups sent again because a node was late."),
		evicted:   counter("hushdex_reader_connections_evicted_total", "Readers' connections closed to keep within the bounds on connections and memory."),
		seconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "hushdex_lookup_request_seconds", Help: "Time from the arrival of a reader's request to its last answer.", Buckets: serve.Seconds,
		}),
	}
	results := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_lookups_total", Help: "Readers' lookups, by result.",
	}, []string{"result"})
	for status := range m.results {
		m.results[status] = results.WithLabelValues(lookup.Status(status).String())
	}
	sealed := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_sealed_requests_total", Help: "Oblivious HTTP requests. One does not open if its key is retired, or it is damaged.",
	}, []string{"result"})
	m.opened, m.unopened, m.replayed = sealed.WithLabelValues("opened"), sealed.WithLabelValues("unopened"), sealed.WithLabelValues("replayed")
	gauge("hushdex_lookups_open", "Lookups under way. While 131,072 of them wait for nodes, new ones are refused.", s.open.Load)
	gauge("hushdex_lookups_held_bytes", "Memory of answers that wait for their readers. From 96 MiB the slowest readers are dropped.", s.connections.held.Load)
	gauge("hushdex_reader_connections", "Readers' connections. Past 32,768, or three quarters of the limit on open files, idle ones of the address with the most are closed.",
		func() int64 { return int64(s.connections.count()) })
	gauge("hushdex_reader_connections_parked", "Readers' connections that bring lone lookups, and are served by event loops.", s.connections.parked.Load)
	gauge("hushdex_keys_estimate", "Distinct hashes in the whole index, as this process tells readers.", func() int64 { return int64(s.keys()) })
	return m
}
