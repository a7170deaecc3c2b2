package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/carmirror"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/ingest/page"
	"github.com/hushdex/hushdex/internal/ingest/worker"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/web"
)

// workerBallast is allocated and never touched. A worker keeps little and allocates
// fast, so without it the collector would run many times a second.
const workerBallast = 48 << 20

type ingestOptions struct {
	process     *process.Flags
	zone        string
	open        bool
	timing      chain.Timing
	network     fetch.Options
	gossipPeers []string
	gossipTopic string
	takeover    takeoverFlags
	lookups     page.Lookups
}

func init() {
	var o ingestOptions
	cmd := &cobra.Command{
		Use:   "ingest",
		Short: "Run a worker, which takes announces and ingests providers' chains",
		Long: `Run a worker. Workers share the publishers among themselves, and each takes any
announce and gives any status. Keep a worker's folder: its notes show what a
restored catalog lacks.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	o.process = process.AddFlags(flags, auth.Ingest)
	flags.StringVar(&o.zone, "zone", "", zoneUsage)
	flags.BoolVar(&o.open, "open", false, "ingest any provider that is not denied, and not only the allow list")
	flags.BoolVar(&o.network.AllowPrivate, "allow-private", false, "also fetch from loopback, private and link-local addresses")
	flags.DurationVar(&o.timing.Poll, "poll", chain.DefaultTiming.Poll, "how often to ask a publisher for its head when it announces nothing")
	flags.DurationVar(&o.timing.Hide, "hide-after", 0, "leave a provider out of answers once no worker has had a head from its publishers for this long (default never)")
	flags.DurationVar(&o.timing.Delete, "delete-after", 0, "delete a provider's entries, and stop polling it, once no worker has had a head from its publishers for this long; an announce brings them back (default never)")
	flags.StringArrayVar(&o.gossipPeers, "gossip-peer", nil, "`multiaddr`, ending in /p2p/ID, of a peer to take gossipsub announces from (repeatable)")
	flags.StringVar(&o.gossipTopic, "gossip-topic", fetch.DefaultTopic, "the gossipsub topic of announces")
	flags.StringSliceVar(&o.lookups.Index, "page-find-url", nil, "find `URL` to which browsers send the public page's lookups (repeatable; default those of some fronts, or else nodes)")
	o.takeover.addTo(flags)
	addForgetCommand(cmd, "worker", operator.ForgetWorker)
	cmd.AddCommand(resumeIngestionCommand())
	addServer(cmd)
}

func (o *ingestOptions) run(ctx context.Context) error {
	if t := o.timing; t.Poll <= 0 || t.Hide < 0 || t.Delete != 0 && t.Delete < t.Hide {
		return errors.New("--poll must be positive, --hide-after not negative, and --delete-after no less than --hide-after")
	}
	if err := o.lookups.Check(); err != nil {
		return fmt.Errorf("--page-find-url: %w", err)
	}
	if err := o.takeover.check(ctx); err != nil {
		return err
	}
	var gossipPeers []peer.AddrInfo
	for _, text := range o.gossipPeers {
		info, err := peer.AddrInfoFromString(text)
		if err != nil {
			return fmt.Errorf("--gossip-peer %q: %w", text, err)
		}
		gossipPeers = append(gossipPeers, *info)
	}
	p, err := o.process.Start(ctx)
	if err != nil {
		return err
	}
	defer p.Close()
	keysDir := filepath.Join(p.Dir, "key-files")
	// Releases up to 202b94c kept those here. They only save work, and nothing else would delete them.
	if err := os.RemoveAll(filepath.Join(p.Dir, "keys")); err != nil {
		return err
	}
	defer runtime.KeepAlive(make([]byte, workerBallast))
	if o.network.CARMirrors, err = carmirror.Open(ctx, o.takeover.mirrors, p.Log, p.Metrics); err != nil {
		return fmt.Errorf("--car-mirror: %w", err)
	}
	network := fetch.NewNetwork(o.network)
	defer network.Close()

	catalog := control.NewClient(p.Loop, p.Catalog)
	w := worker.New(worker.Config{
		Self:    control.Worker{Name: p.Name, Mesh: p.Mesh, URL: p.URL, Zone: o.zone},
		Catalog: catalog, Mesh: p.Loop, Publishers: network,
		Open: o.open, Timing: o.timing,
		FS: vfs.Default, Dir: filepath.Join(p.Dir, "spool"), KeysDir: keysDir, MemoFile: filepath.Join(p.Dir, "last-order"),
		Log: p.Log, Metrics: p.Metrics,
	})
	p.Handle(loop.CatalogProtocol, catalog.Receive)
	p.HandleDirect(loop.WorkerProtocol, w.Receive)
	p.HandleDirect(loop.DelayProtocol, w.Delays.Receive)
	handler := process.RefuseLookups("an ingest URL", page.Handler(o.lookups, catalog.Status, w.Handler()))
	return p.Serve(ctx, process.Service{Handler: handler, Public: web.Config{MaxBody: fetch.MaxAnnounceSize + 1}, Ready: w.Ready, Drain: w.Drain, Work: func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return w.Run(ctx) })
		o.takeover.follow(ctx, group, p, w)
		if len(gossipPeers) > 0 {
			group.Go(func() error { return w.Gossip(ctx, gossipPeers, o.gossipTopic) })
		}
		return group.Wait()
	}})
}
