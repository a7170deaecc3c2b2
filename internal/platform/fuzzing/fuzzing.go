// Package fuzzing holds the parsers of outside input to bounds while they are fuzzed.
package fuzzing

import (
	"flag"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/contain"
)

// The fixed part of the memory is for a length that is claimed and never sent, which parsers may allocate up to a bound.
const (
	fixedMemory, memoryPerByte = 16 << 20, 1000
	fixedTime, timePerByte     = time.Second, 20 * time.Microsecond
)

// Bound returns a check, to be deferred, that the rest of a run took memory and processor time in proportion to
// the size of its input, and caused no panic that was contained. Time counts only under -fuzz, so that no test depends on it.
func Bound(t *testing.T, size int) (check func()) {
	memory, used, panics := allocated(), processorTime(), contain.Panics()
	return func() {
		if took := allocated() - memory; took > fixedMemory+memoryPerByte*uint64(size) {
			t.Errorf("%d bytes took %d MiB", size, took>>20)
		}
		if took := processorTime() - used; took > fixedTime+timePerByte*time.Duration(size) && flag.Lookup("test.fuzz").Value.String() != "" {
			t.Errorf("%d bytes took %v", size, took)
		}
		if contain.Panics() != panics {
			t.Error("the input caused a panic")
		}
	}
}

// allocated counts exactly. Package runtime/metrics does not: it books what each processor has allocated
// as late as the next collection, which on 32 cores charges a run with tens of MiB from before it.
func allocated() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for other arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
