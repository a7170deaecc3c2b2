package readpath

import (
	"errors"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/route"
)

// What holds in every run. The figures are repeated here, so that the product cannot loosen them unseen.
const (
	mostReads = 256
	// A queue must have been late for standsAfter before it refuses, and no job but a patient one waits past longestWait.
	standsAfter, longestWait = time.Second, 2 * time.Second
	// overrun is how long past its deadline a lookup may end.
	overrun = 50 * time.Millisecond
	// Hedges have a budget, unless some target has said nothing for silentAfter.
	hedgeShare, hedgeBurst = 20, 128
	silentAfter            = 100 * time.Millisecond
)

func (c *call) check(err error) {
	a := c.asker
	if c.done == nil {
		a.t.Fatalf("ENDED TWICE: a lookup, at %v", a.w.Now())
	}
	if late := a.Now().Sub(c.Deadline); late > overrun && !a.stoodStillSince(c.began) {
		a.t.Fatalf("PAST ITS DEADLINE: a lookup ended %v late, at %v", late, a.w.Now())
	}
	if at, refused := a.refusedAt[c.Query.query]; errors.Is(err, route.ErrOverloaded) && (!refused || at < c.began) {
		a.t.Fatalf("REFUSED ON A GUESS: no server refused a lookup that failed at %v", a.w.Now())
	}
}

func (a *asker) hedged() {
	now := a.w.Now()
	silent := func(l *link) bool { return l.open != nil && l.open.flights > 0 && now-l.open.quietSince > silentAfter }
	if a.checkedAt != now && slices.ContainsFunc(a.links, silent) {
		a.silentAt = now
	}
	if a.checkedAt = now; a.silentAt == now {
		return
	}
	if a.hedges++; a.hedges > a.started/hedgeShare+hedgeBurst+2*len(a.links)+1 {
		a.t.Fatalf("OVER BUDGET: %d hedges for %d lookups, at %v", a.hedges, a.started, a.w.Now())
	}
}

// A queueWatcher judges a queue from outside.
type queueWatcher struct {
	// waiting has every job since the oldest that still waits, and stays the present stay of each that does.
	waiting []stay
	stays   map[*admission.Job]stay
	count   int
	// Some job has been late again and again, from lateSince until lateAt.
	lateSince, lateAt time.Duration
}

type stay struct {
	job            *admission.Job
	number         int
	arrived, added time.Duration
}

func (w *queueWatcher) added(j *admission.Job, now time.Duration) {
	if w.stays == nil {
		w.stays = map[*admission.Job]stay{}
	}
	w.count++
	s := stay{j, w.count, j.Arrived.Sub(epoch), now}
	w.stays[j], w.waiting = s, append(w.waiting, s)
	w.look(nil, now)
}

func (w *queueWatcher) look(leaving *admission.Job, now time.Duration) {
	for w.stays[w.waiting[0].job] != w.waiting[0] {
		w.waiting = w.waiting[1:]
	}
	oldest := w.waiting[0].arrived
	if leaving != nil {
		oldest = min(oldest, leaving.Arrived.Sub(epoch))
	}
	if now-oldest > admission.Timely {
		if oldest > w.lateAt+time.Second/2 || w.lateAt == 0 {
			w.lateSince = oldest
		}
		w.lateAt = now
	}
	delete(w.stays, leaving)
}

// left checks the verdict on a job that leaves the queue.
func (s *server) left(r admission.Resource, j *admission.Job, verdict admission.Verdict) {
	w, now := &s.watchers[r], s.w.Now()
	stayed := now - w.stays[j].added
	w.look(j, now)
	switch waited := s.Now().Sub(j.Arrived); {
	case verdict == admission.Shed && (j.Patient || waited <= admission.Timely || now-w.lateSince < standsAfter):
		s.t.Fatalf("REFUSED A BACKLOG: %s shed a job after %v at %v, and its queue for the %v was late from %v", s.name, waited, now, r, w.lateSince)
	case verdict == admission.Expired && !s.Now().After(j.Deadline):
		s.t.Fatalf("REFUSED A BACKLOG: %s dropped a job before its deadline, at %v", s.name, now)
	case stayed > longestWait && !j.Patient && !s.stoodStillSince(now-stayed):
		s.t.Fatalf("UNBOUNDED: %s kept a job waiting %v for the %v, at %v", s.name, stayed, r, now)
	}
}

// finish stops all readers, and checks that nothing is left anywhere.
func (c *cluster) finish() {
	for _, r := range c.crowds {
		r.rate = 0
	}
	c.w.Run(readerTimeout + 2*answerTimeout)
	for _, r := range c.crowds {
		if len(r.ended) != r.begun {
			c.t.Fatalf("NEVER ENDED: %d of %d lookups", r.begun-len(r.ended), r.begun)
		}
	}
	for _, s := range c.servers() {
		left := s.waiting() + s.reads
		if s.usual != nil {
			left += s.usual.open + s.bulk.open
		}
		if left > 0 && s.frozen == 0 {
			c.t.Fatalf("NEVER ENDED: %d things at %s", left, s.name)
		}
	}
}
