package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// noteOrders follows each change of keys or policy. The change stands even if they cannot be saved.
func noteOrders(ctx context.Context, cmd *cobra.Command, flags *process.AdminFlags, client *control.Client) {
	const outdated = "The last backup is now out of date: run `hushdex catalog backup`."
	host, _ := os.Hostname() // it only helps to find the file
	note := control.Order{NoteOrder: fmt.Sprintf("at %s on %s", time.Now().Format(time.RFC3339), cmp.Or(host, "an unknown machine"))}
	var untold strings.Builder
	err := insist(ctx, client, note, &untold)
	if why := strings.TrimSpace(untold.String()); why != "" {
		err = errors.New(why)
	}
	if err != nil {
		cmd.PrintErrf("The workers could not be told of this change, so a restore that undoes it may go unnoticed: %v\n", err)
	}
	saved, err := admin.SaveOrders(ctx, client, flags.OrdersFile())
	if saved == "" {
		cmd.PrintErrf("%s Until then a restore would undo this change, since %s could not be written: %v\n", outdated, flags.OrdersFile(), err)
		return
	}
	if err != nil {
		cmd.PrintErrln(err)
	}
	cmd.PrintErrf("%s Until then a restore keeps this change with --keep %s\n", outdated, saved)
}

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the running catalog to a file",
		Long: `Save one consistent state of the running catalog: the operator's policy, the
publishers and their chains, the shard map and the sealing secret. It has all that was
confirmed before the command began, but no acknowledged entries. Guard it as you do the
credentials. FILE is replaced only by a whole backup of the same cluster that is no older.`,
		Args: cobra.ExactArgs(1),
	}
	flags := process.AddAdminFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			if err := admin.Backup(ctx, client, args[0]); err != nil {
				return err
			}
			if _, err := admin.SaveOrders(ctx, client, flags.OrdersFile()); err != nil {
				cmd.PrintErrf("The backup is whole, but %s could not be brought up to date: %v\n", flags.OrdersFile(), err)
			}
			return nil
		})
	}
	return cmd
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --dir DIR (--keep ORDERS | --accept-rollback)",
		Short: "Make a member's folder from a backup, when the whole catalog is lost",
		Long: `Make one member's folder from a backup. Stop every member, node and front first:
nodes that are left running go on answering without their catalog, so this
command takes 40 s. Start the other members with empty folders.

The nodes keep their data, if nothing has been ingested since the backup. Nodes
that have moved on refuse the restored catalog. Then restore with --reindex, and
empty every node's and front's folder: the policy and the publishers are kept, and every
chain is ingested again. Lookups are refused until "hushdex catalog open".

Keys and policy may have changed since the backup. The commands that change them
save the present ones in admin/orders, among the credentials that they used.`,
		Args: cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("dir", "", "the member's `folder`, which must be empty")
	reindex := cmd.Flags().Bool("reindex", false, "start with empty nodes, and ingest every chain again")
	keep := cmd.Flags().StringArray("keep", nil, "take the keys and the policy from this `file`: admin/orders, or a newer backup; of several, the newest counts")
	rollback := cmd.Flags().Bool("accept-rollback", false, "take the keys and the policy from the backup, undoing any later change")
	stopped := cmd.Flags().Bool("nodes-stopped", false, "do not wait 40 s: your word that no node is running, not even one that is cut off")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.MarkFlagsMutuallyExclusive("keep", "accept-rollback")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		backup, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		var orders *admin.Orders
		source := args[0]
		switch {
		case len(*keep) > 0:
			if orders, err = admin.ReadNewestOrders(*keep); err != nil {
				return err
			}
			source = orders.Path
		case !*rollback:
			return errors.New("nothing was restored. The backup would undo every later change of keys and policy: a retired key would work again, " +
				"a newer pin would not, and denied providers would return. Keep the present ones with --keep CREDENTIALS/admin/orders, " +
				"once for each machine that gives orders, or add --accept-rollback")
		}
		if err := process.ClaimCatalogFolder(*dir); err != nil {
			return err
		}
		ready := admin.OutlastOldNodes(cmd.Context(), cmd.ErrOrStderr())
		if *stopped {
			ready = func() error { return nil }
		}
		if err := admin.Restore(vfs.Default, *dir, backup, *reindex, orders, ready); err != nil {
			return err
		}
		if info, err := os.Stat(source); err == nil {
			cmd.PrintErrf("Keys and policy are those of %s, last written at %s. Any later change is undone.\n", source, info.ModTime().Format(time.RFC3339))
		}
		return nil
	}
	return cmd
}
