package process

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// mostGarbage is what a heap may grow by between collections, unless that is under leastPercent of what is live.
	mostGarbage  = 256 << 20
	leastPercent = 30
	// mostPercent spares a small heap a collection every second, each of which walks thousands of connections.
	mostPercent = 400
	// Garbage gets one part in garbageShare of the memory that is left. The rest is for the program, the kernel and a heap that grows.
	garbageShare = 3
	// The heap may borrow what a cache has not filled, but for one or two cacheSteps, since a cache fills faster than a heap shrinks.
	// Without that, a large heap beside a large, empty cache would be collected without pause.
	cacheStep = 1 << 30
)

// LimitGarbage keeps a large heap from doubling between collections, and lets a small one grow more, until ctx ends. It suits a process whose
// heap is mostly records and buffers, which cost a collection nothing. It leaves an operator's GOGC alone.
// offHeap is the memory that the process may use beside its heap.
func LimitGarbage(ctx context.Context, offHeap uint64) error {
	KeepWithinMemory(offHeap)
	if os.Getenv("GOGC") != "" {
		return nil
	}
	room, kept := uint64(math.MaxUint64), offHeap
	if memory, err := Memory(); err == nil {
		room = memory - min(offHeap, memory)
	}
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 100
	for ticks := time.Tick(250 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		metrics.Read(live)
		if next := min(offHeap, (residentOffHeap()/cacheStep+2)*cacheStep); next != kept {
			kept = next
			KeepWithinMemory(kept)
		}
		if next := gcPercent(live[0].Value.Uint64(), room); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// gcPercent takes the room that the heap has in all. It goes in steps of ten, since each change stops the world.
func gcPercent(live, room uint64) int {
	garbage := min((room-min(live, room))/garbageShare, mostGarbage)
	return int(min(max(10*garbage/max(live, 1)*10, leastPercent), mostPercent))
}
