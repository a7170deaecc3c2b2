// Package cpucache asks the processor for memory that is about to be read. Unlike a load, that holds up no later instruction.
package cpucache

import "unsafe"

// most is about as many bytes as a processor has on their way at once. It finds the rest of a longer run by itself.
const most = 2 << 10

// Prefetch starts to bring the beginning of b closer. It does nothing on processors other than amd64 and arm64.
func Prefetch(b []byte) {
	if len(b) > 0 {
		start := uintptr(unsafe.Pointer(&b[0]))
		lines(start&^63, start+uintptr(min(len(b), most)))
	}
}
