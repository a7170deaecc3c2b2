package route

import (
	"errors"
	"iter"
	"time"
)

const (
	// usualPause is how long any process of a busy machine stands still now and then.
	usualPause = 10 * time.Millisecond
	// After freeHedgeAfter a request is more likely lost than queued, and a hedge no longer needs the budget.
	freeHedgeAfter = 250 * time.Millisecond
)

// A Request is one batch of queries for one target. One without queries is a probe.
// Its methods report what the target says, and must not run at the same time.
type Request[Q comparable] struct {
	batch[Q]
	To *Target[Q]

	// urgent is set if some lookup is on its second try, and so has waited enough.
	urgent bool
	begun  time.Duration // on the router's clock
	sentAt time.Time
	// hedgeAfter is how long the target may take over its first word.
	hedgeAfter time.Duration
	load       int64 // the target's, when this was sent

	// Guarded by To.mu.
	heard   bool
	watchAt time.Duration

	hedged []bool // by call; only the ticker uses it

	settled             [MaxBatch]bool // by query
	nSettled, nOverload int
}

// Heard reports a word from the target. One that is not well, such as a replica that is behind, is passed over for a while.
func (r *Request[Q]) Heard(well bool) { r.To.hear(r, well) }

// Awaits reports whether id names a query that has no answer or refusal yet.
func (r *Request[Q]) Awaits(id int) bool { return id < len(r.Queries) && !r.settled[id] }

// Done reports whether every query has an answer or a refusal.
func (r *Request[Q]) Done() bool { return r.nSettled == len(r.Queries) }

// Answered settles an awaited query, and yields the callers that still want its answer. The loop must not stop early.
func (r *Request[Q]) Answered(id int) iter.Seq[Caller] {
	return func(yield func(Caller) bool) {
		r.settle(id)
		for c := range r.askers(id) {
			if c.finished.CompareAndSwap(false, true) {
				yield(c.Caller)
			}
		}
	}
}

// Refused settles an awaited query, and takes its lookups to other targets.
func (r *Request[Q]) Refused(id int, why error) {
	r.settle(id)
	if errors.Is(why, ErrOverloaded) {
		r.nOverload++
	}
	for c := range r.askers(id) {
		r.To.router.fail(c, r.To, why)
	}
}

func (r *Request[Q]) settle(id int) {
	r.settled[id] = true
	r.nSettled++
	n := int64(0)
	for range r.askers(id) {
		n++
	}
	r.To.load.Add(-n)
}

// End ends the request, and refuses with err whatever it still awaits.
func (r *Request[Q]) End(err error) {
	// A target that sheds load refuses whole requests. A few refusals come from a large key or another group.
	r.To.throttle.observe(r.sentAt, r.load, r.nOverload == len(r.Queries) && r.nOverload >= minShed)
	r.To.end(r)
	for id := range r.Queries {
		if !r.settled[id] {
			r.Refused(id, err)
		}
	}
}

// A lateRequest is a request with the calls that it had when it was found late. One that is still queued may gain more.
type lateRequest[Q comparable] struct {
	*Request[Q]
	calls []*Call[Q]
}

// watch hedges the lookups of a late request, and ends those that are out of time or hope.
func (r lateRequest[Q]) watch(now time.Duration, wall time.Time) {
	router, age := r.To.router, now-r.begun
	mute, heard := r.To.judge(r.Request, now)
	// A target that answers other requests gets longer, since it is more likely busy than gone. One that
	// has begun to answer is waiting for the catalog or reading a large key, as another replica would.
	late := mute || !heard && age >= r.hedgeAfter+usualPause || age >= freeHedgeAfter
	r.hedged = append(r.hedged, make([]bool, len(r.calls)-len(r.hedged))...)
	waiting := false
	for i, c := range r.calls {
		switch {
		case c.finished.Load():
			continue
		case wall.After(c.Deadline):
			c.finish(errTimedOut)
		case late && !r.hedged[i] && router.hedge(c, age >= freeHedgeAfter || r.To.down.Load()):
			r.hedged[i] = true
		case r.To.down.Load():
			router.endIfHopeless(c)
		}
		waiting = true
	}
	if waiting && age >= 2*r.hedgeAfter { // to tell a target that is gone from one that is working on a slow answer
		r.To.probe()
	}
}
