package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/lab/workload"
)

// settleTimeout is how long the end of a stream may take to be acknowledged.
const settleTimeout = time.Minute

func init() {
	cmd := &cobra.Command{
		Use:   "providers",
		Short: "Serve and announce the standard workload",
		Long: `Loads the base as fast as the index takes it, then plays the stream. What the
index has from an earlier run is not sent again. Readers in other processes
follow through the URL that is logged at the start.`,
		Args: cobra.NoArgs,
	}
	cluster, flags := addClusterFlags(cmd.Flags()), addProviderFlags(cmd.Flags())
	cmd.Flags().Var(&flags.options.Part, "part", "run only this share of the providers; give every part the same workload flags")
	stay := cmd.Flags().Bool("stay", false, "after the result, serve until interrupted")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx := cmd.Context()
		publishers, err := flags.start(cluster)
		if err != nil {
			return err
		}
		defer publishers.Close()
		slog.Info("serving", "url", publishers.URL())
		base, err := loadBase(ctx, publishers)
		if err != nil {
			return err
		}
		stream, err := flags.playStream(ctx, publishers)
		if err != nil {
			return err
		}
		if err := finish(cmd, map[string]any{"name": "providers", "base": base, "stream": stream}, 0); err != nil {
			return err
		}
		if *stay {
			<-ctx.Done()
		}
		return nil
	}
	root.AddCommand(cmd)
}

// An ingestion is what the index took in during one phase.
type ingestion struct {
	Seconds      float64 `json:"seconds"`
	Offered      uint64  `json:"offered"`
	Acknowledged uint64  `json:"acknowledged"`
	Rate         uint64  `json:"hashes_per_second"`
	P50          float64 `json:"acknowledge_p50_ms"`
	P99          float64 `json:"acknowledge_p99_ms"`
}

// measure returns a function that says what has been ingested since.
func measure(publishers *workload.Publishers) func() ingestion {
	began, before := time.Now(), publishers.Stats()
	return func() ingestion {
		s, seconds := publishers.Stats().Since(before), time.Since(began).Seconds()
		rate := uint64(float64(s.Acknowledged) / seconds)
		return ingestion{seconds, s.Offered, s.Acknowledged, rate, load.Milliseconds(s.Delay(0.5)), load.Milliseconds(s.Delay(0.99))}
	}
}

func loadBase(ctx context.Context, publishers *workload.Publishers) (ingestion, error) {
	if err := publishers.Resume(ctx); err != nil {
		return ingestion{}, err
	}
	sofar, done := measure(publishers), make(chan error)
	go func() { done <- publishers.Load(ctx, publishers.Progress().World().Base) }()
	for tick := time.Tick(5 * time.Second); ; {
		select {
		case err := <-done:
			return sofar(), err
		case <-tick:
			now := sofar()
			slog.Info("loading", "acknowledged", now.Acknowledged, "rate", now.Rate)
		}
	}
}

// playStream returns what was ingested within the duration, once the rest is acknowledged too.
func (f *providerFlags) playStream(ctx context.Context, publishers *workload.Publishers) (ingestion, error) {
	stream, sofar := publishers.Progress().World().Stream, measure(publishers)
	playing, stop := context.WithTimeout(ctx, f.duration)
	defer stop()
	if f.rate > 0 && publishers.Play(playing, stream, f.rate) == nil {
		return ingestion{}, errors.New("the stream ran out: give a larger --stream")
	}
	<-playing.Done()
	result := sofar()
	settling, stop := context.WithTimeout(ctx, settleTimeout)
	defer stop()
	return result, publishers.Wait(settling, publishers.Released(stream))
}
