package exporter

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	written, served prometheus.Counter
	piecesLeft      prometheus.Gauge
}

func newMetrics(e *Exporter) *metrics {
	factory := promauto.With(e.cfg.Metrics)
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "hushdex_export_" + name, Help: help}, value)
	}
	gauge("lag_seconds", "Time since this exporter last had every visible change. Copies refuse lookups at 54.", func() float64 { return e.lag().Seconds() })
	gauge("changes_bytes", "Size of all the changes that the present series has had.", func() float64 {
		if s := e.current.Load(); s != nil {
			return float64(s.lastPlace().Bytes)
		}
		return 0
	})
	gauge("base_age_seconds", "Time since the newest base was begun, or 0 without one.", func() float64 {
		if s := e.current.Load(); s != nil {
			if base := s.offered(); base != nil {
				return time.Since(base.Time).Seconds()
			}
		}
		return 0
	})
	return &metrics{
		written:    factory.NewCounter(prometheus.CounterOpts{Name: "hushdex_export_written_bytes_total", Help: "Bytes of files that this exporter has stored."}),
		served:     factory.NewCounter(prometheus.CounterOpts{Name: "hushdex_export_served_bytes_total", Help: "Bytes of files that it has sent to copies and caches."}),
		piecesLeft: factory.NewGauge(prometheus.GaugeOpts{Name: "hushdex_export_base_pieces_left", Help: "Pieces that the base being written still lacks."}),
	}
}
