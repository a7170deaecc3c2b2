package host

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/hushdex/hushdex/internal/platform/process"
)

// PutOffCollection collects this process's garbage now, and then not until it fills an eighth of the machine's memory or resume is called.
// That is for a process with the state of 32 gateways and 10,000 apps, which would each collect their own.
// Marking it all at once takes 0.3 s of CPU, and the runtime takes that from the goroutines that send lookups.
func PutOffCollection() (resume func(), err error) {
	room, err := garbageRoom()
	if err != nil {
		return nil, err
	}
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	before := debug.SetGCPercent(int(max(100, 100*room/max(live[0].Value.Uint64(), 4<<20))))
	return func() { debug.SetGCPercent(before) }, nil
}

// UseHugePages maps this process's heap in huge pages, with the room that PutOffCollection leaves. Call it before the heap grows.
// Garbage that is never collected would otherwise cost a page fault for every other lookup.
func UseHugePages() error {
	room, err := garbageRoom()
	process.UseHugePagesFor(2 * room) // as much again for what is live
	return err
}

func garbageRoom() (bytes uint64, err error) {
	memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("read the size of memory: %w", err)
	}
	return memory / 8, nil
}
