package main

import (
	"context"
	"fmt"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/ingest/delay"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

func providerStatusCommand(cluster *process.AdminFlags) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use: "status ID", Short: "Show all that is known of one provider or publisher, and what delays it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := peer.Decode(args[0])
			if err != nil {
				return fmt.Errorf("%q is not a peer ID: %w", args[0], err)
			}
			endpoint, err := cluster.Connect()
			if err != nil {
				return err
			}
			workers := &delay.Exchange{Mesh: endpoint.Loop}
			endpoint.HandleDirect(loop.DelayProtocol, workers.Receive)
			return withCatalogAt(cmd.Context(), endpoint, func(ctx context.Context, catalog *control.Client) error {
				report, err := admin.Delay(ctx, catalog, workers, id)
				if err != nil {
					return err
				} else if asJSON {
					return admin.ShowJSON(ctx, ledgerFor(cmd, catalog), cmd.OutOrStdout(), id, report)
				}
				if err := admin.Show(ctx, ledgerFor(cmd, catalog), cmd.OutOrStdout(), []peer.ID{id}); err != nil {
					return err
				}
				return admin.ShowDelay(cmd.OutOrStdout(), report)
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, for programs")
	return cmd
}
