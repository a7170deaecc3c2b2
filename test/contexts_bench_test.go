package test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/front"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/web"
)

var (
	contextCount = flag.Int("contexts", 1<<18, "contexts in BenchmarkManyContexts, and as many hashes")
	recordsMiB   = flag.String("records-mib", "", "the gateway's flag in BenchmarkManyContexts")
)

const (
	manyProviders = 420
	// crowd is how many contexts hold the crowded hash. They belong to crowdProviders providers.
	crowd, crowdProviders = 5000, 10
	crowdedHash           = -1
)

func numberedHash(i int) multihash.Multihash {
	return must(multihash.Sum(binary.AppendVarint(nil, int64(i)), multihash.SHA2_256, -1))
}

// loadContexts gives context i the hashes i and i+1, and neighbouring contexts different providers.
func loadContexts(c *replicatest.Catalog, contexts int) {
	sealer := seal.New(index.Compact, [32]byte{1})
	ids := make([]peer.ID, manyProviders)
	var change index.Change
	for p := range ids {
		ids[p] = peer.ID(numberedHash(p))
		record := seal.Provider{ID: ids[p], Addrs: []string{fmt.Sprintf("/dns4/provider-%d.example/tcp/4001", p)}}
		change.Providers = append(change.Providers, index.Provider{Number: index.ProviderNumber(p + 1), Sealed: sealer.Provider(record)})
	}
	for i := range contexts {
		g, p, id := index.Generation(i+1), i%manyProviders, fmt.Appendf(nil, "%036d", i)
		hashes := []seal.ContentHash{seal.ContentHash(numberedHash(i)), seal.ContentHash(numberedHash(i + 1))}
		if p < crowdProviders && i/manyProviders < crowd/crowdProviders {
			hashes = append(hashes, seal.ContentHash(numberedHash(crowdedHash)))
		}
		slices.SortFunc(hashes, func(a, b seal.ContentHash) int { return a.Second().Key().Compare(b.Second().Key()) })
		entries := must(sealer.Entries(ids[p], id))
		run := index.Run{Generation: g, ValueSize: entries.ValueSize()}
		for _, h := range hashes {
			run.Data = entries.Append(run.Data, h)
		}
		sealed := sealer.Context(ids[p], seal.Context{ID: id, Metadata: []byte{0x80, 0x12}})
		change.Contexts = append(change.Contexts, index.Context{Generation: g, Provider: index.ProviderNumber(p + 1), Class: 1, Sealed: sealed})
		change.Runs = append(change.Runs, run)
		if len(change.Runs) == 1<<16 || i == contexts-1 {
			c.Publish(change)
			c.Forget()
			change = index.Change{}
		}
	}
}

// startLoneNode serves a loaded replica as `hushdex node` does, and returns its find URL.
func startLoneNode(b *testing.B, contexts int) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	url := "http://" + listener.Addr().String()
	c := replicatest.NewWithMap(b, &index.Map{
		Version: 1, Format: index.Compact, Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
		Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: replicatest.Owner, URL: url}}}},
	})
	n := c.StartOn(replicatest.Owner, vfs.Default, b.TempDir())
	loadContexts(c, contexts)
	metrics, log := prometheus.NewRegistry(), slog.New(slog.DiscardHandler)
	queue := admission.NewScheduler(metrics)
	local := serve.New(serve.ReplicaOf(n.Replica), queue, metrics)
	server := front.New(front.Config{Name: replicatest.Owner, URL: url, Replica: n.Replica, Local: local, Queue: queue, Metrics: metrics, Log: log})
	public := web.NewServer(server.Web())
	go public.Serve(listener) //nolint:errcheck // a failure shows as failed lookups
	b.Cleanup(func() {
		check(public.Close())
		server.Close()
		queue.Close()
		local.Close()
	})
	return url
}

// awaitDownload returns how long the gateway took to stop fetching records.
func (g *timedGateway) awaitDownload() time.Duration {
	const quiet = 3 * time.Second
	began := time.Now()
	for last := int64(0); ; {
		time.Sleep(quiet)
		now := must(host.Used(g.pid)).Transferred
		if now-last < 1<<16 {
			return time.Since(began) - quiet
		}
		last = now
	}
}

// BenchmarkManyContexts is BenchmarkGateway on more contexts than a cluster could ingest in a benchmark's
// time. The node runs in this process behind a stand-in for the catalog, so -cpuprofile shows its share.
func BenchmarkManyContexts(b *testing.B) {
	contexts := *contextCount
	url := startLoneNode(b, contexts)
	own, others := must(host.AllowedCores()).Split(1)
	check(others.Pin(os.Getpid()))
	flags := []string{"--index", url}
	if *recordsMiB != "" {
		flags = append(flags, "--records-mib", *recordsMiB)
	}
	g := startTimedGateway(b, own, flags...)
	b.Log("the gateway downloaded records for about", g.awaitDownload().Round(time.Second))

	b.Run("usual", func(b *testing.B) {
		g.time(b, func(random *rand.Rand) (path string, lines int) {
			i := 1 + random.IntN(2*contexts)
			switch {
			case i < contexts:
				lines = 2
			case i == contexts:
				lines = 1
			}
			return kuboPath(cidOf(numberedHash(i))), lines
		})
	})
	b.Run("crowded", func(b *testing.B) {
		path := kuboPath(cidOf(numberedHash(crowdedHash)))
		g.time(b, func(*rand.Rand) (string, int) { return path, crowdProviders })
	})
}
