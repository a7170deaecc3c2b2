package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

type loadFlags struct {
	publishers []string
	reader     load.ReaderOptions
	schedule   load.Schedule
	start      int64
	part       synth.Part
	recordsMiB int
	record     string
}

func init() {
	var f loadFlags
	cmd := &cobra.Command{
		Use:   "load --find URL --publishers URL --rate N",
		Short: "Offer checked lookups at a fixed rate",
		Long: `Offer the standard mix of lookups at a fixed rate, and check every answer against the
chains that "hushdex-lab providers" serves. Run it on as many machines as the rate
needs, with the same flags but for --part: each draws its own hashes, and --start
lines up their seconds.

"held" judges this machine's lookups alone. "hushdex-lab sum" judges all together.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.reader.Find, "find", nil, "the index's find `URLs`")
	flags.StringSliceVar(&f.publishers, "publishers", nil, "`URLs` of all parts of the synthetic providers")
	flags.StringVar((*string)(&f.reader.Protocol), "protocol", string(load.Prefix), "prefix, exact or ipni")
	flags.StringVar(&f.reader.Providers, "providers", "", "for protocol ipni: `URL` that serves /providers")
	flags.IntVar(&f.reader.Candidates, "candidates", 0, "how many hashes a prefix lookup hides among (default: the client's)")
	flags.IntVar(&f.reader.Gateways, "clients", 1, "how many gateways share the lookups; the standard workload has 32")
	flags.Float64Var(&f.reader.AppShare, "app-share", 0, "`share` of the lookups that come from apps instead")
	flags.IntVar(&f.reader.Apps, "apps", load.StandardApps, "how many apps there are")
	flags.StringVar(&f.reader.Relay, "relay", "", "`URL` of a relay for the apps to go through")
	addRecordsFlag(flags, &f.recordsMiB)
	addPostsFlag(flags, &f.reader.Posts)
	flags.BoolVar(&f.reader.Browsers, "browsers", false, "have the apps speak HTTP/2")
	flags.Var(&f.part, "part", "take only this share of --rate, --clients and --apps")
	flags.StringVar(&f.record, "record", "", "write each second's counts to this `file`, or with several rates to FILE.N, for 'hushdex-lab sum'")
	flags.Int64Var(&f.start, "start", 0, "Unix `time` at which to begin; until then lookups run uncounted, to connect")
	addScheduleFlags(flags, &f.schedule, 0)
	root.AddCommand(cmd)
}

func (f *loadFlags) run(cmd *cobra.Command) error {
	if err := f.takePart(); err != nil {
		return err
	}
	f.reader.RecordsBytes = f.recordsMiB << 20
	if f.start != 0 {
		f.schedule.Start = time.Unix(f.start, 0)
	}
	results, faults, err := f.schedule.Run(cmd.Context(), f.publishers, load.Share{Reader: f.reader, Share: 1 / float64(max(f.part.Count, 1))})
	if results == nil {
		return err
	}
	for i, result := range results[0] {
		wrong := max(faults.Total(), uint64(result.Total.Wrong))
		report := result.Report("load", 1)
		report["wrong"], report["faults"] = wrong, faults
		err = errors.Join(err, f.save(i, result), result.FirstWrong, finish(cmd, report, wrong))
	}
	return err
}

// takePart cuts the readers down to this machine's share.
func (f *loadFlags) takePart() error {
	n := max(f.part.Count, 1)
	if f.reader.AppShare < 1 && f.reader.Gateways < n || f.reader.AppShare > 0 && f.reader.Apps < n {
		return fmt.Errorf("--clients and --apps must be at least %d, so that every part has one", n)
	}
	f.reader.Gateways, f.reader.Apps = f.part.Of(f.reader.Gateways), f.part.Of(f.reader.Apps)
	return nil
}

func (f *loadFlags) save(step int, result *load.Result) error {
	if f.record == "" {
		return nil
	}
	data, err := json.Marshal(result.Record())
	if err != nil {
		return err
	}
	path := f.record
	if len(f.schedule.Rates) > 1 {
		path = fmt.Sprintf("%s.%d", path, step+1)
	}
	return os.WriteFile(path, data, 0o600)
}
