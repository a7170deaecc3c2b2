package fetch

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// spinLimit covers 97 in 100 answers from a busy publisher on the same machine.
	spinLimit = 500 * time.Microsecond
	// maxRest makes a distant publisher cost one vain spin in this many requests, or 2 µs each.
	maxRest = 255
)

type hurryKey struct{}

// Hurry marks a request that a long series of others waits for, one after another.
// Meanwhile is called at most once, between sending the request and reading its answer.
func Hurry(ctx context.Context, meanwhile func()) context.Context {
	return context.WithValue(ctx, hurryKey{}, sync.OnceFunc(meanwhile))
}

// spinning is held by the one goroutine that may spin, so that it takes no more than a core.
var spinning atomic.Bool

// A spinner waits for answers on one socket without sleeping. Waking a thread on a
// busy virtual machine takes 100 µs, which is longer than a near publisher takes.
type spinner struct {
	socket syscall.RawConn // nil for a libp2p stream
	// After a vain spin it sits out rest requests, and twice as many after each further one.
	rest, nextRest int
}

// hurry does what Hurry asks for, if ctx came from it. The answer may not be there when it returns.
func (s *spinner) hurry(ctx context.Context) {
	meanwhile, hurried := ctx.Value(hurryKey{}).(func())
	if !hurried {
		return
	}
	meanwhile()
	switch {
	case s.socket == nil || runtime.GOMAXPROCS(0) == 1:
	case s.rest > 0:
		s.rest--
	case spinning.CompareAndSwap(false, true):
		defer spinning.Store(false)
		if s.spin() {
			s.nextRest = 0
		} else {
			s.rest, s.nextRest = s.nextRest, min(2*s.nextRest+1, maxRest)
		}
	}
}

// spin reports whether the socket became readable within spinLimit. Errors are left for the read to meet.
func (s *spinner) spin() (ready bool) {
	_ = s.socket.Control(func(fd uintptr) {
		wanted := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		for began := time.Now(); ; {
			n, _ := unix.Poll(wanted, 0)
			ready = n > 0
			if ready || time.Since(began) >= spinLimit {
				return
			}
		}
	})
	return ready
}
