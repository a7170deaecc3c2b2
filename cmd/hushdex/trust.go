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
		Short: "Let one group of two answer alone after the members have restarted",
		Long: `In a cluster of two groups, either can go on without the other. So once most members
have restarted, it takes both groups to show that the catalog has lost nothing. With
this command you confirm that the members' disks were not rolled back or restored.

If they were, nodes can give stale answers until one that has later changes reports.`,
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			err := insist(ctx, client, control.Order{Trust: true}, cmd.OutOrStdout())
			if err == nil {
				addToHistory(ctx, cmd, client)
			}
			return err
		})
	}
	return cmd
}
