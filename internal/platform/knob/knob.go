// Package knob holds the switches of an experiment, in a file that all its processes map.
package knob

import (
	"cmp"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// K has the switches by letter, from a. The rest are histograms.
var K = func() *[512]atomic.Int64 {
	name := cmp.Or(os.Getenv("KNOBS"), "/nonexistent/knobs")
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil || f.Truncate(4096) != nil {
		return new([512]atomic.Int64)
	}
	b, _ := syscall.Mmap(int(f.Fd()), 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return (*[512]atomic.Int64)(unsafe.Pointer(&b[0]))
}()

// Lab is set in the generator.
var Lab = strings.HasSuffix(os.Args[0], "-lab")

// Get returns a switch.
func Get(letter byte) int64 { return K[letter-'a'].Load() }

// On reports whether it is set.
func On(letter byte) bool { return Get(letter) != 0 }

// Millis returns a switch as a time, or else the usual one.
func Millis(letter byte, usual time.Duration) time.Duration {
	return cmp.Or(time.Duration(Get(letter))*time.Millisecond, usual)
}

// Names are those of the histograms.
var Names = []string{"gw room", "gw socket", "app socket", "gw start", "app start", "disk queue", "disk read", "gw answer", "app answer", "peer answer", "gw refusal", "app refusal", "peer refusal",
	"gw OK", "app OK", "gw REFUSED", "app REFUSED", "gw try ok", "gw try refused", "gw later tries", "app forwards", "pause", "assured socket", "assured start", "assured answer", "assured read"}

// Bounds are in ms.
var Bounds = []time.Duration{5, 10, 20, 30, 40, 100, 300}

// Time counts n waits.
func Time(h int, d time.Duration, n int) {
	if On('z') {
		return
	}
	b := 0
	for b < len(Bounds) && d >= Bounds[b]*time.Millisecond {
		b++
	}
	K[32+8*h+b].Add(int64(n))
}
