package process

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is half as much again as the heap of a front with a million contexts and 10,000 connections.
// It counts in go_memstats_sys_bytes from the start, so it must stay under the 1 GiB that a front may take.
const hugeHeap = 768 << 20

// UseHugePages is UseHugePagesFor the heap of a server. It does nothing in a small container, where a page that Go has given back in part
// would still count in full, and where Go may clear all of hugeHeap at once.
func UseHugePages() {
	if memory, err := Memory(); err != nil || memory >= 2*hugeHeap {
		UseHugePagesFor(hugeHeap)
	}
}

// UseHugePagesFor asks the kernel to map at least the next so many bytes of the heap in pages of 2 MiB, which spares work
// that is spread over much memory most of its page walks. It takes no memory. Call it before the heap grows.
func UseHugePagesFor(bytes uint64) {
	// The advice stays with the addresses, which Go uses again from the lowest up.
	// It is given in parts, since Go clears the whole of one that overlaps memory that has been used.
	parts := make([][]byte, (bytes+hugeHeap-1)/hugeHeap)
	for i := range parts {
		parts[i] = make([]byte, hugeHeap)
		_ = unix.Madvise(parts[i], unix.MADV_HUGEPAGE) // only a hint, which a kernel without such pages refuses
	}
	runtime.KeepAlive(parts)
	debug.FreeOSMemory()
}
