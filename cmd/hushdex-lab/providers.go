package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/synth"
)

const (
	uploadsUsage      = "uploads in the base load, each a context of its own"
	laterUploadsUsage = "with --uploads: so many more, for the script uploads"
)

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
	cmd.Flags().Uint64Var(&flags.config.Huge, "huge", 0, "hashes in the one context of the scripts huge and huge-removal")
	cmd.Flags().IntVar(&flags.config.Replay, "replay", 0, "ten-hash advertisements in the script replay")
	cmd.Flags().Var((*uploadCount)(&flags.config.Uploads), "uploads", uploadsUsage)
	cmd.Flags().Var((*uploadCount)(&flags.config.LaterUploads), "later-uploads", laterUploadsUsage)
	bookmarks := cmd.Flags().String("bookmarks", "", "`file` that keeps how far the chains have come, which spares a later run signing them again")
	stay := cmd.Flags().Bool("stay", false, "after the result, serve readers and 'hushdex-lab play' until interrupted")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		ctx := cmd.Context()
		if flags.config.Uploads > 0 {
			flags.config.Uploaders = synth.StandardUploaders
		}
		publishers, err := flags.start(cluster)
		if err != nil {
			return err
		}
		defer publishers.Close()
		slog.Info("serving", "url", publishers.URL())
		base, err := loadBase(ctx, publishers, *bookmarks)
		if err != nil {
			return err
		}
		if *bookmarks != "" {
			defer func() { err = errors.Join(err, publishers.Save(*bookmarks)) }()
			if err := publishers.Save(*bookmarks); err != nil {
				return err
			}
		}
		stream, err := publishers.PlayStream(ctx, flags.rate, flags.duration)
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

func loadBase(ctx context.Context, publishers *synth.Publishers, bookmarks string) (synth.Ingestion, error) {
	if err := publishers.Restore(ctx, bookmarks); err != nil {
		return synth.Ingestion{}, err
	}
	sofar, done := publishers.Measure(), make(chan error)
	world := publishers.Progress().World()
	loads, ctx := errgroup.WithContext(ctx)
	loads.Go(func() error { return publishers.Load(ctx, world.Base) })
	if len(world.Uploaders) > 0 {
		loads.Go(func() error { return publishers.LoadUploads(ctx, world.Uploaders, world.BaseUploads()) })
	}
	go func() { done <- loads.Wait() }()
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
