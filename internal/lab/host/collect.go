package host

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// leastGarbage spaces out the collections of a small heap.
const leastGarbage = 256 << 20

// CollectGarbage starts this process's collections in the runtime's place, each time the heap has doubled, until ctx ends.
// The runtime's own have a deadline, and meet it by making every goroutine that allocates help to mark.
// With a million contexts to mark, that holds up lookups for so long that the index seems to have stalled.
func CollectGarbage(ctx context.Context) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
		metrics.Read(heap)
		if live, all := heap[0].Value.Uint64(), heap[1].Value.Uint64(); all > 2*live+leastGarbage {
			runtime.GC()
		}
	}
}
