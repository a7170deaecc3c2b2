package main

import (
	"cmp"
	"context"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func init() {
	cmd := &cobra.Command{Use: "history", Short: "List every operator command, with its time and its reason", Args: cobra.NoArgs}
	flags := process.AddAdminFlags(cmd.Flags())
	asJSON := addJSONFlag(cmd, "print one line of JSON for each command")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, catalog *control.Client) error {
			commands, err := ledgerFor(cmd, catalog).PastCommands(ctx)
			if err != nil {
				return err
			}
			if *asJSON {
				listed := make([]listedCommand, len(commands))
				for i, c := range commands {
					listed[i] = listedCommand{c.Number, c.Time, c.Text, c.Reason}
				}
				return writeJSONLines(cmd.OutOrStdout(), listed)
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "TIME\tREASON\tORDER")
			for _, o := range commands {
				fmt.Fprintf(table, "%s\t%s\t%s\n", o.Time.Format(time.RFC3339), cmp.Or(asText(o.Reason), "-"), asText(o.Text))
			}
			return table.Flush()
		})
	}
	catalogCommand.AddCommand(cmd)
}

type listedCommand struct {
	Number  uint64    `json:"number"`
	Time    time.Time `json:"time"`
	Command string    `json:"command"`
	Reason  string    `json:"reason,omitempty"`
}

// A reason is the value of --reason. Its length is checked before any command is given.
type reason string

func (r *reason) String() string { return string(*r) }
func (*reason) Type() string     { return "string" }

func (r *reason) Set(text string) error {
	if len(text) > wire.MaxReason {
		return fmt.Errorf("a reason may take %d bytes", wire.MaxReason)
	}
	*r = reason(text)
	return nil
}

// addReasonFlag is for each subcommand that changes the cluster.
func addReasonFlag(commands ...*cobra.Command) {
	for _, cmd := range commands {
		cmd.Flags().Var(new(reason), "reason", "a `text` that 'hushdex catalog history' shows with this command")
	}
}

func reasonOf(cmd *cobra.Command) string {
	if flag := cmd.Flags().Lookup("reason"); flag != nil {
		return flag.Value.String()
	}
	return ""
}

// ledgerFor returns a client whose commands have cmd's --reason.
func ledgerFor(cmd *cobra.Command, catalog *control.Client) wire.Client {
	return wire.Client{Catalog: wire.Blocking(catalog), Reason: reasonOf(cmd)}
}
