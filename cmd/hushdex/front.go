package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// leaveTimeout is how long a stopping front waits to be taken off the list. It outlasts
// a new leader's wait for the fronts to show up, and leaves time for resignGrace.
const leaveTimeout = 3 * time.Second

func init() {
	command := &cobra.Command{
		Use:   "front",
		Short: "Run a front, which faces readers so that nodes need not",
		Long: `Run a front. It serves all that a node's find URL does, and holds every sealed
record but no shard. It takes a node's flags and credential. Start, stop and
replace fronts at will: ingestion never waits for one. Status names one that
is down, until it returns, another starts, or you run "front forget".`,
	}
	addNodeCommand(command, true)
	addForgetCommand(command, "front", operator.ForgetFront)
}

func addForgetCommand(command *cobra.Command, role string, verb operator.Verb) {
	forget := &cobra.Command{Use: "forget NAME", Short: "Stop expecting the " + role + " of this name, which is down", Args: cobra.ExactArgs(1)}
	flags := process.AddAdminFlags(forget.Flags())
	forget.RunE = func(cmd *cobra.Command, args []string) error {
		if args[0] == "" {
			return errors.New("the name is empty")
		}
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, catalog *control.Client) error {
			err := give(ctx, cmd, flags, catalog, operator.Command{Verb: verb, Name: args[0]}, cmd.OutOrStdout())
			if errors.Is(err, control.ErrRefused) && alreadyForgotten(ctx, cmd, catalog, verb, args[0]) {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), role, args[0], "is forgotten already")
			}
			return err
		})
	}
	addReasonFlag(forget)
	command.AddCommand(forget)
}

// alreadyForgotten reports whether cmd is known to repeat a command that is still in force.
func alreadyForgotten(ctx context.Context, cmd *cobra.Command, catalog *control.Client, verb operator.Verb, name string) bool {
	history, _ := ledgerFor(cmd, catalog).Given(ctx) // After an error, the refusal stands.
	given := slices.ContainsFunc(history, func(c operator.Command) bool { return c.Verb == verb && c.Name == name })
	status, err := wire.Promise(catalog.Status)(ctx)
	named := func(n index.Node) bool { return n.Name == name }
	return given && err == nil && !slices.Contains(slices.Concat(status.WorkersDown, status.SparesDown), name) &&
		!slices.ContainsFunc(slices.Concat(status.FrontsDown, status.ExportersDown), named) &&
		!slices.ContainsFunc(status.Workers, func(w control.Worker) bool { return w.Name == name }) &&
		!slices.ContainsFunc(status.Fronts, func(f control.FrontStatus) bool { return named(f.Node) }) &&
		!slices.ContainsFunc(status.Exporters, func(e control.ExporterStatus) bool { return named(e.Node) }) &&
		!slices.ContainsFunc(status.Nodes, func(n control.NodeStatus) bool { return named(n.Node) })
}

// awaitUnlisted returns once the catalog has taken a stopping front off its list, or has had its time to.
func awaitUnlisted(ctx context.Context, r *replica.Replica) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	for r.Listed() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}
