package prefetch

import "unsafe"

// lines asks for so many bytes from start.
//
//go:noescape
func lines(start unsafe.Pointer, size uintptr)
