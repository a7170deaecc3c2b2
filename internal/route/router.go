// Package route gets lookups to a replica that will answer them. It chooses the
// replica, puts lookups into shared requests, probes, hedges and tries again.
// The client uses it over HTTP, and fronts and nodes over the mesh.
//
// It sees queries, which are the same for a whole bucket, and never an answer.
package route

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

var (
	// ErrOverloaded ends a lookup that was refused because of load.
	ErrOverloaded = errors.New("the index is overloaded")
	// ErrUnavailable ends a lookup that no replica answered.
	ErrUnavailable = errors.New("the index is unavailable")
	// ErrRefused is the ErrUnavailable of a target that said so itself.
	ErrRefused = fmt.Errorf("%w: no replica can answer now", ErrUnavailable)

	errTimedOut = fmt.Errorf("%w: no answer in time", ErrUnavailable)
)

const (
	// tick is the step of a router's clock. One ticker serves every hold and hedge, and stops while nothing is under way.
	tick = time.Millisecond

	// A message and its reply cost as much as ten lookups. So while lookups come fast, requests are paceFactor times as far apart
	// as they usually queue, within bounds. Targets that messages slow down thereby get fewer, and those that are merely far do not.
	minPace, maxPace = 4 * time.Millisecond, 8 * time.Millisecond
	// paceFactor reaches maxPace well before a queue is long enough for its target to shed load.
	paceFactor = 3

	// A run of ticks in which lookups are held and none arrives counts idleWeight against pacing,
	// and each tick in which some do counts one for it. At maxIdleScore pacing stops for pacingRest.
	idleWeight   = 4
	maxIdleScore = 20
	pacingRest   = time.Second
	// With manyCallers waiting, the pace only drops to shortPace for that time, which still lets them
	// make 64,000 lookups a second. With no pace, their many small requests would cost more than the holds.
	manyCallers = 128
	shortPace   = 2 * time.Millisecond
)

// Config is what differs between the users of a Router.
type Config[Q comparable] struct {
	// Send starts a request. It must not block, or call the request's methods before it
	// returns. Later it must call End exactly once, also if the target never answers.
	Send func(*Request[Q])
	// TrustSilence lets a long silence of every replica end a lookup. A router inside the cluster
	// sets it. A reader's own network may be at fault, so a client also waits for others' refusals.
	TrustSilence bool
	// Hedged, if set, is called for each lookup that is sent again because its target is late.
	Hedged func()
}

// A Router sends lookups to the targets of a Table. It is safe for concurrent use.
type Router[Q comparable] struct {
	config   Config[Q]
	table    atomic.Pointer[Table[Q]]
	budget   budget
	requests atomic.Int64 // under way

	// clock leaves out time in which this process stood still, so that its own pause is not blamed on its targets.
	clock   atomic.Int64
	ticking atomic.Bool
	// paced is set while lookups arrive fast enough to be worth holding for a target that has answered all.
	// Before pacingRestsUntil it is not set again, and if it has stayed set, the pace is short.
	paced            atomic.Bool
	pacingRestsUntil atomic.Int64
	// pace is a moving average of the nanoseconds between beats that each first word has called for.
	pace atomic.Int64
	// beat is when held lookups last left.
	beat atomic.Int64

	mu      sync.Mutex // taken after any target's
	active  []*Target[Q]
	ticker  chan struct{} // closed when the latest ticker stops
	stopped time.Time     // when that was
}

// New returns a router, which needs a table before its first lookup.
func New[Q comparable](c Config[Q]) *Router[Q] { return &Router[Q]{config: c, stopped: time.Now()} }

// Table returns the table in use, or nil.
func (r *Router[Q]) Table() *Table[Q] { return r.table.Load() }

// SetTable replaces the table. Lookups under way use the new one for their later tries.
func (r *Router[Q]) SetTable(t *Table[Q]) { r.table.Store(t) }

// Wait returns once no request is under way and the router has no goroutine.
func (r *Router[Q]) Wait() {
	r.mu.Lock()
	ticker := r.ticker
	r.mu.Unlock()
	if ticker != nil {
		<-ticker
	}
}

func (r *Router[Q]) now() time.Duration {
	if !r.ticking.Load() {
		r.mu.Lock()
		r.startTicking()
		r.mu.Unlock()
	}
	return time.Duration(r.clock.Load())
}

// startTicking needs mu.
func (r *Router[Q]) startTicking() {
	if !r.ticking.Load() {
		r.keepBeat(time.Duration(r.clock.Add(int64(time.Since(r.stopped)))))
		r.ticking.Store(true)
		r.ticker = make(chan struct{})
		go r.run(time.Now())
	}
}

// activate has t visited on every tick.
func (r *Router[Q]) activate(t *Target[Q]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.active = append(r.active, t)
	r.startTicking()
}

func (r *Router[Q]) run(last time.Time) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var targets []*Target[Q]
	var late []lateRequest[Q]
	idleScore, wasIdle, started := 0, false, r.budget.started.Load()
	mostCallers := int64(0)
	for range ticker.C {
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		now := time.Duration(r.clock.Add(int64(min(elapsed, 2*tick))))
		r.keepBeat(now)
		targets = r.takeActive(targets)
		if len(targets) == 0 {
			return
		}
		holding, callers := false, int64(0)
		targets = slices.DeleteFunc(targets, func(t *Target[Q]) bool {
			held, active := t.onTick(now, &late)
			holding, callers = holding || held, callers+t.Load()
			return !active
		})
		for _, request := range late {
			request.watch(now, last)
		}
		clear(late)
		late = late[:0]

		// Callers that each wait for their answer send nothing during a hold, and only lose by it.
		before := started
		started = r.budget.started.Load()
		if holding && started == before && !wasIdle {
			idleScore += idleWeight
		} else if holding && started != before {
			idleScore = max(idleScore-1, 0)
		}
		wasIdle = started == before
		mostCallers = max(mostCallers, callers)
		if int64(now) < r.pacingRestsUntil.Load() {
			idleScore, mostCallers = 0, 0
		} else if idleScore >= maxIdleScore {
			r.pacingRestsUntil.Store(int64(now + pacingRest))
			r.paced.Store(mostCallers >= manyCallers)
		}
	}
}

// takeActive appends the targets that have become active. If it returns none, the ticker must stop.
func (r *Router[Q]) takeActive(targets []*Target[Q]) []*Target[Q] {
	r.mu.Lock()
	defer r.mu.Unlock()
	targets = append(targets, r.active...)
	clear(r.active)
	r.active = r.active[:0]
	if len(targets) == 0 {
		r.stopped = time.Now()
		close(r.ticker)
		r.ticking.Store(false)
	}
	return targets
}

// nextBeat returns when held lookups leave. All targets' leave together,
// so that the answers to one reader's batch come back together.
func (r *Router[Q]) nextBeat() time.Duration {
	if r.clock.Load() < r.pacingRestsUntil.Load() {
		return time.Duration(r.beat.Load()) + shortPace
	}
	return time.Duration(r.beat.Load()) + min(max(time.Duration(r.pace.Load()), minPace), maxPace)
}

// adjustPace takes the time to a first word, and its target's quickest. A network's delay varies
// by about as much as it lasts, and that is not taken for a queue. One slow target counts only so much.
func (r *Router[Q]) adjustPace(took, quickest time.Duration) {
	queued := took - quickest - min(quickest, minPace)
	r.pace.Add((int64(min(paceFactor*queued, maxPace+minPace)) - r.pace.Load()) / 8)
}

func (r *Router[Q]) keepBeat(now time.Duration) {
	if now+tick/2 >= r.nextBeat() {
		r.beat.Store(int64(now))
	}
}

// overlapped notes that a lookup came for a target that had yet to answer another.
func (r *Router[Q]) overlapped(now time.Duration) {
	if !r.paced.Load() && int64(now) >= r.pacingRestsUntil.Load() {
		r.paced.Store(true)
	}
}

// Probe sends a request without lookups to the target that a lookup for slot would go to, unless it had one lately.
func (r *Router[Q]) Probe(slot index.Slot) {
	if t, _ := r.Table().pick(slot, nil, soundReplica); t != nil {
		t.probe()
	}
}
