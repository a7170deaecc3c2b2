package fault

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
)

const (
	// enoughCores is twice what the default load takes on twelve nodes, so a backlog drains as fast as it grew.
	enoughCores = 4
	// spareCores is how much may stand idle on a machine that counts as full.
	spareCores = 0.5
	// maxStretch is how many times slower than real time a clock may run.
	maxStretch = 10
	clockTick  = 500 * time.Millisecond
)

// A clock times the scenarios' limits and their load. It keeps real time unless the cores are full and other programs
// leave the lab and its cluster less than enoughCores, and then slows in proportion. Draining a backlog and walking a chain
// are work, so no limit on them can hold for a cluster that is not run, and a backlog never drains while
// more is offered than the cores can do. The cluster's own use of the cores never slows the clock.
type clock struct {
	began time.Time
	lost  atomic.Int64 // a time.Duration
	// lag is 1 less the pace of the last tick, as the bits of a float64.
	lag atomic.Uint64
}

// now returns the time since the clock started. It may step back by up to clockTick.
func (c *clock) now() time.Duration { return time.Since(c.began) - time.Duration(c.lost.Load()) }

// pace returns how fast a clock runs while so many of the cores are busy, in all and with other programs.
func pace(cores int, busy, others float64) float64 {
	// The kernel's work for the cluster looks like another program's, and is below this.
	if others < float64(cores)/4 || float64(cores)-busy > spareCores {
		return 1
	}
	return min(max((float64(cores)-others)/float64(min(cores, enoughCores)), 1.0/maxStretch), 1)
}

// run watches the cores until ctx ends. ours returns the processes that the lab has started.
func (c *clock) run(ctx context.Context, ours func() []int, log *slog.Logger) {
	cores, err := host.AllowedCores()
	var lastBusy, lastOthers time.Duration
	for lastAt := (time.Time{}); err == nil && ctx.Err() == nil; time.Sleep(clockTick) {
		var busy, others time.Duration
		busy, others, err = cores.Used(append(ours(), os.Getpid()))
		at := time.Now()
		if span := at.Sub(lastAt); err == nil && !lastAt.IsZero() {
			lag := 1 - pace(len(cores), float64(busy-lastBusy)/float64(span), float64(others-lastOthers)/float64(span))
			c.lost.Add(int64(float64(span) * lag))
			c.lag.Store(math.Float64bits(lag))
		}
		lastBusy, lastOthers, lastAt = busy, others, at
	}
	c.lag.Store(0)
	if err != nil {
		log.Warn("cannot tell what other programs take, so limits are in real time from now on", "error", err)
	}
}

// skips says whether to leave out one piece of a load that is paced in real time.
func (c *clock) skips() bool { return rand.Float64() < math.Float64frombits(c.lag.Load()) }

// waitUntil returns at a time of this clock, or when ctx ends.
func (c *clock) waitUntil(ctx context.Context, at time.Duration) {
	for left := at - c.now(); left > 0 && ctx.Err() == nil; left = at - c.now() {
		select {
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
}

// withTimeout is context.WithTimeoutCause by this clock.
func (c *clock) withTimeout(ctx context.Context, d time.Duration, cause error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	deadline := c.now() + d
	go func() {
		c.waitUntil(ctx, deadline)
		cancel(cause)
	}()
	return ctx, func() { cancel(nil) }
}
