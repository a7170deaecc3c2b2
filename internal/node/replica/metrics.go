package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/disk"
	"github.com/hushdex/hushdex/internal/node/replica/lease"
)

type metrics struct {
	readIndexRequests, grantRequests                                                                                     prometheus.Counter
	leased, fromPanel, seated, group, position, behind, missing, entries, contexts, overrides, bytes, capacity, troubled prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "hushdex_node_" + name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: "hushdex_node_" + name, Help: help})
	}
	return &metrics{
		readIndexRequests: counter("questions_total", "Read index requests sent to the catalog for lookups in doubt."),
		grantRequests:     counter("peer_lease_requests_total", "Requests for a lease grant, sent to panel nodes because the catalog was unavailable."),
		leased:            gauge("leased", "1 if the node has a lease from the catalog."),
		fromPanel:         gauge("reading_from_peers", "1 if the node answers under the panel's lease grants, because the catalog is unavailable."),
		seated:            gauge("seated", "1 if this is a panel node. A restart ends that, until the catalog chooses it again."),
		group:             gauge("group", "The node's group, or 0 for a spare."),
		position:          gauge("position", "The log position of the node's store."),
		behind:            gauge("positions_behind", "Visible log records that the node has not stored."),
		missing:           gauge("missing_slots", "Slots that the node has still to copy."),
		entries:           gauge("entries", "Entries stored, with removed ones until they are reclaimed."),
		contexts:          gauge("contexts", "Live, large contexts."),
		overrides:         gauge("overrides", "Records of small contexts that merges have yet to write beside their entries."),
		bytes:             gauge("disk_bytes", "Size of the store."),
		capacity:          gauge("capacity_bytes", "What the node may store: its --capacity-mib, or the size of its disk."),
		troubled:          gauge("disk_failing", "1 if the last write to the disk failed, or a file is damaged or cannot be read."),
	}
}

func (m *metrics) observe(d *disk.Disk, holder *lease.Holder, seated bool, published index.Position) {
	stored, stats := d.Manifest(), d.Stats()
	m.leased.Set(oneIf(holder.Granted()))
	m.fromPanel.Set(oneIf(!holder.Granted() && holder.Held()))
	m.seated.Set(oneIf(seated))
	m.group.Set(float64(stored.Group))
	m.position.Set(float64(stored.Position()))
	m.behind.Set(float64(max(published, stored.Position()) - stored.Position()))
	m.missing.Set(float64(stored.Missing().Len()))
	m.entries.Set(float64(stats.Entries))
	m.contexts.Set(float64(stats.Contexts))
	m.overrides.Set(float64(stats.Overrides))
	m.bytes.Set(float64(stats.DiskBytes))
	m.capacity.Set(float64(d.Capacity()))
	m.troubled.Set(oneIf(d.Failing()))
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
