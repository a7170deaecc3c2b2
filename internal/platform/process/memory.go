package process

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"

	"github.com/prometheus/procfs"

	"github.com/hushdex/hushdex/internal/platform/capacity"
)

// Memory returns what the process can have. Tests replace it.
var Memory = capacity.Memory

// KeepWithinMemory makes the collector run as often as it must to keep the process within Memory, so that garbage
// never gets it killed. offHeap is what the process may use beside its heap. An operator's GOMEMLIMIT is left alone.
func KeepWithinMemory(offHeap uint64) {
	if memory, err := Memory(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(heapLimit(memory, offHeap)))
	}
}

// residentOffHeap returns about how much memory the process holds that Go does not manage. If it cannot tell, that is all there is.
func residentOffHeap() uint64 {
	var stat procfs.ProcStat
	self, err := procfs.Self()
	if err == nil {
		stat, err = self.Stat()
	}
	if err != nil {
		return math.MaxInt64
	}
	managed := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(managed)
	resident := uint64(stat.ResidentMemory())
	return resident - min(managed[0].Value.Uint64()-managed[1].Value.Uint64(), resident)
}

// heapLimit leaves a fifth of what is not offHeap to the program's code, the kernel's buffers and files that are being written.
func heapLimit(memory, offHeap uint64) uint64 {
	return max(memory-min(offHeap, memory), memory/8) / 5 * 4
}
