// Package load offers lookups on a fixed schedule and says whether an index held the rate.
//
// The load is open-loop: a lookup is sent when its time comes, however many are
// still waiting, and its latency counts from that time. A stall in the server or
// in the generator therefore shows in every lookup that it delayed.
package load

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var (
	// ErrRefused marks an explicit refusal, such as a 429 or a 503.
	ErrRefused = errors.New("refused")
	// ErrWrong marks an answer that breaks a promise.
	ErrWrong = errors.New("wrong answer")
)

// A Lookup starts one complete lookup and returns without waiting for it. It calls done
// exactly once, within a bounded time. An error wraps ErrRefused or ErrWrong, or
// is any other failure, such as a lost connection.
type Lookup func(due time.Time, done func(error))

// A Source makes a Lookup for each of the driver's goroutines, so that a Lookup
// can keep buffers and a random stream without a lock.
type Source func(*Lane) Lookup

// A Lane is one of the driver's goroutines, as its Lookup sees it. It works in rounds: in each it sends what is due, and then it sleeps.
type Lane struct {
	// Number is its place among Count lanes, which together offer Rate.
	Number, Count int
	Rate          float64

	atEnd []func()
}

// AtEndOfRound has f called once, before the lane sleeps, or when it has sent a millisecond's worth of lookups. Only its Lookup may call it.
func (l *Lane) AtEndOfRound(f func()) { l.atEnd = append(l.atEnd, f) }

// pick maps a draw below n to one of the lane's own few of n things. All lanes together pick each as often.
func (l *Lane) pick(draw, n int) int { return (l.Number*n + draw) / l.Count }

func (l *Lane) endRound() {
	for _, f := range l.atEnd {
		f()
	}
	l.atEnd = l.atEnd[:0]
}

// A Plan is what to offer.
type Plan struct {
	Rate     float64 // lookups a second
	Duration time.Duration
	// InFlight, unless it is 0, is how many lookups the readers can await at once. One that is due beyond that is not sent.
	InFlight int
	// GiveUp ends the run as soon as a window has had too many slow lookups to hold.
	GiveUp bool
	// Excuse, if set, picks failures that are not to count as lookups at all.
	Excuse func(error) bool
	// Pauses are the seconds in which nothing is sent. What was due in one is sent at its end.
	Pauses []int
	// Exact sends each lookup at its own time, and not at the next tick. That takes 1 ms off the p99, and costs a wake-up for each.
	Exact bool
}

// window returns how many lookups one has.
func (p Plan) window() float64 { return p.Rate * min(p.Duration.Seconds(), windowSeconds) }

const (
	// tick is the least that a pacer sleeps. It adds half of itself to the mean latency.
	tick = 500 * time.Microsecond
	// longestRound is that of a busy `hushdex gateway`. A lane that is behind must not make larger requests than that would.
	longestRound = time.Millisecond
	// laneRate is the lookups a second that one goroutine sends, while there are cores for more. Each lane
	// wakes a thread at every tick, which on a virtual machine costs more than a few lookups do.
	laneRate = 4000
	// maxInFlight bounds the generator's memory. It is Limit's worth of 6 million
	// lookups a second, so a run that meets it has failed already.
	maxInFlight = 1 << 18
)

// Run offers the plan and returns once every lookup has ended. If ctx ends first
// it stops offering, and the result covers what was offered until then.
func Run(ctx context.Context, plan Plan, source Source) *Result {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	lanes := make([]*pacer, min(int(plan.Rate/laneRate)+1, runtime.GOMAXPROCS(0)))
	for i := range lanes {
		lanes[i] = &pacer{Lane: Lane{Number: i, Count: len(lanes), Rate: plan.Rate}, excuse: plan.Excuse, seconds: make([]tally, (plan.Duration+time.Second-1)/time.Second)}
		lanes[i].lookup = source(&lanes[i].Lane)
		lanes[i].room.Store(int64(cmp.Or(plan.InFlight, maxInFlight) / len(lanes)))
	}
	start := time.Now()
	var running sync.WaitGroup
	for _, l := range lanes {
		l.start = start
		running.Go(func() { l.run(ctx, plan) })
	}
	var gaveUp bool
	if plan.GiveUp {
		running.Go(func() {
			for !gaveUp && ctx.Err() == nil && time.Since(start) < plan.Duration {
				sent := byWindow(lanes, func(t *tally) uint32 { return t.offered.Load() })
				time.Sleep(Limit)
				if gaveUp = lost(plan, lanes, sent); gaveUp {
					stop()
				}
			}
		})
	}
	running.Wait()
	r := collect(plan, start, lanes)
	r.gaveUp = gaveUp
	return r
}

// lost reports whether over 1% of some window's lookups have missed Limit already, given how many had been offered that long ago.
// It waits for no late answer, since the readers' backlog would meanwhile hold up the generator.
func lost(plan Plan, lanes []*pacer, offered []float64) bool {
	for w, good := range byWindow(lanes, func(t *tally) uint32 { return t.outcomes[timely].Load() + t.outcomes[excused].Load() }) {
		if offered[w]-good > plan.window()/100 {
			return true
		}
	}
	return false
}

// byWindow adds up one of the counts of a run that is under way.
func byWindow(lanes []*pacer, count func(*tally) uint32) []float64 {
	sums := make([]float64, (len(lanes[0].seconds)+windowSeconds-1)/windowSeconds)
	for _, l := range lanes {
		for s := range l.seconds {
			sums[s/windowSeconds] += float64(count(&l.seconds[s]))
		}
	}
	return sums
}

// A pacer runs a lane. It sends every n-th lookup of a plan, and keeps its own counts, so that no
// lock or cache line is shared by all cores.
type pacer struct {
	Lane
	lookup   Lookup
	excuse   func(error) bool
	start    time.Time
	room     atomic.Int64 // how many more may be in flight
	inFlight sync.WaitGroup
	seconds  []tally // by the second in which a lookup was scheduled
	notes    notes
	offered  time.Duration // how much of the plan was offered
}

func (l *pacer) run(ctx context.Context, plan Plan) {
	defer l.inFlight.Wait()
	defer l.endRound()
	sleep := func(d time.Duration) { time.Sleep(max(d, tick)) }
	if plan.Exact {
		var release func()
		sleep, release = exactSleeper()
		defer release()
	}
	var roundBegan time.Duration
	for i := l.Number; ; i += l.Count {
		due := time.Duration(float64(i) / plan.Rate * float64(time.Second))
		if due >= plan.Duration {
			l.offered = plan.Duration
			return
		}
		at := due
		if slices.Contains(plan.Pauses, int(due/time.Second)) {
			at = due.Truncate(time.Second) + time.Second
		}
		now := time.Since(l.start)
		if now < at || due-roundBegan >= longestRound {
			l.endRound()
			roundBegan, now = due, time.Since(l.start)
		}
		for ; now < at && ctx.Err() == nil; now = time.Since(l.start) {
			sleep(min(at-now, 100*time.Millisecond))
		}
		if ctx.Err() != nil {
			l.offered = min(now, plan.Duration)
			return
		}
		l.send(due, now-at)
	}
}

func (l *pacer) send(due, overdue time.Duration) {
	t := &l.seconds[due/time.Second]
	if t.offered.Add(1); overdue >= lagLimit {
		t.lagging.Add(1)
	}
	// Skipping what is a second overdue keeps a swamped generator's run to its length.
	if l.room.Load() == 0 || overdue > time.Second {
		t.outcomes[unsent].Add(1)
		return
	}
	if overdue >= Limit {
		t.late.Add(1)
	}
	l.room.Add(-1)
	l.inFlight.Add(1)
	l.lookup(l.start.Add(due), func(err error) {
		o := classify(err)
		if o == failed && l.excuse != nil && l.excuse(err) {
			o = excused
		}
		t.record(o, time.Since(l.start)-due)
		if err != nil {
			l.notes.add(o, err)
		}
		l.room.Add(1)
		l.inFlight.Done()
	})
}
