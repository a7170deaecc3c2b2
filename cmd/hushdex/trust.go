package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func trustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust",
		Short: "Let the nodes answer although too few can show that the catalog has lost nothing",
		Long: `In a cluster of two groups, either can go on without the other. So once most members
have restarted, it takes both groups to show that the catalog has lost nothing. Nor can
nodes that were refilled since show that, and if nodes are missing it can take a worker too.
With this command you confirm that the members' disks have every change: that they were not
rolled back, restored or left behind. It also overrules a worker or a stopped node that
has told of a shard map which the catalog lacks.

If they were, nodes can give stale answers until one that has later changes reports.`,
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			return insist(ctx, client, listed(cmd, control.Order{Trust: true}), cmd.OutOrStdout())
		})
	}
	return cmd
}
