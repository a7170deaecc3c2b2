// Package prefetch asks the processor for memory that will soon be used. Unlike a load, that does not wait for it.
package prefetch

import "unsafe"

// most covers a usual record or connection. The processor follows a longer read by itself.
const most = 1 << 10

// Value asks for the start of *p.
func Value[T any](p *T) { lines(unsafe.Pointer(p), min(unsafe.Sizeof(*p), most)) }

// Unowned is Value for memory that may have been unmapped. It does nothing where asking would be a load.
func Unowned[T any](p *T) {
	if neverFaults {
		Value(p)
	}
}

// Bytes asks for the start of b.
func Bytes(b []byte) { Start(b, most) }

// Start asks for up to so many bytes of b.
func Start(b []byte, size int) {
	if len(b) > 0 {
		lines(unsafe.Pointer(&b[0]), uintptr(min(len(b), size)))
	}
}
