package worker

import (
	"context"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fair"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A gatedCatalog tells the gate of the rounds' queries.
type gatedCatalog struct {
	wire.Catalog
	gate *fair.Gate
}

func (c gatedCatalog) Query(ctx context.Context, query []byte) (control.Answer, error) {
	end := c.gate.Ask(ctx)
	answer, err := c.Catalog.Query(ctx, query)
	end(err == nil)
	return answer, err
}

// enter waits until a chain may begin a round, or ctx ends. The round's context must be cancelled.
func (w *Worker) enter(ctx context.Context, c *followed, past fair.Past) (_ context.Context, _ context.CancelFunc, entered bool) {
	ctx, leave, err := w.gate.Enter(ctx, past)
	if err != nil {
		return nil, nil, false
	}
	select {
	case <-c.wake: // The round has yet to read the ledger, so it sees whatever has woken the chain meanwhile.
	default:
	}
	ctx, cancel := context.WithCancel(ctx)
	return ctx, func() { cancel(); leave() }, true
}
