package host

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/platform/process"
)

// The room for garbage is a share of the machine's memory: an eighth, or up to a third if a run is known to need that.
const leastRoomShare, mostRoomShare = 8, 3

// PutOffCollection collects this process's garbage now, and then not until it fills its room or resume is called.
// That is for a process with the state of 32 gateways and 10,000 apps, which would each collect their own.
// Marking it all at once takes 0.3 s of CPU, and the runtime takes that from the goroutines that send lookups.
//
// It first touches as much memory as the garbage is expected to take. A virtual machine's first touch of a page stops the core until the host has found one.
func PutOffCollection(expected uint64) (resume func(), err error) {
	memory, err := memorySize()
	if err != nil {
		return nil, err
	}
	runtime.GC()
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(heap)
	live, touched := max(heap[0].Value.Uint64(), 4<<20), heap[1].Value.Uint64()
	expected = min(expected, memory/mostRoomShare)
	room := min(max(expected+expected/4, memory/leastRoomShare), memory/mostRoomShare)
	before := debug.SetGCPercent(int(max(100, 100*room/live)))
	if expected > touched {
		touch(expected)
		runtime.GC()
	}
	return func() { debug.SetGCPercent(before) }, nil
}

// touch makes so many bytes of garbage, and writes to each page of it.
func touch(bytes uint64) {
	const partSize = 16 << 20
	parts := make([][]byte, bytes/partSize)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range parts {
		group.Go(func() error {
			parts[i] = make([]byte, partSize)
			for at := 0; at < partSize; at += os.Getpagesize() {
				parts[i][at] = 1
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
}

// UseHugePages maps this process's heap in huge pages, with the room that PutOffCollection leaves. Call it before the heap grows.
// Garbage that is never collected would otherwise cost a page fault for every other lookup.
func UseHugePages() error {
	memory, err := memorySize()
	process.UseHugePagesFor(memory / 2)
	return err
}

func memorySize() (bytes uint64, err error) {
	bytes, err = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("read the size of memory: %w", err)
	}
	return bytes, nil
}
