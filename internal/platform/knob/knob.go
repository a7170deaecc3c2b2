// Package knob holds the switches of an experiment, in a file that all its processes map.
package knob

import (
	"cmp"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// K has the switches by letter, from a. The second half has counters.
var K = func() *[64]atomic.Int64 {
	name := cmp.Or(os.Getenv("KNOBS"), "/nonexistent/knobs")
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil || f.Truncate(4096) != nil {
		return new([64]atomic.Int64)
	}
	b, _ := syscall.Mmap(int(f.Fd()), 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return (*[64]atomic.Int64)(unsafe.Pointer(&b[0]))
}()

// Probing is set in an experiment.
var Probing = os.Getenv("PROBE") != ""

// Get returns a switch.
func Get(letter byte) int64 { return K[letter-'a'].Load() }

// On reports whether it is set.
func On(letter byte) bool { return Get(letter) != 0 }

// Micros returns a switch as a time, or else the usual one.
func Micros(letter byte, usual time.Duration) time.Duration {
	return cmp.Or(time.Duration(Get(letter))*time.Microsecond, usual)
}

// Count adds to a counter.
func Count(i, n int) { K[32+i].Add(int64(n)) }
