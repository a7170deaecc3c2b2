// Package load offers lookups on a fixed schedule and says whether an index held the rate.
//
// The load is open-loop: a lookup is sent when its time comes, however many are
// still waiting, and its latency counts from that time. A stall in the server or
// in the generator therefore shows in every lookup that it delayed.
package load

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"
)

var (
	// ErrRefused marks an explicit refusal, such as a 429 or a 503.
	ErrRefused = errors.New("refused")
	// ErrWrong marks an answer that breaks a promise.
	ErrWrong = errors.New("wrong answer")
)

// A Lookup makes one complete lookup and checks the answer. Its error wraps
// ErrRefused or ErrWrong, or is any other failure, such as a lost connection.
type Lookup func(ctx context.Context) error

// A Source makes a Lookup for each of the driver's goroutines, so that a Lookup
// can keep buffers and a random stream without a lock.
type Source func() Lookup

// A Plan is what to offer.
type Plan struct {
	Rate     float64 // lookups a second
	Duration time.Duration
}

const (
	// tick is the least that a pacer sleeps. It adds half of itself to the mean latency.
	tick = 500 * time.Microsecond
	// backlog bounds the lookups in flight, as a time's worth of the rate. It is many
	// times Limit, so a run that meets it has failed already.
	backlog = time.Second
	// minInFlight and maxInFlight clamp that bound. Each lookup in flight has a stack.
	minInFlight, maxInFlight = 1 << 10, 1 << 17
	// grace is how long the last lookups may take before they count as failed.
	grace = 5 * time.Second
)

// Run offers the plan and returns once every lookup has ended. If ctx ends first
// it stops offering, and the result covers what was offered until then.
func Run(ctx context.Context, plan Plan, source Source) *Result {
	lanes := make([]*lane, runtime.GOMAXPROCS(0))
	inFlight := min(max(int(plan.Rate*backlog.Seconds()), minInFlight), maxInFlight)
	start := time.Now()
	var running sync.WaitGroup
	for i := range lanes {
		l := &lane{
			source:  source,
			start:   start,
			spare:   inFlight / len(lanes),
			idle:    make(chan time.Duration),
			seconds: make([]tally, (plan.Duration+time.Second-1)/time.Second),
		}
		lanes[i] = l
		running.Go(func() { l.run(ctx, plan, i, len(lanes)) })
	}
	running.Wait()
	return collect(plan, start, lanes)
}

// A lane sends every n-th lookup of a plan, and keeps its own counts, so that no
// lock or cache line is shared by all cores.
type lane struct {
	source  Source
	start   time.Time
	spare   int                // goroutines that the pacer may still start
	idle    chan time.Duration // hands a scheduled time to a waiting goroutine; closed after the last
	senders sync.WaitGroup
	seconds []tally // by the second in which a lookup was scheduled
	notes   notes
	offered time.Duration // how much of the plan was offered
}

func (l *lane) run(ctx context.Context, plan Plan, first, stride int) {
	// Lookups in flight when ctx ends still finish, so that stopping a run fails none.
	lookups, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	l.offered = plan.Duration
	var now time.Duration
	for i := first; ; i += stride {
		due := time.Duration(float64(i) / plan.Rate * float64(time.Second))
		if due >= plan.Duration {
			break
		}
		if due > now {
			if now = l.await(ctx, due); ctx.Err() != nil {
				l.offered = min(due, now)
				break
			}
		}
		l.dispatch(lookups, due)
	}
	close(l.idle)
	defer time.AfterFunc(grace, cancel).Stop()
	l.senders.Wait()
}

// await returns the time since the start, once that has reached due or ctx has ended.
func (l *lane) await(ctx context.Context, due time.Duration) time.Duration {
	for {
		now := time.Since(l.start)
		if now >= due || ctx.Err() != nil {
			return now
		}
		time.Sleep(min(max(due-now, tick), 100*time.Millisecond))
	}
}

func (l *lane) dispatch(ctx context.Context, due time.Duration) {
	select {
	case l.idle <- due:
		return
	default:
	}
	if l.spare == 0 {
		l.seconds[due/time.Second].outcomes[unsent].Add(1)
		return
	}
	l.spare--
	l.senders.Go(func() {
		lookup := l.source()
		l.send(ctx, lookup, due)
		for due := range l.idle {
			l.send(ctx, lookup, due)
		}
	})
}

func (l *lane) send(ctx context.Context, lookup Lookup, due time.Duration) {
	t := &l.seconds[due/time.Second]
	if time.Since(l.start)-due >= Limit {
		t.late.Add(1)
	}
	err := lookup(ctx)
	o := classify(err)
	t.record(o, time.Since(l.start)-due)
	if err != nil {
		l.notes.add(o, err)
	}
}
