package scan_test

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A mix gives the size that a share of all contexts reach. What its mean leaves over is in contexts past every limit.
type mix struct {
	name string
	mean int
	size func(share float64) float64
}

var mixes = []mix{
	{"uploads-and-deals", 700, func(share float64) float64 { return min(1/share, 100) }},
	{"power-law", 700, func(share float64) float64 { return math.Pow(share, -1/0.7) }},
	{"log-normal", 700, func(share float64) float64 { return 227 * math.Exp(1.5*math.Sqrt2*math.Erfcinv(2*share)) }},
	{"log-uniform", 133, func(share float64) float64 { return math.Pow(900, 1-share) }},
}

// load fills the rig's node, and returns the share of contexts that are over the limit.
func (m mix) load(r *rig, keys, limit int) (large float64) {
	const longest = 1 << 16
	var c index.Change
	for n := range index.ProviderNumber(providerCount) {
		c.Providers = append(c.Providers, r.provider(n+1))
	}
	contexts := 2 * keys / m.mean
	for order, left := r.random.Perm(contexts), 2*keys; left > 0; {
		size := min(left, longest)
		if len(order) > 0 {
			if size, order = int(min(m.size((float64(order[0])+0.5)/float64(contexts)), longest)), order[1:]; size > limit {
				large++
			}
		}
		r.add(&c, size, keys*5/4)
		record := &c.Contexts[len(c.Contexts)-1]
		if record.Sealed = r.noise(137); size <= limit {
			c.Small.Add(record.Generation)
			c.Inline, c.Contexts = append(c.Inline, *record), c.Contexts[:len(c.Contexts)-1]
		}
		if left -= size; left <= 0 || len(c.Runs) >= 128 || size == longest {
			r.catalog.Publish(c)
			r.catalog.Forget()
			c = index.Change{}
		}
	}
	return large / float64(contexts)
}

// BenchmarkSmallLimits answers a gateway that holds every large context's record.
func BenchmarkSmallLimits(b *testing.B) {
	for _, m := range mixes {
		for _, limit := range []int{0, 16, 128, 1024} {
			b.Run(fmt.Sprint(m.name, "/", limit), func(b *testing.B) {
				dir := b.TempDir()
				r := &rig{catalog: replicatest.New(b, index.Compact), random: rand.New(rand.NewPCG(1, 2)), bits: uint8(bits.Len(uint(*keyCount/16)) - 1)}
				r.catalog.CacheBytes = 1 << 40
				r.Node = r.catalog.StartOn(replicatest.Owner, vfs.Default, dir)
				large := m.load(r, *keyCount, limit)
				awaitMerges(b, dir)
				disk, err := host.DiskSpace(filepath.Join(dir, "data", "store"))
				must(b, err)
				held, answers, size := heldBy(r.Node), 0, 0
				for b.Loop() {
					r.lookups(b, 1024, 32, &held, func(_ lookup.Query, bucket lookup.Bucket) { answers, size = answers+1, size+len(bucket) })
				}
				b.ReportMetric(float64(b.Elapsed())/float64(answers), "ns/op")
				b.ReportMetric(float64(size)/float64(answers), "B/answer")
				b.ReportMetric(float64(disk)/float64(2**keyCount), "B/entry")
				b.ReportMetric(100*large, "%large")
			})
		}
	}
}
