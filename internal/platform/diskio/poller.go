package diskio

import "slices"

// A Poller takes the reads of a goroutine that comes back for them, so that they wake nobody and end on the core that
// began them. It is not safe for concurrent use. The zero value is ready.
type Poller struct {
	// rings has one of each queue that it has reads of. Each is its own until those are finished.
	rings []*ring
}

// Pending reports whether Poll has reads yet to give.
func (p *Poller) Pending() bool { return len(p.rings) > 0 }

// Poll appends the reads that have finished, and does not wait.
func (p *Poller) Poll(finished []*Read) []*Read {
	for _, r := range p.rings {
		for more := true; more; {
			finished, more = r.take(finished)
		}
		r.resubmit()
	}
	p.returnIdle()
	return finished
}

// ringOf returns nil if the kernel has no more to give.
func (p *Poller) ringOf(q *Queue) *ring {
	if i := slices.IndexFunc(p.rings, func(r *ring) bool { return r.queue == q }); i >= 0 {
		return p.rings[i]
	}
	r := q.lent.take(q)
	if r != nil {
		p.rings = append(p.rings, r)
	}
	return r
}

func (p *Poller) returnIdle() {
	p.rings = slices.DeleteFunc(p.rings, func(r *ring) bool {
		idle := r.idle()
		if idle {
			r.queue.lent.put(r)
		}
		return idle
	})
}
