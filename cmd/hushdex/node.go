package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/front"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/dial"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/web"
)

// resignGrace is how long a stopping node stays up after handing back its lease. Meanwhile
// it is not ready and forwards every lookup, so that load balancers and clients can turn away.
const resignGrace = 200 * time.Millisecond

// leastNodeMemory is the least in which a node was seen to last through a bulk load. See journal/settings.md.
const leastNodeMemory = 512 << 20

func init() {
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a node, which holds sealed entries and answers lookups",
		Long: `Run a node. It joins the cluster under its --name: in its old place if the
shard map has that name, even with an empty --dir, and otherwise as a spare.`,
	}
	addNodeCommand(command, false)
	addForgetCommand(command, "spare", operator.ForgetSpare)
}

// nodeFlags are those of a node or a front.
type nodeFlags struct {
	isFront          bool
	common           *process.Flags
	cache            *cacheSize
	scrapers         *[]string
	zone, archiveURL string
	proxies, relays  []string
	// preferZone saves traffic between close zones. It is off by default, since each node then serves all of its group's slots.
	// Turn it on where that traffic costs more than disk reads do. Distant zones are avoided anyway. See journal/nearness.md.
	preferZone bool
	// capacityMiB is 0 for the whole disk.
	capacityMiB uint32
	// stopDelay is 0 unless the operator has fixed it.
	stopDelay time.Duration
}

// addNodeCommand adds a command that runs a node or a front.
func addNodeCommand(command *cobra.Command, isFront bool) {
	command.Args = cobra.NoArgs
	flags := command.Flags()
	f := &nodeFlags{
		isFront: isFront, common: process.AddFlags(flags, auth.Node), scrapers: addMetricsAllow(command),
		cache: addCacheFlag(command, " (default 3/4 of the memory past 2 GiB, and at least 1/4 of all)"),
	}
	flags.StringVar(&f.zone, "zone", "", "the failure zone of this machine; a group takes its nodes from different zones")
	flags.BoolVar(&f.preferZone, "prefer-own-zone", false,
		"keep lookups in --zone while its servers are well; this saves traffic between close zones, and costs more disk reads")
	flags.StringSliceVar(&f.proxies, "trusted-proxy", nil,
		"address or `CIDR` of a load balancer whose X-Forwarded-For says who a reader is, so that each gets a share of its own")
	flags.StringSliceVar(&f.relays, "relay-share", nil,
		"`CIDR=N`: in overload, let the relay at this address or network have as much work as N other readers")
	flags.DurationVar(&f.stopDelay, "stop-delay", 0, fmt.Sprintf(
		"`time` for which /ready fails and lookups go on, once told to stop (default: three checks of whoever keeps asking for /ready, up to %v)", process.MaxStopDelay))
	if !isFront {
		flags.Uint32Var(&f.capacityMiB, "capacity-mib", 0, "`MiB` that the node may store; groups get shares by their smallest node's (default: the size of the disk of --dir)")
		flags.StringVar(&f.archiveURL, "archive", "", "the `URL` of the catalog's archive, to copy entries to and restore them from: "+archiveURLs)
	}
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		if _, err := objects.Parse(f.archiveURL); err != nil && flags.Changed("archive") {
			return fmt.Errorf("--archive: %w", err)
		}
		if f.stopDelay < 0 {
			return errors.New("--stop-delay must not be negative")
		}
		if f.preferZone && f.zone == "" {
			return errors.New("--prefer-own-zone needs --zone")
		}
		return f.run(cmd.Context())
	}
	addServer(command)
}

// ownZone returns the zone that lookups are to keep to, or "".
func (f *nodeFlags) ownZone() string {
	if f.preferZone {
		return f.zone
	}
	return ""
}

func (f *nodeFlags) run(ctx context.Context) error {
	trusted, err := parseNetworks(f.proxies)
	if err != nil {
		return fmt.Errorf("--trusted-proxy: %w", err)
	}
	allowed, err := parseNetworks(*f.scrapers)
	if err != nil {
		return fmt.Errorf("--metrics-allow: %w", err)
	}
	audience := &process.Audience{Allowed: allowed, Proxies: trusted}
	relayShares, err := parseRelayShares(f.relays)
	if err != nil {
		return fmt.Errorf("--relay-share: %w", err)
	}
	cache, err := f.cache.orDefault()
	if err != nil {
		return err
	}
	if memory, err := process.Memory(); err == nil && !f.isFront && memory < leastNodeMemory {
		return fmt.Errorf("this machine or container has %d MiB of memory, and a node needs at least %d MiB, or a bulk load would get it killed", memory>>20, leastNodeMemory>>20)
	}
	process.UseHugePages()
	var location archival.Location
	if f.archiveURL != "" {
		store, err := objects.Open(ctx, f.archiveURL)
		if err != nil {
			return fmt.Errorf("--archive: %w", err)
		}
		defer store.Close()
		location.Archive = new(archive.New(store))
	}
	p, err := f.common.Start(ctx)
	if err != nil {
		return err
	}
	defer p.Close()
	ohttpSecrets, err := p.Credential.Secrets(ohttp.SecretPurpose)
	if err != nil {
		return err
	}
	locks, err := p.HostLocks()
	if err != nil {
		return err
	}
	location.Context = p.Loop.Context()
	accounts := access.NewAccounts()
	shards, err := replica.Open(p.Loop, replica.Config{
		Node: index.Node{Name: p.Name, Zone: f.zone, Mesh: string(p.Mesh), URL: p.URL}, HostLocks: locks,
		Archive: location, Accounts: accounts, Capacity: uint64(f.capacityMiB) << 20,
		Front: f.isFront, Catalog: p.Catalog, FS: diskio.Disk, Dir: p.Dir, OpenStore: filestore.Options{CacheBytes: int64(cache) << 20}.Open, Log: p.Log, Metrics: p.Metrics,
	})
	if err != nil {
		return err
	}
	p.Queue.GiveWayTo(shards.Behind)
	local := serve.New(serve.ReplicaOf(shards), p.Queue, p.Metrics)
	server := front.New(front.Config{
		Name: p.Name, URL: p.URL, OwnZone: f.ownZone(), Replica: shards, Local: local, Queue: p.Queue, OHTTPSecrets: ohttpSecrets, Accounts: accounts,
		Dial: dial.Default.DialContext, TLS: p.Credential.LookupTLS(), Metrics: p.Metrics, Log: p.Log,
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
	tune := func(ctx context.Context) error {
		var tasks sync.WaitGroup
		defer tasks.Wait()
		tasks.Go(func() { process.RaisePriority(ctx, p.Queue.HasLookups, p.Log) })
		tasks.Go(func() {
			p.AwaitOwnName(ctx, func(why string) { p.Loop.Post(func() { shards.SetUnreachable(why) }) })
		})
		return process.LimitGarbage(ctx, uint64(cache)<<20)
	}
	checks := new(process.Checks)
	err = p.Serve(ctx, process.Service{
		Public: public, MetricsFor: audience, Ready: ready, Work: tune, ClusterVersion: shards.ClusterVersion, Checks: checks,
		Linger: func(ctx context.Context) {
			p.Loop.Post(shards.AnnounceStop)
			f.awaitBalancers(ctx, checks)
		},
		Drain: func(ctx context.Context) {
			p.Loop.Post(shards.Resign)
			awaitUnlisted(ctx, shards)
			time.Sleep(resignGrace)
			server.Drain(ctx)
		},
	})
	server.Close()
	p.Queue.Close()
	local.Close()
	return errors.Join(err, shards.Close())
}

func (f *nodeFlags) awaitBalancers(ctx context.Context, checks *process.Checks) {
	if f.stopDelay == 0 {
		checks.AwaitBalancers(ctx)
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(f.stopDelay):
	}
}

// zoneUsage describes --zone in the roles whose placement is the operator's job.
const zoneUsage = "the failure zone of this machine, for 'status' and 'can-stop'"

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
