package main

import (
	"errors"
	"fmt"
	"math/bits"
	"net"
	"os"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/platform/logqueue"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/gateway"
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
		memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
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
func logStop(why error) { fmt.Fprintln(logqueue.Stderr, "Every lookup fails from now on, since", why) }

func init() {
	var (
		index                       indexFlags
		listen, fallback, allowlist string
		scrapers                    *[]string
		recordsMiB                  int
	)
	cmd := &cobra.Command{
		Use:   "gateway --index URL",
		Short: "Let IPFS software look up content privately",
		Long: `Let IPFS software look up content privately.

Kubo, rainbow, Helia and IPNI clients send CIDs in the clear. The gateway takes
their requests and asks the index without the CID, so run it on their machine.
It serves /routing/v1/providers/{cid}, /cid/{cid} and /multihash/{hash}.`,
		Example: `  hushdex gateway --index https://find.example
  ipfs config --json Routing.DelegatedRouters '["http://127.0.0.1:7390"]'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			process.SurviveHangup()
			room, err := recordsBytes(cmd, recordsMiB, maxDefaultRecordsMiB)
			if err != nil {
				return err
			}
			// Behind a relay, a copy of the gateway's own can fail lookups, and the index sees its updates.
			if len(index.options.Relays) > 0 && !cmd.Flags().Changed("records-mib") {
				index.options.SharedRecordsBytes = room
			} else {
				index.options.RecordsBytes = room
			}
			if err := cli.RefuseEmpty(cmd, "fallback", "providers"); err != nil {
				return err
			}
			allowed, err := parseNetworks(*scrapers)
			if err != nil {
				return fmt.Errorf("--metrics-allow: %w", err)
			}
			g := gateway.Gateway{Stopped: logStop, Metrics: prometheus.NewRegistry(), Audience: process.Audience{Allowed: allowed}}
			if allowlist != "" && fallback != "" {
				return errors.New("--providers rules out --fallback, whose answers could name any provider")
			} else if allowlist != "" {
				if g.Allowlist, err = readAllowlist(cmd, allowlist); err != nil {
					return fmt.Errorf("--providers: %w", err)
				}
			} else if fallback != "" {
				if g.Fallback, err = gateway.NewFallback(fallback); err != nil {
					return fmt.Errorf("--fallback: %w", err)
				}
			}
			providers, err := client.New(index.urls, index.options)
			if err != nil {
				return err
			}
			defer providers.Close()

			listener, err := process.Listen(cmd.Context(), listen)
			if err != nil {
				return err
			}
			cmd.PrintErrf("Listening on http://%s\n", listener.Addr())
			if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
				cmd.PrintErrln("Requests from other machines carry their CIDs over the network in the clear.")
			}
			if g.Fallback != nil {
				cmd.PrintErrln("The fallback gets every CID that the index lacks, and every peer ID and IPNS name, in the clear.")
			}
			g.Providers, g.Contexts, g.Probe, g.Gather = providers.FindAsync, providers.FindAllContextsAsync, providers.ProbeAsync, providers.Gather
			g.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewBuildInfoCollector())
			return g.Serve(cmd.Context(), listener)
		},
	}
	index.add(cmd)
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7390", "`HOST:PORT` to serve on")
	cmd.Flags().IntVar(&recordsMiB, "records-mib", 0, "`MiB` of memory for a copy of the index's sealed records, which makes answers a tenth of the size; 0 keeps none (default: about an eighth of the memory; with --relay, that is for the relays' shared copies)")
	cmd.Flags().StringVar(&fallback, "fallback", "", "`URL` of another router, which is asked in the clear for what nobody in the index has, and for peers and IPNS")
	cmd.Flags().StringVar(&allowlist, "providers", "", "`FILE` of the only providers to return: on each line a peer ID and its addresses, which replace the index's")
	scrapers = addMetricsAllow(cmd)
	root.AddCommand(cmd)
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
