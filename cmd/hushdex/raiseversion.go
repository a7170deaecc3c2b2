package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func raiseVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "raise-version",
		Short: "End an upgrade without the processes that are down",
		Long: `The cluster version rises by itself once every process runs the new release. With this
command it rises without those that are down. It is refused while any process
runs the earlier release.

After the rise no process can go back, and one that was down must come back with the new release.`,
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			status, err := wire.Promise(client.Status)(ctx)
			if err != nil {
				return err
			}
			if status.Upgrade == nil {
				return errors.New("the catalog's leader runs the earlier release: upgrade the members first")
			}
			return give(ctx, cmd, flags, client, operator.Command{Verb: operator.RaiseVersion}, cmd.OutOrStdout())
		})
	}
	return cmd
}
