package worker_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/worker"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// A muteCatalog answers no query once mute is set.
type muteCatalog struct {
	worker.Catalog
	mute atomic.Bool
}

func (c *muteCatalog) Query(query []byte, done func(control.Answer, error)) {
	if !c.mute.Load() {
		c.Catalog.Query(query, done)
	}
}

// Only some of these chains begin a round, and the others wait at the gate.
func TestEveryChainBlamesACatalogThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	const chains = 60
	catalog := &muteCatalog{}
	w := startWorker(t, ledgertest.New(t, index.Compact), "w", func(cfg *worker.Config) {
		catalog.Catalog, cfg.Catalog, cfg.Timing.Poll = cfg.Catalog, catalog, time.Second
	})
	var providers []*provider
	for seed := range byte(chains) {
		p := newProvider(t, seed)
		p.publish(p.draft("c", int(seed)))
		localtest.Eventually(t, func() error { return p.announce(w) })
		providers = append(providers, p)
	}
	for _, p := range providers {
		w.await(p.head, wire.Acknowledged)
	}
	catalog.mute.Store(true)
	localtest.Eventually(t, func() error {
		// The first series is that of the cause "index", which sorts first.
		if delayed := w.gauge("chains_delayed"); delayed != chains {
			return fmt.Errorf("%d of %d chains blame the index", delayed, chains)
		}
		return nil
	})
}
