package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/status"
)

func init() {
	key := newParent("key", "Change the key to which readers seal requests for a relay, while serving")
	flags := process.AddAdminFlags(key.PersistentFlags())
	run := func(order control.Order) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, _ []string) error {
			return withCatalog(cmd.Context(), flags, func(ctx context.Context, catalog *control.Client) error {
				if _, err := ledger.Promise(func(done func(string, error)) { catalog.Administer(order, done) })(ctx); err != nil {
					return err
				}
				addToHistory(ctx, cmd, catalog)
				noteOrders(ctx, cmd, flags, catalog)
				cluster, err := awaitKeys(ctx, catalog)
				if err != nil {
					return err
				}
				pin, err := status.Pin(ctx, cluster)
				if err != nil {
					return fmt.Errorf("the keys have changed, but %w", err)
				}
				fmt.Fprintln(cmd.OutOrStdout(), pin)
				return nil
			})
		}
	}
	key.AddCommand(&cobra.Command{
		Use:   "rotate",
		Short: "Add a key and print the new pin; older pins keep working",
		Args:  cobra.NoArgs,
		RunE:  run(control.Order{RotateKey: true}),
	}, &cobra.Command{
		Use:   "retire",
		Short: "Drop every key but the newest, after which older pins fail",
		Long: `Drop every key but the newest, after which older pins fail.

Wait until readers have the new pin. Those that take it from a relay follow by themselves.`,
		Args: cobra.NoArgs,
		RunE: run(control.Order{RetireKeys: true}),
	})
	addReasonFlag(key.Commands()...)
	root.AddCommand(key)
}

// awaitKeys returns once the last change of keys is published. It rides out elections.
func awaitKeys(ctx context.Context, catalog *control.Client) (control.Status, error) {
	poll := time.NewTicker(100 * time.Millisecond)
	defer poll.Stop()
	var settled *control.Status
	for {
		cluster, err := ledger.Promise(catalog.Status)(ctx)
		if err == nil && settled == nil && cluster.Map != nil && !cluster.Map.OHTTP.Staged {
			settled = &cluster
		}
		if err == nil && settled != nil && cluster.Published >= settled.Committed {
			return cluster, nil
		}
		select {
		case <-ctx.Done():
			return cluster, errors.New("stopped waiting; the change goes on")
		case <-poll.C:
		}
	}
}
