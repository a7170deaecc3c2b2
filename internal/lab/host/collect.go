package host

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// PutOffCollection collects this process's garbage now, and then not until it fills an eighth of the machine's memory or resume is called.
// That is for a process with the state of 32 gateways and 10,000 apps, which would each collect their own.
// Marking it all at once takes 0.3 s of CPU, and the runtime takes that from the goroutines that send lookups.
func PutOffCollection() (resume func(), err error) {
	memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return nil, fmt.Errorf("read the size of memory: %w", err)
	}
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	before := debug.SetGCPercent(int(max(100, 100*(memory/8)/max(live[0].Value.Uint64(), 4<<20))))
	return func() { debug.SetGCPercent(before) }, nil
}
