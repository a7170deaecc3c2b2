package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/bench"
	"github.com/hushdex/hushdex/internal/lab/host"
)

func init() {
	var o bench.Options
	group := &cobra.Command{
		Use:   "bench NAME",
		Short: "Run one benchmark on a cluster of its own",
		Long: `Run one benchmark on a cluster of its own, checking every answer.

The servers are pinned to the first cores that this process may use, and the
generator to the rest. Progress goes to standard error, and one line of JSON with
name, value, unit and wrong to standard output.`,
		Example: "  hushdex-lab bench lookup --quick\n  taskset -c 16-31 hushdex-lab bench ingest --hashes 10000000 --profiles /tmp/profiles",
		Args:    cobra.ArbitraryArgs,
		RunE: func(_ *cobra.Command, args []string) error {
			return fmt.Errorf("%q names no benchmark: --help lists them", args)
		},
	}
	flags := group.PersistentFlags()
	flags.BoolVar(&o.Quick, "quick", false, "use little data and short runs, to finish in under two minutes")
	flags.Uint64Var(&o.Seed, "seed", 1, "the workload's seed")
	flags.Uint64Var(&o.Hashes, "hashes", 0, "distinct hashes in the index (default 2^26; with --quick, 2^21, or 2^19 on under 6 cores); a power of two gives 16 candidates")
	flags.IntVar(&o.Contexts, "contexts", 0, "contexts that hold them (default a million; with --quick, 40,000 or 10,000)")
	flags.BoolVar(&o.RealRecords, "real-records", false, "give records the sizes that they have in lookup-real")
	flags.Var((*uploadCount)(&o.Ads), "ads", "advertisements in the chain of replay (default 100,000; with --quick, 20,000), far-chain (5,000; 1,000) or far-backlog (a million; 20,000)")
	flags.Var((*uploadCount)(&o.Uploads), "uploads", "how many uploads contexts and uploads load (default 20 million; with --quick, 40,000), and privacy (one for every 32 hashes)")
	flags.Uint64Var(&o.Seeded, "seeded", 0, "how many contexts big-catalog adds to the table (default 200 million, which takes about 100 GB; with --quick, 2 million)")
	flags.BoolVar(&o.KillWorkers, "kill-workers", false, "kill and restart the workers half way through far-uploads, far-backlog or providers; in many-chains, one every 8 s")
	flags.BoolVar(&o.KillLeaders, "kill-leaders", false, "in many-chains: kill and restart the catalog's leader every 8 s")
	flags.IntVar(&o.Chains, "chains", 0, "busy chains in many-chains (default 5,000; with --quick, 1,000)")
	flags.Float64Var(&o.AdRate, "ad-rate", 0, "advertisements a second in many-chains, and a third of those of its overload (default 2,000 and 10,000; with --quick, a fifth of those)")
	flags.Func("format", "`name` of the cluster's format (default "+string(index.DefaultFormat)+"; ipni for lookup-ipni)", func(name string) (err error) {
		o.Format, err = index.ParseFormat(name)
		return err
	})
	flags.IntVar(&o.Candidates, "candidates", 0, "how many hashes a prefix lookup hides among (default: the client's)")
	flags.IntVar(&o.Gateways, "clients", 0, "how many gateways there are (default 32)")
	flags.IntVar(&o.Apps, "apps", 0, "how many apps there are (default 10,000)")
	appShare := flags.Float64("app-share", 0, "`share` of the lookups that come from apps (default: the benchmark's)")
	fronts := flags.Int("fronts", 0, "fronts in the cluster; 0 for a build that has none (default: the benchmark's)")
	addRecordsFlag(flags, &o.RecordsMiB)
	flags.Lookup("records-mib").Usage += "; in lookup-private the default is for the relay's shared copy"
	flags.BoolVar(&o.Plain, "plain", false, "serve readers without TLS")
	flags.Var(&o.ServerCores, "server-cores", "the servers' cores, such as 0-5, instead of --cores")
	flags.Var(&o.ReaderCores, "reader-cores", "the cores of the providers and readers (default: the rest)")
	flags.IntVar(&o.Nodes, "nodes", 0, "nodes in the cluster (default 3; 12 behind fronts; 6 for regions; 48 for lookup-direct and hot-key-wide)")
	flags.IntVar(&o.Cores, "cores", 0, "cores for all servers together (default 6, or 2 if cold, and at most half of those allowed)")
	flags.IntSliceVar(&o.NodeCores, "node-cores", nil, "`numbers` of cores that node-cold gives its node in turn (default 1,4,16; with --quick, 1,4)")
	flags.Float64SliceVar(&o.FixedRates, "cpu-at", nil, "`rates` at which to report a lookup's CPU (default: after a search, the highest of 1000, 2000, 4000 and so on below the held rate)")
	flags.Float64Var(&o.Rate, "rate", 0, "lookups a second to take as the held rate, instead of searching for it")
	flags.Float64Var(&o.AppRate, "app-rate", 0, "the same for the apps of overload")
	flags.Float64Var(&o.BrowserRate, "browser-rate", 0, "the same for the browsers of overload")
	flags.Var((*fraction)(&o.Cached), "cached", "share of its data that a node caches, such as 1/30, or 1 for all (default 1/7 for lookup-cold and the events)")
	flags.Var((*fraction)(&o.PageShare), "page-share", "the page cache's part of that, if nodes take --cache-mib, which gets the rest (default 1/50)")
	addPostsFlag(flags, &o.Posts)
	flags.IntVar(&o.Floor, "floor", 0, "give the gateways one reader's key, with a floor of so many lookups a second")
	flags.StringVar(&o.Archive, "archive", "", "give the cluster an archive at this `URL`, which must be empty; restore and --copying use a folder otherwise")
	flags.BoolVar(&o.Copying, "copying", false, "in the lookup benchmarks: have the nodes copy their entries to the archive throughout")
	flags.BoolVar(&o.Even, "even", false, "make the hot hashes all as popular, without a Zipf head")
	flags.BoolVar(&o.ToNodes, "to-nodes", false, "send the gateways to the nodes even if there are fronts")
	flags.StringVar(&o.Nginx, "nginx", "", "put nginx before the servers, on their cores, with the `file` deploy/nginx.conf")
	flags.StringSliceVar(&o.Only, "only", nil, "run only these `parts` of a benchmark that has several; a wrong name lists them")
	flags.BoolVar(&o.Apart, "apart", false, "give the neighbours addresses of their own")
	flags.Float64Var(&o.Near, "near", 0, "lookups a second at which the search begins, without its short probes")
	flags.BoolVar(&o.Idle, "idle", false, "ingest nothing while lookups run")
	flags.DurationVar(&o.Duration, "duration", 0, "length of a run that counts (default 20s; with --quick, 10s or 3s)")
	flags.StringVar(&o.Dir, "dir", "", "keep the cluster in this `folder`; a later run with the same size, seed, format and nodes skips the loading")
	flags.StringVar(&o.Binary, "binary", "", "`path` of hushdex (default: the one beside this program, or else built from the current checkout)")
	flags.StringVar(&o.OldBinary, "old-binary", "", "`path` of the earlier release's hushdex, which upgrade begins with")
	flags.StringVar(&o.Profiles, "profiles", "", "write a CPU profile of each server and of the generator to this `folder`")
	flags.StringSliceVar(&o.Other.Find, "find", nil, "measure another IPNI index on this machine: `URLs` of its encrypted lookups")
	flags.StringSliceVar(&o.Other.Ingest, "ingest", nil, "with --find: `URLs` that take announces and serve /sync/status/ad")
	flags.StringVar(&o.Other.Providers, "providers", "", "with --find: `URL` that serves /providers")
	flags.IntSliceVar(&o.Other.PIDs, "pid", nil, "with --find: its processes, to pin and to measure")
	flags.StringSliceVar(&o.Other.Dirs, "data", nil, "with --find: the `folders` that hold its data")
	group.MarkFlagsRequiredTogether("find", "ingest", "providers", "pid", "data")

	for _, b := range bench.All {
		group.AddCommand(&cobra.Command{
			Use:   b.Name,
			Short: fmt.Sprintf("%s (%s)", b.About, b.Unit),
			Args:  cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				o.Log = slog.Default()
				if flags.Changed("app-share") {
					o.AppShare = appShare
				}
				if flags.Changed("fronts") {
					o.Fronts = fronts
				}
				o.SharedRecords = b.Relayed && !flags.Changed("records-mib") // as in `hushdex gateway --relay`
				if err := host.UseHugePages(); err != nil {
					return err
				}
				report, err := b.Run(cmd.Context(), o)
				if report == nil {
					return err
				}
				return errors.Join(err, finish(cmd, report, report.Wrong()))
			},
		})
	}
	root.AddCommand(group)
}
