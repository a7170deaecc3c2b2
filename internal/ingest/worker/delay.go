package worker

import (
	"context"
	"errors"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/delay"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A meteredCatalog tells a chain's meter of its waits for the catalog, and of the steps that are then still to be acknowledged.
type meteredCatalog struct{ wire.Catalog }

func (c meteredCatalog) Commit(step control.Step) func(context.Context) (control.Receipt, error) {
	wait := c.Catalog.Commit(step)
	return func(ctx context.Context) (control.Receipt, error) {
		defer delay.OnIndex(ctx)()
		receipt, err := wait(ctx)
		if err == nil {
			delay.Committed(ctx, time.Now(), receipt.Position)
		}
		return receipt, err
	}
}

func (c meteredCatalog) Query(ctx context.Context, query []byte) (control.Answer, error) {
	defer delay.OnIndex(ctx)()
	return c.Catalog.Query(ctx, query)
}

func (w *Worker) owns(c *followed) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return c.ranking.owns(w.Self.Name)
}

// noteEnd tells a chain's meter how a round or a probe has ended.
func noteEnd(m *delay.Meter, err error) {
	switch refusal, refused := errors.AsType[*wire.Refusal](err); {
	case err == nil:
		m.CaughtUp(time.Now())
	case errors.Is(err, round.ErrPaused), errors.Is(err, round.ErrReplan), errors.Is(err, context.Canceled):
		// The next round goes on at once.
	case refused && refusal.Cause == wire.OverLimit:
		m.Blocked(delay.Quota)
	case fetch.CauseOf(err) != "":
		m.Blocked(fetch.CauseOf(err))
	case round.IsBlocked(err) && !errors.Is(err, round.ErrDisk) && !errors.Is(err, control.ErrRefused):
		m.Blocked(delay.Operator)
	default:
		m.Blocked(delay.Index)
	}
}

// Delay returns what the worker that has a publisher's chain has measured, or nil if it does not say.
func (w *Worker) Delay(ctx context.Context, publisher peer.ID) *delay.Report {
	r := w.roster.Load()
	ranked := r.rank(publisher)
	for _, to := range ranked {
		switch {
		case !r.risen() || !ranked.owns(to.Name):
		case to.Name == w.Self.Name:
			return w.Delays.Board.Report(publisher)
		default:
			return w.Delays.Ask(ctx, publisher, to.Mesh)
		}
	}
	return nil
}
