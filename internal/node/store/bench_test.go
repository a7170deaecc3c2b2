//go:build linux

package store_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/diskio"
)

var (
	entries   = flag.Int("entries", 1<<20, "entries to load, two for each key")
	contexts  = flag.Int("contexts", 400, "contexts to spread them over")
	valueSize = flag.Int("value", 16, "bytes in a sealed value")
	cached    = flag.Int("cached", 1, "cache one part in `N` of the store")
	keepIn    = flag.String("dir", "", "keep the store in this folder, and load it only if that is new")

	must = storetest.Must
)

const (
	stepSize  = 1 << 14 // entries in one Apply while loading
	flushSize = 32 << 20
	inFlight  = 8 // contexts that are loaded side by side
)

// keyOf returns the key of entry i. Entries half the store apart share one.
func keyOf(i int) (k index.Key) {
	if i < *entries {
		i %= *entries / 2
	}
	noise := *rand.NewPCG(uint64(i)*0x9e3779b97f4a7c15, uint64(i))
	binary.BigEndian.PutUint64(k[:], noise.Uint64())
	binary.BigEndian.PutUint32(k[8:], uint32(noise.Uint64()))
	return k
}

func contextSize() int { return *entries / *contexts }

// runOf returns entries from up to end, which belong to one context.
func runOf(from, end int) index.Run {
	keys := make([]index.Key, end-from)
	for i := range keys {
		keys[i] = keyOf(from + i)
	}
	return storetest.MakeRun(index.Generation(1+from/contextSize()), uint8(*valueSize), keys)
}

// A bill is what the process has used: CPU time, and bytes written.
type bill struct {
	cpu     time.Duration
	written int64
}

func usage() bill {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // cannot fail with these arguments
	return bill{time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512}
}

// reportCPU reports the process's CPU time from now until its result is called.
func reportCPU(b *testing.B) func() {
	before := usage()
	return func() { b.ReportMetric(float64(usage().cpu-before.cpu)/float64(b.N), "cpu-ns/op") }
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // cannot fail with these arguments
	return time.Duration(t.Nano())
}

// A rig drives a store as a node does.
type rig struct {
	store.Store
	dir       string
	unflushed int
	// blind leaves twins for merges to drop, and eager merges as if idle.
	blind, eager bool
	peak         int64
}

func (r *rig) apply(runs []index.Run) error {
	c := index.Change{Providers: []index.Provider{{Number: 1, Sealed: make([]byte, 200)}}}
	for _, run := range runs {
		fresh := run
		if !r.blind {
			var err error
			v := r.View()
			fresh, err = v.Dedup(run)
			v.Release()
			if err != nil {
				return err
			}
		}
		if fresh.Len() > 0 {
			sealed := storetest.MakeRun(run.Generation, 150-index.KeySize, []index.Key{{}}).Data
			c.Contexts, c.Runs = append(c.Contexts, index.Context{Generation: run.Generation, Provider: 1, Sealed: sealed}), append(c.Runs, fresh)
		}
	}
	if err := r.Apply(store.Update{Changes: []index.Change{c}}); err != nil {
		return err
	}
	r.unflushed += c.Size()
	if r.unflushed < flushSize {
		return nil
	}
	r.unflushed = 0
	err := r.Flush()
	for more := true; more && err == nil; {
		r.peak = max(r.peak, r.Stats().DiskBytes)
		more, err = r.Maintain(r.eager)
	}
	if err == nil {
		_, err = r.Cache()
	}
	return err
}

func (r *rig) load(b *testing.B) {
	var making time.Duration // the generator's share of the CPU
	var runs []index.Run
	before := usage()
	size, pending := contextSize(), 0
	for first := 0; first < *contexts; first += inFlight {
		for at := 0; at < size; at += stepSize {
			for c := first; c < min(first+inFlight, *contexts); c++ {
				runtime.LockOSThread()
				start := threadTime()
				run := runOf(c*size+at, c*size+min(at+stepSize, size))
				making += threadTime() - start
				runtime.UnlockOSThread()
				runs, pending = append(runs, run), pending+run.Len()
				if pending >= stepSize {
					must(b, r.apply(runs))
					runs, pending = nil, 0
				}
			}
		}
	}
	must(b, r.apply(runs))
	storetest.Settle(b, r)
	after := usage()
	debug.FreeOSMemory()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	n := float64(*entries)
	fmt.Printf("%s: an entry took %.0f ns of CPU, %.0f bytes written and %.2f bytes of disk; heap %d MiB\n", b.Name(),
		float64(after.cpu-before.cpu-making)/n, float64(after.written-before.written)/n, float64(r.Stats().DiskBytes)/n, memory.HeapAlloc>>20)
}

// loadInOrder makes the same store as load, and writes each entry only once, since it takes the keys by their first byte.
func (r *rig) loadInOrder(b *testing.B) {
	firsts := make([]byte, contextSize()**contexts)
	for i := range firsts {
		firsts[i] = keyOf(i)[0]
	}
	c := index.Change{Providers: []index.Provider{{Number: 1, Sealed: make([]byte, 200)}}}
	for g := range index.Generation(*contexts) {
		c.Contexts = append(c.Contexts, index.Context{Generation: g + 1, Provider: 1, Sealed: make([]byte, 150)})
	}
	for first := range 256 {
		for context := range *contexts {
			var keys []index.Key
			for i := context * contextSize(); i < (context+1)*contextSize(); i++ {
				if firsts[i] == byte(first) {
					keys = append(keys, keyOf(i))
				}
			}
			c.Runs = append(c.Runs, storetest.MakeRun(index.Generation(context+1), uint8(*valueSize), keys))
		}
		must(b, r.Apply(store.Update{Changes: []index.Change{c}}))
		must(b, r.Flush())
		_, err := r.Cache()
		must(b, err)
		c = index.Change{}
	}
}

// A mix returns the range of a lookup.
type mix func(*rand.Rand) index.Range

// exact finds nothing half of the time.
func exact(random *rand.Rand) index.Range { return index.Exact(keyOf(random.IntN(2 * *entries))) }

// around returns the bucket of about 16 keys that holds k.
func around(k index.Key) index.Range { return index.Bucket(k, bits.Len(uint(*entries/45))) }

func bucket(random *rand.Rand) index.Range { return around(exact(random).First) }

// skewed sends 40% of lookups to 1% of keys.
func skewed(random *rand.Rand) index.Range {
	if random.IntN(10) < 4 {
		return around(keyOf(random.IntN(*entries / 200)))
	}
	return bucket(random)
}

// scan makes n lookups, with a view and a prefetch for each batch.
func (r *rig) scan(next mix, n, batch int) (err error) {
	var buf store.Buffer
	random, ranges := rand.New(rand.NewPCG(rand.Uint64(), 0)), make([]index.Range, batch)
	for ; n > 0 && err == nil; n -= batch {
		for i := range ranges {
			ranges[i] = next(random)
		}
		v := r.View()
		v.Prefetch(ranges)
		for i := 0; i < batch && err == nil; i++ {
			_, err = v.Scan(ranges[i], store.Limit{Matches: 2048, Skipped: 2048}, &buf)
		}
		v.Release()
	}
	return err
}

func (r *rig) lookups(next mix, goroutines, batch int) func(*testing.B) {
	return func(b *testing.B) {
		defer reportCPU(b)()
		var group errgroup.Group
		for range goroutines {
			group.Go(func() error { return r.scan(next, b.N/goroutines, batch) })
		}
		must(b, group.Wait())
	}
}

// dedup measures one repeated entry, in steps that are shuffled out of a context.
func (r *rig) dedup(b *testing.B) {
	v := r.View()
	defer v.Release()
	for left := b.N; left > 0; {
		b.StopTimer()
		from := rand.IntN(*contexts) * contextSize()
		run := runOf(from, from+min(left, stepSize, contextSize()))
		left -= run.Len()
		b.StartTimer()
		if fresh, err := v.Dedup(run); err != nil || fresh.Len() > 0 && *cached == 1 {
			b.Fatalf("%d repeats were left, error %v", fresh.Len(), err)
		}
	}
}

// trickle adds a minute of the standard workload's new entries: 8,000 a second in ten Applies.
func (r *rig) trickle(b *testing.B) {
	r.unflushed = flushSize - 300*800*(index.KeySize+*valueSize) // so that half are flushed
	for i := range 600 {
		from := 2**entries + 800*i
		must(b, r.apply([]index.Run{runOf(from, from+800)}))
	}
	_, err := r.Maintain(false)
	must(b, err)
}

func (r *rig) start(b *testing.B) {
	size := int64(*entries) * int64(*valueSize+13)
	if *cached == 1 {
		size *= 2
	}
	var err error
	r.Store, err = filestore.Options{CacheBytes: (size + 165*int64(*contexts)) / int64(*cached)}.Open(diskio.Disk, r.dir, slog.New(slog.DiscardHandler))
	must(b, err)
}

func (r *rig) fillCache(b *testing.B) {
	for more := true; more; {
		var err error
		more, err = r.Cache()
		must(b, err)
	}
}

func newRig(b *testing.B) *rig {
	r := &rig{dir: cmp.Or(*keepIn, b.TempDir())}
	r.start(b)
	b.Cleanup(func() { must(b, r.Close()) })
	switch {
	case r.Stats().Entries > 0:
	case *entries > 1<<27:
		r.loadInOrder(b)
	default:
		r.load(b)
	}
	r.fillCache(b)
	return r
}

// BenchmarkRepeats sends everything again, and compares ways to drop it.
func BenchmarkRepeats(b *testing.B) {
	for _, name := range []string{"dedup", "blind", "blind-eager"} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b)
			size := r.Stats().DiskBytes
			r.blind, r.eager, r.peak = name != "dedup", name == "blind-eager", size
			b.ResetTimer()
			r.load(b)
			b.ReportMetric(100*float64(r.peak-size)/float64(size), "peak-growth-%")
		})
	}
}

func BenchmarkStore(b *testing.B) {
	r := newRig(b)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			must(b, r.Close())
			r.start(b)
		}
	})
	r.fillCache(b)
	b.Run("warming", r.lookups(bucket, 1, 64))
	b.Run("lone-exact", r.lookups(exact, 1, 1))
	b.Run("lone-bucket", r.lookups(bucket, 1, 1))
	b.Run("exact", r.lookups(exact, 1, 64))
	b.Run("bucket", r.lookups(bucket, 1, 64))
	b.Run("skewed", r.lookups(skewed, 1, 64))
	b.Run("dedup", r.dedup)
	r.trickle(b)
	b.Run("ingesting-exact", r.lookups(exact, 1, 64))
	b.Run("ingesting-bucket", r.lookups(bucket, 1, 64))
}
