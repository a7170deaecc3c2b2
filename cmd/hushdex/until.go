package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// This file has the commands for going back in time.

// timeWithMillis is RFC 3339 as exact as the archive's clock.
const timeWithMillis = "2006-01-02T15:04:05.000Z07:00"

func archiveLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log --archive URL --credentials DIR",
		Short: "List the archived advertisements and operator commands, to find a point to go back to",
		Long: `List the archived advertisements and operator commands, oldest first, each with
its time and position. To leave one out, with all that follows it, give the position
before it to "hushdex catalog restore --until". Repeats that changed nothing are not
listed. This needs no running cluster, and writes nothing.`,
		Example: `  hushdex archive log --archive s3://bucket --credentials /etc/hushdex --since 2027-01-08T14:00:00Z`,
		Args:    cobra.NoArgs,
	}
	url := cmd.Flags().String("archive", "", "the archive's `URL`: "+archiveURLs)
	credentials := cmd.Flags().String("credentials", "", "the `folder` that holds the subfolder catalog made by 'hushdex credentials'")
	sinceText := cmd.Flags().String("since", "0", "list only what follows this `point`: a position, or a time such as 2027-01-08T14:00:00Z")
	asJSON := addJSONFlag(cmd, "print one line of JSON for each advertisement or command")
	cobra.CheckErr(cmd.MarkFlagRequired("archive"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		since, err := archive.ParsePoint(*sinceText)
		if err != nil {
			return fmt.Errorf("--since: %w", err)
		}
		return withArchive(cmd, *url, *credentials, func(restore admin.ArchiveRestore) error {
			if *asJSON {
				restore.Out = cmd.ErrOrStderr()
			}
			return restore.ListLog(cmd.Context(), since, func(e admin.Event) error {
				if *asJSON {
					return json.NewEncoder(cmd.OutOrStdout()).Encode(e)
				}
				_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s  %d  %s\n", e.Time.Format(timeWithMillis), e.Position, asText(e.Text))
				return err
			})
		})
	}
	return cmd
}

// restoreUntil is `catalog restore --until`.
func restoreUntil(cmd *cobra.Command, f restoreFlags) error {
	until, err := archive.ParsePoint(f.until)
	if err != nil {
		return fmt.Errorf("--until: %w", err)
	}
	if f.into == "" {
		return errors.New("--until makes a separate index, which needs an archive of its own: give the URL of an empty place as --into")
	}
	if objects.Overlap(f.archive, f.into) {
		return errors.New("--into needs an empty place that neither contains --archive nor lies inside it")
	}
	into, err := objects.Open(cmd.Context(), f.into)
	if err != nil {
		return fmt.Errorf("--into: %w", err)
	}
	defer into.Close()
	if err := archive.CheckUnused(cmd.Context(), into); err != nil {
		return fmt.Errorf("--into: %w", err)
	}
	return withArchive(cmd, f.archive, f.credentials, func(restore admin.ArchiveRestore) error {
		if err := process.ClaimCatalogFolder(f.dir); err != nil {
			return err
		}
		restore.Mode, restore.AcceptRollback = f.mode(), f.rollback
		branch, err := restore.RunUntil(cmd.Context(), vfs.Default, f.dir, until, archive.New(into))
		if err != nil {
			return fmt.Errorf("nothing was restored: %w", err)
		}
		defer f.describeName(cmd)
		return describeBranch(cmd.OutOrStdout(), branch)
	})
}

func describeBranch(out io.Writer, b admin.Branch) error {
	fmt.Fprintf(out, "Made a separate index, as the original was at position %d. Later operator commands: %d.\n", b.Position, len(b.Later))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, o := range b.Later {
		fate := map[bool]string{true: "kept", false: "left out"}[o.Kept()]
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", o.Time.Format(time.RFC3339), o.Position, fate, asText(admin.DescribeCommand(o.Logged)))
	}
	for _, c := range b.Chains {
		fate := "is followed there once ingestion resumes, if the policy allows it"
		if c.Refusal != nil {
			fate = "is not followed there until it announces again, since " + asText(c.Refusal.Error())
		}
		fmt.Fprintf(table, "Publisher %s was later read at %s, and %s.\n", c.Publisher, asText(strings.Join(c.Addrs, ", ")), fate)
	}
	var names []string
	for _, g := range b.Map.Groups {
		for _, node := range g.Nodes {
			names = append(names, asText(node.Name))
		}
	}
	fmt.Fprintf(table, "It has the original's newest Oblivious HTTP keys.\n"+
		"Start this member, and the others with empty folders, all with the URL of --into as their --archive.\n"+
		"Start empty nodes with that --archive too, and these names: %s.\n"+
		"Ingestion is paused until `hushdex ingest resume`.\n", strings.Join(names, ", "))
	return table.Flush()
}

func resumeIngestionCommand() *cobra.Command {
	return giving(&cobra.Command{Use: "resume", Short: "Let an index ingest again after 'catalog restore --until'", Args: cobra.NoArgs}, only(operator.ResumeIngestion))
}
