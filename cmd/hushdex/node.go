package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/front"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/web"
)

// resignGrace is how long a stopping node stays up after handing back its lease. Meanwhile
// it is not ready and forwards every lookup, so that load balancers and clients can turn away.
const resignGrace = 200 * time.Millisecond

func init() {
	addNodeCommand(&cobra.Command{
		Use:   "node",
		Short: "Run a node, which holds sealed entries and answers lookups",
		Long: `Run a node. It joins the cluster under its --name: in its old place if the
shard map has that name, even with an empty --dir, and otherwise as a spare.`,
	}, false)
}

// addNodeCommand adds a command that runs a node or a front.
func addNodeCommand(command *cobra.Command, isFront bool) {
	command.Args = cobra.NoArgs
	common := process.AddFlags(command.Flags(), auth.Node)
	zone := command.Flags().String("zone", "", "the failure zone of this machine; a group takes its nodes from different zones")
	proxies := command.Flags().StringSlice("trusted-proxy", nil,
		"address or `CIDR` of a load balancer whose X-Forwarded-For says who a reader is, so that each gets a share of its own")
	relays := command.Flags().StringSlice("relay-share", nil,
		"`CIDR=N`: in overload, let the relay at this address or network have as much work as N other readers")
	scrapers := addMetricsAllow(command)
	cache := addCacheFlag(command, " (default 3/4 of the memory past 2 GiB, and at least 1/4 of all)")
	var archiveURL string
	if !isFront {
		command.Flags().StringVar(&archiveURL, "archive", "", "the `URL` of the catalog's archive, to copy entries to and be refilled from: "+archiveURLs)
	}
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		if _, err := objects.Parse(archiveURL); err != nil && cmd.Flags().Changed("archive") {
			return fmt.Errorf("--archive: %w", err)
		}
		return runNode(cmd.Context(), common, *cache, *zone, archiveURL, isFront, *proxies, *relays, *scrapers)
	}
	root.AddCommand(command)
}

func runNode(ctx context.Context, common *process.Flags, cache cacheSize, zone, archiveURL string, isFront bool, proxies, relays, scrapers []string) error {
	trusted, err := parseNetworks(proxies)
	if err != nil {
		return fmt.Errorf("--trusted-proxy: %w", err)
	}
	allowed, err := parseNetworks(scrapers)
	if err != nil {
		return fmt.Errorf("--metrics-allow: %w", err)
	}
	audience := &process.Audience{Allowed: allowed, Proxies: trusted}
	relayShares, err := parseRelayShares(relays)
	if err != nil {
		return fmt.Errorf("--relay-share: %w", err)
	}
	cache, err = cache.orDefault()
	if err != nil {
		return err
	}
	process.UseHugePages()
	p, err := common.Start(ctx)
	if err != nil {
		return err
	}
	defer p.Close()
	ohttpSecret, err := p.Credential.Secret(ohttp.SecretPurpose)
	if err != nil {
		return err
	}
	footing, err := p.Footing()
	if err != nil {
		return err
	}
	var stores objects.Pool
	defer stores.Close()
	shards, err := replica.Open(p.Loop, replica.Config{
		Node: index.Node{Name: p.Name, Zone: zone, Mesh: string(p.Mesh), URL: p.URL}, Footing: footing,
		Archive: nodeArchive(p.Loop.Context(), &stores, archiveURL),
		Front:   isFront, Catalog: p.Catalog, FS: diskio.Disk, Dir: p.Dir, OpenStore: filestore.Options{CacheBytes: int64(cache) << 20}.Open, Log: p.Log, Metrics: p.Metrics,
	})
	if err != nil {
		return err
	}
	local := serve.New(serve.ReplicaOf(shards), p.Queue, p.Metrics)
	server := front.New(front.Config{
		Name: p.Name, URL: p.URL, Replica: shards, Local: local, Queue: p.Queue, OHTTPSecret: ohttpSecret,
		Dial: new(net.Dialer).DialContext, TLS: p.Credential.LookupTLS(), Metrics: p.Metrics, Log: p.Log,
		Report: func(v replication.Vitals) {
			v.CertificateExpiry = p.CertificateExpiry()
			shards.SetVitals(v)
		},
	})
	p.Handle(loop.FollowProtocol, shards.Receive)
	p.Handle(loop.OperatorProtocol, shards.ReceiveFromOperator)
	public := server.Web()
	public.TrustedProxies, public.Shares = trusted, relayShares
	ready := func() error { return cmp.Or(shards.Ready(), shards.Warm()) }
	err = p.Serve(ctx, process.Service{Public: public, MetricsFor: audience, Ready: ready, Work: process.LimitGarbage, Drain: func(ctx context.Context) {
		p.Loop.Post(shards.Resign)
		awaitUnlisted(ctx, shards)
		time.Sleep(resignGrace)
		server.Drain(ctx)
	}})
	server.Close()
	p.Queue.Close()
	local.Close()
	return errors.Join(err, shards.Close())
}

func addMetricsAllow(command *cobra.Command) *[]string {
	return command.Flags().StringSlice("metrics-allow", nil, "address or `CIDR` that may read /metrics besides loopback; whoever does can watch single lookups")
}

// parseNetworks takes CIDR prefixes and single addresses.
func parseNetworks(texts []string) (networks []netip.Prefix, err error) {
	for _, text := range texts {
		if address, err := netip.ParseAddr(text); err == nil {
			text = fmt.Sprintf("%s/%d", address, address.BitLen())
		}
		network, err := netip.ParsePrefix(strings.TrimSpace(text))
		if err != nil {
			return nil, fmt.Errorf("%q is neither an address nor a network such as 10.0.0.0/24", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

func parseRelayShares(texts []string) (shares []web.Share, err error) {
	for _, text := range texts {
		network, count, _ := strings.Cut(text, "=")
		networks, err := parseNetworks([]string{network})
		if err != nil {
			return nil, err
		}
		readers, err := strconv.Atoi(count)
		if err != nil || readers < 1 {
			return nil, fmt.Errorf("%q must end in a number of readers, as in 203.0.113.0/28=1000", text)
		}
		shares = append(shares, web.Share{Network: networks[0], Readers: readers})
	}
	return shares, nil
}
