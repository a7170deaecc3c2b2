package route

import (
	"sync/atomic"
	"time"
)

const (
	// minThrottle keeps batches large enough to be cheap. Delay that is not due to load would otherwise shrink them to nothing.
	minThrottle = MaxBatch / 2
	// A throttle grows by a twentieth each growEvery. That adds a few milliseconds
	// to the node's queue in the time that the node takes to start refusing again.
	growEvery = 25 * time.Millisecond
	// minShed is how many lookups a wholly refused request must have to count as a sign of overload.
	minShed = 8
	// LiftAfter is how long a node must have refused nothing for the limit to go.
	LiftAfter = 2 * time.Second
)

// A throttle limits the lookups under way to a target that has refused some as
// overloaded. The excess then fails at once, and costs neither side a request.
type throttle struct{ state atomic.Pointer[limit] }

type limit struct {
	lookups    int64
	cut, grown time.Time
}

// current returns the limit in force, or nil.
func (t *throttle) current() *limit {
	l := t.state.Load()
	if l != nil && time.Since(l.cut) > LiftAfter {
		t.state.CompareAndSwap(l, nil)
		return nil
	}
	return l
}

func (t *throttle) full(load int64) bool {
	l := t.state.Load()
	return l != nil && load >= l.lookups && t.current() != nil
}

// observe takes the outcome of a request, and the load that it was sent into. Of two changes at once, one is enough.
func (t *throttle) observe(sent time.Time, load int64, overloaded bool) {
	switch l, now := t.current(), time.Now(); {
	case overloaded && (l == nil || sent.After(l.cut)): // earlier requests say nothing about the present limit
		t.state.CompareAndSwap(l, &limit{max(load*3/4, minThrottle), now, now})
	case !overloaded && l != nil && now.Sub(l.grown) > growEvery:
		t.state.CompareAndSwap(l, &limit{l.lookups + l.lookups/20, l.cut, now})
	}
}
