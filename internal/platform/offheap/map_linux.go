package offheap

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	canMap   = true
	hugePage = 2 << 20
)

func roundUp(size, unit int) int { return (size + unit - 1) / unit * unit }

// mapMemory asks for huge pages, which spare random reads most of their page walks.
func mapMemory(size int) unsafe.Pointer {
	mapped := size
	if size >= hugePage {
		mapped = roundUp(size, hugePage) // Linux aligns only such mappings
	}
	start, err := unix.MmapPtr(-1, 0, nil, uintptr(mapped), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil
	}
	unmapMemory(start, size, mapped)
	if size >= hugePage {
		_ = unix.Madvise(unsafe.Slice((*byte)(start), size), unix.MADV_HUGEPAGE) // only a hint
	}
	return start
}

// unmapMemory shortens a mapping of so many bytes.
func unmapMemory(start unsafe.Pointer, keep, size int) {
	keep, size = roundUp(keep, os.Getpagesize()), roundUp(size, os.Getpagesize())
	if keep < size {
		_ = unix.MunmapPtr(unsafe.Add(start, keep), uintptr(size-keep)) // fails only if the kernel lacks memory to split a mapping
	}
}
