package main

import (
	"context"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func allowPublisherCommand(cluster *process.AdminFlags) *cobra.Command {
	cmd := &cobra.Command{Use: "allow-publisher PROVIDER PUBLISHER", Short: "Let a publisher serve a provider's advertisements, and sign them", Args: cobra.ExactArgs(2)}
	serveOnly := cmd.Flags().Bool("serve-only", false, "do not let it sign them, and take that permission away if it has it")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return withPeers(cmd, cluster, operator.AllowPublisher, args, func(ctx context.Context, catalog *control.Client, ids []peer.ID) error {
			o := operator.Command{Verb: operator.AllowPublisher, Peer: ids[0], Publisher: ids[1]}
			if *serveOnly {
				o.Verb = operator.AllowServing
			}
			return command(ctx, ledgerFor(cmd, catalog), o)
		})
	}
	return cmd
}
