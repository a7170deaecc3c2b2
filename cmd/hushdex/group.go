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

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/status"
)

func init() {
	group := newParent("group", "Grow, shrink or repair the groups of nodes while they serve")
	flags := process.AddAdminFlags(group.PersistentFlags())
	wait := group.PersistentFlags().Bool("wait", false, "return only once the data has moved")
	dryRun := group.PersistentFlags().Bool("dry-run", false, "change nothing, and show the bytes to copy and how full each group would be")
	asJSON := group.PersistentFlags().Bool("json", false, dryRunJSONUsage)
	reshape := func(cmd *cobra.Command, command operator.Command) error {
		if *asJSON && !*dryRun {
			return errJSONNeedsDryRun
		}
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			if *dryRun {
				return preview(ctx, client, command, cmd.OutOrStdout(), *asJSON)
			} else if command.Verb == operator.MendZones {
				return mendZones(ctx, cmd, client)
			}
			before, err := wire.Promise(client.Status)(ctx)
			if err != nil {
				return err
			}
			if err := give(ctx, cmd, flags, client, command, cmd.OutOrStdout()); err != nil || !*wait {
				return err
			}
			begun, _ := wire.Promise(client.Status)(ctx) // Without it, the shares are judged by the capacities alone.
			after, err := awaitMove(ctx, client, before.Map, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			if !fulfils(before.Map, begun.Map, after, command) {
				return errors.New("the move was cancelled; `hushdex status` shows each group's share")
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "done")
			return err
		})
	}

	var shareZones bool
	add := &cobra.Command{
		Use:   "add",
		Short: "Make groups of spare nodes, and give each a share of the shards by its capacity",
		Long:  "Make groups of the largest spare nodes. Start three new nodes for each group first, in three zones if zones are set.",
		Args:  cobra.NoArgs,
	}
	count := add.Flags().Int("count", 1, "how many groups to add")
	add.RunE = func(cmd *cobra.Command, _ []string) error {
		if *count < 1 {
			return errors.New("--count must be 1 or more")
		}
		return reshape(cmd, operator.Command{Verb: operator.AddGroups, Count: *count, ShareZones: shareZones})
	}

	replace := &cobra.Command{
		Use:   "replace NODE",
		Short: "Give a node's place in its group to a spare that has room",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return reshape(cmd, operator.Command{Verb: operator.ReplaceNode, Name: args[0], ShareZones: shareZones})
		},
	}
	for _, cmd := range []*cobra.Command{add, replace} {
		cmd.Flags().BoolVar(&shareZones, "share-zones", false, "if the spares leave no other way, put two or all three nodes of a group in one zone, whose loss may then stop all acknowledgements, and the lookups of a group that is wholly in it")
	}

	group.AddCommand(add, replace, &cobra.Command{
		Use:   "drain GROUP...",
		Short: "Move the shards of some groups to the others, after which their nodes are spares",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var ids []index.GroupID
			for _, arg := range args {
				id, err := strconv.ParseUint(arg, 10, 32)
				if err != nil || id == 0 {
					return fmt.Errorf("%q is not a group's number; `hushdex status` lists them", arg)
				}
				ids = append(ids, index.GroupID(id))
			}
			if len(ids) == 1 { // which a leader of release ab2859b0 takes too
				return reshape(cmd, operator.Command{Verb: operator.DrainGroup, Group: ids[0]})
			}
			return reshape(cmd, operator.Command{Verb: operator.DrainGroups, Groups: ids})
		},
	}, &cobra.Command{
		Use:   "mend",
		Short: "Put every group in three zones, with spares or by trading nodes between groups",
		Long: `Put every group in three zones, with spares or by trading nodes between groups.
Nodes without --zone are spread over their hosts, as far as that is possible.

Each step changes one node of a group, which copies its shards while the other two
serve. The command waits for each step. If it is stopped, run it again.
--dry-run shows only the first step.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return reshape(cmd, operator.Command{Verb: operator.MendZones})
		},
	}, &cobra.Command{
		Use:   "cancel",
		Short: "Cancel every unfinished shard move and node replacement; groups that own no shard become spares",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return reshape(cmd, operator.Command{Verb: operator.CancelMoves})
		},
	}, &cobra.Command{
		Use:   "balance",
		Short: "Give every group its share again, after a move was cancelled half way or capacities have changed",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return reshape(cmd, operator.Command{Verb: operator.Balance})
		},
	})
	addReasonFlag(group.Commands()...)
	root.AddCommand(group)
}

// mendZones asks for one step after another, until the map is mended or the leader refuses.
func mendZones(ctx context.Context, cmd *cobra.Command, client *control.Client) error {
	var shards *index.Map
	for command := listed(cmd, operator.Command{Verb: operator.MendZones}); ; command.History = nil {
		cluster, err := awaitMove(ctx, client, shards, cmd.ErrOrStderr())
		if err != nil {
			return errors.New("stopped waiting; `hushdex group mend` goes on from here")
		}
		if err := administer(ctx, client, command, cmd.OutOrStdout()); err != nil {
			return err
		}
		if shards = cluster.Map; shards != nil && placement.Mended(shards, cluster.Successors()) {
			return nil
		}
	}
}

// fulfils reports whether a move that has ended did what was ordered. begun is the map just after the order, or nil.
// The capacities that are known by now may give other shares than those of the order, as after an election with a node down.
func fulfils(before, begun *index.Map, cluster control.Status, command operator.Command) bool {
	after := cluster.Map
	shared := func() bool {
		return placement.Arrived(begun, after) || placement.Balanced(after, status.Capacities(cluster))
	}
	switch {
	case before == nil:
		return true
	case command.Verb == operator.AddGroups:
		return shared() && len(after.Groups) >= len(before.Groups)+command.Count
	case command.Verb == operator.DrainGroup, command.Verb == operator.DrainGroups:
		return !after.Owns(command.Group) && !slices.ContainsFunc(command.Groups, after.Owns)
	case command.Verb == operator.ReplaceNode:
		return after.GroupOf(command.Name) != before.GroupOf(command.Name)
	}
	return command.Verb != operator.Balance || shared()
}

// awaitedNodes reports whether a move that began at before, which may be nil, still waits for some node, and names those that are down or cannot write.
// It waits for each node that is copying, for each that has got its place since, whatever becomes of it, and for those to be spares that have lost theirs.
func awaitedNodes(before *index.Map, nodes []control.NodeStatus) (waiting bool, down []string) {
	for _, n := range nodes {
		seated := before != nil && before.GroupOf(n.Name) != n.Group
		switch {
		case n.Group == 0:
			waiting = waiting || n.Leaving != 0 && before != nil && before.GroupOf(n.Name) != 0
		case n.Up && n.CannotWrite:
			waiting = waiting || seated && !n.Complete
			down = append(down, fmt.Sprintf("node %s cannot write to its disk: `hushdex status` says why, and what to do", n.Name))
		case n.Up:
			waiting = waiting || !n.Complete
		case seated && n.Silent < time.Second: // it has just handed its lease back, or the leader is new
			waiting = true
		case seated:
			waiting = true
			down = append(down, fmt.Sprintf("node %s is down: start it, or give its place to a spare with `hushdex group replace %[1]s`", n.Name))
		}
	}
	return waiting, down
}

// awaitMove returns the status once no shard is moving and no node is awaited. It rides out elections, and says what holds up the move.
func awaitMove(ctx context.Context, client *control.Client, before *index.Map, out io.Writer) (control.Status, error) {
	poll := time.NewTicker(500 * time.Millisecond)
	defer poll.Stop()
	var told []string
	for {
		cluster, err := wire.Promise(client.Status)(ctx)
		waiting, down := awaitedNodes(before, cluster.Nodes)
		if err == nil && !cluster.Moving && !waiting {
			return cluster, nil
		}
		obstacles := append(status.MoveObstacles(cluster), down...)
		for _, obstacle := range obstacles {
			if !slices.Contains(told, obstacle) {
				fmt.Fprintln(out, asText(obstacle))
			}
		}
		told = obstacles
		select {
		case <-ctx.Done():
			return cluster, errors.New("stopped waiting; the move goes on until `hushdex group cancel`")
		case <-poll.C:
		}
	}
}
