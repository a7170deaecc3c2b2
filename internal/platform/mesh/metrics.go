package mesh

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	connections, queued                   prometheus.Gauge
	sentBytes, receivedBytes              prometheus.Counter
	sentMessages, receivedMessages        prometheus.Counter
	full, unreachable, forbidden, invalid prometheus.Counter
	failedHandshakes                      prometheus.Counter
}

func newMetrics(reg prometheus.Registerer) metrics {
	factory := promauto.With(reg)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	counters := func(name, help string, labels ...string) func(...string) prometheus.Counter {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels).WithLabelValues
	}
	bytes := counters("hushdex_mesh_bytes_total", "Payload bytes exchanged with other processes.", "direction")
	messages := counters("hushdex_mesh_messages_total", "Messages exchanged with other processes.", "direction")
	dropped := counters("hushdex_mesh_dropped_messages_total", "Messages that the mesh did not carry.", "reason")
	return metrics{
		connections:      gauge("hushdex_mesh_connections", "Open connections to other processes."),
		queued:           gauge("hushdex_mesh_queued_bytes", "Bytes waiting to be sent. Each connection queues 64 MiB at most."),
		sentBytes:        bytes("sent"),
		receivedBytes:    bytes("received"),
		sentMessages:     messages("sent"),
		receivedMessages: messages("received"),
		full:             dropped("full"),
		unreachable:      dropped("unreachable"),
		forbidden:        dropped("forbidden"),
		invalid:          dropped("invalid"),
		failedHandshakes: counters("hushdex_mesh_failed_handshakes_total", "Connections that proved no credential of this cluster.")(),
	}
}
