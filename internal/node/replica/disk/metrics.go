package disk

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics count the work of all of a node's disks.
type Metrics struct {
	repeats, corruptions, scrubbed, copied prometheus.Counter
}

// NewMetrics takes a registry, which may be nil.
func NewMetrics(registry prometheus.Registerer) *Metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "hushdex_node_" + name, Help: help})
	}
	return &Metrics{
		repeats:     counter("repeats_total", "Entries dropped on arrival because the store already had them."),
		corruptions: counter("corruptions_total", "Files found damaged or unreadable, also when they were read again."),
		scrubbed:    counter("scrubbed_bytes_total", "Bytes verified by the background scrub."),
		copied:      counter("copied_bytes_total", "Bytes copied from other nodes."),
	}
}
