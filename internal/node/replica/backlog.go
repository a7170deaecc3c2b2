package replica

import "time"

// behindAfter is more than a usual round takes a node that has a core to spare.
const behindAfter = 25 * time.Millisecond

// Behind reports whether the node has had some of the log to fetch or to store for too long without a break. Any goroutine may call it.
func (r *Replica) Behind() bool {
	at := time.Duration(r.behindAt.Load())
	return at != 0 && r.env.Now() >= at
}

// noteBacklog counts none for a node whose disk fails, since more of the CPU would not help it.
func (r *Replica) noteBacklog() {
	target, _ := r.catalog.Target()
	if d := r.disk; d != nil && !d.Failing() && (d.Durable().Position < target || d.Stored() < r.catalog.Published()) {
		r.behindAt.CompareAndSwap(0, int64(r.env.Now()+behindAfter))
	} else {
		r.behindAt.Store(0)
	}
}
