package process

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is half as much again as the heap of a front with a million contexts and 10,000 connections.
// It counts in go_memstats_sys_bytes from the start, so it must stay under the 1 GiB that a front may take.
const hugeHeap = 768 << 20

// UseHugePages asks the kernel to map the next hugeHeap bytes of the heap in pages of 2 MiB, which spares work
// that is spread over much memory most of its page walks. It takes no memory. Call it before the heap grows.
func UseHugePages() {
	// The advice stays with the addresses, which Go uses again from the lowest up.
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE) // only a hint, which a kernel without such pages refuses
	debug.FreeOSMemory()
}
