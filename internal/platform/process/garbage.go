package process

import (
	"context"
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
)

// LimitGarbage keeps a large heap from doubling between collections, and lets a small one grow more, until ctx ends. It suits a process whose
// heap is mostly records and buffers, which cost a collection nothing. It leaves an operator's GOGC alone.
func LimitGarbage(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 100
	for ticks := time.Tick(250 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		metrics.Read(live)
		if next := gcPercent(live[0].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// gcPercent goes in steps of ten, since each change stops the world.
func gcPercent(live uint64) int {
	return int(min(max(10*mostGarbage/max(live, 1)*10, leastPercent), mostPercent))
}
