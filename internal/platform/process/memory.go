package process

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Memory returns the container's limit, or else the machine's memory.
func Memory() (uint64, error) {
	return memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
}

// KeepWithinMemory makes the collector run as often as it must to keep the process within Memory, so that garbage
// never gets it killed. offHeap is what the process may use beside its heap. An operator's GOMEMLIMIT is left alone.
func KeepWithinMemory(offHeap uint64) {
	if memory, err := Memory(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(heapLimit(memory, offHeap)))
	}
}

// heapLimit leaves a fifth of what is not offHeap to the program's code, the kernel's buffers and files that are being written.
func heapLimit(memory, offHeap uint64) uint64 {
	return max(memory-min(offHeap, memory), memory/8) / 5 * 4
}
