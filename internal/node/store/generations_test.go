package store_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/diskio"
)

var generationCount = flag.Int("generations", 10_000_000, "generations in BenchmarkGenerations")

// BenchmarkGenerations measures a store of an index with very many contexts. One in a hundred is large, and a tenth of the others
// are removed. Like a node of a large cluster, it has entries of few of them: 4 million, of which 1.4% are in small contexts.
// Large contexts' records are cut to a byte, so that the disk suffices. Neither opening nor a lookup that names them reads one.
func BenchmarkGenerations(b *testing.B) {
	const perStep, entries, providers = 1_000_000, 1 << 22, 420
	dir, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	open := func() store.Store {
		s, err := filestore.Options{CacheBytes: 16 << 20}.Open(diskio.Disk, dir, slog.New(slog.DiscardHandler))
		storetest.Must(b, err)
		return s
	}
	anyKey := func() (k index.Key) {
		binary.BigEndian.PutUint64(k[:], random.Uint64())
		return k
	}
	gap := func(mean int) index.Generation { return 1 + index.Generation(random.IntN(2*mean-1)) }
	s, position := open(), index.Position(0)
	apply := func(c index.Change) {
		position++
		c.Position = position
		storetest.Must(b, errors.Join(s.Apply(store.Update{Changes: []index.Change{c}, State: store.State{Position: position}}), s.Flush()))
	}
	var all index.Change
	for n := range index.ProviderNumber(providers) {
		all.Providers = append(all.Providers, index.Provider{Number: n + 1, Sealed: make([]byte, 150)})
	}
	apply(all)
	perGeneration, sealed := entries/float64(*generationCount), make([]byte, 150)
	for first := index.Generation(1); int(first) <= *generationCount; first += perStep {
		var c index.Change
		record := func(g index.Generation, size int) index.Context {
			return index.Context{Generation: g, Provider: 1 + index.ProviderNumber(g%providers), Class: 1, Sealed: sealed[:size]}
		}
		next := first
		for g := first + gap(100); g < first+perStep; g += gap(100) {
			if c.Contexts = append(c.Contexts, record(g, 1)); next < g {
				c.Small.AddRange(index.GenerationRange{First: next, Last: g - 1})
			}
			for next = g + 1; random.Float64() < 1-1/(1+perGeneration*98.6); {
				c.Runs = append(c.Runs, storetest.MakeRun(g, 16, []index.Key{anyKey()}))
			}
		}
		for _, r := range c.Small {
			for g := r.First + gap(10)/2; g <= r.Last; g += gap(10) {
				c.Removed = append(c.Removed, g)
			}
			if random.Float64() < perGeneration*1.4 {
				c.Inline, c.Runs = append(c.Inline, record(r.First, len(sealed))), append(c.Runs, storetest.MakeRun(r.First, 16, []index.Key{anyKey()}))
			}
		}
		apply(c)
		for more := position%16 == 0; more; {
			var err error
			more, err = s.Maintain(false)
			storetest.Must(b, err)
		}
	}
	storetest.Settle(b, s)

	for b.Loop() {
		storetest.Must(b, s.Close())
		s = nil
		runtime.GC()
		began := time.Now()
		s = open()
		b.ReportMetric(time.Since(began).Seconds(), "open-s")
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")

	const lookups = 10_000
	v, buf := s.View(), store.Buffer{Filter: new(store.Filter)}
	buf.Filter.Reset(0, index.MaxGeneration)
	v.StopChanged(buf.Filter, position)
	var before int64
	for i := range 2 * lookups {
		for more := i == lookups; more; before = s.Activity().Lookups.Reads { // the first half shows it what to keep
			var err error
			more, err = s.Cache()
			storetest.Must(b, err)
		}
		_, err := v.Scan(index.Bucket(anyKey(), 17), store.Limit{Matches: 2048, Skipped: 2048, AllOrNothing: true}, &buf)
		storetest.Must(b, err)
		_, err = v.ReadContexts(buf.Matches, func(m *store.Match) bool { return m.ContextChanged > position }, math.MaxInt, &buf)
		storetest.Must(b, err)
	}
	v.Release()
	b.ReportMetric(float64(s.Activity().Lookups.Reads-before)/lookups, "reads/lookup")

	var removal index.Change
	for range 1000 {
		removal.Removed = append(removal.Removed, 1+index.Generation(random.IntN(*generationCount)))
	}
	began := time.Now()
	apply(removal)
	b.ReportMetric(time.Since(began).Seconds()*1000, "ms/1000-removals")
	manifest, err := os.Stat(filepath.Join(dir, "MANIFEST"))
	b.ReportMetric(float64(s.Stats().DiskBytes>>20), "disk-MiB")
	storetest.Must(b, errors.Join(err, s.Close()))
	b.ReportMetric(float64(manifest.Size()>>10), "manifest-KiB")
}

// BenchmarkConversion makes -contexts large contexts of 5 entries small, in no order, in a store that caches little.
func BenchmarkConversion(b *testing.B) {
	const each, perStep = 5, 50_000
	s, err := filestore.Options{CacheBytes: 16 << 20}.Open(diskio.Disk, b.TempDir(), slog.New(slog.DiscardHandler))
	storetest.Must(b, err)
	random, sealed := rand.New(rand.NewPCG(1, 1)), make([]byte, 150)
	pass := func(order []int, fill func(*index.Change, index.Generation)) {
		for some := range slices.Chunk(order, perStep) {
			c := index.Change{Providers: []index.Provider{{Number: 1, Sealed: sealed}}}
			for _, n := range slices.Sorted(slices.Values(some)) {
				c.Contexts = append(c.Contexts, index.Context{Generation: index.Generation(n + 1), Provider: 1, Class: 1, Sealed: sealed})
				fill(&c, index.Generation(n+1))
			}
			storetest.Must(b, errors.Join(s.Apply(store.Update{Changes: []index.Change{c}}), s.Flush()))
			for range 4 {
				_, err := s.Maintain(false)
				storetest.Must(b, err)
			}
		}
		storetest.Settle(b, s)
	}
	pass(slices.Sorted(slices.Values(random.Perm(*contexts))), func(c *index.Change, g index.Generation) {
		keys := make([]index.Key, each)
		for i := range keys {
			binary.BigEndian.PutUint64(keys[i][:], random.Uint64())
		}
		c.Runs = append(c.Runs, storetest.MakeRun(g, 16, keys))
	})
	before, reads := s.Stats().DiskBytes, s.Activity().Background.Reads
	for b.Loop() {
		pass(random.Perm(*contexts), func(c *index.Change, g index.Generation) { c.Small.Add(g) })
	}
	after := s.Stats()
	b.ReportMetric(float64(before>>20), "MiB-before")
	b.ReportMetric(float64(after.DiskBytes>>20), "MiB-after")
	b.ReportMetric(float64(after.Contexts+after.Overrides), "records-left")
	b.ReportMetric(float64(s.Activity().Background.Reads-reads)/float64(each**contexts*b.N), "reads/entry")
	storetest.Must(b, s.Close())
}
