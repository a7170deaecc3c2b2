package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

func init() {
	const startFirst = "Start the new member first, with an empty --dir and the list as it is after this one change in --catalog.\n" +
		"Change one member at a time: new members that list only each other create a separate catalog, and are refused.\n"
	const updateAfter = "The change waits if most nodes of the panel have just stopped answering. Afterwards give every process the new list, for its next start."
	catalogCommand.AddCommand(
		memberCommand("replace OLD NEW", "Give a member's place to one at a new address", 2,
			startFirst+updateAfter+"\nAt the same address, no command is needed: just start it with an empty --dir.",
			func(addrs []string) operator.Command {
				return operator.Command{Verb: operator.ReplaceMember, Old: loop.Addr(addrs[0]), New: loop.Addr(addrs[1])}
			}),
		memberCommand("add NEW", "Add a member", 1, startFirst+updateAfter,
			func(addrs []string) operator.Command {
				return operator.Command{Verb: operator.AddMember, New: loop.Addr(addrs[0])}
			}),
		memberCommand("remove OLD", "Remove a member", 1, updateAfter,
			func(addrs []string) operator.Command {
				return operator.Command{Verb: operator.RemoveMember, Old: loop.Addr(addrs[0])}
			}),
		backupCommand(), restoreCommand(), openCommand(), raiseVersionCommand(),
	)
}

func memberCommand(use, short string, count int, help string, command func(addrs []string) operator.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: short + ". Members are named by their mesh addresses.\n\n" + help, Args: cobra.ExactArgs(count)}
	flags := process.AddAdminFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, addrs []string) error {
		for _, addr := range addrs {
			if _, _, err := net.SplitHostPort(addr); err != nil {
				return fmt.Errorf("a member is named HOST:PORT: %w", err)
			}
		}
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			if err := checkRemoval(ctx, cmd, client, command(addrs)); err != nil {
				return err
			}
			return give(ctx, cmd, flags, client, command(addrs), cmd.OutOrStdout())
		})
	}
	addReasonFlag(cmd)
	return cmd
}

// checkRemoval refuses to remove an address that never was a member's, or to replace one member by another. The catalog would skip those steps, so that a command can be repeated.
func checkRemoval(ctx context.Context, cmd *cobra.Command, client *control.Client, command operator.Command) error {
	if command.Old == "" {
		return nil
	}
	var status control.Status
	var history []operator.Command
	for deadline := time.Now().Add(insistFor); ; time.Sleep(insistPause) {
		var err error
		if status, err = wire.Promise(client.Status)(ctx); err == nil && (!hasMember(status, command.Old) || hasMember(status, command.New)) {
			history, err = ledgerFor(cmd, client).Given(ctx)
		}
		if err == nil {
			return checkWasMember(command, status, history)
		} else if !errors.Is(err, control.ErrUnavailable) || time.Now().After(deadline) {
			return err
		}
	}
}

func hasMember(status control.Status, addr loop.Addr) bool {
	return slices.ContainsFunc(status.Members, func(m control.MemberStatus) bool { return m.Addr == addr })
}

// checkWasMember goes by the history, which lists a change of members even if that was cut short.
func checkWasMember(command operator.Command, status control.Status, history []operator.Command) error {
	old, added := command.Old, command.New
	removals := slices.DeleteFunc(slices.Clone(history), func(c operator.Command) bool { return c.Old != old })
	repeats := slices.ContainsFunc(removals, func(c operator.Command) bool { return c.Verb == operator.ReplaceMember && c.New == added })
	switch {
	case hasMember(status, old) && (old == added || !hasMember(status, added)), repeats:
		return nil
	case hasMember(status, old):
		return fmt.Errorf("nothing was changed, since %s is a member already: `hushdex catalog remove` leaves one member fewer", added)
	case hasMember(status, added):
		return fmt.Errorf("nothing was changed, since %s is no member and %s is one: name first the member that is to go", old, added)
	case len(removals) > 0:
		return nil
	case added != "":
		return fmt.Errorf("nothing was changed, since %s is no member: `hushdex status` lists them, and `hushdex catalog add` removes none", old)
	}
	return fmt.Errorf("nothing was changed, since %s is no member: `hushdex status` lists them", old)
}

// awaitOpen says that the index is open once every shard has a node that may answer, and no node has yet to hear of that.
func awaitOpen(ctx context.Context, client *control.Client, out io.Writer) error {
	const timeout = 30 * time.Second
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status, err := wire.Promise(client.Status)(ctx)
		if err != nil && !errors.Is(err, control.ErrUnavailable) { // as during an election
			return err
		}
		unserved := func(s index.Shard) bool {
			return !slices.ContainsFunc(status.Nodes, func(n control.NodeStatus) bool { return n.Group == s.Owner && n.Leased && n.Complete })
		}
		refusing := slices.ContainsFunc(status.Nodes, func(n control.NodeStatus) bool { return n.Refusing })
		if status.Map != nil && !refusing && !slices.ContainsFunc(status.Map.Shards, unserved) {
			_, err = fmt.Fprintln(out, "the index is open for lookups")
			return err
		}
	}
	return fmt.Errorf("the command is recorded, but after %v some group still does not answer; `hushdex status` says why", timeout)
}

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open",
		Short: "Answer lookups again after a restore with --reindex, once all content is back",
		Args:  cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	force := cmd.Flags().Bool("force", false, "open without the content that is not back, and without the providers whose chains have not caught up")
	rollback := cmd.Flags().Bool("accept-rollback", false, "open although the restore has undone changes of keys or policy")
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			through, err := admin.CheckReindexed(ctx, client, *force, *rollback, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			for ; ; time.Sleep(200 * time.Millisecond) {
				status, err := wire.Promise(client.Status)(ctx)
				shown, shownErr := ledgerFor(cmd, client).Shown(ctx) // which is 0 until nodes have every denial
				switch err := cmp.Or(err, shownErr); {
				case err != nil:
					return err
				case shown >= max(through, 1):
					if err := give(ctx, cmd, flags, client, operator.Command{Verb: operator.OpenIndex, Accept: *rollback}, io.Discard); err != nil {
						return err
					}
					if len(status.Importing) > 0 || status.Undone != "" { // or a reindex would ask about them again
						refreshOrders(ctx, cmd, flags, client, "The command is recorded")
					}
					return awaitOpen(ctx, client, cmd.OutOrStdout())
				case status.Stalled != "":
					return fmt.Errorf("the chains are back, but not yet acknowledged: %s", status.Stalled)
				}
			}
		})
	}
	return cmd
}
