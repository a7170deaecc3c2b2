package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/status"
)

const gatePoll = 500 * time.Millisecond

func init() {
	cmd := &cobra.Command{
		Use:   "can-stop [NAME...] [--zone ZONE]",
		Short: "Say whether lookups and ingestion would go on without some processes, or a whole zone",
		Long: `Say whether lookups and ingestion would go on without some processes, or a whole zone.

That needs a majority of the members and of each group, and one other worker, front
and exporter, wherever the stop takes one. A process without --zone counts as being
in every zone. The command reserves nothing, so ask for one stop at a time.

Exits with 0 for yes, with 1 for no, and with 2 if the catalog does not answer or has no leader.`,
		Example: `  hushdex can-stop node-1 catalog-2 --dir demo
  hushdex can-stop --zone a --wait 10m --catalog a:7421,b:7421,c:7421 --credentials /etc/hushdex`,
	}
	cluster := process.AddAdminFlags(cmd.Flags())
	zones := cmd.Flags().StringSlice("zone", nil, "ask about every process in this `zone`")
	wait := cmd.Flags().Duration("wait", 0, "how long to wait for a yes")
	asJSON := addJSONFlag(cmd, "print JSON, for programs")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if len(names)+len(*zones) == 0 {
			return errors.New("give the names of some processes, or --zone")
		}
		return withCatalog(cmd.Context(), cluster, func(ctx context.Context, catalog *control.Client) error {
			verdict, unknown := awaitSafe(ctx, catalog, status.Stop{Names: names, Zones: *zones}, *wait, cmd.ErrOrStderr())
			if err := writeVerdict(cmd.OutOrStdout(), verdict, *asJSON); err != nil || unknown != nil {
				return errors.Join(err, unknown)
			}
			if !verdict.Safe {
				return exitCode(1)
			}
			return nil
		})
	}
	root.AddCommand(cmd)
}

// awaitSafe returns the first yes, or the last no. The error says why that is for want of knowledge. It tells progress what it waits for.
func awaitSafe(ctx context.Context, catalog *control.Client, stop status.Stop, wait time.Duration, progress io.Writer) (status.Verdict, error) {
	var told []string
	for deadline := time.Now().Add(wait); ; {
		verdict, err := stop.Ask(ctx, catalog)
		if verdict.Safe || ctx.Err() != nil || !time.Now().Before(deadline) {
			return verdict, err
		}
		for _, obstacle := range verdict.Obstacles {
			if !slices.Contains(told, obstacle) {
				fmt.Fprintln(progress, "Waiting:", asText(obstacle))
			}
		}
		told = verdict.Obstacles
		select {
		case <-ctx.Done():
			return verdict, err
		case <-time.After(min(gatePoll, time.Until(deadline))):
		}
	}
}

func writeVerdict(out io.Writer, v status.Verdict, asJSON bool) (err error) {
	switch {
	case asJSON:
		return json.NewEncoder(out).Encode(v)
	case v.Safe:
		_, err = fmt.Fprintf(out, "Yes, it is safe to stop %s.\n", asText(strings.Join(v.Processes, ", ")))
	}
	for _, obstacle := range v.Obstacles {
		_, err = fmt.Fprintln(out, "No:", asText(obstacle))
	}
	return err
}
