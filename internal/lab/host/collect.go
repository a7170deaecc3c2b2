package host

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// leastGarbage spaces out the collections of a small heap.
const leastGarbage = 256 << 20

// extraGarbage is the room that PutOffCollection has made.
var extraGarbage atomic.Uint64

// CollectGarbage starts this process's collections in the runtime's place, each time the heap has doubled, until ctx ends.
// The runtime's own have a deadline, and meet it by making every goroutine that allocates help to mark.
// With a million contexts to mark, that holds up lookups for so long that the index seems to have stalled.
func CollectGarbage(ctx context.Context) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
		metrics.Read(heap)
		if live, all := heap[0].Value.Uint64(), heap[1].Value.Uint64(); all > 2*live+leastGarbage+extraGarbage.Load() {
			runtime.GC()
		}
	}
}

// PutOffCollection collects now, and has CollectGarbage leave an eighth of the machine's memory to garbage until resume is called.
// Even without help a collection takes a quarter of the cores, which a busy generator cannot spare.
func PutOffCollection() (resume func(), err error) {
	memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return nil, fmt.Errorf("read the size of memory: %w", err)
	}
	extraGarbage.Store(memory / 8)
	runtime.GC()
	return func() { extraGarbage.Store(0) }, nil
}

// Collections returns how many this process has finished.
func Collections() uint64 {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(cycles)
	return cycles[0].Value.Uint64()
}
