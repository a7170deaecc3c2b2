package world

import (
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 0, "run this seed alone, and print what its processes log; with -seeds, start at it")
	seedCount = flag.Uint64("seeds", 0, "run this many seeds in place of the quick set")
)

// ForSeeds runs test in a fresh world for each of the seeds 1 to quick, in
// parallel, or for those that the flags -seed and -seeds choose.
func ForSeeds(t *testing.T, quick uint64, test func(t *testing.T, w *World)) {
	count, alone := quick, *firstSeed > 0 && *seedCount == 0
	if *seedCount > 0 || alone {
		count = max(*seedCount, 1)
	}
	for i := range count {
		seed := max(*firstSeed, 1) + i
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := New(seed)
			if alone {
				w.Log = os.Stderr
			}
			defer w.Close()
			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("at %v: %v\n%s", w.now, failure, debug.Stack())
				}
			}()
			test(t, w)
		})
	}
}
