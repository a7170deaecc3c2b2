package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func init() {
	group := newParent("group", "Grow, shrink or mend the groups of nodes while they serve")
	flags := process.AddAdminFlags(group.PersistentFlags())
	wait := group.PersistentFlags().Bool("wait", false, "return only once the data has moved")
	administer := func(cmd *cobra.Command, order control.Order) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			begun, err := ledger.Promise(func(done func(string, error)) { client.Administer(order, done) })(ctx)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), begun)
			if !*wait {
				return nil
			}
			return awaitMove(ctx, client, cmd.OutOrStdout())
		})
	}

	add := &cobra.Command{
		Use:   "add",
		Short: "Make groups of spare nodes, and give each an equal share of the shards",
		Long:  "Make groups of spare nodes. Start three new nodes for each group first, in three zones if zones are set.",
		Args:  cobra.NoArgs,
	}
	count := add.Flags().Int("count", 1, "how many groups to add")
	add.RunE = func(cmd *cobra.Command, _ []string) error {
		if *count < 1 {
			return errors.New("--count must be 1 or more")
		}
		return administer(cmd, control.Order{AddGroups: *count})
	}

	group.AddCommand(add, &cobra.Command{
		Use:   "drain GROUP",
		Short: "Move a group's shards to the others, after which its nodes are spares",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil || id == 0 {
				return fmt.Errorf("%q is not a group's number; `hushdex status` lists them", args[0])
			}
			return administer(cmd, control.Order{DrainGroup: index.GroupID(id)})
		},
	}, &cobra.Command{
		Use:   "replace NODE",
		Short: "Give a node's place in its group to a spare",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return administer(cmd, control.Order{ReplaceNode: args[0]})
		},
	})
	root.AddCommand(group)
}

// awaitMove returns once no shard is moving and every node that is up has its shards. It rides out elections.
func awaitMove(ctx context.Context, client *control.Client, out io.Writer) error {
	copying := func(n control.NodeStatus) bool { return n.Group != 0 && n.Up && !n.Complete }
	poll := time.NewTicker(500 * time.Millisecond)
	defer poll.Stop()
	for {
		status, err := ledger.Promise(client.Status)(ctx)
		if err == nil && !status.Moving && !slices.ContainsFunc(status.Nodes, copying) {
			fmt.Fprintln(out, "done")
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.New("stopped waiting; the move goes on")
		case <-poll.C:
		}
	}
}
