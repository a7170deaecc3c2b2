package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/importer"
)

func importPolicyCommand(cluster *process.AdminFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import-policy FILE",
		Short: "Take over the peers that storetheindex's config file allows, blocks, or lets publish or sign for others",
		Long: `Take over the policy in storetheindex's config file: the peers that it allows or blocks,
and which named peer may serve, or also sign, the advertisements of which provider.

A permission for anyone, or over any provider, is reported and never imported.
Decisions that have been made here stay, so the command can be run again.`,
		Example: "  hushdex provider import-policy ~/.storetheindex/config --dry-run --dir demo",
		Args:    cobra.ExactArgs(1),
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "only print what would change")
	asJSON := addJSONFlag(cmd, dryRunJSONUsage)
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *asJSON && !*dryRun {
			return errJSONNeedsDryRun
		}
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		config, err := importer.ReadConfig(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		return withCatalog(cmd.Context(), cluster, func(ctx context.Context, catalog *control.Client) error {
			ledger := ledgerFor(cmd, catalog)
			rules, err := ledger.Rules(ctx)
			if err != nil {
				return err
			}
			status, err := wire.Promise(catalog.Status)(ctx)
			if err != nil {
				return err
			}
			plan := importer.PlanPolicy(config, rules)
			if *asJSON {
				return writeJSONLines(cmd.OutOrStdout(), policyLines(plan))
			}
			printPolicyPlan(cmd.OutOrStdout(), plan, *dryRun)
			if !config.AllowsAnyone() && admitsAnyone(status) {
				fmt.Fprintln(cmd.OutOrStdout(), "Check this index: the file allows only the peers that it names, and this index is open to all; `hushdex settings set open false` ends that")
			}
			if len(plan.Allow)+len(plan.Deny)+len(plan.Grants) == 0 {
				fmt.Fprintln(cmd.OutOrStdout(), "There is nothing to change.")
				return nil
			} else if *dryRun {
				return nil
			}
			guardChange(cluster, catalog)
			o := admin.Operator{Catalog: catalog, Wait: denialWait, Reason: reasonOf(cmd), Overruled: printOverruled(cmd.OutOrStdout())}
			// Providers are allowed last, so that their chains find every permission in place.
			if err = o.SetStanding(ctx, plan.Deny, operator.Denied, true); err == nil {
				var overruled []importer.Note
				overruled, err = plan.Grant(ctx, ledger)
				for _, note := range overruled {
					o.Overruled(note.Provider, note.Text)
				}
			}
			if err == nil {
				err = o.SetStanding(ctx, plan.Allow, operator.Allowed, true)
			}
			if noteChange(ctx, cmd, cluster, catalog); err != nil {
				return fmt.Errorf("%w; run the command again to finish it", err)
			}
			return nil
		})
	}
	return cmd
}

// admitsAnyone reports whether the log, or else some worker's flag, opens the index to all providers.
func admitsAnyone(status control.Status) bool {
	byFlag := false
	for _, followed := range status.WorkerSettings {
		byFlag = byFlag || followed.Bool(settings.Open, false)
	}
	return status.Settings.Bool(settings.Open, byFlag)
}

func printPolicyPlan(out io.Writer, plan *importer.PolicyPlan, dryRun bool) {
	allowing, denying := "Allowing", "Denying"
	if dryRun {
		allowing, denying = "Would allow", "Would deny"
	}
	for _, id := range plan.Deny {
		fmt.Fprintln(out, denying, id)
	}
	for _, id := range plan.Allow {
		fmt.Fprintln(out, allowing, id)
	}
	printGrants(out, allowing, plan.Grants)
	for _, text := range plan.Blankets {
		fmt.Fprintln(out, "Not imported, as a blanket permission:", text)
	}
	for _, note := range plan.Doubts {
		fmt.Fprintf(out, "Check %s: %s\n", note.Provider, note.Text)
	}
}

func printGrants(out io.Writer, verb string, grants []operator.Command) {
	for _, g := range grants {
		signing := "but not to sign for it"
		if g.Verb == operator.AllowPublisher {
			signing = "and to sign for it"
		}
		fmt.Fprintf(out, "%s %s to publish for %s, %s\n", verb, g.Publisher, g.Peer, signing)
	}
}
