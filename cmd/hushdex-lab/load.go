package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

type loadFlags struct {
	publishers []string
	reader     load.ReaderOptions
	rates      []float64
	duration   time.Duration
	mix        synth.MixOptions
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
	flags.StringVar(&f.record, "record", "", "write each second's counts to this `file`, for 'hushdex-lab sum'")
	flags.Float64SliceVar(&f.rates, "rate", []float64{1000}, "lookups a `second`; several are offered in turn, and each gets a result and a record FILE.N")
	flags.DurationVar(&f.duration, "duration", time.Minute, "how long to offer them")
	flags.Int64Var(&f.start, "start", 0, "Unix `time` at which to begin; until then lookups run uncounted, to connect")
	flags.Float64Var(&f.mix.OneKey, "one-key", 0, "`share` of lookups that ask for one hash")
	flags.Float64Var(&f.mix.Recent, "recent", 0, "`share` of lookups that ask for hashes of the latest advertisements")
	root.AddCommand(cmd)
}

func (f *loadFlags) run(cmd *cobra.Command) error {
	if len(f.rates) == 0 || !(slices.Min(f.rates) >= 1 && f.duration > 0 && f.duration <= time.Hour) {
		return errors.New("--rate must be at least 1, and --duration positive and at most an hour")
	}
	if err := f.takePart(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	follower, err := synth.Follow(ctx, f.publishers)
	if err != nil {
		return err
	}
	f.reader.RecordsBytes = f.recordsMiB << 20
	reader, err := load.NewReader(f.reader)
	if err != nil {
		return err
	}
	defer reader.Close()
	connecting, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	if err := reader.Ready(connecting); err != nil {
		return err
	}
	slog.Info("the readers are ready")
	followed := make(chan error, 1)
	go func() {
		err := follower.Run(ctx)
		stop()
		followed <- err
	}()

	progress := follower.Progress()
	checker := check.New(progress, check.Options{
		Lenient: f.reader.Protocol == load.IPNI,
		Refresh: func() error { return follower.Refresh(ctx) },
	})
	f.mix.Key = load.LastingHash(progress.World())
	source := load.Checked(reader, checker, progress, f.mix, rand.Uint32())
	if f.start != 0 && time.Until(time.Unix(f.start, 0)) < 0 {
		return fmt.Errorf("--start passed %v before the readers were ready", time.Since(time.Unix(f.start, 0)).Round(time.Second))
	}
	begin := time.Now().Add(time.Second)
	if f.start != 0 {
		begin = time.Unix(f.start, 0)
	}
	// No run waits for the last lookups of the one before it, so each starts on time.
	var runs sync.WaitGroup
	runs.Go(func() {
		load.Run(ctx, load.Plan{Rate: f.rates[0], Duration: min(time.Until(begin), time.Hour)}, source)
	})
	results := make([]*load.Result, len(f.rates))
	for i, rate := range f.rates {
		select {
		case <-time.After(time.Until(begin.Add(time.Duration(i) * f.duration))):
		case <-ctx.Done():
		}
		runs.Go(func() { results[i] = load.Run(ctx, load.Plan{Rate: rate, Duration: f.duration}, source) })
	}
	runs.Wait()
	stop()

	err = <-followed
	faults := checker.Tally()
	for i, result := range results {
		wrong := max(faults.Total(), uint64(result.Total.Wrong))
		report := judge("load", result, 1)
		report["wrong"], report["faults"] = wrong, faults
		err = errors.Join(err, f.save(i, result), result.FirstWrong, finish(cmd, report, wrong))
	}
	return err
}

// takePart cuts the rate and the readers down to this machine's share.
func (f *loadFlags) takePart() error {
	i, n := f.part.Index, max(f.part.Count, 1)
	if f.reader.AppShare < 1 && f.reader.Gateways < n || f.reader.AppShare > 0 && f.reader.Apps < n {
		return fmt.Errorf("--clients and --apps must be at least %d, so that every part has one", n)
	}
	share := func(all int) int { return all*(i+1)/n - all*i/n }
	for step := range f.rates {
		f.rates[step] /= float64(n)
	}
	f.reader.Gateways, f.reader.Apps = share(f.reader.Gateways), share(f.reader.Apps)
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
	if len(f.rates) > 1 {
		path = fmt.Sprintf("%s.%d", path, step+1)
	}
	return os.WriteFile(path, data, 0o600)
}

// judge reports a run of lookups, during which that share of the stream was acknowledged.
func judge(name string, result *load.Result, acknowledged float64) map[string]any {
	why := result.Held(acknowledged)
	report := map[string]any{
		"name": name, "value": load.Milliseconds(load.WorstP99(result.Windows)), "unit": "worst 10-second p99 in ms",
		"worst_second_p99_ms": load.Milliseconds(load.WorstP99(result.Seconds)),
		"wrong":               result.Total.Wrong, "held": why == nil, "start": result.Start.Unix(), "lookups": result,
	}
	if why != nil {
		report["not_held"] = why.Error()
	}
	if first := cmp.Or(result.FirstFailure, result.FirstRefusal); first != nil {
		report["first_unanswered"] = first.Error()
	}
	return report
}
