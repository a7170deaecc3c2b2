package process

import (
	"context"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

func TestTheHeapBorrowsWhatALargeCacheHasNotFilled(t *testing.T) {
	const memory, cache = 16 << 30, 12 << 30
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer func(real func() (uint64, error), limit int64, percent int) {
		Memory = real
		debug.SetMemoryLimit(limit)
		debug.SetGCPercent(percent)
	}(Memory, debug.SetMemoryLimit(-1), debug.SetGCPercent(100))
	Memory = func() (uint64, error) { return memory, nil }
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = LimitGarbage(ctx, cache) }) // It cannot fail.
	for want := int64(heapLimit(memory, 2*cacheStep)); debug.SetMemoryLimit(-1) != want; time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("beside an empty cache, the limit is %d MiB, want %d", debug.SetMemoryLimit(-1)>>20, want>>20)
		}
	}
}
