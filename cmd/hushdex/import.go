package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/spf13/cobra"

	versions "github.com/hushdex/hushdex/internal/proto/version"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/importer"
)

const (
	importPollPeriod = time.Second
	denialWait       = 30 * time.Second
	// earlierCaveat is all that can be said of publishers that appear in no listed chain.
	earlierCaveat = "The other indexer lists only each provider's latest publisher, so content that came by an earlier one is missing here, and nothing shows it. " +
		"Name those with --earlier PROVIDER=MULTIADDR/p2p/PUBLISHER, or say --earlier none."
)

type importFlags struct {
	cluster          *process.AdminFlags
	earlier          []string
	dryRun, inactive bool
	asJSON           bool
	allowPrivate     bool
	enough           float64
	stuckAfter       time.Duration
	// source is the same for every way to write the other indexer's URL.
	source string
}

func importCommand(cluster *process.AdminFlags) *cobra.Command {
	f := importFlags{cluster: cluster}
	cmd := &cobra.Command{
		Use:   "import URL",
		Short: "Allow another IPNI indexer's providers, ingest their chains, and say when the index can take readers",
		Long: `Allow another IPNI indexer's providers and their publishers, and ingest their chains.

Only the list comes from that indexer. The content comes from the publishers.
The list decides who may publish for whom, so look at it first with --dry-run.
A publisher may sign for a provider only if its chain shows that it has done so.
Providers that the indexer blocks are denied here. It does not list a provider's
earlier publishers: name them with --earlier, in the first run.

The exit status is 0 once the index is ready for readers: enough providers have
caught up with that indexer, and --earlier is given. It is 1 if it is not ready,
and 2 on an error. An index that was empty refuses lookups until it is ready.
Ingestion goes on if the command is stopped, and it can be run again at any time.`,
		Example: "  hushdex provider import https://indexer.example --dir demo",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			source, err := parseHTTPURL("URL", args[0])
			if err != nil {
				return err
			}
			if f.enough <= 0 || f.enough > 100 {
				return errors.New("--enough is a percentage above 0")
			}
			if f.asJSON && !f.dryRun {
				return errJSONNeedsDryRun
			}
			f.source = source.Host + strings.TrimSuffix(strings.TrimSuffix(source.EscapedPath(), "/"), "/providers")
			return withCatalog(cmd.Context(), cluster, func(ctx context.Context, catalog *control.Client) error {
				list, err := importer.List(ctx, source)
				if err != nil {
					return err
				}
				return f.run(ctx, cmd, catalog, list)
			})
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&f.dryRun, "dry-run", false, "only print who would be allowed")
	flags.BoolVar(&f.asJSON, "json", false, dryRunJSONUsage)
	flags.BoolVar(&f.inactive, "inactive", false, "also take the providers that the other indexer leaves out of its answers")
	flags.BoolVar(&f.allowPrivate, "allow-private", false, "also read listed chains at private addresses other than the URL's own")
	flags.StringArrayVar(&f.earlier, "earlier", nil, "`PROVIDER=PUBLISHER` that once published or signed for it, as a peer ID or a multiaddr that ends in one; repeat it, oldest first, or give \"none\"")
	flags.Float64Var(&f.enough, "enough", 100, "`percent` of the providers that must have caught up")
	flags.DurationVar(&f.stuckAfter, "stuck-after", 2*time.Minute, "stop once all providers that are left have waited for this long")
	return cmd
}

func (f *importFlags) run(ctx context.Context, cmd *cobra.Command, catalog *control.Client, list []importer.Provider) error {
	out, c := cmd.OutOrStdout(), wire.Client{Catalog: wire.Blocking(catalog)}
	printNotes := func(label string, notes []importer.Note) {
		for _, note := range notes {
			fmt.Fprintf(out, "%s %s: %s\n", label, note.Provider, asText(note.Text))
		}
	}
	plan, err := importer.NewPlan(ctx, c, list, f.inactive)
	if err != nil {
		return err
	}
	if err := f.addEarlier(ctx, c, plan, list); err != nil {
		return err
	}
	plan.Examine(ctx, f.allowPrivate)
	if f.asJSON {
		if err := writeJSONLines(out, importLines(plan)); err != nil {
			return err
		}
		out = io.Discard
	}
	printNotes("Left out", plan.LeftOut)
	printNotes("Check", plan.Doubts)
	for _, id := range plan.Denials {
		if f.dryRun {
			fmt.Fprintf(out, "Would deny %s: the other indexer blocks it\n", id)
		} else {
			fmt.Fprintf(out, "Denying %s: the other indexer blocks it\n", id)
		}
	}
	f.printPermissions(out, plan)
	if len(plan.Providers) == 0 {
		return errors.New("no provider is left to import")
	} else if f.dryRun {
		if len(f.earlier) == 0 {
			fmt.Fprintln(out, earlierCaveat)
		}
		return nil
	}
	if status, err := wire.Promise(catalog.Status)(ctx); err != nil {
		return err
	} else if status.Rules < versions.Eighth { // before the index is closed for it
		return errors.New(wire.AwaitsUpgrade)
	}
	guardChange(f.cluster, catalog)
	err = admin.Operator{Catalog: catalog, Wait: denialWait, Overruled: printOverruled(out)}.SetStanding(ctx, plan.Denials, operator.Denied, true)
	if err == nil {
		err = f.closeIfUnused(ctx, catalog, out)
	}
	if err == nil {
		var overruled []importer.Note
		overruled, err = plan.Start(ctx, c)
		printNotes("Check", overruled)
	}
	noteChange(ctx, cmd, f.cluster, catalog)
	if err != nil {
		return fmt.Errorf("%w; run the import again to finish it", err)
	}
	fmt.Fprintf(out, "Allowed %d of %d providers, and started their chains\n", len(plan.Providers), len(list))

	progress, err := f.await(ctx, cmd, catalog, plan)
	if err != nil {
		return err
	}
	printNotes("Incomplete", progress.Gaps)
	printNotes("Waiting", progress.Stuck)
	if len(progress.Pruned) > 0 {
		fmt.Fprintf(out, "These chains are pruned. This frees them, and loses all unapplied advertisements before the missing ones, including removals:\n"+
			"  hushdex provider skip --drop-earlier %s\n", strings.Trim(fmt.Sprint(progress.Pruned), "[]"))
	}
	missing := progress.Total() - progress.Done
	switch {
	case !f.isEnough(progress):
		fmt.Fprintf(out, "Not ready for readers: lookups would miss content of %d of %d providers. "+
			"The chains that were started are still tried. Mend or deny them, or lower --enough, and run the import again.\n", missing, progress.Total())
		return exitCode(1)
	case len(f.earlier) == 0:
		fmt.Fprintf(out, "Caught up with the listed publishers, for %d of %d providers, but not ready for readers. %s\n", progress.Done, progress.Total(), earlierCaveat)
		return exitCode(1)
	}
	if err := f.open(ctx, cmd, catalog); err != nil {
		return err
	}
	switch {
	case missing > 0:
		fmt.Fprintf(out, "Ready for readers, by --enough: lookups still miss content of %d of %d providers.\n", missing, progress.Total())
	case len(progress.Gaps) > 0:
		fmt.Fprintf(out, "Ready for readers, but for what is named as incomplete: all %d providers have caught up with the other indexer.\n", progress.Total())
	default:
		fmt.Fprintf(out, "Ready for readers: all %d providers have caught up with the other indexer.\n", progress.Total())
	}
	fmt.Fprintln(out, "Ask providers to announce here too. Until they do, their changes come with each poll.")
	return nil
}

// printOverruled is for a decision that the operator has made while an import was running.
func printOverruled(out io.Writer) func(peer.ID, string) {
	return func(id peer.ID, why string) { fmt.Fprintf(out, "Check %s: %s\n", id, asText(why)) }
}

func (f *importFlags) printPermissions(out io.Writer, plan *importer.Plan) {
	verb := "Allowing"
	if f.dryRun {
		verb = "Would allow"
		for _, p := range slices.Concat(plan.Earlier, plan.Providers) {
			fmt.Fprintf(out, "Would allow %s, published by %s at %s\n", p.ID, p.Publisher, asText(fmt.Sprint(p.Addrs)))
		}
	}
	printGrants(out, verb, plan.Grants)
	for _, p := range plan.Providers {
		if why := plan.Unread(p); why != "" {
			fmt.Fprintf(out, "Check %s: %s\n", p.ID, asText(why))
		}
	}
}

// closeIfUnused keeps an index that holds no content from saying that nobody has what is still to be imported.
func (f *importFlags) closeIfUnused(ctx context.Context, catalog *control.Client, out io.Writer) error {
	providers, err := wire.Client{Catalog: wire.Blocking(catalog)}.Providers(ctx)
	status, statusErr := wire.Promise(catalog.Status)(ctx)
	holds := func(p wire.ProviderStatus) bool { return p.Restored || p.Contexts > 0 }
	if err = cmp.Or(err, statusErr); err != nil || slices.ContainsFunc(providers, holds) && len(status.Importing) == 0 {
		return err
	}
	fmt.Fprintln(out, "Lookups are refused until the import is complete, since the index was empty")
	return administer(ctx, catalog, operator.Command{Verb: operator.NoteImport, Import: operator.Import{Source: f.source}}, io.Discard)
}

// open undoes that, also for an earlier run. It fails while a reindex, or an import from another indexer, is unfinished.
func (f *importFlags) open(ctx context.Context, cmd *cobra.Command, catalog *control.Client) error {
	status, err := wire.Promise(catalog.Status)(ctx)
	if err != nil {
		return err
	} else if len(status.Importing) == 0 && !status.Closed {
		return awaitOpen(ctx, catalog, io.Discard)
	}
	if err := administer(ctx, catalog, operator.Command{Verb: operator.NoteImport, Import: operator.Import{Source: f.source, Done: true}}, io.Discard); err != nil {
		return err
	}
	refreshOrders(ctx, cmd, f.cluster, catalog, "The import is complete")
	switch status, err = wire.Promise(catalog.Status)(ctx); {
	case err != nil:
		return err
	case len(status.Importing) > 0 || status.Closed:
		fmt.Fprintln(cmd.OutOrStdout(), "Not ready for readers: this import is complete, but another import or a restore is not. `hushdex status` names it.")
		return exitCode(1)
	}
	return awaitOpen(ctx, catalog, io.Discard)
}

func (f *importFlags) addEarlier(ctx context.Context, c wire.Client, plan *importer.Plan, list []importer.Provider) error {
	if slices.Equal(f.earlier, []string{"none"}) {
		return nil
	}
	for _, text := range f.earlier {
		earlier, err := importer.ParseEarlier(text)
		if err == nil {
			err = plan.AddEarlier(ctx, c, earlier, list)
		}
		if err != nil {
			return fmt.Errorf("--earlier %s: %s", text, asText(err.Error()))
		}
	}
	return nil
}

// step starts the chains whose turn has come, and returns the progress. Before that can end the import, it is audited.
func (f *importFlags) step(ctx context.Context, c wire.Client, plan *importer.Plan) (importer.Progress, error) {
	if err := plan.Follow(ctx, c); err != nil {
		return importer.Progress{}, err
	}
	progress, err := plan.Progress(ctx, c)
	if err == nil && (f.isEnough(progress) || progress.Working == 0) {
		err = plan.Audit(ctx, c, &progress)
	}
	return progress, err
}

func (f *importFlags) isEnough(p importer.Progress) bool {
	return 100*float64(p.Done) >= f.enough*float64(p.Total())
}

// await prints each change of progress until enough providers are done or the rest are stuck. It rides out elections.
func (f *importFlags) await(ctx context.Context, cmd *cobra.Command, catalog *control.Client, plan *importer.Plan) (importer.Progress, error) {
	shown, movedAt := "", time.Now()
	for {
		progress, err := f.step(ctx, wire.Client{Catalog: wire.Blocking(catalog)}, plan)
		line := progress.String()
		if errors.Is(err, control.ErrUnavailable) {
			line = err.Error()
		} else if err != nil {
			return progress, err
		} else if cluster, _ := wire.Promise(catalog.Status)(ctx); cluster.Stalled != "" { // the next query reports a failure
			line += "; nothing is being acknowledged: " + asText(cluster.Stalled)
		} else if cluster.Leader != "" && len(cluster.Workers) == 0 {
			line += "; no worker is running"
		}
		if line != shown {
			shown, movedAt = line, time.Now()
			cmd.PrintErrln(line)
		}
		if err == nil && (f.isEnough(progress) || progress.Working == 0 && time.Since(movedAt) >= f.stuckAfter) {
			return progress, nil
		}
		select {
		case <-ctx.Done():
			return progress, errors.New("stopped watching; the chains that were started go on, and running the import again finishes it")
		case <-time.After(importPollPeriod):
		}
	}
}
