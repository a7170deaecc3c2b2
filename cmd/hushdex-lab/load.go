package main

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

type loadFlags struct {
	publishers []string
	reader     load.ReaderOptions
	plan       load.Plan
	mix        synth.MixOptions
	start      int64
}

func init() {
	var f loadFlags
	cmd := &cobra.Command{
		Use:   "load --find URL --publishers URL --rate N",
		Short: "Offer checked lookups at a fixed rate",
		Long: `Offer the standard mix of lookups at a fixed rate, and check every answer against the
chains that "hushdex-lab providers" serves. Run it on as many machines as the rate
needs: each draws its own hashes, and --start lines up their seconds.

"held" judges the lookups alone. The providers report how much was acknowledged.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.reader.Find, "find", nil, "the index's find `URLs`")
	flags.StringSliceVar(&f.publishers, "publishers", nil, "`URLs` of all parts of the synthetic providers")
	flags.StringVar((*string)(&f.reader.Protocol), "protocol", string(load.Prefix), "prefix, exact or ipni")
	flags.StringVar(&f.reader.Providers, "providers", "", "for protocol ipni: `URL` that serves /providers")
	flags.IntVar(&f.reader.Candidates, "candidates", 0, "how many hashes a prefix lookup hides among (default: the client's)")
	flags.IntVar(&f.reader.Gateways, "clients", 1, "how many clients share the lookups")
	flags.Float64Var(&f.plan.Rate, "rate", 1000, "lookups a second")
	flags.DurationVar(&f.plan.Duration, "duration", time.Minute, "how long to offer them")
	flags.Int64Var(&f.start, "start", 0, "Unix `time` at which to begin; until then lookups run uncounted, to connect")
	flags.Float64Var(&f.mix.OneKey, "one-key", 0, "`share` of lookups that ask for one hash")
	flags.Float64Var(&f.mix.Recent, "recent", 0, "`share` of lookups that ask for hashes of the latest advertisements")
	root.AddCommand(cmd)
}

func (f *loadFlags) run(cmd *cobra.Command) error {
	if !(f.plan.Rate >= 1 && f.plan.Duration > 0 && f.plan.Duration <= time.Hour) {
		return errors.New("--rate must be at least 1, and --duration positive and at most an hour")
	}
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	follower, err := synth.Follow(ctx, f.publishers)
	if err != nil {
		return err
	}
	reader, err := load.NewReader(f.reader)
	if err != nil {
		return err
	}
	defer reader.Close()
	followed := make(chan error)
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
	load.Run(ctx, load.Plan{Rate: f.plan.Rate, Duration: min(max(time.Until(time.Unix(f.start, 0)), time.Second), time.Hour)}, source)
	result := load.Run(ctx, f.plan, source)
	stop()

	faults, why := checker.Tally(), result.Held(1)
	wrong := max(faults.Total(), uint64(result.Total.Wrong))
	report := map[string]any{
		"name": "load", "value": load.Milliseconds(load.WorstP99(result.Windows)), "unit": "worst 10-second p99 in ms",
		"wrong": wrong, "faults": faults, "held": why == nil, "start": result.Start.Unix(), "lookups": result,
	}
	if why != nil {
		report["not_held"] = why.Error()
	}
	if first := cmp.Or(result.FirstFailure, result.FirstRefusal); first != nil {
		report["first_unanswered"] = first.Error()
	}
	return errors.Join(<-followed, result.FirstWrong, finish(cmd, report, wrong))
}
