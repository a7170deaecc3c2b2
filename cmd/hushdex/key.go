package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/status"
)

const maxPlannedHashes = 1e13

func init() {
	key := newParent("key", "Change the Oblivious HTTP key for relayed lookups, or the size of the pin, while serving")
	flags := process.AddAdminFlags(key.PersistentFlags())
	run := func(command operator.Command) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, _ []string) error {
			return withCatalog(cmd.Context(), flags, func(ctx context.Context, catalog *control.Client) error {
				if err := give(ctx, cmd, flags, catalog, command, io.Discard); err != nil {
					return err
				}
				cluster, err := awaitKeys(ctx, catalog)
				if err != nil {
					return err
				}
				// The file now shows that the change was visible, so that a restore notices its loss. Any trouble with it has been reported.
				_, _ = admin.SaveOrders(ctx, catalog, flags.OrdersFile())
				if command.Verb == operator.RetireKeys {
					ask := func(ctx context.Context) (control.Status, error) { return wire.Promise(catalog.Status)(ctx) }
					if cluster, err = awaitFronts(ctx, ask, cluster.Published); err != nil {
						return err
					}
				}
				pin, err := status.Pin(ctx, cluster)
				if err != nil {
					return fmt.Errorf("the keys have changed, but %w", err)
				}
				fmt.Fprintln(cmd.OutOrStdout(), pin.Plain())
				cmd.PrintErrln("Readers of this release or a later one should use the named pin:", pin)
				return nil
			})
		}
	}
	key.AddCommand(&cobra.Command{
		Use:   "rotate",
		Short: "Add a key and print the new pin; older pins keep working",
		Args:  cobra.NoArgs,
		RunE:  run(operator.Command{Verb: operator.RotateKey}),
	}, &cobra.Command{
		Use:   "retire",
		Short: "Drop every key but the newest, after which older pins fail",
		Long: `Drop every key but the newest, after which older pins fail.

Wait until readers have the new pin. Those that take it from a relay follow by themselves.`,
		Args: cobra.NoArgs,
		RunE: run(operator.Command{Verb: operator.RetireKeys}),
	}, &cobra.Command{
		Use:   "size HASHES",
		Short: "Size the pin for an index of so many distinct hashes, and print it",
		Long: `Size the pin for an index of so many distinct hashes, and print it. It then stays the same
until the index is larger, and works until the index is about 60 times that size. Older pins keep working.

While the index is smaller, each lookup with that pin hides among fewer hashes. 0 lets the pin follow the index.`,
		Example: "  hushdex key size 60e9 --dir demo",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			hashes, err := strconv.ParseFloat(strings.ReplaceAll(args[0], ",", ""), 64)
			if err != nil || hashes != math.Trunc(hashes) || hashes < 0 || hashes > maxPlannedHashes {
				return fmt.Errorf("%q is not a whole number from 0 to %g, such as 5000000 or 60e9", args[0], maxPlannedHashes)
			}
			bits := uint8(lookup.PrefixBits(hashes, ohttp.PinCandidates))
			return run(operator.Command{Verb: operator.SizePin, PinBits: bits})(cmd, nil)
		},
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
		cluster, err := wire.Promise(catalog.Status)(ctx)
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

// awaitFronts returns once no front or spare opens requests with the keys from before a published position. One
// that the catalog hears must have reached it. Any other server is ready for a lease at most, with an old map,
// and nodes give its lookups their grace from then.
func awaitFronts(ctx context.Context, ask func(context.Context) (control.Status, error), published index.Position) (control.Status, error) {
	lags := func(f control.FrontStatus) bool {
		return f.Position < published && f.State != string(replication.FrontCatchingUp)
	}
	for wait := replication.Lease + access.Grace + replication.RenewPeriod; ; wait = 100 * time.Millisecond {
		select {
		case <-ctx.Done():
			return control.Status{}, errors.New("stopped waiting for the fronts, of which some may still take the old keys")
		case <-time.After(wait):
		}
		if cluster, err := ask(ctx); err == nil && !slices.ContainsFunc(cluster.Fronts, lags) {
			return cluster, nil
		}
	}
}
