package sim

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func (c *cluster) bootOperator(int, loop.Addr) world.Boot {
	return func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
		w := c.newWorker(env, fs, log)
		loop.Every(env, time.Second, func() { w.client.Status(w.inspect) })
		if c.shape.Policing {
			w.Start(w.police)
			w.Start(w.takeDown)
			w.Start(w.moveSmallLimit)
		}
		return w, nil
	}
}

func (w *worker) inspect(status control.Status, err error) {
	if err != nil {
		return
	}
	c := w.c
	c.status = status
	if c.shape.Reshaping && !c.calm && status.Map != nil && c.w.Chance(0.25) {
		group := world.Pick(c.w, status.Map.Groups)
		order := world.Pick(c.w, []operator.Command{
			{Verb: operator.AddGroups, Count: 1}, {Verb: operator.DrainGroup, Group: group.ID}, {Verb: operator.ReplaceNode, Name: world.Pick(c.w, group.Nodes).Name}, {Verb: operator.Balance},
		})
		if order.Verb == operator.Balance && status.Moving {
			order.Verb = operator.CancelMoves
		}
		c.orders = append(c.orders, order)
	}
	for _, order := range c.orders {
		w.client.Administer(order, func(effect string, err error) {
			w.log.Info("ordered", "effect", effect, "error", err)
			if (errors.Is(err, control.ErrUnavailable) || errors.Is(err, control.ErrCatchingUp)) && order.Old+order.New != "" {
				c.orders = append(c.orders, order) // as the command does
			}
		})
	}
	c.orders = nil
}

// police hides the first provider for a while now and then, and resets the second.
func (w *worker) police() {
	c := w.c
	give := func(order operator.Command) {
		w.sleep(c.w.Upto(2 * time.Second))
		_, err := wire.Client{Catalog: w}.Send(w.Now(), &order)(context.Background())
		w.log.Info("ordered", "verb", order.Verb, "standing", order.Standing, "error", err)
	}
	standing := operator.Command{Verb: operator.SetStanding, Peer: c.providers[0].id}
	c.providers[0].denied = true
	for !c.calm {
		if c.w.Chance(0.3) {
			c.providers[1].reset = true
			give(operator.Command{Verb: operator.Reset, Peer: c.providers[1].id})
		}
		standing.Standing = world.Pick(c.w, []operator.Standing{operator.Denied, operator.Allowed})
		give(standing)
	}
	// A denial that was held up in the network may land at any time.
	for standing.Standing = operator.Allowed; ; w.sleep(5 * time.Second) {
		give(standing)
	}
}

// takeDown denies and allows content. Lookups are checked against the denials as against any other entries.
func (w *worker) takeDown() {
	for c := w.c; !c.calm; w.sleep(c.w.Upto(time.Second)) {
		key, deny := world.Pick(c.w, keys), c.w.Chance(0.3)
		at, err := wire.Client{Catalog: w}.Send(w.Now(), &wire.Takedown{Deny: deny, Content: []wire.Content{{Key: key}}})(context.Background())
		w.log.Info("ordered a takedown", "deny", deny, "error", err)
		if err != nil {
			continue
		}
		if n := c.history.between(at, at)[0].denials(key); n != map[bool]int{true: 1}[deny] {
			c.Fatalf("after an order at %d with deny %v, its key has %d denials", at, deny, n)
		}
	}
}
