package delay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
)

const (
	// sampleEvery gives a dozen samples of the shortest delay. It is no divisor of a second, so that it keeps no step with timers.
	sampleEvery = 230 * time.Millisecond
	// maxNamed bounds the publishers that one worker's metrics name.
	maxNamed = 100
)

// A Board has the meters of one worker's chains. It is a prometheus.Collector, and its zero value is ready for use.
type Board struct {
	mu     sync.Mutex
	meters map[peer.ID]*Meter
}

// Add returns a new meter for a publisher's chain, and a function that removes it.
func (b *Board) Add(publisher peer.ID) (m *Meter, remove func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.meters == nil {
		b.meters = map[peer.ID]*Meter{}
	}
	m = &Meter{}
	b.meters[publisher] = m
	return m, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.meters[publisher] == m {
			delete(b.meters, publisher)
		}
	}
}

// Run samples the meters until ctx ends.
func (b *Board) Run(ctx context.Context, acknowledged func() index.Position) {
	for tick, last := time.Tick(sampleEvery), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		now, position := time.Now(), acknowledged()
		b.mu.Lock()
		for _, m := range b.meters {
			m.sample(now, now.Sub(last), position)
		}
		b.mu.Unlock()
		last = now
	}
}

// Report returns nil unless this worker has the publisher's chain.
func (b *Board) Report(publisher peer.ID) *Report {
	b.mu.Lock()
	m := b.meters[publisher]
	b.mu.Unlock()
	if m == nil {
		return nil
	}
	return m.report(time.Now())
}

var (
	chainsDelayed = prometheus.NewDesc("hushdex_ingest_chains_delayed",
		"Chains of this worker that are delayed, by the cause.", []string{"cause"}, nil)
	publisherDelayed = prometheus.NewDesc("hushdex_ingest_publisher_delayed",
		"1 for each of those chains, or for the 100 with the most lag.", []string{"publisher", "cause"}, nil)
)

// Describe implements prometheus.Collector.
func (b *Board) Describe(to chan<- *prometheus.Desc) {
	to <- chainsDelayed
	to <- publisherDelayed
}

// Collect implements prometheus.Collector.
func (b *Board) Collect(to chan<- prometheus.Metric) {
	type delayed struct {
		publisher peer.ID
		cause     Cause
		lag       uint64
	}
	var all []delayed
	counts, now := map[Cause]float64{}, time.Now()
	b.mu.Lock()
	meters := maps.Clone(b.meters)
	b.mu.Unlock()
	for publisher, m := range meters {
		m.mu.Lock()
		if cause := m.cause(now); m.owned && cause != "" {
			all = append(all, delayed{publisher, cause, m.lag()})
			counts[cause]++
		}
		m.mu.Unlock()
	}
	for _, cause := range Causes {
		to <- prometheus.MustNewConstMetric(chainsDelayed, prometheus.GaugeValue, counts[cause], string(cause))
	}
	slices.SortFunc(all, func(a, b delayed) int {
		return cmp.Or(cmp.Compare(b.lag, a.lag), cmp.Compare(a.publisher, b.publisher))
	})
	for _, d := range all[:min(len(all), maxNamed)] {
		to <- prometheus.MustNewConstMetric(publisherDelayed, prometheus.GaugeValue, 1, d.publisher.String(), string(d.cause))
	}
}
