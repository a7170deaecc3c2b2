// Package yield lets long work make way for lookups.
package yield

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// A bell is a pipe that one goroutine rings and then waits for.
type bell struct {
	read, write *os.File
	raw         syscall.RawConn
	writeFD     uintptr
	rung        bool
	ringOrHear  func(fd uintptr) bool
	room        [1]byte
}

// maxBells bounds their descriptors. A goroutine that finds all in use waits its turn, which yields as well.
const maxBells = 32

var bellsInUse = make(chan struct{}, maxBells)

// bells keeps as many as goroutines have ever yielded at once, up to maxBells.
var bells struct {
	sync.Mutex
	free []*bell
}

// ToNetwork lets requests that have arrived go first. Long work calls it every few hundred microseconds.
//
// runtime.Gosched does not do that: Go looks at the network only when no goroutine can
// run, or else every 10 ms. So the caller waits for a byte, which it takes that look to see.
func ToNetwork() {
	bellsInUse <- struct{}{}
	if b := takeBell(); b != nil {
		b.rung = false
		_ = b.raw.Read(b.ringOrHear) // a pipe that stays open cannot fail
		bells.Lock()
		bells.free = append(bells.free, b)
		bells.Unlock()
	}
	<-bellsInUse
	runtime.Gosched() // that look may have found others too
}

// LoopStint returns how long a goroutine that serves the network works before it leaves the rest to others.
// On one core those add no speed, and would only split its batches.
func LoopStint(cores int) time.Duration {
	if cores == 1 {
		return 3 * time.Millisecond
	}
	return time.Millisecond
}

// takeBell returns nil if the process is out of files.
func takeBell() (b *bell) {
	bells.Lock()
	defer bells.Unlock()
	if n := len(bells.free); n > 0 {
		b, bells.free = bells.free[n-1], bells.free[:n-1]
		return b
	}
	read, write, err := os.Pipe()
	if err != nil {
		return nil
	}
	b = &bell{read: read, write: write, writeFD: write.Fd()}
	b.raw, _ = read.SyscallConn() // fails only for a nil file
	b.ringOrHear = func(fd uintptr) (heard bool) {
		if heard, b.rung = b.rung, true; heard {
			readByte(fd, &b.room)
		} else {
			writeByte(b.writeFD, &b.room)
		}
		return heard
	}
	return b
}

// stride is about half a millisecond of work on entries, and more than any usual answer has.
const stride = 2048

// A Counter makes a loop over an answer's entries call ToNetwork now and then. The zero value is ready.
type Counter struct {
	// Budget may be nil.
	Budget  *Budget
	entries int
}

// Add counts entries that have been worked on.
func (c *Counter) Add(entries int) {
	c.entries += entries
	if c.entries > stride {
		c.entries = 0
		c.Budget.ToNetwork()
	}
}

// budget is a twentieth of the time for which a round waits for a node.
const budget = 100 * time.Millisecond

// A Budget limits the yields of work that the log waits for. On a full core each takes a turn of
// every busy goroutine, which is a hundred times the work between two. The zero value is ready, and nil limits nothing.
type Budget struct{ spent time.Duration }

// ToNetwork yields, unless earlier calls have used up the budget.
func (b *Budget) ToNetwork() {
	if b == nil {
		ToNetwork()
	} else if b.spent < budget {
		began := time.Now()
		ToNetwork()
		b.spent += time.Since(began)
	}
}
