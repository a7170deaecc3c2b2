package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func init() {
	cmd := &cobra.Command{
		Use:   "small-contexts [ENTRIES | auto]",
		Short: "Show or set how many entries a small context may have",
		Long: `Show or set how many entries a small context may have. A small context's record is
stored beside each of its entries. Every node, front and gateway holds a large one's.

By default, and with "auto", the limit rises with the number of contexts. 0 makes all
contexts large. Setting the limit converts the existing contexts in the background,
and changes no answer. That waits while a node is short of room: see "hushdex status".`,
		Example: "  hushdex catalog small-contexts 128 --dir demo",
		Args:    cobra.MaximumNArgs(1),
	}
	flags := process.AddAdminFlags(cmd.Flags())
	addReasonFlag(cmd)
	asJSON := addJSONFlag(cmd, "print JSON, for programs")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		command := operator.Command{Verb: operator.SetSmallLimit}
		if len(args) > 0 && args[0] != "auto" {
			entries, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil || entries > wire.MaxSmallLimit {
				return fmt.Errorf("%q is neither \"auto\" nor a whole number from 0 to %d", args[0], wire.MaxSmallLimit)
			}
			command.SmallLimit = operator.SmallLimit{Fixed: true, Entries: entries}
		}
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, catalog *control.Client) error {
			if len(args) > 0 {
				guardChange(flags, catalog)
				_, err := ledgerFor(cmd, catalog).Send(time.Now(), &command)(ctx)
				if err := noteOutcome(ctx, cmd, flags, catalog, err); err != nil {
					return err
				}
			}
			status, err := ledgerFor(cmd, catalog).SmallStatus(ctx)
			if err == nil && *asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{
					"limit": status.Limit.Entries, "fixed": status.Limit.Fixed, "contexts": status.Contexts, "converting": status.Converting, "judged": status.Judged,
				})
			} else if err == nil {
				printSmallStatus(cmd.OutOrStdout(), status)
			}
			return err
		})
	}
	catalogCommand.AddCommand(cmd)
}

func printSmallStatus(out io.Writer, status wire.SmallStatus) {
	source := "auto"
	if status.Limit.Fixed {
		source = "set by the operator"
	}
	fmt.Fprintf(out, "Limit: %d entries (%s)\nLive contexts: %d\n", status.Limit.Entries, source, status.Contexts)
	if status.Converting {
		fmt.Fprintf(out, "Converting: %d of them are done\n", status.Judged)
	}
}
