package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/status"
)

func init() {
	parent := &cobra.Command{
		Use:   "settings",
		Short: "Show or change what must be the same in every worker or member",
		Long: `Show what must be the same in every worker or member, and who follows which value.

Each setting is also a flag of "hushdex ingest" or "hushdex catalog". Once it is
set here, the log keeps it, every process follows it without a restart, and the
flag is ignored.`,
		Example: `  hushdex settings set open true --dir demo
  hushdex settings --dir demo`,
		Args: cobra.NoArgs,
	}
	cluster := process.AddAdminFlags(parent.PersistentFlags())
	asJSON := parent.Flags().Bool("json", false, "print JSON, for programs")
	parent.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), cluster, func(ctx context.Context, catalog *control.Client) error {
			all, _, err := status.GatherSettings(ctx, catalog)
			if err != nil {
				return err
			}
			if *asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(all)
			}
			return printSettings(cmd.OutOrStdout(), all)
		})
	}
	for _, cmd := range []*cobra.Command{
		{Use: "set NAME VALUE", Short: "Put a setting in the log, in place of its flag", Args: cobra.ExactArgs(2)},
		{Use: "unset NAME", Short: "Leave a setting to each process's flag again", Args: cobra.ExactArgs(1)},
	} {
		addReasonFlag(cmd)
		wait := cmd.Flags().Duration("wait", 30*time.Second, "how long to wait until every running process follows the change")
		cmd.RunE = func(cmd *cobra.Command, args []string) error { return configure(cmd, cluster, args, *wait) }
		parent.AddCommand(cmd)
	}
	root.AddCommand(parent)
}

// configure takes a name and, unless it is to be unset, a value.
func configure(cmd *cobra.Command, cluster *process.AdminFlags, args []string, wait time.Duration) error {
	c := operator.Command{Verb: operator.Configure, Name: args[0]}
	known, err := settings.Find(c.Name)
	if err == nil && len(args) > 1 {
		c.Value, err = known.Canonical(args[1])
	}
	if err != nil {
		return err
	}
	return withCatalog(cmd.Context(), cluster, func(ctx context.Context, catalog *control.Client) error {
		guardChange(cluster, catalog)
		if err := noteOutcome(ctx, cmd, cluster, catalog, command(ctx, ledgerFor(cmd, catalog), c)); err != nil {
			return err
		}
		setting, err := awaitSetting(ctx, catalog, c.Name, wait)
		if err != nil {
			return fmt.Errorf("the log has the change, and not every process is known to follow it yet: %w", err)
		}
		return printSettings(cmd.OutOrStdout(), []status.Setting{setting})
	})
}

// awaitSetting returns a setting once every running process follows what the log has.
func awaitSetting(ctx context.Context, catalog *control.Client, name string, wait time.Duration) (status.Setting, error) {
	for deadline := time.Now().Add(wait); ; time.Sleep(insistPause) {
		all, awaited, err := status.GatherSettings(ctx, catalog)
		if err == nil && len(awaited) == 0 {
			return all[slices.IndexFunc(all, func(s status.Setting) bool { return s.Name == name })], nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return status.Setting{}, cmp.Or(err, fmt.Errorf("still waiting for %q", awaited))
		}
	}
}

func printSettings(out io.Writer, all []status.Setting) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SETTING\tFROM\tVALUE")
	for _, s := range all {
		source := "flags"
		if s.Logged != "" {
			source = "the log"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", s.Name, source, cmp.Or(s.Value(), s.Logged, "unknown"))
	}
	return table.Flush()
}
