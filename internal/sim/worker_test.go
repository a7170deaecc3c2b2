package sim

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A worker runs the product's followers as coroutines. It is their ledger.Catalog.
// The operator is one that follows no chain.
type worker struct {
	*tasks
	c      *cluster
	client *control.Client
	fs     vfs.FS
	log    *slog.Logger
}

func (c *cluster) newWorker(env loop.Env, fs vfs.FS, log *slog.Logger) *worker {
	return &worker{&tasks{env: env, live: map[*task]bool{}}, c, control.NewClient(env, c.catalog), fs, log}
}

func (c *cluster) bootWorker(n int, _ loop.Addr) world.Boot {
	return func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
		w := c.newWorker(env, fs, log)
		for i, p := range c.providers {
			if c.shape.Rivals || i%2 == n {
				w.Start(func() { w.follow(p) })
				w.Start(func() { w.watch(p) })
			}
		}
		return w, nil
	}
}

func (w *worker) Receive(m loop.Message) { w.client.Receive(m) }

func (w *worker) Close() error {
	w.close()
	return nil
}

func (w *worker) Commit(step control.Step) func(context.Context) (control.Receipt, error) {
	return promise(w.tasks, func(done func(control.Receipt, error)) { w.client.Commit(step, done) })
}

func (w *worker) Query(ctx context.Context, query []byte) (control.Answer, error) {
	return promise(w.tasks, func(done func(control.Answer, error)) { w.client.Query(query, done) })(ctx)
}

// enlist announces p, and returns the roster.
func (w *worker) enlist(ctx context.Context, p *provider) control.Roster {
	for ; ; w.sleep(200 * time.Millisecond) {
		roster, err := promise(w.tasks, func(done func(control.Roster, error)) { w.client.Join(control.Joining{}, done) })(ctx)
		if err == nil {
			_, err = wire.Client{Catalog: w}.Send(w.Now(), &wire.Announce{Publisher: p.id, Ad: p.head(), Open: true})(ctx)
		}
		if err == nil {
			return roster
		}
	}
}

func (w *worker) follow(p *provider) {
	ctx := context.Background()
	roster := w.enlist(ctx, p)
	follower := chain.New(chain.Config{
		Publisher: p.id, Session: w.env.Rand().Uint64() | 1, Open: true, Timing: chain.DefaultTiming,
		Sealer: seal.New(roster.Sealing.Format, roster.Sealing.Secret), Ledger: wire.Client{Catalog: w},
		Source: source{p, w.c.w, w.tasks}, Runtime: w.tasks, FS: w.fs, Dir: "/", Leftovers: "/",
		Positions: w.c.positions,
	})
	for {
		head := p.head()
		again, err := follower.Round(ctx)
		if err != nil {
			w.log.Info("could not finish reading a chain, and will try again", "provider", p.id, "error", err)
		}
		// A new head stands for an announce, and a short wait for the notice of an order.
		for due := w.env.Now() + min(again, 3*time.Second); w.env.Now() < due && p.head() == head; {
			w.sleep(20 * time.Millisecond)
		}
	}
}

// watch asks after p's advertisements, and checks that one called acknowledged is in the index at the acknowledged position.
func (w *worker) watch(p *provider) {
	for c := w.c; ; w.sleep(c.w.Upto(500 * time.Millisecond)) {
		if len(p.chain) == 0 {
			continue
		}
		known := c.acknowledged[p]
		n := world.Pick(c.w, []int{max(known-1, 0), min(known, len(p.chain)-1), len(p.chain) - 1})
		status, err := wire.Client{Catalog: w}.Ad(context.Background(), p.chain[n].CID)
		_, acknowledgedAt := c.positions()
		switch acknowledged := status.State == wire.Acknowledged; {
		case err != nil:
		case p.reset: // Its acknowledgements are void, and it is checked at the end.
			c.acknowledged[p] = 0
			if acknowledged {
				c.acknowledged[p] = n + 1
			}
		case p.denied && (status.State == wire.Hidden || status.State == wire.InProgress):
			p.hidden = true
		case !acknowledged && n < known:
			c.Fatalf("at %v: advertisement %d of %s was acknowledged, and now is %s", c.w.Now(), n, p.id, status.State)
		case acknowledged && !c.history.includes(acknowledgedAt, p, p.chain[n]):
			c.Fatalf("ACKNOWLEDGED TOO SOON at %v: advertisement %d of %s is past the acknowledged position", c.w.Now(), n, p.id)
		case acknowledged:
			c.acknowledged[p], p.hidden = max(c.acknowledged[p], n+1), false
		}
	}
}
