package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/bench"
	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/fault"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

func init() {
	cmd := &cobra.Command{
		Use:   "faults [SCENARIO...]",
		Short: "Run faults against a cluster of real processes and check every answer",
		Long: `Starts a cluster of its own under the standard workload, and goes through the named
scenarios, or through all in an order that the seed fixes. It stops at the first
wrong answer or late recovery, and then keeps the logs, the data and the history.`,
	}
	o := fault.Options{Log: slog.Default()}
	set := cmd.Flags()
	set.StringVar(&o.Binary, "binary", "", "the hushdex `program` (default the one beside this, or one built from this checkout)")
	set.StringVar(&o.Dir, "dir", "", "new `folder` to keep the cluster and its history in (default a temporary one)")
	set.Uint64Var(&o.Seed, "seed", 1, "what the workload, the order and the victims follow from")
	set.IntVar(&o.Nodes, "nodes", 6, "nodes to start with")
	set.IntVar(&o.Members, "members", local.DefaultMembers, "members of the catalog: 3 or 5")
	set.IntVar(&o.Fronts, "fronts", 0, "fronts for the readers to go through: none, or 2 or more")
	set.BoolVar(&o.Records, "records", false, "have the readers hold a copy of the records, as gateways do")
	set.BoolVar(&o.AllReaders, "all-readers", false, "also look up by POSTs, as apps and browsers, and through a relay")
	set.Int64Var(&o.CacheMiB, "cache-mib", 0, "what each node and front may cache (default the program's)")
	set.Uint64Var(&o.Hashes, "hashes", 1_000_000, "distinct hashes in the base load")
	set.Float64Var(&o.IngestRate, "ingest-rate", synth.StandardRate, "hashes a second in the stream")
	set.Float64Var(&o.LookupRate, "rate", 2000, "lookups a second")
	format := set.String("format", string(index.DefaultFormat), "the cluster's format")
	count := set.Int("count", 0, "how many scenarios to draw, if none is named (default all)")
	list := set.Bool("list", false, "list the scenarios")
	cmd.RunE = func(cmd *cobra.Command, names []string) (err error) {
		if *list {
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, s := range o.Scenarios() {
				fmt.Fprintf(table, "%s\t%s\n", s.Name, s.About)
			}
			return table.Flush()
		}
		if o.Hashes == 0 || o.IngestRate <= 0 || o.LookupRate <= 0 || *count < 0 {
			return errors.New("--hashes, --ingest-rate, --rate and --count must be positive")
		}
		if o.Fronts < 0 || o.Fronts == 1 {
			return errors.New("--fronts must be 0, or at least 2 so that one can fail")
		}
		o.Format, err = index.ParseFormat(*format)
		if err != nil {
			return err
		}
		o.Schedule, err = o.Named(names...)
		if err != nil {
			return err
		}
		if len(names) == 0 {
			o.Schedule = o.Draw(cmp.Or(*count, len(o.Scenarios())))
		}
		return runFaults(cmd, o)
	}
	root.AddCommand(cmd, &cobra.Command{
		Use:   "recheck HISTORY",
		Short: "Check the history of a run of faults again",
		Args:  cobra.ExactArgs(1),
		RunE:  recheck,
	})
}

func runFaults(cmd *cobra.Command, o fault.Options) (err error) {
	temporary := o.Dir == ""
	if temporary {
		o.Dir, err = os.MkdirTemp("", "hushdex-faults")
		if err != nil {
			return err
		}
	}
	if o.Binary == "" {
		o.Binary, err = bench.ProductBinary(cmd.Context(), o.Dir)
		if err != nil {
			return err
		}
	}
	report, err := fault.Run(cmd.Context(), o)
	if err != nil {
		err = fmt.Errorf("%w\nthe logs and the history are in %s", err, o.Dir)
	} else if temporary {
		err = os.RemoveAll(o.Dir)
	}
	return errors.Join(err, finish(cmd, report, report.Wrong))
}

func recheck(cmd *cobra.Command, args []string) error {
	file, err := os.Open(args[0])
	if err != nil {
		return err
	}
	defer file.Close()
	review, err := check.Replay(file)
	if err != nil {
		return err
	}
	wrong := review.Faults.Total()
	return finish(cmd, map[string]any{"name": "recheck", "wrong": wrong, "review": review}, wrong)
}
