package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"net"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/export/localcopy"
	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/platform/logqueue"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/gateway"
	"github.com/hushdex/hushdex/internal/web"
)

// maxDefaultRecordsMiB has room for 60 million contexts.
const maxDefaultRecordsMiB = 8 << 10

// defaultRecordsMiB is about an eighth of the memory, since the collector can double it.
// The index can see the size of a copy, so it is a power of two, which says little of the machine.
func defaultRecordsMiB(memory uint64) int {
	// A machine reports somewhat less than its nominal size, so a seventh is rounded down.
	return 1 << (bits.Len64(min(max(memory/7>>20, 1), maxDefaultRecordsMiB)) - 1)
}

// recordsBytes returns the size that --records-mib gives, or else the default, which is at most mostMiB.
func recordsBytes(cmd *cobra.Command, mib, mostMiB int) (int, error) {
	if !cmd.Flags().Changed("records-mib") {
		memory, err := process.Memory()
		if err != nil {
			return 0, fmt.Errorf("cannot tell how much memory there is, so give --records-mib: %w", err)
		}
		mib = min(defaultRecordsMiB(memory), mostMiB)
	}
	if mib < 0 || mib > 1<<20 {
		return 0, fmt.Errorf("--records-mib %d: want 0 to %d", mib, 1<<20)
	}
	return mib << 20, nil
}

// logStop is for a gateway or a relay whose URLs have led to two indexes. It never blocks.
func logStop(why error) {
	fmt.Fprintln(logqueue.Stderr.Sentences(slog.LevelError), "Every lookup fails from now on, since", why)
}

type gatewayFlags struct {
	index             indexFlags
	listen, allowlist string
	fallbacks         []string
	publicAddrs       bool
	leakWanted        bool
	scrapers          *[]string
	recordsMiB        int
	// copy is for a local copy in the gateway's own process.
	copy  localcopy.Options
	cache *cacheSize
}

func init() {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway (--index URL | --relay URL | --copy-from URL --copy-dir DIR)",
		Short: "Let IPFS software look up content privately",
		Long: `Let IPFS software look up content privately.

Kubo, rainbow, Helia and IPNI clients send CIDs in the clear. The gateway takes
their requests and asks the index without the CID, so run it on their machine.
It serves /routing/v1/providers/{cid}, /cid/{cid} and /multihash/{hash}.

With --copy-from it keeps a whole copy of the index, as "hushdex copy" does,
and no lookup leaves this machine.`,
		Example: `  hushdex gateway --index https://find.example
  hushdex gateway --copy-from https://export.example --copy-dir index-copy --providers providers.txt
  ipfs config --json Routing.DelegatedRouters '["http://127.0.0.1:7390"]'`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7390", "`HOST:PORT` to serve on")
	flags.IntVar(&f.recordsMiB, "records-mib", 0, "`MiB` of memory for a copy of the index's sealed records, which makes answers a tenth of the size; 0 keeps none (default: about an eighth of the memory; with --relay, that is for the relays' shared copies)")
	flags.StringSliceVar(&f.fallbacks, "fallback", nil, "`URL` of another router, which is asked in the clear for what nobody in the index has, and for peers and IPNS; repeat it for several, which are asked in order")
	flags.BoolVar(&f.publicAddrs, "public-addrs", false, "drop loopback, private and reserved addresses from all answers")
	flags.StringVar(&f.allowlist, "providers", "", "`FILE` of the only providers to return: on each line a peer ID and its addresses, which replace the index's")
	flags.BoolVar(&f.leakWanted, "allow-fallback-leak", false, "allow --fallback with a local copy, although lookups then leave this machine")
	flags.StringVar(&f.copy.From, "copy-from", "", "keep a local copy from the exporter at this `URL`, and look up only in that")
	flags.StringVar(&f.copy.Dir, "copy-dir", "", "`folder` for the local copy")
	flags.StringVar(&f.copy.Files, "copy-files", "", "`URL` of a cache or bucket to take the exporter's files from")
	flags.StringArrayVar(&f.copy.Pins, "copy-pin", nil, "accept only this `key` of the exporter, which its URL gives at /pin; repeat it for several")
	f.cache, f.scrapers = addCacheFlag(cmd, ", for the local copy (default an eighth of the memory)"), addMetricsAllow(cmd)
	f.index.add(cmd, "copy-from")
	addServer(cmd)
}

func (f *gatewayFlags) run(cmd *cobra.Command, _ []string) error {
	process.SurviveHangup()
	if err := cmp.Or(cli.RefuseEmpty(cmd, "providers", "copy-from", "copy-dir", "copy-files"), f.checkCopyFlags(cmd)); err != nil {
		return err
	}
	if err := process.CheckAddress(f.listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	g, err := f.newGateway(cmd)
	if err != nil {
		return err
	}
	keyed := f.index.options.Token != "" && len(f.index.options.Relays) == 0
	own, err := f.openOwnCopy(cmd.Context(), g.Audience)
	if err != nil {
		return err
	}
	if own != nil {
		defer own.close()
		// The prefix would hide the key only from this process.
		f.index.urls, f.index.options.Exact, f.index.options.Token = []string{own.url()}, true, ""
	} else if err := f.sizeRecords(cmd); err != nil {
		return err
	}
	providers, err := client.New(f.index.urls, f.index.options)
	if err != nil {
		return err
	}
	defer providers.Close()
	if err := process.EndCheck(cmd.Context()); err != nil {
		return err
	}
	g.Providers, g.Contexts, g.Probe, g.Gather = providers.FindAsync, providers.FindAllContextsAsync, providers.ProbeAsync, providers.Gather

	guard := copyGuard{client: providers, noFallback: g.Fallback != nil && !f.leakWanted}
	guarded := own == nil && len(f.index.options.Relays) == 0 && (guard.noFallback || len(f.index.urls) > 1)
	if guarded {
		if err := guard.ask(cmd.Context(), sourcesWait); err != nil {
			return err
		}
		if guard.noFallback {
			g.Fallback.Veto = guard.veto
		}
	}

	listener, err := process.Listen(cmd.Context(), f.listen)
	if err != nil {
		return err
	}
	cmd.PrintErrf("Listening on http://%s\n", listener.Addr())
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		cmd.PrintErrln("Requests from other machines carry their CIDs over the network in the clear.")
	} else {
		g.OwnHost, g.LendsKey = web.HostOf("//"+f.listen), func() bool { return keyed || providers.UsesKeyedCopy() }
	}
	if g.Fallback != nil {
		cmd.PrintErrln("The fallback gets every CID that the index lacks, and every peer ID and IPNS name, in the clear.")
	}
	tasks, ctx := errgroup.WithContext(cmd.Context())
	serve := g.Serve
	if own != nil {
		serve = func(ctx context.Context, listener net.Listener) error { return own.serve(ctx, cmd, g, listener) }
	} else if guarded {
		tasks.Go(func() error { return guard.watch(ctx) })
	}
	tasks.Go(func() error { return serve(ctx, listener) })
	return tasks.Wait()
}

// newGateway returns one that has no way to look up yet.
func (f *gatewayFlags) newGateway(cmd *cobra.Command) (g gateway.Gateway, err error) {
	g = gateway.Gateway{Stopped: logStop, PublicAddrs: f.publicAddrs, Metrics: prometheus.NewRegistry()}
	g.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewBuildInfoCollector())
	if g.Audience.Allowed, err = parseNetworks(*f.scrapers); err != nil {
		return g, fmt.Errorf("--metrics-allow: %w", err)
	}
	switch {
	case f.allowlist != "" && len(f.fallbacks) > 0:
		return g, errors.New("--providers rules out --fallback, whose answers could name any provider")
	case f.allowlist != "":
		if g.Allowlist, err = readAllowlist(cmd, f.allowlist); err != nil {
			return g, fmt.Errorf("--providers: %w", err)
		}
	case len(f.fallbacks) > 0:
		if g.Fallback, err = gateway.NewFallback(f.fallbacks...); err != nil {
			return g, fmt.Errorf("--fallback: %w", err)
		}
	}
	return g, nil
}

func (f *gatewayFlags) sizeRecords(cmd *cobra.Command) error {
	room, err := recordsBytes(cmd, f.recordsMiB, maxDefaultRecordsMiB)
	// Behind a relay, a copy of the gateway's own can fail lookups, and the index sees its updates.
	if o := &f.index.options; len(o.Relays) > 0 && !cmd.Flags().Changed("records-mib") {
		o.SharedRecordsBytes = room
	} else {
		o.RecordsBytes = room
	}
	return err
}

func readAllowlist(cmd *cobra.Command, path string) (gateway.Allowlist, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	list, titles, err := gateway.ReadAllowlist(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	reportTitles(cmd, path, titles)
	addrs := 0
	for _, own := range list {
		addrs += len(own)
	}
	cmd.PrintErrf("Only what %s lists is returned (providers: %d, addresses: %d).\n", path, len(list), addrs)
	return list, nil
}
