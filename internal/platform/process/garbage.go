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
)

// LimitGarbage keeps a large heap from doubling between collections, and lets a small one grow more, until ctx ends. It suits a process whose
// heap is mostly records and buffers, which cost a collection nothing. It leaves an operator's GOGC alone.
// offHeap is the memory that the process may use beside its heap.
func LimitGarbage(ctx context.Context, offHeap uint64) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	KeepWithinMemory(offHeap)
	limit := debug.SetMemoryLimit(-1) // which only reads it
	room := uint64(math.MaxUint64)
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
		if next := limitBeside(live[0].Value.Uint64(), limit); next != debug.SetMemoryLimit(-1) && os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(next)
		}
		if next := gcPercent(live[0].Value.Uint64(), room); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// limitBeside lifts the heap's limit while what is live leaves it under leastPercent for garbage. The collector would otherwise
// run without pause, although the cache may be far from full, and the memory free.
func limitBeside(live uint64, limit int64) int64 {
	if live+live/100*leastPercent > uint64(limit) {
		return math.MaxInt64
	}
	return limit
}

// gcPercent takes the room that the heap has in all. It goes in steps of ten, since each change stops the world.
func gcPercent(live, room uint64) int {
	garbage := min((room-min(live, room))/garbageShare, mostGarbage)
	return int(min(max(10*garbage/max(live, 1)*10, leastPercent), mostPercent))
}
