package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/access/bearer"
	"github.com/hushdex/hushdex/internal/export/localcopy"
	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/platform/logqueue"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/web"
)

// defaultCopyCacheSize is small, since a copy shares its machine with the programs that use it.
func defaultCopyCacheSize(memory uint64) cacheSize { return max(cacheSize(memory>>20)/8, 1) }

func init() {
	var (
		o        localcopy.Options
		listen   string
		cache    *cacheSize
		scrapers *[]string
	)
	cmd := &cobra.Command{
		Use:   "copy --from URL --dir DIR",
		Short: "Keep a whole copy of an index, so that no lookup leaves this machine",
		Long: `Keep a whole copy of an index, so that no lookup leaves this machine.

It downloads the sealed index from an exporter, resumes after any interruption,
and then follows its changes. --listen is a find URL for "hushdex find", the
gateway and both clients. The copy refuses lookups until it is whole, and
whenever it may be 60 s behind. /ready says when it answers.

A reader's key is taken from HUSHDEX_TOKEN, and sent only to --from.`,
		Example: `  hushdex copy --from https://export.example --dir index-copy
  hushdex find --index http://127.0.0.1:7380 $CID`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := cli.RefuseEmpty(cmd, "from", "dir", "files", "url"); err != nil {
				return err
			}
			if o.Audience.Allowed, err = parseNetworks(*scrapers); err != nil {
				return fmt.Errorf("--metrics-allow: %w", err)
			}
			return runCopy(cmd, o, *cache, listen)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.From, "from", "", "`URL` of an exporter (required)")
	flags.StringVar(&o.Dir, "dir", "", "`folder` for the copy (required)")
	flags.StringVar(&listen, "listen", "127.0.0.1:7380", "`HOST:PORT` to answer lookups on")
	flags.StringVar(&o.URL, "url", "", "`URL` by which readers reach --listen, if not that address")
	flags.StringVar(&o.Files, "files", "", "`URL` of a cache or bucket to take the exporter's files from")
	flags.StringArrayVar(&o.Pins, "pin", nil, "accept only this `key` of the exporter, which its URL gives at /pin; repeat it for several; without one, --from is trusted")
	cache, scrapers = addCacheFlag(cmd, " (default an eighth of the memory)"), addMetricsAllow(cmd)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("dir")))
	addServer(cmd)
}

func runCopy(cmd *cobra.Command, o localcopy.Options, cache cacheSize, listen string) error {
	process.SurviveHangup()
	if err := process.CheckAddress(listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if process.IsEveryAddress(listen) && o.URL == "" {
		return fmt.Errorf("--listen %s is every address of this machine: give the one that readers use with --url", listen)
	}
	o.ListenHost = web.HostOf("//" + listen)
	c, err := openCopy(cmd.Context(), o, cache)
	if err != nil {
		return err
	}
	defer c.Close()
	c.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewBuildInfoCollector())
	listener, err := process.Listen(cmd.Context(), listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	cmd.PrintErrf("Listening on http://%s\n", listener.Addr())
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		cmd.PrintErrln("Lookups from other machines carry their prefixes over the network in the clear.")
	}
	return keepCopy(cmd.Context(), cmd, c, listener)
}

func openCopy(ctx context.Context, o localcopy.Options, cache cacheSize) (*localcopy.Copy, error) {
	size, err := cache.or(defaultCopyCacheSize)
	if err != nil {
		return nil, err
	}
	process.UseHugePages()
	o.CacheBytes, o.Log, o.Metrics = int64(size)<<20, logqueue.Stderr.Logger(slog.LevelInfo), prometheus.NewRegistry()
	o.Token = bearer.TokenFromEnvironment()
	return localcopy.Open(ctx, o)
}

// keepCopy runs a copy until ctx ends, and shows its progress.
func keepCopy(ctx context.Context, cmd *cobra.Command, c *localcopy.Copy, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer cancel()
	helpers.Go(func() { c.ShowProgress(ctx, cmd.ErrOrStderr()) })
	helpers.Go(func() { _ = process.LimitGarbage(ctx, uint64(c.CacheBytes)) }) // Go's own default will do if that fails.
	return c.Run(ctx, listener)
}
