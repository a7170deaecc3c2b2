package worker

import (
	"context"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

type metrics struct {
	steps, hashes, repeats, failedRounds prometheus.Counter
	ads                                  map[wire.Action]prometheus.Counter
	announces                            *prometheus.CounterVec
	silent                               *prometheus.GaugeVec
}

func newMetrics(w *Worker) *metrics {
	const prefix = "hushdex_ingest_"
	with := promauto.With(w.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	gauge := func(name, help string, read func() int) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(read()) })
	}
	sum := func(name, help string, of func(*followed) int) {
		gauge(name, help, func() (total int) {
			w.mu.Lock()
			defer w.mu.Unlock()
			for _, c := range w.chains {
				if c != nil && c.ranking.owns(w.Self.Name) {
					total += of(c)
				}
			}
			return total
		})
	}
	sum("chains", "Chains that this worker follows.", func(*followed) int { return 1 })
	sum("lag_advertisements", "Advertisements known and not yet committed.", func(c *followed) int { return int(c.lag.Load()) })
	sum("chains_waiting", "Chains that cannot go on. `hushdex provider list` says why.", func(c *followed) int { return oneIf(c.waiting.Load()) })
	sum("chains_behind", "Chains whose publisher keeps advertising while what it advertised 30 s ago is not applied.", func(c *followed) int {
		return oneIf(c.behind.Load())
	})
	sum("chains_taken_over", "Chains that this worker fetches while another cannot. `hushdex status` names that one.", func(c *followed) int {
		return min(len(c.standsInFor), 1)
	})
	gauge("announces_waiting", "Announces that wait for the catalog to take earlier ones.", w.intake.Waiting)
	gauge("chains_queued", "Chains that wait for the catalog to answer others, before they ask their publishers for more.", w.gate.Waiting)
	gauge("chains_awaiting_memory", "Chains with a backlog that wait for others to finish, since the worker has no memory for more advertisements.", func() int {
		_, n := w.turns.AdsInHand()
		return n
	})
	gauge("turns_limit", "Chains that may read and seal entries at once.", func() int { return turns })
	gauge("turns_taken", "Chains that are reading and sealing entries.", func() int { n, _ := w.turns.Load(); return n })
	gauge("turns_wanted", "Chains that wait for a turn.", func() int { _, n := w.turns.Load(); return n })
	gauge("rate_limit", "Hashes a second that the worker may send while it yields to lookups. An advertisement counts as 135.", w.throttle.Rate)
	gauge("keys_disk_full", "1 while the disk has no room for more of the keys by which repeats are dropped.", func() int {
		return oneIf(w.keys.Full())
	})
	gauge("prefetch_limit_bytes", "Memory that chains may share for entries fetched ahead of their turn.", func() int { return w.Budget.Share })
	gauge("prefetch_bytes", "How much of that is in use.", w.turns.Prefetched)
	gauge("read_ahead_limit_bytes", "Memory that chains may share for advertisements fetched ahead of their walks.", func() int { return w.Budget.Share })
	gauge("read_ahead_bytes", "How much of that is in use.", w.aheadMemory.Used)

	if w.Metrics != nil {
		w.Metrics.MustRegister(w.Delays.Board)
	}

	ads := counters("advertisements_total", "Advertisements committed, by outcome.", "outcome")
	return &metrics{
		steps:        counter("steps_total", "Steps committed."),
		hashes:       counter("hashes_total", "Hashes committed, repeats included."),
		repeats:      counter("repeats_dropped_total", "Hashes that the worker knew their context to have, and did not send on."),
		failedRounds: counter("failed_rounds_total", "Attempts to reach a chain's head that fell short."),
		announces:    counters("announces_total", "Announces over HTTP, by the status of the answer.", "code"),
		silent: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: prefix + "provider_silent", Help: "1 for each provider, of any worker, for which no publisher serves a head any more.",
		}, []string{"provider"}),
		ads: map[wire.Action]prometheus.Counter{
			wire.Apply:       ads.WithLabelValues("applied"),
			wire.Reuse:       ads.WithLabelValues("reused"),
			wire.Supersede:   ads.WithLabelValues("superseded"),
			wire.Reject:      ads.WithLabelValues("rejected"),
			wire.Postpone:    ads.WithLabelValues("skipped"),
			wire.SkipMissing: ads.WithLabelValues("skipped"),
			wire.Pass:        ads.WithLabelValues("passed"),
		},
	}
}

func oneIf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func (m *metrics) count(step *wire.Advance) {
	m.steps.Inc()
	for i := range step.Ops {
		op := &step.Ops[i]
		m.hashes.Add(float64(op.Hashes))
		if counter := m.ads[op.Action]; counter != nil && op.Resume == nil {
			counter.Inc()
		}
	}
}

// watchSilent keeps the gauge of silent providers up to date. Asking at each scrape would let anyone make the catalog list them.
func (w *Worker) watchSilent(ctx context.Context) {
	var shown []peer.ID
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(w.terms().timing.Poll, 15*time.Second)):
		}
		silent, err := w.ledger.Silent(ctx)
		if err != nil {
			continue // the heartbeat reports a catalog that is down
		}
		for _, id := range shown {
			if _, still := slices.BinarySearch(silent, id); !still {
				w.metrics.silent.DeleteLabelValues(id.String())
			}
		}
		for _, id := range silent {
			w.metrics.silent.WithLabelValues(id.String()).Set(1)
		}
		shown = silent
	}
}
