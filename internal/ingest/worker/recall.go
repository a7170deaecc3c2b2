package worker

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// recallsInFlight leaves room for other announces.
const recallsInFlight = 16

// A recaller tells each reindexed catalog of the chains that this worker had followed further than the restored files know.
type recaller struct {
	w    *Worker
	busy atomic.Bool
}

// start goes on in the background, if that is due. After a failure, the next call tries again.
func (c *recaller) start(ctx context.Context, r control.Roster) {
	in := &c.w.ingested
	in.mu.Lock()
	defer in.mu.Unlock()
	if r.Origin == 0 || r.Origin != in.origin || in.told.Load() == r.Cluster || c.busy.Swap(true) {
		return
	}
	notes := maps.Clone(in.notes)
	c.w.running.Go(func() {
		defer c.busy.Store(false)
		if c.tell(ctx, notes, r) == nil {
			in.told.Store(r.Cluster)
		}
	})
}

func (c *recaller) tell(ctx context.Context, notes map[string]publisherNotes, r control.Roster) error {
	telling, ctx := errgroup.WithContext(ctx)
	telling.SetLimit(recallsInFlight)
	for name, n := range notes {
		if id, err := peer.Decode(name); err == nil { // A damaged line names nobody.
			// An index that has opened without this worker does not hear of a drill or a branch that was made from it.
			lost := slices.DeleteFunc(n.lostBy(r), func(n chainNote) bool { return !r.Closed && n.cluster >= uint(len(r.Inherited)) && !n.ofSibling(&r) })
			telling.Go(func() error { return c.tellOf(ctx, id, lost) })
		}
	}
	return telling.Wait()
}

func (c *recaller) tellOf(ctx context.Context, id peer.ID, notes []chainNote) error {
	for _, n := range notes {
		if err := ctx.Err(); err != nil {
			return err
		}
		// A chain whose permission the restore has undone waits until that is given again.
		_, err := c.w.ledger.Send(time.Now(), &wire.Announce{Publisher: id, Ad: n.head, Addrs: n.addrs, Open: true, Followed: true, Forked: n.forked})(ctx)
		if refusal, refused := errors.AsType[*wire.Refusal](err); refused && refusal.Cause == wire.Invalid {
			c.w.Log.Warn("a damaged note is ignored", "publisher", id, "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
