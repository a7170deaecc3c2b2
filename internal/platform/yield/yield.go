// Package yield lets long work make way for lookups.
package yield

import (
	"os"
	"runtime"
	"sync"
)

// bell is a pipe that the process keeps for good.
var bell = sync.OnceValues(func() (r, w *os.File) {
	r, w, _ = os.Pipe() // without one, the calls below fail at once, and ToNetwork is runtime.Gosched
	return r, w
})

// ToNetwork lets requests that have arrived go first. Long work calls it every few hundred microseconds.
//
// With one processor, runtime.Gosched does not do that: Go looks at the network only when no
// goroutine can run, or else every 10 ms. So the caller waits for a byte, which it takes that look to see.
func ToNetwork() {
	if runtime.GOMAXPROCS(0) == 1 {
		r, w := bell()
		go w.Write([]byte{0}) //nolint:errcheck // a pipe that is open takes a byte
		_, _ = r.Read(make([]byte, 1))
	}
	runtime.Gosched()
}

// stride is about half a millisecond of work on entries, and more than any usual answer has.
const stride = 2048

// A Counter makes a loop over an answer's entries call ToNetwork now and then. The zero value is ready.
type Counter struct{ entries int }

// Add counts entries that have been worked on.
func (c *Counter) Add(entries int) {
	c.entries += entries
	if c.entries > stride {
		c.entries = 0
		ToNetwork()
	}
}
