package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/export/exporter"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/web"
)

type exportFlags struct {
	common                 *process.Flags
	to, zone               string
	proxies, scrapers      []string
	baseEvery, keepChanges time.Duration
}

func init() {
	var f exportFlags
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Run an exporter, from which readers keep local copies of the index",
		Long: `Run an exporter. It writes the visible changes, and now and then a base, as
signed files that never change, and serves them to "hushdex copy". Any cache
may stand in front of it. It takes a node's credential, and ingestion never
waits for it. Give several exporters the same --to, and each carries on when
another dies.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := objects.Parse(f.to); err != nil && cmd.Flags().Changed("to") {
				return errors.New("--to: want " + archiveURLs)
			}
			if f.baseEvery <= 0 || f.keepChanges <= 0 {
				return errors.New("--base-every and --keep-changes must be above 0")
			}
			return f.run(cmd.Context())
		},
	}
	flags := cmd.Flags()
	f.common = process.AddFlagsAt(flags, auth.Node, 7430)
	flags.StringVar(&f.to, "to", "", "`URL` of a place that holds only the export: "+archiveURLs+" (default: the folder files in --dir)")
	flags.DurationVar(&f.baseEvery, "base-every", 7*24*time.Hour, "longest `time` between bases, while the index changes")
	flags.DurationVar(&f.keepChanges, "keep-changes", 72*time.Hour, "least `time` for which changes are kept; a copy that is further behind may need a new base")
	flags.StringSliceVar(&f.proxies, "trusted-proxy", nil, "address or `CIDR` of a cache or load balancer whose X-Forwarded-For says who a reader is")
	flags.StringSliceVar(&f.scrapers, "metrics-allow", nil, "address or `CIDR` that may read a private index's /metrics besides loopback")
	flags.StringVar(&f.zone, "zone", "", zoneUsage)
	addForgetCommand(cmd, "exporter", operator.ForgetExporter)
	addServer(cmd)
}

func (f *exportFlags) run(ctx context.Context) error {
	trusted, err := parseNetworks(f.proxies)
	if err != nil {
		return fmt.Errorf("--trusted-proxy: %w", err)
	}
	allowed, err := parseNetworks(f.scrapers)
	if err != nil {
		return fmt.Errorf("--metrics-allow: %w", err)
	}
	p, err := f.common.Start(ctx)
	if err != nil {
		return err
	}
	defer p.Close()
	secrets, err := p.Credential.Secrets(exporter.SecretPurpose)
	if err != nil {
		return err
	}
	if f.to == "" {
		folder, err := filepath.Abs(filepath.Join(p.Dir, "files"))
		if err != nil {
			return err
		}
		f.to = (&url.URL{Scheme: "file", Path: folder}).String()
	}
	store, err := objects.Open(ctx, f.to)
	if err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	defer store.Close()
	e := exporter.New(exporter.Config{
		Self: index.Node{Name: p.Name, Zone: f.zone, Mesh: string(p.Mesh), URL: p.URL}, Network: p.Loop, Catalog: p.Catalog, Store: store,
		Secrets: secrets, Trusted: p.Credential.Trusted(), BaseEvery: f.baseEvery, KeepChanges: f.keepChanges, Log: p.Log, Metrics: p.Metrics,
	})
	p.HandleDirect(loop.FollowProtocol, e.Receive)
	return p.Serve(ctx, process.Service{
		Handler: e.Handler(), Public: web.Config{MaxBody: exporter.MaxBody, TrustedProxies: trusted}, Ready: e.Ready, Work: e.Run,
		MetricsFor: &process.Audience{Allowed: allowed, Proxies: trusted, Anyone: e.Public},
	})
}
