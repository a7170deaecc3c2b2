package prefetch

import "unsafe"

const neverFaults = true

// lines asks for so many bytes from start.
//
//go:noescape
func lines(start unsafe.Pointer, size uintptr)
