package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/lab/site"
	"github.com/hushdex/hushdex/internal/synth"
)

func init() {
	group := &cobra.Command{
		Use:   "site",
		Short: "Run a cluster, its providers and its readers on many machines",
		Long: `Run a cluster, its providers and its readers on many machines.

Give every machine the same command. From the lists of hosts it works out its own
part, and does only that. A list has commas and ranges, such as h[3-74],h90.`,
	}
	group.AddCommand(&cobra.Command{
		Use:   "init FOLDER",
		Short: "Make the keys, once, to be copied to every machine",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return site.Init(args[0]) },
	}, siteUp(), siteRead(), siteAdmin(), siteCaged(), onSite(&cobra.Command{
		Use:   "down",
		Short: "Stop this machine's processes, and keep their data",
		Args:  cobra.NoArgs,
	}, func(cmd *cobra.Command, s *site.Site, _ []string) error { return s.Down(cmd.Context()) }), &cobra.Command{
		Use:   "sum FOLDER...",
		Short: "Judge each step from all machines' records, a line for each",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			reports, err := site.Sum(dirs)
			for _, report := range reports {
				slog.Info("step", "label", report["label"], "held", report["held"], "worst_window_p99_ms", report["value"], "kinds", report["kinds"])
				wrong, _ := report["wrong"].(uint64)
				err = errors.Join(err, finish(cmd, report, wrong))
			}
			return err
		},
	})
	root.AddCommand(group)
}

// onSite gives a command the flags that describe the site.
func onSite(cmd *cobra.Command, run func(*cobra.Command, *site.Site, []string) error) *cobra.Command {
	var s site.Site
	name, _ := os.Hostname() // without one, --host is needed
	flags := cmd.Flags()
	flags.StringVar(&s.Host, "host", name, "this machine's `name` in the lists")
	flags.StringVar(&s.Keys, "keys", "keys", "the `folder` that 'site init' made")
	flags.StringVar(&s.Data, "data", "data", "`folder` for this machine's data")
	flags.StringVar(&s.Out, "out", "out", "`folder` for its logs and records")
	flags.Var(&s.Catalog, "catalog", "the catalog's members")
	flags.Var(&s.Workers, "workers", "the workers")
	flags.Var(&s.Nodes, "nodes", "the nodes; add new ones at the end")
	flags.Var(&s.Fronts, "fronts", "the fronts")
	flags.Var(&s.Relays, "relays", "the relays")
	flags.Var(&s.Providers, "providers", "where the providers run")
	flags.Var(&s.Gateways, "gateways", "where the gateways run")
	flags.Var(&s.Apps, "apps", "where the apps run")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := s.Open(); err != nil {
			return err
		}
		return run(cmd, &s, args)
	}
	return cmd
}

func siteUp() *cobra.Command {
	var u site.Setup
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start this machine's processes, and wait until they are ready and the data is loaded",
		Long: `Start this machine's processes, and wait until they are ready and the data is loaded.
They go on when the command ends. Running it again starts those that have ended,
restarts those whose program or flags differ, and leaves the rest alone.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&u.Binary, "binary", "hushdex", "`path` of hushdex")
	flags.StringVar(&u.Cluster, "cluster", "cluster", "`name` of the cluster's folder in --data; another name is another cluster")
	flags.StringVar(&u.Zone, "zone", "", "this machine's zone (default a, b and c in turn along its list)")
	flags.IntVar(&u.CacheMiB, "cache-mib", 0, "what each node may cache; a build without that flag gets as much page cache, which takes root and cgroup v1")
	flags.StringToStringVar(&u.Flags, "flags", nil, "more flags for a role, such as `front='--relay-share 10.0.0.9=100'`")
	flags.Uint64Var(&u.Workload.Seed, "seed", 1, "what the whole workload follows from")
	flags.Uint64Var(&u.Workload.Hashes, "hashes", 1<<26, "distinct hashes in the base load")
	flags.IntVar(&u.Workload.Contexts, "contexts", synth.StandardContexts, "contexts that hold them")
	flags.Var((*uploadCount)(&u.Workload.Uploads), "uploads", uploadsUsage)
	flags.Var((*uploadCount)(&u.Workload.LaterUploads), "later-uploads", laterUploadsUsage)
	flags.Uint64Var(&u.Workload.Stream, "stream", 600_000_000, "hashes in the whole stream, which each reading continues")
	flags.Uint64Var(&u.Workload.Huge, "huge", 0, "hashes in the one context of the scripts huge and huge-removal")
	flags.IntVar(&u.Workload.Replay, "replay", 0, "ten-hash advertisements in the script replay")
	wait := flags.Duration("wait", 9*time.Minute, "how long to wait")
	return onSite(cmd, func(cmd *cobra.Command, s *site.Site, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		report, err := s.Up(ctx, u)
		if err != nil {
			return err
		}
		return finish(cmd, report, 0)
	})
}

func siteRead() *cobra.Command {
	r := site.Reading{Reader: load.ReaderOptions{Protocol: load.Prefix}}
	cmd := &cobra.Command{
		Use:   "read --start TIME --rate N,...",
		Short: "Do this machine's part in steps of checked lookups during the stream",
		Long: `Do this machine's part in steps of checked lookups. Readers look up, providers play
the stream, and every machine notes what its processes use. Each writes a record
to --out, for 'site sum'. Rates and numbers of readers are for all together.`,
		Args: cobra.NoArgs,
	}
	var recordsMiB int
	flags := cmd.Flags()
	addScheduleFlags(flags, &r.Schedule, 0.01)
	addRecordsFlag(flags, &recordsMiB)
	addPostsFlag(flags, &r.Reader.Posts)
	start := flags.Int64("start", 0, "Unix `time` of the first step; until then the readers connect, and look up uncounted")
	flags.StringVar(&r.Label, "label", "", "`text` that 'site sum' shows with the results")
	flags.Float64Var(&r.Reader.AppShare, "app-share", 0.2, "`share` of the lookups that come from apps")
	flags.IntVar(&r.Reader.Gateways, "clients", 0, "how many gateways there are (default one on each of their hosts)")
	flags.IntVar(&r.Reader.Apps, "connections", load.StandardApps, "how many apps there are")
	flags.BoolVar(&r.Reader.Browsers, "browsers", false, "have the apps speak HTTP/2")
	flags.IntVar(&r.ThroughFronts, "through-fronts", 0, "how many of the gateways' hosts ask the fronts, and not the nodes")
	flags.IntVar(&r.Relayed, "relayed", 0, "how many of the apps' hosts go through the relays")
	flags.Float64Var(&r.IngestRate, "ingest-rate", synth.StandardRate, "hashes a second in the stream")
	profile := flags.String("profile", "", "write a CPU profile of this process to the `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("start"))
	return onSite(cmd, func(cmd *cobra.Command, s *site.Site, _ []string) error {
		if *profile != "" {
			f, err := os.Create(*profile)
			if err := cmp.Or(err, pprof.StartCPUProfile(f)); err != nil {
				return fmt.Errorf("--profile: %w", err)
			}
			defer f.Close()
			defer pprof.StopCPUProfile()
		}
		r.Start, r.Reader.RecordsBytes, r.Reader.Gateways = time.Unix(*start, 0), recordsMiB<<20, cmp.Or(r.Reader.Gateways, len(s.Gateways))
		report, err := s.Read(cmd.Context(), r)
		if err != nil {
			return err
		}
		return finish(cmd, report, 0)
	})
}

func siteAdmin() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "admin -- COMMAND...",
		Short:   "On the catalog's first host, run an operator's command with the cluster's addresses and credentials",
		Example: "  hushdex-lab site admin $HOSTS -- hushdex group add --count 20 --wait",
		Args:    cobra.MinimumNArgs(1),
	}
	return onSite(cmd, func(cmd *cobra.Command, s *site.Site, args []string) error {
		if s.Host != s.Catalog[0] {
			return nil
		}
		admin := exec.CommandContext(cmd.Context(), args[0], append(args[1:], s.AdminFlags()...)...)
		admin.Stdout, admin.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
		if err := admin.Run(); err != nil {
			return fmt.Errorf("%s: %w", strings.Join(args, " "), err)
		}
		return nil
	})
}

// siteCaged is what up runs in the place of a node that has no --cache-mib.
func siteCaged() *cobra.Command {
	cmd := &cobra.Command{Use: "caged -- COMMAND...", Hidden: true, Args: cobra.MinimumNArgs(1)}
	data, mib := cmd.Flags().String("data", "", "the node's folder"), cmd.Flags().Int("cache-mib", 0, "its page cache")
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return site.Caged(cmd.Context(), *data, *mib, args) }
	return cmd
}
