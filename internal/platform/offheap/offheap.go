// Package offheap allocates memory that the collector neither counts nor frees. On the heap, a gigabyte
// of cache would let as much garbage pile up, and would go back to the system only long after it was dropped.
package offheap

import "unsafe"

// smallest is the least that is worth a mapping. Less comes from the heap.
const smallest = 32 << 10

// Make returns n zero values, which take memory only once they are written. T must hold no pointers.
// It returns nil if the system refuses the memory, as it may near a container's limit.
func Make[T any](n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if size < smallest || !canMap {
		return make([]T, n)
	}
	if start := mapMemory(size); start != nil {
		return unsafe.Slice((*T)(start), n)
	}
	return nil
}

// Size returns the bytes that s has room for.
func Size[T any](s []T) int { return cap(s) * int(unsafe.Sizeof(*new(T))) }

// Trim gives back most of the room past the length of s, which is from Make.
func Trim(s []byte) []byte {
	if cap(s) < smallest || !canMap {
		return s
	}
	keep := max(len(s), smallest)
	unmapMemory(unsafe.Pointer(unsafe.SliceData(s)), keep, cap(s))
	return s[:len(s):keep]
}

// Free gives back what Make or Trim returned. Any later use of it is a fault.
func Free[T any](s []T) {
	if Size(s) < smallest || !canMap {
		clear(s) // so that small tests notice such a use too
		return
	}
	unmapMemory(unsafe.Pointer(unsafe.SliceData(s)), 0, Size(s))
}
