// Package route gets lookups to a replica that will answer them. It chooses the replica, puts lookups
// into shared requests, hedges and tries again. The client uses it, and so do fronts and nodes.
//
// A Router is a state machine that is handed its clock. It sees queries, which are the same for a whole bucket, and never an answer.
package route

import (
	"errors"
	"fmt"
	"slices"
	"sync"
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

	// ErrUnwanted ends a request whose lookups have all ended elsewhere. It says nothing against its target.
	ErrUnwanted = errors.New("nobody waits for the answer")

	errTimedOut = fmt.Errorf("%w: no answer in time", ErrUnavailable)
)

const (
	// maxTries allows a group's three replicas, and one more target that can forward. A try at Table.Fresh does not count.
	maxTries = 4
	// usualPause is how long any process of a busy machine stands still now and then. A request is
	// late after that and twice the usual delay, which leaves time for a second try within 40 ms.
	usualPause = 10 * time.Millisecond
	// A target that has been silent for lostAfter is more likely gone than busy.
	lostAfter = 250 * time.Millisecond
	// One lookup in hedgeShare may be hedged, beyond a store for those that are under
	// way when nodes freeze. That holds hedgeBurst and two more for each target, since each is found silent by itself.
	hedgeShare, hedgeBurst = 20, 128
)

// A Clock is a router's time. A simulation has its own.
type Clock interface {
	Now() time.Time
	// After calls f once d has passed, and never inside this call.
	After(d time.Duration, f func())
}

type systemClock struct{}

func (systemClock) Now() time.Time                  { return time.Now() }
func (systemClock) After(d time.Duration, f func()) { time.AfterFunc(d, f) }

// Config is what differs between the users of a Router.
type Config[Q comparable] struct {
	// Send starts a request, and must not block. Its End must be called once, also if the target never answers.
	Send func(*Request[Q])
	// Room, if set, is the most requests that this process can afford to have unanswered at each target.
	Room func() int
	// Hedged, if set, is called for each lookup that is sent again because its target is late. It must not call the router.
	Hedged func()
	// Lag, if set, is told of answers that are slow to get through. No lookup is then hedged to a target whose own are.
	Lag *Lag
	// Deadline, if set, is asked for a later one when a lookup's has passed. It must not call the router.
	Deadline func(Caller) time.Time
	// Clock is the system's if it is nil.
	Clock Clock
}

// A Caller is who wants a lookup. It gets exactly one of two things: a call of Fail, or its turn in Request.Answered.
type Caller interface {
	// Fail may run on any goroutine, and holds up other lookups while it does.
	Fail(error)
}

// A Call is one lookup on its way round the targets. Set the exported fields, and pass it to Start once.
type Call[Q comparable] struct {
	Query    Q
	Slot     index.Slot
	Deadline time.Time
	Caller   Caller
	// IfPostponed, if it is later, becomes the Deadline once a target has said that the answer will take a while.
	IfPostponed time.Time
	// Gathers lets the first try wait for others until gatherFor has passed since its target's last request.
	Gathers bool
	// Own, if set, is the process's own replica of the slot, which the lookup prefers. It is in no table.
	Own *Target[Q]

	tries [maxTries + 1]try[Q]
	// tried counts the tries, and open those that may yet answer.
	tried, open uint8
	// postponed is set once a target has said that the answer will take a while, as it would anywhere.
	// refused is set once one has refused, which shows that the group is within reach.
	finished, postponed, refused bool
	err                          error
	// source is the request whose large answer to it was last seen arriving.
	source *Request[Q]
	// next links the calls that one answer has finished.
	next *Call[Q]
}

type try[Q comparable] struct {
	target *Target[Q]
	// twin is the next call that shares this one's query in a request.
	twin *Call[Q]
}

// Reusable reports, of a call that has just been answered, whether no other request has it. Its memory
// is then its caller's again, once the loop over Request.Answered has ended.
func (c *Call[Q]) Reusable() bool { return c.tried == 1 }

// tryAt returns c's latest try at t, or nil.
func (c *Call[Q]) tryAt(t *Target[Q]) *try[Q] {
	for i := int(c.tried) - 1; i >= 0; i-- {
		if c.tries[i].target == t {
			return &c.tries[i]
		}
	}
	return nil
}

// A Router sends lookups to the targets of a Table. It is safe for concurrent use.
// Only Flush sends or fails anything, so a batch of other calls must end with one.
type Router[Q comparable] struct {
	config Config[Q]
	// epoch is the zero of the router's times.
	epoch time.Time

	mu    sync.Mutex
	table *Table[Q]
	// usual is a moving average of the time to an answer, at all targets together.
	usual time.Duration
	// heardAt is when any target but the fresh one last said anything.
	heardAt time.Duration
	// hedgeDebt is what hedges have spent of their budget, in lookups.
	hedgeDebt, maxHedgeDebt int
	hot                     hotRoute[Q]
	// sinceProbe counts the lookups since one could last be a probe.
	sinceProbe int
	// active holds the targets that have lookups, and stirred those that may have a request to send.
	active, stirred []*Target[Q]
	failed          []*Call[Q]
	// spare has requests that were released.
	spare sync.Pool
	// tickAt is when the next tick is due, or 0.
	tickAt time.Duration
}

// New returns a router, which needs a table before its first lookup.
func New[Q comparable](c Config[Q]) *Router[Q] {
	if c.Clock == nil {
		c.Clock = systemClock{}
	}
	return &Router[Q]{config: c, epoch: c.Clock.Now().Add(-time.Hour)}
}

// Table returns the table in use, or nil.
func (r *Router[Q]) Table() *Table[Q] {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.table
}

// SetTable replaces the table. Lookups under way use the new one for their later tries.
func (r *Router[Q]) SetTable(t *Table[Q]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.table, r.maxHedgeDebt = t, (hedgeBurst+2*len(slices.Concat(t.Groups...)))*hedgeShare
}

func (r *Router[Q]) now() time.Duration { return r.config.Clock.Now().Sub(r.epoch) }

// Start gives a lookup to a target.
func (r *Router[Q]) Start(c *Call[Q], at time.Time) {
	now := at.Sub(r.epoch)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hedgeDebt = max(r.hedgeDebt-1, 0)
	if to := r.choose(c, now); to != nil {
		r.probe(c, to, now)
		if to.enqueue(c, now); to.failedLast() {
			r.cover(c, now)
		}
	} else {
		r.finish(c, ErrRefused)
	}
}

// Continue is Start for a lookup that is already about to wait for its Own target.
// If it stays there, the caller gets its request in place of Config.Send.
func (r *Router[Q]) Continue(c *Call[Q], at time.Time) *Request[Q] {
	now := at.Sub(r.epoch)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hedgeDebt = max(r.hedgeDebt-1, 0)
	to := r.choose(c, now)
	if to.enqueue(c, now); to != c.Own {
		return nil
	}
	return to.launch(now)
}

// Flush sends the requests that their targets have room for, and tells the callers whose lookups have failed.
func (r *Router[Q]) Flush() {
	var room [4]*Request[Q]
	var failed []*Call[Q]
	ready := room[:0]
	func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.stirred) > 0 {
			now := r.now()
			for _, t := range r.stirred {
				t.stirred = false
				for t.hasRoom(now) && !t.gathers(now) {
					if request := t.launch(now); request != nil {
						ready = append(ready, request)
					}
				}
			}
			r.stirred = r.stirred[:0]
			r.tickIn(r.lateAfter(), now)
		}
		failed, r.failed = r.failed, nil
	}()
	for _, request := range ready {
		r.config.Send(request)
	}
	for _, c := range failed {
		c.Caller.Fail(c.err)
	}
}

// The methods from here on need mu.

func (r *Router[Q]) finish(c *Call[Q], err error) {
	c.finished, c.err = true, err
	r.failed = append(r.failed, c)
}

// cover asks a sound target too, so that a lookup does not wait to learn that its first is still down.
func (r *Router[Q]) cover(c *Call[Q], now time.Duration) {
	if to := r.choose(c, now); to != nil && !to.failedLast() {
		to.enqueue(c, now)
	}
}

// retry ends one try of c. Unless another can follow or is under way, that ends the lookup.
func (r *Router[Q]) retry(c *Call[Q], why error, now time.Duration) {
	if c.open--; c.finished {
		return
	}
	if !errors.Is(c.err, ErrOverloaded) {
		c.err = why
	}
	c.postponed, c.refused = false, c.refused || errors.Is(why, ErrRefused) || errors.Is(why, ErrOverloaded)
	if to := r.choose(c, now); to != nil && !r.expired(c, now) {
		to.enqueue(c, now)
	} else if c.open == 0 {
		r.finish(c, c.err)
	}
}

func (r *Router[Q]) noteUsual(took time.Duration) {
	if r.usual == 0 {
		r.usual = min(took, lostAfter)
	}
	// A thaw brings answers that are seconds old. Each may raise the average only so far.
	r.usual += (min(took, r.lateAfter(), lostAfter) - r.usual) / 16
}

func (r *Router[Q]) lateAfter() time.Duration { return usualPause + 2*r.usual }

func (r *Router[Q]) tickIn(d, now time.Duration) {
	if r.tickAt == 0 && len(r.active) > 0 {
		r.tickAt = now + d
		r.config.Clock.After(d, r.tick)
	}
}

// tick hedges what is late, and ends what is out of time. No lookup waits for it while all is well.
func (r *Router[Q]) tick() {
	defer r.Flush()
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	slow, next := now-r.tickAt > usualPause/2, r.lateAfter()
	for _, t := range r.active { // one that a hedge adds has nothing late
		next = min(next, t.watch(now, slow))
	}
	r.active = slices.DeleteFunc(r.active, func(t *Target[Q]) bool {
		t.active = len(t.waiting)+len(t.underWay) > 0
		return !t.active
	})
	r.tickAt = 0
	r.tickIn(max(next, time.Millisecond), now)
}

// hedge asks another target for a lookup that has waited so long at one, if that other can be expected to do much better.
func (r *Router[Q]) hedge(c *Call[Q], at *Target[Q], waited time.Duration, free bool, now time.Duration) bool {
	if c.tries[c.tried-1].target != at || !free && (c.postponed || r.hedgeDebt >= r.maxHedgeDebt) {
		return false
	}
	to := r.choose(c, now)
	if to == nil || to.expected(now) > waited/2 || to.lagging(waited, now) {
		return false
	}
	if !free {
		r.hedgeDebt += hedgeShare
	}
	to.enqueue(c, now)
	return true
}
