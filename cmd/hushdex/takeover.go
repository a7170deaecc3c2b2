package main

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/carmirror"
	"github.com/hushdex/hushdex/internal/ingest/worker"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/importer"
)

// takeoverFlags are those with which a worker takes over from another indexer.
type takeoverFlags struct {
	mirrors, indexers []string
	every             time.Duration
	// sources are the indexers, once they are checked.
	sources []*url.URL
}

func (f *takeoverFlags) addTo(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.mirrors, "car-mirror", nil, "folder, s3:// or HTTP `URL` of storetheindex's CAR mirror, for blocks that a publisher lacks or is slower with (repeatable)")
	flags.StringSliceVar(&f.indexers, "follow-indexer", nil, "`URL` of another indexer, whose list of providers is taken as announces (repeatable)")
	flags.DurationVar(&f.every, "follow-every", 30*time.Second, "how often to read that list")
}

// args returns the flags as a worker takes them.
func (f *takeoverFlags) args() []string {
	args := []string{"--follow-every", f.every.String()}
	for _, location := range f.mirrors {
		args = append(args, "--car-mirror", location)
	}
	for _, text := range f.indexers {
		args = append(args, "--follow-indexer", text)
	}
	return args
}

func (f *takeoverFlags) check(ctx context.Context) error {
	if f.every < time.Second {
		return fmt.Errorf("--follow-every %v: want 1s or more", f.every)
	}
	for _, text := range f.indexers {
		source, err := parseHTTPURL("--follow-indexer", text)
		if err != nil {
			return err
		}
		f.sources = append(f.sources, source)
	}
	if _, err := carmirror.Open(ctx, f.mirrors, nil, nil); err != nil {
		return fmt.Errorf("--car-mirror: %w", err)
	}
	return nil
}

// follow has a worker follow the indexers, in tasks of a group.
func (f *takeoverFlags) follow(ctx context.Context, group *errgroup.Group, p *process.Process, w *worker.Worker) {
	for i, source := range f.sources {
		follower := importer.Follower{Source: source, Ledger: wire.Client{Catalog: wire.Blocking(w.Catalog)}, Announce: w.Announce, Log: p.Log}
		group.Go(func() error {
			follower.Run(ctx, f.every, p.Metrics, i+1)
			return nil
		})
	}
}
