package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

const (
	// insistFor covers several elections, and the outlast period of a node that has just died. A hand-over refuses orders at once, so attempts are insistPause apart.
	insistFor   = 65 * time.Second
	insistPause = 200 * time.Millisecond
)

func init() {
	const startFirst = "Start the new member first, with an empty --dir and the list as it is after this one change in --catalog.\n" +
		"Change one member at a time: new members that list only each other create a separate catalog, and are refused.\n"
	const updateAfter = "The change waits if most nodes of the panel have just stopped answering. Afterwards give every process the new list, for its next start."
	catalogCommand.AddCommand(
		memberCommand("replace OLD NEW", "Give a member's place to one at a new address", 2,
			startFirst+updateAfter+"\nAt the same address, no command is needed: just start it with an empty --dir.",
			func(addrs []string) control.Order {
				return control.Order{RemoveMember: loop.Addr(addrs[0]), AddMember: loop.Addr(addrs[1])}
			}),
		memberCommand("add NEW", "Add a member", 1, startFirst+updateAfter,
			func(addrs []string) control.Order { return control.Order{AddMember: loop.Addr(addrs[0])} }),
		memberCommand("remove OLD", "Remove a member", 1, updateAfter,
			func(addrs []string) control.Order { return control.Order{RemoveMember: loop.Addr(addrs[0])} }),
		backupCommand(), restoreCommand(), openCommand(), endedCommand(), trustCommand(), raiseVersionCommand(),
	)
}

func memberCommand(use, short string, count int, help string, order func(addrs []string) control.Order) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: short + ". Members are named by their mesh addresses.\n\n" + help, Args: cobra.ExactArgs(count)}
	flags := process.AddAdminFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, addrs []string) error {
		for _, addr := range addrs {
			if _, _, err := net.SplitHostPort(addr); err != nil {
				return fmt.Errorf("a member is named HOST:PORT: %w", err)
			}
		}
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			if err := checkRemoval(ctx, cmd, client, order(addrs)); err != nil {
				return err
			}
			return insist(ctx, client, listed(cmd, order(addrs)), cmd.OutOrStdout())
		})
	}
	addReasonFlag(cmd)
	return cmd
}

// checkRemoval refuses to remove an address that never was a member's, or to replace one member by another. The catalog would skip those steps, so that an order can be repeated.
func checkRemoval(ctx context.Context, cmd *cobra.Command, client *control.Client, order control.Order) error {
	if order.RemoveMember == "" {
		return nil
	}
	var status control.Status
	var history []wire.PastCommand
	for deadline := time.Now().Add(insistFor); ; time.Sleep(insistPause) {
		var err error
		if status, err = wire.Promise(client.Status)(ctx); err == nil && (!hasMember(status, order.RemoveMember) || hasMember(status, order.AddMember)) {
			history, err = ledgerFor(cmd, client).PastCommands(ctx)
		}
		if err == nil {
			return checkWasMember(order, status, history)
		} else if !errors.Is(err, control.ErrUnavailable) || time.Now().After(deadline) {
			return err
		}
	}
}

func hasMember(status control.Status, addr loop.Addr) bool {
	return slices.ContainsFunc(status.Members, func(m control.MemberStatus) bool { return m.Addr == addr })
}

// checkWasMember goes by the history, which lists a change of members even if that was cut short.
func checkWasMember(order control.Order, status control.Status, history []wire.PastCommand) error {
	old, added := order.RemoveMember, order.AddMember
	ordered := func(format string, addrs ...any) bool {
		text := fmt.Sprintf(format, addrs...) + " "
		return slices.ContainsFunc(history, func(o wire.PastCommand) bool { return strings.HasPrefix(o.Text+" ", text) })
	}
	switch {
	case hasMember(status, old) && (old == added || !hasMember(status, added)), ordered("catalog replace %s %s", old, added):
		return nil
	case hasMember(status, old):
		return fmt.Errorf("nothing was changed, since %s is a member already: `hushdex catalog remove` leaves one member fewer", added)
	case hasMember(status, added):
		return fmt.Errorf("nothing was changed, since %s is no member and %s is one: name first the member that is to go", old, added)
	case ordered("catalog replace %s", old), ordered("catalog remove %s", old):
		return nil
	case added != "":
		return fmt.Errorf("nothing was changed, since %s is no member: `hushdex status` lists them, and `hushdex catalog add` removes none", old)
	}
	return fmt.Errorf("nothing was changed, since %s is no member: `hushdex status` lists them", old)
}

// An administrator is a *control.Client.
type administrator interface {
	Administer(order control.Order, done func(string, error))
}

// insist gives an order that is safe to repeat, and prints its effect.
func insist(ctx context.Context, client administrator, order control.Order, out io.Writer) error {
	told := false
	for deadline := time.Now().Add(insistFor); ; time.Sleep(insistPause) {
		effect, err := wire.Promise(func(done func(string, error)) { client.Administer(order, done) })(ctx)
		if err == nil {
			fmt.Fprintln(out, effect)
		}
		if errors.Is(err, control.ErrCatchingUp) {
			if !told {
				fmt.Fprintln(out, "waiting for the new member to catch up; if this command is interrupted, run it again")
			}
			told, deadline = true, time.Now().Add(insistFor)
		} else if !errors.Is(err, control.ErrUnavailable) || time.Now().After(deadline) {
			return err
		}
	}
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
					if err := insist(ctx, client, listed(cmd, control.Order{Open: true, AcceptRollback: *rollback}), io.Discard); err != nil {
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
