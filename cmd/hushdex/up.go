package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/platform/logqueue"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/status"
)

const defaultBasePort = 7500

func init() {
	var o local.Options
	var takeover takeoverFlags
	var demo, export bool
	var cache *cacheSize
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start or reopen a whole cluster on this machine",
		Long: `Start or reopen a whole cluster on this machine: a catalog, two
workers, some nodes and any fronts, each a process of its own, on loopback.
Any provider may publish to it, from loopback too.

Once it serves, DIR/cluster.json lists its URLs and processes. Logs are in
DIR/logs. The command stays in the foreground, restarts nothing, and stops the
cluster on Ctrl-C or SIGTERM. DIR keeps the data, and remembers --members,
--nodes, --fronts, --export, --format, --base-port and --archive. Only
--fronts, --export and --archive can change later.`,
		Example: "  hushdex up --dir demo --demo",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if export {
				o.Exporters = 1
			} else if cmd.Flags().Changed("export") {
				o.Exporters = local.NoExporters
			}
			if err := takeover.check(cmd.Context()); err != nil {
				return err
			}
			o.Prepare = func(p *local.Process) {
				if p.Role == auth.Ingest && len(takeover.mirrors)+len(takeover.indexers) > 0 {
					p.Argv = append(p.Argv, takeover.args()...)
				}
			}
			return up(cmd, o, *cache, demo)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "`folder` for the cluster's data, credentials and logs (required)")
	flags.IntVar(&o.Members, "members", 0, fmt.Sprintf("`number` of catalog members, 3 or 5 (default %d)", local.DefaultMembers))
	flags.IntVar(&o.Nodes, "nodes", 0, fmt.Sprintf("`number` of nodes, three to a group (default %d)", local.DefaultNodes))
	flags.IntVar(&o.Fronts, "fronts", 0, "`number` of fronts, which face readers in the nodes' place")
	flags.StringVar((*string)(&o.Format), "format", "", fmt.Sprintf("`format` of sealed entries: %s or %s (default %s)", index.Compact, index.IPNI, index.DefaultFormat))
	flags.IntVar(&o.BasePort, "base-port", 0, fmt.Sprintf("first `port` to use; each process takes two (default %d)", defaultBasePort))
	flags.StringVar(&o.Archive, "archive", "", "make no change visible until it is in the archive at this `URL`: "+archiveURLs)
	cache = addCacheFlag(cmd, ", in each node and front (by default they share what one would take)")
	flags.BoolVar(&export, "export", false, "also run an exporter, for 'hushdex copy'")
	flags.BoolVar(&demo, "demo", false, "also index synthetic providers, and print a lookup to try")
	takeover.addTo(flags)
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	addServer(cmd)
}

func up(cmd *cobra.Command, o local.Options, cache cacheSize, demo bool) (err error) {
	ctx, out := cmd.Context(), cmd.OutOrStdout()
	if cmd.Flags().Changed("nodes") && o.Nodes == 0 {
		return errors.New("--nodes 0: a cluster needs nodes")
	}
	if o.Fronts < 0 {
		return fmt.Errorf("--fronts %d: want 0 or more", o.Fronts)
	}
	if cmd.Flags().Changed("fronts") && o.Fronts == 0 {
		o.Fronts = local.NoFronts
	}
	if _, err := objects.Parse(o.Archive); err != nil && cmd.Flags().Changed("archive") {
		return fmt.Errorf("--archive: %w", err)
	}
	if err := process.EndCheckAt(ctx, o.Dir); err != nil {
		return err
	}
	if cmd.Flags().Changed("archive") {
		if err := checkArchiveFor(ctx, o); err != nil {
			return fmt.Errorf("--archive: %w", err)
		}
	}
	cli.ForgetVariables()
	shared, err := cache.orDefault()
	if err != nil {
		return err
	}
	o.CacheMiB = func(processes int) int64 { return int64(cmp.Or(cache, shared/cacheSize(processes), 1)) }
	o.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	if o.BasePort == 0 && !local.Exists(o.Dir) {
		o.BasePort = defaultBasePort
	}
	o.Log = logqueue.Stderr.Logger(slog.LevelInfo)
	cluster, err := local.Start(ctx, o)
	if err != nil {
		if ctx.Err() != nil {
			return nil //nolint:nilerr // told to stop while starting
		}
		return err
	}
	defer cluster.Close()
	page, err := status.Listen(cluster.SpareAddr(0))
	if err != nil {
		return fmt.Errorf("status page: %w", err)
	}

	nodes := cluster.URLs(auth.Node)
	fmt.Fprintf(out, "Serving from %s: %d nodes, format %s. Ctrl-C stops it.\n", o.Dir, len(nodes), cluster.Format())
	if fronts := cluster.URLs(local.Front); len(fronts) > 0 {
		fmt.Fprintf(out, "  lookups    %s\n", strings.Join(fronts, " or "))
	} else {
		fmt.Fprintf(out, "  lookups    %s (or any other node)\n", nodes[0])
	}
	if name, err := indexName(ctx, cluster.Admin()); err == nil && name != "" { // status says it too
		fmt.Fprintf(out, "  name       %s\n", name)
	}
	fmt.Fprintf(out, "  announces  %s\n", strings.Join(cluster.URLs(auth.Ingest), " or "))
	for _, url := range cluster.URLs(local.Export) {
		fmt.Fprintf(out, "  export     %s\n", url)
	}
	fmt.Fprintf(out, "  status     http://%s/\n", page.Addr())
	fmt.Fprintf(out, "  logs       %s\n", filepath.Join(o.Dir, "logs"))

	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error { return serveStatus(running, cluster.Admin(), page) })
	if demo {
		tasks.Go(func() error { return runDemo(running, out, cluster, o.Binary) })
	}
	if err := tasks.Wait(); ctx.Err() == nil {
		return err
	}
	fmt.Fprintln(out, "Stopping.")
	return nil
}

// indexName asks the catalog, and does not wait long for a leader.
func indexName(ctx context.Context, cluster *process.AdminFlags) (name string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	err := withCatalog(ctx, cluster, func(ctx context.Context, catalog *control.Client) error {
		status, err := wire.Promise(catalog.Status)(ctx)
		name = status.Name
		return err
	})
	return name, err
}

// checkArchiveFor refuses an archive that a new cluster would wait for without end.
func checkArchiveFor(ctx context.Context, o local.Options) error {
	store, err := objects.Open(ctx, o.Archive)
	if err != nil {
		return err
	}
	defer store.Close()
	if _, err := os.Stat(filepath.Join(o.Dir, "catalog-1")); err == nil || local.Exists(o.Dir) { // The first may have been restored.
		return nil
	}
	return archive.CheckUnused(ctx, store)
}
