package world

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/race"
)

var (
	firstSeed = flag.Uint64("seed", 0, "run this seed alone, and print what its processes log; with -seeds, start at it")
	seedCount = flag.Uint64("seeds", 0, "run this many seeds in place of the quick set")
)

// ForSeeds runs test in a fresh world for each of the seeds 1 to quick, in
// parallel, or for those that the flags -seed and -seeds choose.
func ForSeeds(t *testing.T, quick uint64, test func(t *testing.T, w *World)) {
	if race.Enabled { // a world runs one goroutine at a time, so more seeds show the detector nothing new
		quick = min(quick, 3)
	}
	count, alone := quick, *firstSeed > 0 && *seedCount == 0
	if *seedCount > 0 || alone {
		count = max(*seedCount, 1)
	}
	debug.SetGCPercent(400) // A world's heap is small and short-lived.
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		// Not t.Parallel, so that -failfast can stop a long run.
		workers.Go(func() {
			for n := taken.Add(1); n <= count; n = taken.Add(1) {
				w := New(max(*firstSeed, 1) + n - 1)
				if alone {
					w.Log = os.Stderr
				}
				t.Run(fmt.Sprint("seed=", w.seed), func(t *testing.T) { w.run(t, test) })
			}
		})
	}
	workers.Wait()
}

// run turns a panic into a failure of its seed.
func (w *World) run(t *testing.T, test func(*testing.T, *World)) {
	defer w.Close()
	defer func() {
		if failure := recover(); failure != nil {
			t.Errorf("at %v: %v\n%s", w.now, failure, debug.Stack())
		}
	}()
	test(t, w)
}

// Twice returns a test that runs test again from the same seed, and fails unless every message is the same.
func Twice(test func(*testing.T, *World)) func(*testing.T, *World) {
	return func(t *testing.T, w *World) {
		again := New(w.seed)
		defer again.Close()
		test(t, w)
		test(t, again)
		if w.trace.Sum64() != again.trace.Sum64() {
			t.Fatal("two runs of the seed differ")
		}
	}
}
