package main

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

func init() {
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Run the standard workload against an index and check every answer",
		Long: `Loads the base, then plays the stream while it offers lookups. At the end it looks
up hashes from every advertisement. It fails on any wrong answer.`,
		Args: cobra.NoArgs,
	}
	cluster, flags := addClusterFlags(cmd.Flags()), addProviderFlags(cmd.Flags())
	rate := cmd.Flags().Float64("rate", 2000, "lookups a second")
	protocol := cmd.Flags().String("protocol", string(load.Prefix), "how to look up: prefix, exact or ipni")
	recent := cmd.Flags().Float64("recent", 0.1, "share of lookups for hashes of the latest advertisements")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *rate <= 0 {
			return errors.New("--rate must be positive")
		}
		ctx := cmd.Context()
		publishers, err := flags.start(cluster)
		if err != nil {
			return err
		}
		defer publishers.Close()
		how := load.ReaderOptions{Protocol: load.Protocol(*protocol), Find: cluster.Find, Gateways: 4, Providers: slices.Concat(flags.options.Status, cluster.Ingest)[0]}
		reader, err := load.NewReader(how)
		if err != nil {
			return err
		}
		defer reader.Close()
		base, err := loadBase(ctx, publishers, "")
		if err != nil {
			return err
		}

		progress := publishers.Progress()
		checker := check.New(progress, check.Options{Lenient: how.Protocol == load.IPNI})
		var lookups *load.Result
		var reading sync.WaitGroup
		reading.Go(func() {
			source := load.Checked(reader, checker, progress, synth.MixOptions{Recent: *recent}, 0)
			lookups = load.Run(ctx, load.Plan{Rate: *rate, Duration: flags.duration}, source)
		})
		stream, streamErr := publishers.PlayStream(ctx, flags.rate, flags.duration)
		reading.Wait()
		world := progress.World()
		sample := publishers.Released(slices.Concat(world.Base, world.Stream)).Sample(rand.New(rand.NewPCG(world.Config.Seed, 0)))
		audited, auditErr := load.Audit(ctx, sample, load.Finder(reader, checker, world))
		if first := cmp.Or(lookups.FirstWrong, lookups.FirstFailure, lookups.FirstRefusal); first != nil {
			slog.Warn("a lookup went badly", "error", first)
		}

		wrong := uint64(lookups.Total.Wrong)
		if errors.Is(auditErr, load.ErrWrong) {
			wrong++
		}
		return errors.Join(streamErr, auditErr, finish(cmd, map[string]any{
			"name": "run", "wrong": wrong, "faults": checker.Tally(), "entries": progress.Entries(),
			"base": base, "stream": stream, "lookups": lookups, "audited": audited,
		}, wrong))
	}
	root.AddCommand(cmd)
}
