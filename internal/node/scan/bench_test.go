package scan_test

import (
	"encoding/binary"
	"flag"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var (
	keyCount     = flag.Int("keys", 1<<20, "distinct keys to load, a power of two; each has two entries on average")
	contextCount = flag.Int("contexts", 1<<16, "contexts to spread them over")
)

const providerCount = 420

// A rig is a node in service: a loaded store, recent changes of every kind, and a round that is pending.
type rig struct {
	*replicatest.Node
	catalog *replicatest.Catalog
	random  *rand.Rand
	newest  index.Generation
	// held is a few rounds old.
	held lookup.Held
	bits uint8
}

func (r *rig) noise(n int) []byte {
	b := make([]byte, 0, n+8)
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, r.random.Uint64())
	}
	return b[:n]
}

func (r *rig) provider(n index.ProviderNumber) index.Provider {
	return index.Provider{Number: n, Sealed: r.noise(150)}
}

// record gives half of the contexts to two providers.
func (r *rig) record(g index.Generation) index.Context {
	mixed := uint64(g) * 0x9e3779b97f4a7c15 >> 32
	p := 1 + mixed>>1%[]uint64{2, providerCount}[mixed&1]
	return index.Context{Generation: g, Provider: index.ProviderNumber(p), Class: 1, Sealed: r.noise(110)}
}

func (r *rig) add(c *index.Change, entries, universe int) {
	r.newest++
	keys := make([]index.Key, entries)
	for i := range keys {
		binary.BigEndian.PutUint64(keys[i][:], rand.NewPCG(r.random.Uint64N(uint64(universe))*0x9e3779b97f4a7c15, 1).Uint64())
	}
	c.Contexts, c.Runs = append(c.Contexts, r.record(r.newest)), append(c.Runs, storetest.MakeRun(r.newest, 16, keys))
}

// round is an eighth of a second of the standard stream's new entries, and one change of each other kind.
func (r *rig) round() (c index.Change) {
	c.Contexts = append(c.Contexts, r.record(1+index.Generation(r.random.IntN(*contextCount))))
	c.Providers = append(c.Providers, r.provider(3+index.ProviderNumber(r.random.IntN(providerCount-3))))
	r.add(&c, 1000, 1<<40)
	return c
}

func newRig(t testing.TB, keys, contexts int, fs vfs.FS, dir string) *rig {
	r := &rig{catalog: replicatest.New(t, index.Compact), random: rand.New(rand.NewPCG(1, 2)), bits: uint8(bits.Len(uint(keys/16)) - 1)}
	r.Node = r.catalog.StartOn(replicatest.Owner, fs, dir)
	var c index.Change
	for n := range index.ProviderNumber(providerCount) {
		c.Providers = append(c.Providers, r.provider(n+1))
	}
	c.Providers[providerCount-1].Hidden = true
	for size, each := 0, 2*keys/contexts; int(r.newest) < contexts; {
		r.add(&c, each, keys*5/4) // drawing twice the keys from this many leaves about the keys
		size += each
		if size >= 1<<17 || int(r.newest) == contexts {
			r.catalog.Publish(c)
			r.catalog.Forget()
			c, size = index.Change{}, 0
		}
	}
	return r
}

func (r *rig) serve() {
	for i := range 40 {
		if i == 32 {
			r.held = heldBy(r.Node)
		}
		r.catalog.Publish(r.round())
	}
	pending := r.round()
	pending.Providers = nil // which would put one lookup in 25 in doubt, and make the mean look better
	r.catalog.Commit(pending)
}

// query draws buckets evenly, which leaves the processor's caches colder than real traffic does.
func (r *rig) query() (q lookup.Query) {
	binary.BigEndian.PutUint64(q.Key[:], r.random.Uint64()>>(64-r.bits)<<(64-r.bits))
	q.Bits = r.bits
	return q
}

// lookups answers n queries in batches, and passes on each that is not in doubt.
func (r *rig) lookups(t testing.TB, n, batch int, held *lookup.Held, use func(lookup.Query, lookup.Bucket)) {
	var s scan.Scanner
	var out []byte
	queries, ranges := make([]lookup.Query, batch), make([]index.Range, batch)
	for ; n > 0; n -= batch {
		for i := range queries {
			queries[i] = r.query()
			ranges[i] = queries[i].Range()
		}
		v, err := r.Begin()
		if err != nil {
			t.Fatal(err)
		}
		v.Prefetch(ranges)
		for _, q := range queries {
			if out, err = s.Append(out[:0], v, q, held, 2048); err == nil {
				use(q, out)
			}
		}
		v.Release()
	}
}

// awaitMerges returns once a node's store has not been written to for 5 s.
func awaitMerges(b *testing.B, dir string) {
	for {
		time.Sleep(5 * time.Second)
		info, err := os.Stat(filepath.Join(dir, "data", "store"))
		must(b, err)
		if time.Since(info.ModTime()) > 5*time.Second {
			return
		}
	}
}

func BenchmarkAnswers(b *testing.B) {
	process.UseHugePages() // as a front does
	dir := b.TempDir()
	r := newRig(b, *keyCount, *contextCount, vfs.Default, dir)
	awaitMerges(b, dir)
	r.serve()
	node := func(batch int, held *lookup.Held) func(*testing.B) {
		return func(b *testing.B) {
			answers, size := 0, 0
			r.lookups(b, b.N, batch, held, func(_ lookup.Query, bucket lookup.Bucket) { answers, size = answers+1, size+len(bucket) })
			b.ReportMetric(float64(size)/float64(max(answers, 1)), "B/answer")
		}
	}
	b.Run("warm-up", node(32, &lookup.Held{}))
	time.Sleep(5 * time.Second) // for the records that it has read to be cached
	b.Run("named", node(32, &r.held))
	latest := heldBy(r.Node)
	b.Run("named-latest", node(32, &latest))
	b.Run("named-lone", node(1, &r.held))
	b.Run("whole", node(32, &lookup.Held{}))

	own := r.Records()
	defer own.Release()
	ownHeld := own.Held()
	var queries []lookup.Query
	var buckets []lookup.Bucket
	r.lookups(b, 1<<16, 32, &ownHeld, func(q lookup.Query, bucket lookup.Bucket) {
		queries, buckets = append(queries, q), append(buckets, slices.Clone(bucket))
	})
	var s scan.Scanner
	var out []byte
	b.Run("join-gateway", func(b *testing.B) {
		for i := range b.N {
			var err error
			out, err = s.Join(out[:0], own, queries[i%len(queries)], buckets[i%len(buckets)], &r.held, 2048)
			if err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("join-app", func(b *testing.B) {
		var frame lookup.Builder
		for i := range b.N {
			entries, err := s.Entries(own, buckets[i%len(buckets)], 2048)
			if err != nil {
				b.Fatal(err)
			}
			frame.Add(lookup.Answer{Entries: entries})
			out = frame.AppendFrame(out[:0], lookup.Header{})
		}
		b.ReportMetric(float64(len(out)), "B/answer")
	})
}
