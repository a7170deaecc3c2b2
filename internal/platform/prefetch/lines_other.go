//go:build !amd64

package prefetch

import "unsafe"

const neverFaults = false

// lines makes do with loads, which at least overlap each other. Its result only keeps them alive, so they may race with writes.
//
//go:noinline
//go:norace
func lines(start unsafe.Pointer, size uintptr) (sum byte) {
	for at := uintptr(0); at < size; at += 64 {
		sum += *(*byte)(unsafe.Add(start, at))
	}
	return sum
}
