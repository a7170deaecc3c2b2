package limits

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/delay"
)

// Work is what ingesting something costs the cluster, in hashes.
type Work int

const (
	// StepBytes holds the usual chunk of 16,384 hashes in either format, and leaves control.MaxStepSize room for an op more.
	StepBytes = 2 << 20
	// MaxStepOps keeps a step's time in the ledger to a few milliseconds.
	MaxStepOps = 512
)

const (
	// AdWork is a little under the cost of applying an advertisement: about 250 µs in all processes together, against 3.5 for a hash.
	AdWork Work = 64
	// WalkWork is that of finding one. It takes over half as long, but one at a time and mostly in the worker, so lookups feel it less.
	WalkWork Work = 8
	// MinRate is the Work a second that a worker may always do. It is half as much again as the largest expected burst, which may all be one worker's.
	MinRate = 120_000
	// startRate is where the limit stands after a pause, while lookups are being answered. A large advertisement
	// would otherwise take every core for half a second, and be over before any report of slow lookups came.
	startRate = 2 * MinRate
	// maxRate is more than a worker can do, and stands for no limit.
	maxRate = 8_000_000
	// Lookups suffer once the slow ones beyond slowShare add up to tolerance's worth of all, and to fewestSlow.
	// So one short stall, which may have any cause, costs ingestion nothing.
	slowShare  = 0.01
	tolerance  = 30 * time.Millisecond
	fewestSlow = 10
	// The limit halves when lookups suffer. Otherwise it grows by these shares a second, if it holds work back and if it does not.
	growthInUse, growthIdle = 0.25, 0.02
	// stepsPerSecond is how finely limited work is cut, since it is a step's burst that lookups feel. The catalog publishes as often.
	stepsPerSecond = 8
	// adStepsPerSecond cuts small advertisements finer, since every member of the catalog applies a step at the same moment.
	adStepsPerSecond = 48
	// fetchLead is how many times the limit an advertisement's entries may be fetched at. They stay ahead of its steps.
	fetchLead = 2
	// shortestPause is the least that a timer can be trusted with.
	shortestPause = 2 * time.Millisecond
	// maxDebt bounds how long steps that do not wait can make others wait.
	maxDebt = 2 * time.Second
)

// A Throttle makes a worker's chains yield to lookups, by limiting the Work that they send.
// That slows the worker, the catalog and the nodes alike. A nil Throttle limits nothing.
type Throttle struct {
	mu   sync.Mutex
	rate float64
	// due is when the work sent so far is paid for.
	due time.Time
	// sent and waited tell of the time since observed.
	observed time.Time
	sent     Work
	waited   bool
	// peak is about the highest recent rate of work.
	peak float64
	// excess counts the slow lookups beyond slowShare, since the limit last fell.
	excess float64
	// stepLimit is the catalog's limit on one step, or 0.
	stepLimit atomic.Int64
}

// NewThrottle returns a Throttle that has no limit yet.
func NewThrottle() *Throttle { return &Throttle{rate: maxRate, observed: time.Now()} }

// Observe takes how many lookups the cluster has answered since the last call, and how many of them were slow.
// It is to be called a few times a second.
func (t *Throttle) Observe(lookups, slow uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	seconds := max(now.Sub(t.observed).Seconds(), 0.001)
	t.peak = max(float64(t.sent)/seconds, t.peak*max(1-seconds, 0)) // reports come a little after the work that they tell of
	t.excess = max(t.excess+float64(slow)-slowShare*float64(lookups), 0)
	switch {
	case lookups == 0:
		t.rate, t.excess = t.rate*(1+seconds), 0
	case slow > 0 && t.excess >= max(float64(lookups)/seconds*tolerance.Seconds(), fewestSlow):
		t.rate, t.excess = min(t.rate, t.peak)/2, 0
	case t.waited || t.due.After(now):
		t.rate *= 1 + growthInUse*seconds
	default:
		t.rate *= 1 + growthIdle*seconds
	}
	if lookups > 0 {
		t.rate = min(t.rate, max(2*t.peak, startRate))
	}
	t.rate = min(max(t.rate, MinRate), maxRate)
	t.observed, t.sent, t.waited = now, 0, false
}

// Rate returns the present limit on Work a second.
func (t *Throttle) Rate() int {
	if t == nil {
		return maxRate
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return int(t.rate)
}

// StepWork is the Work at which a step ends.
func (t *Throttle) StepWork() Work {
	most := Work(t.Rate() / stepsPerSecond)
	if t == nil {
		return most
	}
	return min(most, cmp.Or(Work(t.stepLimit.Load()), most))
}

// LimitSteps ends later steps at so much Work, whatever the rate. 0 lifts the limit.
func (t *Throttle) LimitSteps(most Work) { t.stepLimit.Store(int64(most)) }

// StepOps is the number of advertisements at which a step ends.
func (t *Throttle) StepOps() int { return min(t.Rate()/int(AdWork)/adStepsPerSecond, MaxStepOps) }

// Wait returns when a step may be sent. An urgent one may at once, and those after it wait the longer.
func (t *Throttle) Wait(ctx context.Context, work Work, urgent bool) error {
	if t == nil || work == 0 {
		return nil
	}
	t.mu.Lock()
	now := time.Now()
	debt := max(t.due.Sub(now), 0)
	if !urgent || debt < maxDebt {
		t.due = now.Add(debt + time.Duration(float64(work)/t.rate*float64(time.Second)))
	}
	t.sent, t.waited = t.sent+work, t.waited || debt > 0
	t.mu.Unlock()
	if urgent || debt == 0 {
		return nil
	}
	return sleep(ctx, debt)
}

// Pace returns when a chunk of entries may be fetched, given the hashes in the one before it, and how long ago that was asked for.
// Most of a worker's CPU goes to fetching and sealing, which would otherwise run on every core until the chain's budget is full.
func (t *Throttle) Pace(ctx context.Context, hashes int, ago time.Duration) error {
	rate := t.Rate()
	if left := time.Duration(hashes)*time.Second/time.Duration(fetchLead*rate) - ago; rate < maxRate && left >= shortestPause {
		return sleep(ctx, left)
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	defer delay.OnIndex(ctx)()
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
