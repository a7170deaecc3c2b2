package chain

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A farCatalog takes a while to confirm each step, and notes the most that were unconfirmed at once.
type farCatalog struct {
	wire.Catalog
	delay      time.Duration
	mu         sync.Mutex
	open, most int
}

func (c *farCatalog) Commit(step control.Step) func(context.Context) (control.Receipt, error) {
	wait, due := c.Catalog.Commit(step), time.Now().Add(c.delay)
	c.count(1)
	return func(ctx context.Context) (control.Receipt, error) {
		time.Sleep(time.Until(due))
		c.count(-1)
		return wait(ctx)
	}
}

func (c *farCatalog) count(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open += n
	c.most = max(c.most, c.open)
}

func TestALoneChainHasMoreStepsInFlightWhileTheCatalogIsQuick(t *testing.T) {
	for name, test := range map[string]struct {
		delay        time.Duration
		others, want int
	}{
		"alone":             {steps.QuickCommit / 2, 0, steps.MostInFlight},
		"among many":        {steps.QuickCommit / 2, 8, steps.InFlight},
		"the catalog waits": {2 * steps.QuickCommit, 0, steps.InFlight},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			for n := range 40 {
				p.add(strconv.Itoa(n), "m", n)
			}
			synctest.Test(t, func(t *testing.T) {
				cfg := p.follower.Config
				far := &farCatalog{Catalog: cfg.Ledger.Catalog, delay: test.delay}
				cfg.Ledger.Catalog, cfg.Runtime, cfg.Turns, cfg.Throttle = far, round.Goroutines{}, limits.NewTurns(16, share), limits.NewThrottle()
				cfg.Throttle.LimitSteps(limits.AdWork)
				for range test.others {
					cfg.Turns.NewTurn().TakeIfFree()
				}
				p.follower = New(cfg)
				p.sync()
				if far.most != test.want {
					t.Errorf("%d steps were in flight, want %d", far.most, test.want)
				}
			})
			w.wantState(wire.Acknowledged, p.head)
		})
	}
}
