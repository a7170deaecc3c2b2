package process

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

func TestALargeHeapBorrowsWhatTheCacheHasNotFilled(t *testing.T) {
	const memory, cache, live = 2 << 30, 2<<30 - 256<<20, 192 << 20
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
	await := func(what string, suits func(limit int64) bool) {
		for ; !suits(debug.SetMemoryLimit(-1)); runtime.GC() {
			if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("%s has a limit of %d MiB", what, debug.SetMemoryLimit(-1)>>20)
			}
		}
	}
	await("a small heap", func(limit int64) bool { return limit < memory-cache })
	records := make([]byte, live)
	await("a large heap beside an empty cache", func(limit int64) bool { return limit > 2*live && limit < memory })
	runtime.KeepAlive(records)
}
