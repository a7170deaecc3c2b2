package route

import (
	"errors"
	"iter"
	"slices"
	"time"
)

// A Request is one batch of queries for one target. Its methods report what the target says, and must not run at the same time.
type Request[Q comparable] struct {
	To *Target[Q]
	// Queries must not be changed. The ID of each is its place.
	Queries []Q
	// Deadline is the last of its lookups'.
	Deadline time.Time

	// askers is by query.
	askers []askers[Q]
	// Of the unsettled queries, awaited have not been postponed.
	unsettled, awaited int
	serial             int
	// begun is when its first lookup came to the target.
	begun, sent time.Duration
	watch       watch
	// arrivedAt is when more of a large answer was last read.
	arrivedAt time.Duration
}

// askers is the calls that share a query. It has none once that is settled.
type askers[Q comparable] struct {
	first     *Call[Q]
	postponed bool
}

// Awaits reports whether id names a query that has no answer or refusal yet.
func (r *Request[Q]) Awaits(id int) bool { return id < len(r.askers) && r.askers[id].first != nil }

// Caller returns whose lookup a request to an own target is, until it is done.
func (r *Request[Q]) Caller() Caller { return r.askers[0].first.Caller }

// Done reports whether every query has an answer or a refusal.
func (r *Request[Q]) Done() bool { return r.unsettled == 0 }

// Answered settles an awaited query, and yields the callers that still want its answer. The loop must not stop early.
func (r *Request[Q]) Answered(id int) iter.Seq[Caller] {
	return func(yield func(Caller) bool) {
		for c := r.answer(id); c != nil; c = c.next {
			yield(c.Caller)
		}
	}
}

func (r *Request[Q]) answer(id int) (finished *Call[Q]) {
	r.To.router.mu.Lock()
	defer r.To.router.mu.Unlock()
	return r.takeAnswer(id)
}

// AnsweredHere ends a request to an own target, which has its answer at some time, and reports whether the caller still
// wants that. It is Hear, Answered and Release in one turn at the router's lock, for which all of a node's cores compete.
func (r *Request[Q]) AnsweredHere(at time.Time) (wanted bool) {
	router := r.To.router
	router.mu.Lock()
	defer router.mu.Unlock()
	r.To.hear(Word{Arrived: at})
	wanted = r.takeAnswer(0) != nil
	r.leave()
	router.spare.Put(r)
	return wanted
}

// takeAnswer needs the router's mu.
func (r *Request[Q]) takeAnswer(id int) (finished *Call[Q]) {
	t, router := r.To, r.To.router
	if took := max(t.heardAt-r.sent, 0); !r.askers[id].postponed {
		t.measure(took)
		t.noteLag(r.sent, t.heardAt)
		if t.quickest == 0 || took < t.quickest {
			t.quickest = max(took, 1)
		}
		if !t.own { // or a disk that slowed by degrees would be taken for what the others do
			router.noteUsual(took)
		}
	}
	for c := r.settle(id); c != nil; c = c.tryAt(t).twin {
		if !c.finished {
			c.finished, c.next, finished = true, finished, c
		}
	}
	return finished
}

// Postponed says that the answer to an awaited query will take a while, as it would at any target.
func (r *Request[Q]) Postponed(id int) {
	r.To.router.mu.Lock()
	defer r.To.router.mu.Unlock()
	r.stopAwaiting(id)
	for c := r.askers[id].first; c != nil; c = c.tryAt(r.To).twin {
		if c.postponed = true; c.IfPostponed.After(c.Deadline) {
			c.Deadline = c.IfPostponed
		}
	}
}

// Arriving says that part of a large answer has come, and how long the rest needs. That is no silence, unless it will
// be too late. It reports whether any lookup still wants an answer, and whether all those are getting theirs in time
// from other targets. A second copy could crowd the first off a slow link.
func (r *Request[Q]) Arriving(needs time.Duration) (wanted, duplicate bool) {
	t := r.To
	t.router.mu.Lock()
	defer t.router.mu.Unlock()
	now := t.router.now()
	t.router.heardAt, duplicate = now, true
	for _, a := range r.askers {
		for c := a.first; c != nil; c = c.tryAt(t).twin {
			if c.finished {
				continue
			}
			elsewhere := c.source != nil && c.source != r && now-c.source.arrivedAt <= lostAfter
			wanted, duplicate = true, duplicate && elsewhere
			switch {
			case needs < c.Deadline.Sub(t.router.epoch)-now:
				if t.heardAt, c.postponed = now, true; !elsewhere {
					c.source, r.arrivedAt = r, now
				}
			case c.source == r:
				c.source, c.postponed = nil, false
			}
		}
	}
	return wanted, duplicate
}

// Refused settles an awaited query, and takes its lookups to other targets.
func (r *Request[Q]) Refused(id int, why error) {
	r.To.router.mu.Lock()
	defer r.To.router.mu.Unlock()
	r.refuse(id, why, r.To.heardAt)
}

// End ends the request, and refuses with err whatever it still awaits.
func (r *Request[Q]) End(err error) {
	t := r.To
	t.router.mu.Lock()
	defer t.router.mu.Unlock()
	if !r.Done() {
		now := t.router.now()
		if !errors.Is(err, ErrOverloaded) && !errors.Is(err, ErrUnwanted) {
			t.shunnedUntil = now + shunFor
		}
		for id := range r.askers {
			if r.Awaits(id) {
				r.refuse(id, err, now)
			}
		}
	}
	r.leave()
}

// Release is End for a request that is done, and of which nobody keeps any part. The router uses its memory again.
func (r *Request[Q]) Release() {
	router := r.To.router
	router.mu.Lock()
	defer router.mu.Unlock()
	r.leave()
	router.spare.Put(r)
}

// The methods from here on need the router's mu.

// fewRequests is as many as two lines of the processor's cache list.
const fewRequests = 16

func (r *Request[Q]) leave() {
	t := r.To
	at := slices.Index(t.underWay, r)
	if len(t.underWay) > fewRequests && at < len(t.underWay)/2 { // A busy disk has hundreds, which end about in order.
		copy(t.underWay[1:], t.underWay[:at])
		t.underWay[0], t.underWay = nil, t.underWay[1:]
	} else {
		t.underWay = slices.Delete(t.underWay, at, at+1)
	}
	t.stir()
}

func (r *Request[Q]) refuse(id int, why error, now time.Duration) {
	t := r.To
	if errors.Is(why, ErrOverloaded) {
		t.shedAt = now
		t.measure(2 * t.router.lateAfter()) // or quick refusals would draw more lookups
	}
	for c := r.settle(id); c != nil; {
		twin := c.tryAt(t).twin // before c has another try
		t.router.retry(c, why, now)
		c = twin
	}
}

// settle returns the first of a query's calls.
func (r *Request[Q]) settle(id int) (first *Call[Q]) {
	r.stopAwaiting(id)
	r.unsettled--
	r.To.open--
	first, r.askers[id].first = r.askers[id].first, nil
	return first
}

// stopAwaiting notes a word about a query, which makes room for another request.
func (r *Request[Q]) stopAwaiting(id int) {
	t := r.To
	t.heard = max(t.heard, r.serial)
	t.stir()
	if r.askers[id].postponed {
		return
	}
	r.askers[id].postponed = true
	if r.awaited--; r.awaited > 0 {
		return
	}
	t.awaitedSince = 0
	if i := slices.IndexFunc(t.underWay, func(other *Request[Q]) bool { return other.awaited > 0 }); i >= 0 {
		t.awaitedSince = t.underWay[i].begun
	}
}
