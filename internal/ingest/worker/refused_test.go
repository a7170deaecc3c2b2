package worker_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/worker"
	"github.com/hushdex/hushdex/internal/proto/control"
)

type countingCatalog struct {
	worker.Catalog
	commits atomic.Int32
}

func (c *countingCatalog) Commit(step control.Step, done func(control.Receipt, error)) {
	c.commits.Add(1)
	c.Catalog.Commit(step, done)
}

func TestAnnounceThatThePolicyRefusesNeverReachesTheLog(t *testing.T) {
	var counted countingCatalog
	w := startWorker(t, ledgertest.New(t, index.Compact), "w", func(cfg *worker.Config) {
		counted.Catalog, cfg.Catalog, cfg.Open = cfg.Catalog, &counted, false
	})
	p := newProvider(t, 1)
	p.publish(p.draft("a", 1))
	if err := p.announce(w); err == nil || !strings.Contains(err.Error(), "403") || counted.commits.Load() > 0 {
		t.Fatalf("after %d commits: %v", counted.commits.Load(), err)
	}
}

func TestAnnouncePastTheLimitOfPublishersNeverReachesTheLog(t *testing.T) {
	var counted countingCatalog
	catalog, rules := ledgertest.NewUnderFirstRules(t, index.Compact), wire.NewestRules()
	rules.Publishers = 0
	catalog.Adopt(rules)
	w := startWorker(t, catalog, "w", func(cfg *worker.Config) { counted.Catalog, cfg.Catalog = cfg.Catalog, &counted })
	p := newProvider(t, 1)
	p.publish(p.draft("a", 1))
	if err := p.announce(w); err == nil || !strings.Contains(err.Error(), "429") || counted.commits.Load() > 0 {
		t.Fatalf("after %d commits: %v", counted.commits.Load(), err)
	}
}
