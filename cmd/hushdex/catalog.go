package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

var catalogCommand = &cobra.Command{
	Use:   "catalog",
	Short: "Run a catalog member, which replicates the log of all changes",
	Long: `Run one of the catalog's 3 or 5 members. Give each the same --catalog list,
in which its own entry is the address that it advertises.`,
	Args: cobra.NoArgs,
}

func init() {
	set := catalogCommand.Flags()
	common := process.AddFlags(set, auth.Catalog)
	cfg := catalog.Config{FS: vfs.Default, Ledger: newLedger(), AwaitWorker: true}
	format := set.String("format", string(index.DefaultFormat), "how a new cluster seals its entries: compact or ipni")
	set.StringVar(&cfg.Zone, "zone", "", zoneUsage)
	set.IntVar(&cfg.Nodes, "nodes", placement.GroupSize, "how many nodes a new cluster waits for before it forms groups of three")
	retention := set.Uint16("log-retention", catalog.DefaultRetention>>20, "`MiB` of log to keep for a node that is behind; past that it copies from its group")
	budget := set.Uint32("log-budget", catalog.DefaultLogBudget>>20, "`MiB` of further log to keep for groups that lack a majority; additions wait once three quarters are used")
	set.DurationVar(&cfg.ReplaceAfter, "replace-after", catalog.DefaultReplaceAfter, "how long a node may be unresponsive before a spare takes its place")
	set.DurationVar(&cfg.Outlast, "outlast", 0, fmt.Sprintf("how long lookups go on without the catalog, and changes wait if most nodes of its panel are lost at once; "+
		"the log keeps what a majority of the members was last given (at first %v)", panel.DefaultOutlast))
	var cache cacheSize
	set.Var(&cache, "cache-mib", "`MiB` of memory for what was read from the table (default: a quarter of the machine's or container's)")
	gone := set.StringSlice("gone", nil, "`address` of a member that is lost for good, so that this one, whose disk was not rolled back, starts without it")
	set.StringVar(&cfg.Archive.URL, "archive", "", "make no change visible until it is in the archive at this `URL`: "+archiveURLs)
	set.DurationVar(&cfg.Archive.History, "archive-history", archiving.DefaultHistory, "how far back 'catalog restore --until' must be able to go; give every member the same")

	catalogCommand.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		cfg.Format, err = index.ParseFormat(*format)
		if err != nil {
			return err
		}
		if cfg.Nodes < placement.GroupSize {
			return fmt.Errorf("--nodes must be %d or more", placement.GroupSize)
		}
		cfg.Retention, cfg.LogBudget = int64(*retention)<<20, int64(*budget)<<20
		if cfg.LogBudget == 0 {
			return errors.New("--log-budget must be above 0")
		}
		if cfg.Retention == 0 || cfg.ReplaceAfter <= 0 {
			return errors.New("--log-retention and --replace-after must be above 0")
		}
		if cmd.Flags().Changed("outlast") && (cfg.Outlast < panel.MinOutlast || cfg.Outlast > panel.MaxOutlast) {
			return fmt.Errorf("--outlast must be from %v to %v", panel.MinOutlast, panel.MaxOutlast)
		}
		if _, err := objects.Parse(cfg.Archive.URL); err != nil && cmd.Flags().Changed("archive") {
			return fmt.Errorf("--archive: %w", err)
		}
		if cfg.Archive.History < 0 {
			return errors.New("--archive-history must not be negative")
		}
		if cache, err = cache.or(defaultTableCacheSize); err != nil {
			return err
		}
		cfg.CacheSize = int64(cache) << 20
		process.KeepWithinMemory(uint64(raftlog.OffHeap(cfg.CacheSize)))
		for _, addr := range *gone {
			cfg.Gone = append(cfg.Gone, loop.Addr(addr))
		}
		return runCatalog(cmd.Context(), common, cfg)
	}
	addServer(catalogCommand)
}

func runCatalog(ctx context.Context, common *process.Flags, cfg catalog.Config) error {
	if cfg.Archive.URL != "" {
		store, err := objects.Open(ctx, cfg.Archive.URL)
		if err != nil {
			return fmt.Errorf("--archive: %w", err)
		}
		defer store.Close()
		cfg.Archive.Archive = archive.New(store)
	}
	p, err := common.Start(ctx)
	if err != nil {
		return err
	}
	defer p.Close()
	cfg.Self, cfg.URL, cfg.Members, cfg.Dir, cfg.Log, cfg.Metrics = p.Mesh, p.URL, p.Catalog, p.Dir, p.Log, p.Metrics
	if cfg.Archive.URL != "" {
		cfg.Archive.Context = p.Loop.Context()
		keys, err := admin.ArchiveKeys(p.Credential)
		if err != nil {
			return err
		}
		cfg.Archive.Credential, cfg.Archive.Retired = keys[0], keys[len(p.Credential.Trusted()):]
	}
	cfg.Name, cfg.Credentials, cfg.Holders = p.Name, p.Credential.Current(), p.Holders
	member, err := catalog.Open(p.Loop, cfg)
	if err != nil {
		return err
	}
	for _, protocol := range []byte{loop.ConsensusProtocol, loop.FollowProtocol, loop.CatalogProtocol} {
		p.Handle(protocol, member.Receive)
	}
	err = p.Serve(ctx, process.Service{Ready: member.Ready, Drain: func(ctx context.Context) {
		ctx, handedOver := context.WithCancel(ctx)
		defer handedOver()
		p.Loop.Post(member.AnnounceStop)
		p.Loop.Post(func() { member.HandOver(handedOver) })
		<-ctx.Done()
	}})
	return errors.Join(err, member.Close())
}
