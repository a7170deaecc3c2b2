package serve

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

type metrics struct {
	results                                 [lookup.TooLarge + 1]prometheus.Counter
	read, asked, forwarded, hedged, crowded prometheus.Counter
	seconds, settling                       prometheus.Histogram
}

func newMetrics(r prometheus.Registerer, s *Server) *metrics {
	factory := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	histogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: name, Help: help, Buckets: []float64{.00025, .001, .0025, .005, .01, .02, .04, .1, .25, 1, 3},
		})
	}
	gauge := func(name, help string, value func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	m := &metrics{
		read: counter("hushdex_lookups_read_total", "Lookups answered from this node's replica, for readers and peers."),
		asked: counter("hushdex_lookups_asked_total",
			"Lookups that had to ask the catalog. Divide by hushdex_lookups_read_total for their share."),
		forwarded: counter("hushdex_lookups_forwarded_total", "Lookups passed on to peers."),
		hedged:    counter("hushdex_lookups_hedged_total", "Forwarded lookups sent again because a peer was late."),
		crowded:   counter("hushdex_lookups_crowded_total", "Lookups put in the slow line because they meet a key with thousands of entries."),
		seconds:   histogram("hushdex_lookup_request_seconds", "Time from the arrival of a reader's request to its last answer."),
		settling:  histogram("hushdex_lookup_asking_seconds", "Time that lookups in doubt waited for the catalog's word, and for the store to reach it."),
	}
	results := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_lookups_total", Help: "Readers' lookups, by result.",
	}, []string{"result"})
	for status := range m.results {
		m.results[status] = results.WithLabelValues(lookup.Status(status).String())
	}
	gauge("hushdex_lookups_open", "Lookups under way. Past 131,072, new ones are refused.", s.open.Load)
	gauge("hushdex_lookups_held_bytes", "Large answers that wait for their readers. Past 128 MiB, more are refused.", s.held.Load)
	gauge("hushdex_keys_estimate", "Distinct hashes in the whole index, as this node tells readers.", func() int64 { return int64(s.census.keys.Load()) })
	return m
}

func (m *metrics) observe(x *exchange) {
	if x.origin != fromReader || len(x.lookups) == 0 {
		return
	}
	for status, n := range x.counts {
		if n > 0 {
			m.results[status].Add(float64(n))
		}
	}
	m.seconds.Observe(time.Since(x.arrived).Seconds())
}
