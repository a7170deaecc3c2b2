package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func endedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ended NODE...",
		Short: "Stop waiting for node processes that have surely ended",
		Long: `If most panel nodes stop responding at once, they may be cut off and still
answering, so changes wait for --outlast plus 10%. With this command you confirm that
every process of these nodes which does not report to the catalog has ended, as after
a power cut. Processes that report are not affected.

If one of them is in fact running, or is only paused, nodes can give stale answers.`,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	all := cmd.Flags().Bool("all", false, "say so of every node, also of those that a restored catalog does not know")
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if *all == (len(names) > 0) {
			return errors.New("give either the nodes' names or --all")
		}
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			return insist(ctx, client, listed(cmd, control.Order{Ended: names, AllEnded: *all}), cmd.OutOrStdout())
		})
	}
	return cmd
}
