package host

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

func TestGarbageIsStillCollected(t *testing.T) {
	const percent = 77
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	forced := func() uint32 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.NumForcedGC
	}
	ctx, stop := context.WithCancel(t.Context())
	var collecting sync.WaitGroup
	collecting.Go(func() { CollectGarbage(ctx) })
	for before := forced(); forced() == before; time.Sleep(10 * time.Millisecond) {
		runtime.KeepAlive(make([]byte, leastGarbage/16))
	}
	stop()
	collecting.Wait()
	if got := debug.SetGCPercent(percent); got != percent {
		t.Errorf("the runtime's collector is left at %d%%", got)
	}
}
